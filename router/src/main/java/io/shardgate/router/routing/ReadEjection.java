package io.shardgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Takes a follower out of the choice for reads while it answers much more slowly than the other one. Only reads can show that it has
 * recovered, so it returns after a period that doubles each time that it is slow again soon.
 */
public final class ReadEjection {
    private static final int SMOOTHING_DIVISOR = 8;
    private static final int MIN_RATIO = 3;
    private static final long MIN_EXCESS_NANOS = MILLISECONDS.toNanos(4);

    /** Keeps the mean below {@link #MIN_EXCESS_NANOS} after a single slow read. */
    private static final long MAX_SAMPLE_EXCESS_NANOS = (SMOOTHING_DIVISOR - 1) * MIN_EXCESS_NANOS;

    private static final long MIN_PERIOD_NANOS = SECONDS.toNanos(2);
    private static final long MAX_PERIOD_NANOS = SECONDS.toNanos(32);

    private long meanNanos;
    private long periodNanos;
    private long endNanos;

    ReadEjection(long nowNanos) {
        endNanos = nowNanos;
    }

    public boolean isEjected(long nowNanos) {
        return endNanos - nowNanos > 0;
    }

    /** Ejects on the coordinator's verdict. One router sees too few reads to notice that a few percent of them are slow. */
    public void ejectUntil(long newEndNanos) {
        endNanos = newEndNanos;
    }

    /** Returns whether this follower is about to be ejected, judged by reads of {@code other} that may be few or old. */
    public boolean seemsSlowerThan(ReadEjection other) {
        return meanNanos > MIN_RATIO * other.meanNanos + MIN_EXCESS_NANOS / 2;
    }

    void recordRead(long latencyNanos, ReadEjection other, long nowNanos) {
        // The mean of an ejected follower is outdated.
        if (isEjected(nowNanos) || other.isEjected(nowNanos)) {
            return;
        }
        meanNanos += Math.min(latencyNanos - meanNanos, MAX_SAMPLE_EXCESS_NANOS) / SMOOTHING_DIVISOR;
        // A lost packet can delay a read by a retransmission timeout, too rarely to raise the mean.
        boolean isStalled = latencyNanos > MIN_RATIO * other.meanNanos + SilenceTimeout.SHORT_NANOS * 3 / 4;
        if (other.meanNanos > 0 && (isStalled || meanNanos > MIN_RATIO * other.meanNanos + MIN_EXCESS_NANOS)) {
            boolean isRepeated = nowNanos - endNanos < periodNanos;
            periodNanos = isRepeated ? Math.min(2 * periodNanos, MAX_PERIOD_NANOS) : MIN_PERIOD_NANOS;
            endNanos = nowNanos + periodNanos;
            meanNanos = other.meanNanos;
        }
    }
}
