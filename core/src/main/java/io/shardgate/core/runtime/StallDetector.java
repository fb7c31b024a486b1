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

    /** The time in which the thread is assumed to accept the connections and read the input that a stall has queued. */
    private static final long CATCH_UP_NANOS = MILLISECONDS.toNanos(300);

    private long lastTickNanos;
    private long stallEndNanos;
    private int stallCount;
    private boolean hasTicked;

    public void recordTick(long nowNanos) {
        detectStall(nowNanos);
        lastTickNanos = nowNanos;
        hasTicked = true;
    }

    /** Returns whether a request that the thread read at {@code readNanos} may have arrived before the end of a stall. */
    public boolean mayPrecedeStall(long readNanos, long nowNanos) {
        // After a stall, the sockets may be read before the overdue tick runs.
        detectStall(nowNanos);
        return stallCount > 0 && readNanos - stallEndNanos < CATCH_UP_NANOS;
    }

    /** Returns whether a stall has ended after {@code startNanos}. */
    public boolean hasStalledSince(long startNanos, long nowNanos) {
        detectStall(nowNanos);
        return stallCount > 0 && startNanos - stallEndNanos < 0;
    }

    public int getStallCount() {
        return stallCount;
    }

    /** Returns when the last stall was detected. */
    public long getStallEndNanos() {
        return stallEndNanos;
    }

    private void detectStall(long nowNanos) {
        if (hasTicked && nowNanos - lastTickNanos >= MIN_STALL_NANOS) {
            LOGGER.warn(
                    "The event loop ran no tick for stallMillis={}", NANOSECONDS.toMillis(nowNanos - lastTickNanos));
            stallCount++;
            stallEndNanos = nowNanos;
            lastTickNanos = nowNanos;
        }
    }
}
