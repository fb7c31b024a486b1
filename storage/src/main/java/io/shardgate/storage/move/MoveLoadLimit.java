package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.storage.runtime.CopyRateController;

/**
 * Invariant: an optional move of a shard with a high write rate starts slowly, yields as soon as the source's writes are slow, and
 * returns to its former rate only gradually. The limit is a multiple of the shard's write rate, so below 1 the move cannot catch up.
 *
 * <p>The controllers of the copy and of the catch-up find their rates by exceeding them. A disk that such writes keep half busy
 * needs seconds to recover from that. See journal/catch-up-by-bytes.md.
 */
final class MoveLoadLimit {
    private static final long MIN_SLOW_WRITE_NANOS = 10 * MILLISECOND;
    private static final int SLOW_TO_USUAL_RATIO = 3;

    /** Slow writes pause the move. Those that are this many times slower also lower the rate to which it returns. */
    private static final int OVERLOAD_TO_SLOW_RATIO = 2;

    private static final double MIN_MULTIPLE = 0.5;
    private static final double INITIAL_MULTIPLE = 1.5;
    private static final double MAX_MULTIPLE = 4;
    private static final double INCREASE_PER_SECOND = 0.2;
    private static final double DECREASE_FACTOR = 0.7;
    private static final long DECREASE_INTERVAL_NANOS = 200 * MILLISECOND;

    /** The write rate is a mean over this time, and the copy has its minimum rate until that mean is known. */
    private static final long RATE_WINDOW_NANOS = 500 * MILLISECOND;

    /** A move waits for up to its age divided by this, so that a short stall does not discard hours of copying. */
    private static final int AGE_TO_WAIT_RATIO = 20;

    private final long slowWriteNanos;
    private final long startNanos;
    private double multiple = INITIAL_MULTIPLE;
    private double writeBytesPerSecond;
    private long lastUpdateNanos;
    private long lastWrittenBytes;
    private long nextDecreaseNanos;
    private long lastConvergentNanos;
    private long slowIntervalCount;
    private boolean areWritesSlow;

    /** {@code usualWriteNanos} is the latency of the source's writes before the move. */
    MoveLoadLimit(long usualWriteNanos, long writtenBytes, long nowNanos) {
        slowWriteNanos = Math.max(MIN_SLOW_WRITE_NANOS, SLOW_TO_USUAL_RATIO * usualWriteNanos);
        startNanos = nowNanos;
        lastWrittenBytes = writtenBytes;
        lastUpdateNanos = nowNanos;
        nextDecreaseNanos = nowNanos;
        lastConvergentNanos = nowNanos;
    }

    long getWriteBytesPerSecond() {
        return (long) writeBytesPerSecond;
    }

    /** Returns a running total that lowers the rate of the copy's {@link CopyRateController}. */
    long getSlowIntervalCount() {
        return slowIntervalCount;
    }

    long getCatchUpBytesPerSecond() {
        if (!isWriteRateHigh()) {
            return Long.MAX_VALUE;
        }
        return areWritesSlow ? CatchUpRateController.PAUSED_BYTES_PER_SECOND : (long) (multiple * writeBytesPerSecond);
    }

    boolean shouldAbort() {
        return lastUpdateNanos - lastConvergentNanos > (lastUpdateNanos - startNanos) / AGE_TO_WAIT_RATIO;
    }

    /** {@code writtenBytes} is the shard's running total, and {@code writeNanos} the recent latency of the source's writes. */
    void updateLimit(long nowNanos, long writtenBytes, long writeNanos, boolean isCatchingUp) {
        long elapsedNanos = nowNanos - lastUpdateNanos;
        if (elapsedNanos == 0) {
            return;
        }
        long ageNanos = nowNanos - startNanos;
        writeBytesPerSecond +=
                ((double) (writtenBytes - lastWrittenBytes) * SECOND - writeBytesPerSecond * elapsedNanos)
                        / Math.max(elapsedNanos, Math.min(ageNanos, RATE_WINDOW_NANOS));
        lastUpdateNanos = nowNanos;
        lastWrittenBytes = writtenBytes;
        areWritesSlow = isWriteRateHigh() && writeNanos > slowWriteNanos;
        if (areWritesSlow || (isWriteRateHigh() && ageNanos < RATE_WINDOW_NANOS)) {
            slowIntervalCount += CopyRateController.MAX_INTERVALS_PER_UPDATE;
        }
        if (!areWritesSlow) {
            multiple = Math.min(
                    multiple + INCREASE_PER_SECOND * elapsedNanos / SECOND,
                    isCatchingUp ? MAX_MULTIPLE : INITIAL_MULTIPLE);
        } else if (writeNanos > OVERLOAD_TO_SLOW_RATIO * slowWriteNanos && nowNanos - nextDecreaseNanos >= 0) {
            multiple = Math.max(MIN_MULTIPLE, multiple * DECREASE_FACTOR);
            nextDecreaseNanos = nowNanos + DECREASE_INTERVAL_NANOS;
        }
        lastConvergentNanos = multiple >= 1 ? nowNanos : lastConvergentNanos;
    }

    private boolean isWriteRateHigh() {
        return writeBytesPerSecond > CatchUpRateController.MIN_PAUSING_WRITE_BYTES_PER_SECOND;
    }
}
