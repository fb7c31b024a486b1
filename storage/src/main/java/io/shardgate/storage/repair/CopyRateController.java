package io.shardgate.storage.repair;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

/** Raises the rate of a member's copies while the group's commits stay fast, and lowers it when they suffer. */
final class CopyRateController {
    /** A group with two copies is at risk, so 188 GB take at most 100 minutes whatever that costs its commits. */
    static final long MIN_BYTES_PER_SECOND = 32_000_000;

    static final long MAX_BYTES_PER_SECOND = 1_000_000_000;

    private static final long LATENCY_TOLERANCE_NANOS = MILLISECOND;

    private long bytesPerSecond = StoreFetcher.COPY_BYTES_PER_SECOND;
    private long baselineLatencyNanos = SECOND;

    long getBytesPerSecond() {
        return bytesPerSecond;
    }

    /**
     * Runs once a second during a rebuild.
     *
     * @param commitLatencyNanos 0 if the group has committed nothing since the last call
     * @param isLogBehind the member receives the log more slowly than the group writes it
     */
    void updateRate(long measuredBytesPerSecond, long commitLatencyNanos, boolean isLogBehind) {
        if (commitLatencyNanos > 0) {
            // The baseline doubles in twelve minutes, so that a lasting change of the load is not blamed on the copy.
            baselineLatencyNanos = Math.min(commitLatencyNanos, baselineLatencyNanos + baselineLatencyNanos / 1_000);
        }
        if (isLogBehind || commitLatencyNanos > 2 * baselineLatencyNanos + LATENCY_TOLERANCE_NANOS) {
            bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond / 3 * 2);
        } else if (measuredBytesPerSecond > bytesPerSecond / 2) {
            bytesPerSecond = Math.min(MAX_BYTES_PER_SECOND, bytesPerSecond / 4 * 5);
        }
    }
}
