package io.shardgate.bench.load;

import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Outcome;
import io.shardgate.bench.driver.Request;
import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.bench.driver.Request.Purchase;
import io.shardgate.bench.driver.Request.RequestType;
import io.shardgate.bench.history.Operation;
import io.shardgate.bench.history.Operation.Kind;
import io.shardgate.bench.load.LoadContext.GameSession;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the unmeasured requests before and after the load, and repeats each one until it has an answer. */
public final class BlockingRequests {
    private static final int MAX_PARALLEL_TASK_COUNT = 512;
    private static final int MAX_PARALLEL_BYTES = 4 << 20;
    private static final int REAL_PLAYER_TASK_COUNT = 32;
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private final LoadContext context;
    private final Duration timeout;
    private final int concurrency;
    private final Consumer<Operation> history;

    /** One of the tasks of {@link #runTasks}. */
    public interface Task {
        void runTask(int index) throws IOException, InterruptedException;
    }

    /** {@code timeout} is how long a request is repeated. A {@code concurrency} of 0 selects one by the players' size. */
    public BlockingRequests(LoadContext context, Duration timeout, int concurrency) {
        Dataset.Parameters parameters = context.dataset.getParameters();
        int playerBytes = parameters.profileBytes() + parameters.saveBytes() + 16 * parameters.itemCount();
        int defaultConcurrency = context.dataset.hasRealPlayers()
                ? REAL_PLAYER_TASK_COUNT
                : Math.clamp(MAX_PARALLEL_BYTES / playerBytes, 2, MAX_PARALLEL_TASK_COUNT);
        this.concurrency = concurrency > 0 ? concurrency : defaultConcurrency;
        this.context = context;
        this.timeout = timeout;
        history = context.createHistorySink();
    }

    /** Runs tasks in parallel, and stops at the first failure. {@code action} completes "cannot ...". */
    public void runTasks(String action, int taskCount, Task task) throws IOException, InterruptedException {
        int threadCount = Math.min(taskCount, concurrency);
        AtomicInteger nextIndex = new AtomicInteger();
        AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
        Runnable loop = () -> {
            try {
                for (int index = nextIndex.getAndIncrement();
                        index < taskCount && failure.get() == null;
                        index = nextIndex.getAndIncrement()) {
                    task.runTask(index);
                }
            } catch (IOException | InterruptedException | RuntimeException e) {
                failure.compareAndSet(null, e);
            }
        };
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < threadCount; index++) {
                executor.execute(loop);
            }
        }
        if (Thread.interrupted()) {
            throw new InterruptedException("interrupted during: " + action);
        }
        Exception cause = failure.get();
        if (cause != null) {
            throw new IOException("cannot " + action + ": " + cause.getMessage(), cause);
        }
    }

    /**
     * Creates a player unless it exists, and records its state. A negative ID is a marker, which is not recorded.
     *
     * @return whether this call created the player
     */
    public boolean createPlayer(int playerId) throws IOException, InterruptedException {
        GameSession session = context.createSession(context.driver);
        Kind kind = playerId >= 0 ? Kind.INITIAL_READ : null;
        boolean isCreated =
                runOperation(kind, RequestType.CREATE, session, playerId, null).outcome() == Outcome.OK;
        if (!isCreated && kind != null) {
            runOperation(kind, RequestType.READ_PLAYER, session, playerId, null);
        }
        return isCreated;
    }

    /** Returns whether the player has an intact profile, and if so records its counters as {@link #createPlayer} does. */
    boolean probePlayer(int playerId) throws IOException, InterruptedException {
        GameSession session = context.createSession(context.driver);
        Kind kind = playerId >= 0 ? Kind.INITIAL_READ : null;
        return runOperation(kind, RequestType.READ_PROFILE, session, playerId, null)
                        .outcome()
                == Outcome.OK;
    }

    public void readFinalStates(int[] playerIds) throws IOException, InterruptedException {
        runTasks("read the final states", playerIds.length, index -> {
            GameSession session = context.createSession(context.driver);
            runOperation(Kind.FINAL_READ, RequestType.READ_PLAYER, session, playerIds[index], null);
        });
    }

    /** Records every attempt in the history as {@code kind}, unless that is null or {@link #createPlayer} gets no state. */
    public Answer runOperation(
            @Nullable Kind kind, RequestType type, GameSession session, int playerId, @Nullable Purchase purchase)
            throws IOException, InterruptedException {
        boolean isFresh = kind != Kind.SESSION_READ && type != RequestType.CREATE && type != RequestType.PURCHASE;
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (Kind attemptKind = kind; ; attemptKind = kind == Kind.PURCHASE ? Kind.RESEND : kind) {
            CompletableFuture<Answer> future = new CompletableFuture<>();
            Request request = new Request(type, playerId, isFresh, purchase) {
                @Override
                public void completeRequest(Answer answer) {
                    future.complete(answer);
                }
            };
            long startNanos = System.nanoTime();
            session.driverSession().submitRequest(request);
            Answer answer = future.join().finishCheck();
            long endNanos = System.nanoTime();
            boolean isProbe =
                    type == RequestType.CREATE || (kind == Kind.INITIAL_READ && type == RequestType.READ_PROFILE);
            if (attemptKind != null && (!isProbe || answer.outcome() == Outcome.OK)) {
                int shardId = context.computeShardId(playerId);
                history.accept(context.createOperation(
                        attemptKind, request, shardId, session.id(), startNanos, endNanos, answer));
            }
            if (!answer.outcome().isError()) {
                context.answerCount.increment();
                return answer;
            }
            if (answer.errorText().startsWith("REQIDEXPIRED")) {
                return answer;
            }
            if (endNanos - deadlineNanos >= 0) {
                throw new IOException(type + " of player=" + playerId + " failed for " + timeout.toSeconds()
                        + " s; last error: " + answer.errorText());
            }
            Thread.sleep(RETRY_INTERVAL);
        }
    }
}
