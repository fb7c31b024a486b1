package io.shardgate.bench.load;

import io.shardgate.bench.driver.Items;
import io.shardgate.bench.driver.Outcome;
import io.shardgate.bench.driver.Request;
import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.bench.driver.Request.Purchase;
import io.shardgate.bench.driver.Request.RequestType;
import io.shardgate.bench.history.Operation;
import io.shardgate.bench.history.Operation.Kind;
import io.shardgate.bench.load.LatencyLog.StreamLogs;
import io.shardgate.bench.load.LoadContext.GameSession;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One thread of a {@link LoadStream}. It sends each request at its intended time, whatever is still unanswered, and
 * records its answer. A subclass chooses the requests.
 */
abstract class Worker {
    private static final int MAX_UNKNOWN_PURCHASE_COUNT = 100_000;
    private static final long MAX_PARK_NANOS = 10_000_000;

    /** Read these only after the thread has ended. */
    final BitSet touchedPlayerIds = new BitSet();

    final Queue<Request> unknownPurchases = new LinkedBlockingQueue<>(MAX_UNKNOWN_PURCHASE_COUNT);
    final AtomicInteger inFlightCount = new AtomicInteger();
    final Thread thread;

    /** What ended the thread early. */
    volatile @Nullable Throwable failure;

    final LoadContext context;
    final LoadStream stream;
    final Mix mix;
    final SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());

    private final Consumer<Operation> history;
    private final @Nullable StreamLogs logs;
    private final int maxInFlightCount;
    private final double meanIntervalNanos;

    /** Bounded, because each element comes from a request, and sending one takes priority over a new request. */
    private final Queue<Runnable> dueResends = new ConcurrentLinkedQueue<>();

    private volatile boolean isStopped;
    private volatile boolean isAtLimit;
    private Phase phase;
    private Measurements measurements;
    private long intendedNanos;
    private long nowNanos;
    private double rateFactor = 1;
    private long skippedCount;

    /** The session that sends a request, and the player whom the request names. */
    record Target(GameSession session, int playerId, int shardId) {}

    Worker(LoadContext context, LoadStream stream) {
        this.context = context;
        this.stream = stream;
        mix = stream.mix();
        logs = context.findLatencyLogs(stream.name());
        history = context.createHistorySink();
        double rate = stream.rate() / stream.threadCount();
        meanIntervalNanos = rate == 0 ? 0 : 1e9 / rate;
        maxInFlightCount = Math.ceilDiv(stream.maxInFlightCount(), stream.threadCount());
        phase = context.getPhase();
        measurements = new Measurements();
        thread = Thread.ofPlatform()
                .name("bench-" + stream.name())
                .daemon()
                .uncaughtExceptionHandler((_, cause) -> failure = cause)
                .unstarted(this::generateLoad);
    }

    String getStreamName() {
        return stream.name();
    }

    /** Runs before the thread starts. */
    abstract void prepareSessions(BlockingRequests requests) throws IOException, InterruptedException;

    abstract void sendWrite();

    abstract void sendRead();

    final Purchase createPurchase() {
        return context.createPurchase(random, random.nextDouble() >= mix.failedGuardShare());
    }

    /**
     * Sends a purchase, and sometimes a duplicate of it, at once or after its reply.
     *
     * @param resendTarget is called on this thread for a duplicate that follows the reply
     * @param listener gets the first attempt's answer on any thread, and returns the answer to record
     */
    final void submitPurchase(
            Target target, Purchase purchase, Supplier<Target> resendTarget, UnaryOperator<Answer> listener) {
        GameRequest request =
                new GameRequest(Kind.PURCHASE, RequestType.PURCHASE, target, purchase, purchase.itemId(), listener);
        boolean isResent = random.nextDouble() < mix.resendShare();
        boolean isResentAfterReply = isResent && random.nextBoolean();
        if (isResentAfterReply) {
            request.laterResend = () -> resendPurchase(resendTarget.get(), purchase);
        }
        request.submitRequest();
        if (isResent && !isResentAfterReply) {
            resendPurchase(target, purchase);
        }
    }

    final void submitRead(Kind kind, RequestType type, Target target, UnaryOperator<Answer> listener) {
        new GameRequest(kind, type, target, null, Items.NO_ID, listener).submitRequest();
    }

    final void submitItemRead(Target target, long itemId, UnaryOperator<Answer> listener) {
        new GameRequest(Kind.ITEM_READ, RequestType.READ_ITEM, target, null, itemId, listener).submitRequest();
    }

    void stopLoad() {
        isStopped = true;
        LockSupport.unpark(thread);
    }

    /** Returns the number of requests that were due and were never sent. Call it after the thread has ended. */
    long countUnsentRequests() {
        double overdueCount = meanIntervalNanos == 0 ? 0 : (nowNanos - intendedNanos) * rateFactor / meanIntervalNanos;
        return skippedCount + Math.max(0, (long) overdueCount);
    }

    private void generateLoad() {
        measurements = phase.getMeasurements(this);
        intendedNanos = System.nanoTime();
        while (!isStopped) {
            nowNanos = System.nanoTime();
            double newFactor = context.getRateFactor(stream.name());
            if (newFactor != rateFactor) {
                skippedCount = countUnsentRequests();
                rateFactor = newFactor;
                intendedNanos = nowNanos;
            } else if (rateFactor == 0) {
                LockSupport.parkNanos(MAX_PARK_NANOS);
            } else if (inFlightCount.get() >= maxInFlightCount) {
                awaitCompletion();
            } else if (meanIntervalNanos == 0) {
                intendedNanos = nowNanos;
                sendNextRequest();
            } else if (nowNanos - intendedNanos >= 0) {
                sendNextRequest();
                intendedNanos += (long) (random.nextExponential() * meanIntervalNanos / rateFactor + 0.5);
            } else {
                LockSupport.parkNanos(Math.min(MAX_PARK_NANOS, intendedNanos - nowNanos));
            }
        }
    }

    private void awaitCompletion() {
        isAtLimit = true;
        if (inFlightCount.get() >= maxInFlightCount) {
            LockSupport.parkNanos(MAX_PARK_NANOS);
        }
        isAtLimit = false;
    }

    private void sendNextRequest() {
        Phase currentPhase = context.getPhase();
        if (!currentPhase.equals(phase)) {
            phase = currentPhase;
            measurements = currentPhase.getMeasurements(this);
        }
        Runnable resend = dueResends.poll();
        if (resend != null) {
            resend.run();
        } else if (random.nextDouble() < mix.writeShare()) {
            sendWrite();
        } else {
            sendRead();
        }
    }

    private void resendPurchase(Target target, Purchase purchase) {
        new GameRequest(
                        Kind.RESEND,
                        RequestType.PURCHASE,
                        target,
                        purchase,
                        purchase.itemId(),
                        UnaryOperator.identity())
                .submitRequest();
    }

    private final class GameRequest extends Request {
        private final Kind kind;
        private final int shardId;
        private final GameSession session;
        private final UnaryOperator<Answer> listener;
        private final Measurements phaseMeasurements = measurements;
        private final long dueNanos = intendedNanos;
        private final long startNanos = nowNanos;
        private final @Nullable WriteWindow windowAtStart;
        private @Nullable Runnable laterResend;

        GameRequest(
                Kind kind,
                RequestType type,
                Target target,
                @Nullable Purchase purchase,
                long itemId,
                UnaryOperator<Answer> listener) {
            super(type, target.playerId, kind == Kind.FRESH_READ, purchase, itemId);
            this.kind = kind;
            this.listener = listener;
            shardId = target.shardId;
            session = target.session;
            windowAtStart = kind == Kind.PURCHASE ? context.findWindow(shardId) : null;
        }

        void submitRequest() {
            // A login has itself checked the whole player.
            if (type != RequestType.READ_PLAYER) {
                touchedPlayerIds.set(playerId);
            }
            inFlightCount.incrementAndGet();
            session.driverSession().submitRequest(this);
        }

        @Override
        public void completeRequest(Answer reply) {
            long endNanos = System.nanoTime();
            if (reply.pendingCheck() == null) {
                recordAnswer(reply, endNanos);
            } else {
                ForkJoinPool.commonPool().execute(() -> recordAnswer(reply.finishCheck(), endNanos));
            }
        }

        @Override
        public void recordLateAnswer(Answer answer) {
            if (isWrite()) {
                history.accept(context.createOperation(
                        Kind.RESEND, this, shardId, session.id(), startNanos, System.nanoTime(), answer));
            }
        }

        private void recordAnswer(Answer reply, long endNanos) {
            Answer answer = listener.apply(reply);
            history.accept(context.createOperation(kind, this, shardId, session.id(), startNanos, endNanos, answer));
            phaseMeasurements.recordAnswer(type, answer, startNanos - dueNanos, endNanos - dueNanos);
            if (logs != null && answer.errorText().isEmpty()) {
                Measurements.selectByType(type, logs.reads(), logs.writes(), logs.logins())
                        .addSample(dueNanos, endNanos - dueNanos);
            }
            (answer.errorText().isEmpty() ? context.answerCount : context.errorCount).increment();
            if (kind == Kind.PURCHASE && !answer.outcome().isError()) {
                recordAcknowledgement(endNanos);
            } else if (answer.outcome() == Outcome.UNKNOWN) {
                // A purchase that does not fit stays unknown, which the verifier accepts.
                unknownPurchases.offer(this);
            }
            inFlightCount.decrementAndGet();
            if (isAtLimit) {
                isAtLimit = false;
                LockSupport.unpark(thread);
            }
        }

        private void recordAcknowledgement(long endNanos) {
            context.getPhase().recordAcknowledgement(context.getGroupId(shardId), endNanos);
            WriteWindow window = windowAtStart != null ? windowAtStart : context.findWindow(shardId);
            if (window != null) {
                window.recordWrite(endNanos, endNanos - dueNanos);
            }
            if (laterResend != null) {
                dueResends.add(laterResend);
            }
        }
    }
}
