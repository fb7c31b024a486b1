package io.shardgate.storage.runtime;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

/**
 * Sets the rate limit of a move's or a rebuild's copy from the commits of one group. The limit falls after each interval with slow
 * commits and rises after any other, so it settles where about a fifth are slow. See journal/move-copy.md.
 */
public final class CopyRateController {
    public static final long INTERVAL_NANOS = 100 * MILLISECOND;

    /** A group with two copies is at risk, so 188 GB take at most 100 minutes whatever that costs its commits. */
    public static final long MIN_BYTES_PER_SECOND = 32_000_000;

    public static final long INITIAL_BYTES_PER_SECOND = 150_000_000;
    public static final long MAX_BYTES_PER_SECOND = 1_000_000_000;
    private static final double INCREASE_FACTOR = 1.04;
    private static final double DECREASE_FACTOR = 0.85;

    /** Bounds the effect of one update, because a new primary has its own count. */
    private static final int MAX_INTERVALS_PER_UPDATE = 10;

    private long bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    private long lastUpdateNanos;
    private long lastCopiedBytes;
    private long lastSlowIntervalCount = Long.MAX_VALUE;

    public CopyRateController(long nowNanos) {
        lastUpdateNanos = nowNanos;
    }

    public long getBytesPerSecond() {
        return bytesPerSecond;
    }

    /** {@code copiedBytes} and the primary's {@code slowIntervalCount} are running totals. */
    public void updateRate(long nowNanos, long copiedBytes, long slowIntervalCount) {
        long elapsedNanos = nowNanos - lastUpdateNanos;
        if (elapsedNanos < INTERVAL_NANOS) {
            return;
        }
        int slowCount = Math.clamp(slowIntervalCount - lastSlowIntervalCount, 0, MAX_INTERVALS_PER_UPDATE);
        int fastCount = Math.clamp(elapsedNanos / INTERVAL_NANOS - slowCount, 0, MAX_INTERVALS_PER_UPDATE);
        double measuredBytesPerSecond = (double) (copiedBytes - lastCopiedBytes) * SECOND / elapsedNanos;
        double factor = StrictMath.pow(INCREASE_FACTOR, fastCount) * StrictMath.pow(DECREASE_FACTOR, slowCount);
        // A limit far above the measured rate would need many steps to have an effect. But a copy that waits for its
        // checkpoint or its sender recovers from a few slow intervals.
        long restingRate = bytesPerSecond > INITIAL_BYTES_PER_SECOND / 2 ? INITIAL_BYTES_PER_SECOND : 0;
        double maxRate = Math.max((double) Math.max(bytesPerSecond, restingRate), 2 * measuredBytesPerSecond);
        setRate(Math.min(bytesPerSecond * factor, maxRate));
        lastUpdateNanos = nowNanos;
        lastCopiedBytes = copiedBytes;
        lastSlowIntervalCount = slowIntervalCount;
    }

    public void halveRate() {
        setRate(bytesPerSecond / 2.0);
    }

    private void setRate(double newBytesPerSecond) {
        bytesPerSecond = Math.clamp((long) newBytesPerSecond, MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
    }
}
