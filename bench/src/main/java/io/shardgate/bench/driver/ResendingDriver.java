package io.shardgate.bench.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.HashedWheelTimer;
import io.netty.util.Timeout;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.bench.driver.Request.RequestType;
import io.shardgate.client.RetryPolicy;
import io.shardgate.client.ShardgateException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Resends an unanswered request with its request ID, without backoff or a retry budget, as a game server does. The
 * first answer of any attempt completes the request, and later answers go to {@link Request#recordLateAnswer}.
 */
public final class ResendingDriver implements Driver {
    /** The cause under which {@link #getRetryCounts} reports the resends. */
    public static final String RESEND = "RESEND";

    private static final Set<String> RETRYABLE_ERROR_CODES =
            Set.of(RetryPolicy.TRYAGAIN, RetryPolicy.TIMEOUT, RetryPolicy.DISCONNECTED, ShardgateException.UNAVAILABLE);

    private final Driver creationDriver;
    private final Driver attemptDriver;
    private final Schedule schedule;
    private final LongAdder resendCount = new LongAdder();
    private final HashedWheelTimer timer =
            new HashedWheelTimer(new DefaultThreadFactory("bench-resend", true), 5, MILLISECONDS);

    /** Each attempt follows the last after a uniformly random delay, until {@code operationTimeout} has passed. */
    public record Schedule(Duration minDelay, Duration maxDelay, Duration operationTimeout) {
        long drawDelayNanos() {
            return ThreadLocalRandom.current().nextLong(minDelay.toNanos(), maxDelay.toNanos() + 1);
        }
    }

    /**
     * Takes ownership of both drivers.
     *
     * @param creationDriver creates players, which has no request ID to resend
     * @param attemptDriver runs each attempt of the other requests
     */
    public ResendingDriver(Driver creationDriver, Driver attemptDriver, Schedule schedule) {
        this.creationDriver = creationDriver;
        this.attemptDriver = attemptDriver;
        this.schedule = schedule;
    }

    @Override
    public DriverSession createSession() {
        DriverSession session = attemptDriver.createSession();
        return request -> {
            if (request.type == RequestType.CREATE) {
                creationDriver.createSession().submitRequest(request);
            } else {
                new Attempts(session, request).sendAttempt();
            }
        };
    }

    @Override
    public int getShardCount() {
        return attemptDriver.getShardCount();
    }

    @Override
    public Map<String, Long> getRetryCounts() {
        Map<String, Long> counts = new TreeMap<>(attemptDriver.getRetryCounts());
        creationDriver.getRetryCounts().forEach((cause, count) -> counts.merge(cause, count, Long::sum));
        counts.put(RESEND, resendCount.sum());
        return counts;
    }

    @Override
    public void close() {
        timer.stop();
        attemptDriver.close();
        creationDriver.close();
    }

    /** The attempts of one request. */
    private final class Attempts {
        private final DriverSession session;
        private final Request request;
        private final long deadlineNanos = System.nanoTime() + schedule.operationTimeout.toNanos();
        private @Nullable Timeout resendTimeout;
        private volatile byte @Nullable [][] arguments;
        private int attemptCount;
        private boolean isFinished;

        Attempts(DriverSession session, Request request) {
            this.session = session;
            this.request = request;
        }

        void sendAttempt() {
            long remainingNanos = deadlineNanos - System.nanoTime();
            if (remainingNanos <= 0) {
                Outcome outcome = request.isWrite() ? Outcome.UNKNOWN : Outcome.NOT_APPLIED;
                finishRequest(Answer.createWithoutState(outcome, RetryPolicy.TIMEOUT + " no attempt was answered"));
            } else if (scheduleResend(Math.min(remainingNanos, schedule.drawDelayNanos()))) {
                Request.Purchase purchase = request.isWrite() ? request.getPurchase() : null;
                Request attempt =
                        new Request(request.type, request.playerId, request.isFresh, purchase, request.itemId) {
                            @Override
                            public void completeRequest(Answer answer) {
                                if (!isRetryable(answer)) {
                                    finishRequest(answer);
                                }
                            }
                        };
                attempt.arguments = arguments;
                session.submitRequest(attempt);
                arguments = attempt.arguments;
            }
        }

        /** Counts an attempt and schedules the next one. Returns false if the request has finished. */
        private synchronized boolean scheduleResend(long delayNanos) {
            if (isFinished) {
                return false;
            }
            if (attemptCount++ > 0) {
                resendCount.increment();
            }
            resendTimeout = timer.newTimeout(_ -> sendAttempt(), delayNanos, NANOSECONDS);
            return true;
        }

        private void finishRequest(Answer answer) {
            boolean isLate;
            boolean hasOtherAttempts;
            synchronized (this) {
                isLate = isFinished;
                isFinished = true;
                hasOtherAttempts = attemptCount > 1;
                if (resendTimeout != null) {
                    resendTimeout.cancel();
                }
            }
            boolean isError = answer.outcome().isError();
            if (!isLate) {
                boolean isUnknown = isError && hasOtherAttempts && request.isWrite();
                request.completeRequest(
                        isUnknown ? Answer.createWithoutState(Outcome.UNKNOWN, answer.errorText()) : answer);
            } else if (!isError) {
                request.recordLateAnswer(answer);
            }
        }
    }

    private static boolean isRetryable(Answer answer) {
        return answer.outcome().isError()
                && RETRYABLE_ERROR_CODES.contains(answer.errorText().split(" ", 2)[0]);
    }
}
