package io.shardgate.core.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a state machine's thread did not run for a while, from a gap between its ticks. A request that waited
 * in a socket meanwhile has an unknown age, and its client may have repeated it elsewhere and continued.
 */
public final class StallDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(StallDetector.class);

    /** This exceeds the longest tick interval, which is 300 ms on an idle storage node. */
    public static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(450);

    /** The shortest time in which the thread is assumed to read the input that a stall has queued. */
    private static final long CATCH_UP_NANOS = MILLISECONDS.toNanos(300);

    /** One poll of an event loop returns at least 1,024 ready sockets, so this many reach all sockets of a process. */
    private static final int CATCH_UP_POLL_COUNT = 16;

    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

    private final Environment environment;
    private long lastTickNanos;
    private long stallEndNanos;
    private long catchUpNanos;
    private int stallCount;

    /** The number of stalls after which the thread has polled all of its sockets. */
    private int polledStallCount;

    private boolean hasTicked;

    public StallDetector(Environment environment) {
        this.environment = environment;
    }

    public void recordTick(long nowNanos) {
        detectStall(nowNanos);
        lastTickNanos = nowNanos;
        hasTicked = true;
    }

    /** Returns whether a request that the thread read at {@code readNanos} may have arrived before the end of a stall. */
    public boolean mayPrecedeStall(long readNanos, long nowNanos) {
        // After a stall, the sockets may be read before the overdue tick runs.
        detectStall(nowNanos);
        return polledStallCount < stallCount || (stallCount > 0 && readNanos - stallEndNanos < catchUpNanos);
    }

    /** Runs {@code task} once the thread has read from each socket that has input now, however long that takes. */
    public void runAfterPollingSockets(Runnable task) {
        runAfterPolls(CATCH_UP_POLL_COUNT, task);
    }

    /** Returns whether a stall has ended after {@code startNanos}. */
    public boolean hasStalledSince(long startNanos, long nowNanos) {
        detectStall(nowNanos);
        return stallCount > 0 && startNanos - stallEndNanos < 0;
    }

    public int getStallCount() {
        return stallCount;
    }

    private void detectStall(long nowNanos) {
        if (hasTicked && nowNanos - lastTickNanos >= MIN_STALL_NANOS) {
            LOGGER.warn(
                    "The event loop ran no tick for stallMillis={}", NANOSECONDS.toMillis(nowNanos - lastTickNanos));
            stallCount++;
            stallEndNanos = nowNanos;
            runAfterPollingSockets(() -> {
                polledStallCount++;
                catchUpNanos = Math.max(CATCH_UP_NANOS, environment.getNanoTime() - stallEndNanos);
            });
            lastTickNanos = nowNanos;
        }
    }

    /** An event loop polls its sockets between the start of a timer and its task. */
    private void runAfterPolls(int pollCount, Runnable task) {
        environment.scheduleTask(POLL_INTERVAL_NANOS, pollCount == 1 ? task : () -> runAfterPolls(pollCount - 1, task));
    }
}
