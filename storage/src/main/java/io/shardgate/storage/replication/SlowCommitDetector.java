package io.shardgate.storage.replication;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.storage.runtime.CopyRateController;
import java.util.Arrays;

/**
 * Counts the intervals in which a primary's commits were slower than they are without a copy. An interval's figure is the commit
 * latency weighted by its duration, because a slow commit delays every write that arrives meanwhile.
 */
final class SlowCommitDetector {
    private static final int BASELINE_INTERVAL_COUNT = 256;
    private static final int MIN_BASELINE_INTERVAL_COUNT = 10;

    /** The baseline does not exceed the slowest of this many last intervals, so an earlier bulk load does not raise it. */
    private static final int RECENT_INTERVAL_COUNT = 32;

    private static final double BASELINE_QUANTILE = 0.9;
    private static final double TOLERANCE_FACTOR = 1.2;
    private static final long TOLERANCE_NANOS = MILLISECOND / 2;

    /** It takes {@link CopyRateController} this many other intervals to undo a slow one. */
    private static final int SLOW_INTERVAL_WEIGHT = 4;

    /**
     * From this score on, a copy has its minimum rate. Commits that are still slow then have another cause, such as a change of load, and
     * enter the baseline.
     */
    private static final int MIN_RATE_SCORE = 20 * SLOW_INTERVAL_WEIGHT;

    private static final long COPY_TIMEOUT_NANOS = 200 * MILLISECOND;

    private final long[] baselineLatencies = new long[BASELINE_INTERVAL_COUNT];
    private long baselineCount;
    private int slownessScore;
    private long slowIntervalCount;
    private long intervalStartNanos;
    private double latencySum;
    private double squaredLatencySum;
    private boolean isCopyRunning;
    private boolean areStoresBehind;
    private long lastPollNanos;

    /** A running copy calls this at each tick, which keeps its intervals out of the baseline. */
    long pollSlowIntervalCount(long nowNanos) {
        isCopyRunning = true;
        lastPollNanos = nowNanos;
        return slowIntervalCount;
    }

    /** While the stores are behind, every interval of a copy is slow: their write stall would reach the commits too late. */
    void setStoresBehind(boolean areStoresBehind) {
        this.areStoresBehind = areStoresBehind;
    }

    void recordCommit(long nowNanos, long latencyNanos) {
        if (latencySum == 0) {
            intervalStartNanos = nowNanos - latencyNanos;
        }
        latencySum += (double) latencyNanos;
        squaredLatencySum += (double) latencyNanos * latencyNanos;
        if (nowNanos - intervalStartNanos >= CopyRateController.INTERVAL_NANOS) {
            isCopyRunning &= nowNanos - lastPollNanos < COPY_TIMEOUT_NANOS;
            finishInterval((long) (squaredLatencySum / latencySum));
            latencySum = 0;
            squaredLatencySum = 0;
        }
    }

    private void finishInterval(long latencyNanos) {
        boolean isSlow = isCopyRunning
                && baselineCount >= MIN_BASELINE_INTERVAL_COUNT
                && latencyNanos > TOLERANCE_FACTOR * computeBaselineNanos() + TOLERANCE_NANOS;
        if (!isCopyRunning || baselineCount < MIN_BASELINE_INTERVAL_COUNT || slownessScore >= MIN_RATE_SCORE) {
            baselineLatencies[(int) (baselineCount++ % BASELINE_INTERVAL_COUNT)] = latencyNanos;
        }
        // Up to a tenth of the intervals exceed the baseline without a copy too, so an isolated one does not count.
        slowIntervalCount += (isSlow && slownessScore > 0) || (isCopyRunning && areStoresBehind) ? 1 : 0;
        slownessScore = Math.clamp(
                slownessScore + (isSlow ? SLOW_INTERVAL_WEIGHT : -1L), 0, MIN_RATE_SCORE + SLOW_INTERVAL_WEIGHT);
    }

    private long computeBaselineNanos() {
        long[] latencies = Arrays.copyOf(baselineLatencies, (int) Math.min(baselineCount, BASELINE_INTERVAL_COUNT));
        Arrays.sort(latencies);
        long recentMaxNanos = 0;
        for (long index = Math.max(0, baselineCount - RECENT_INTERVAL_COUNT); index < baselineCount; index++) {
            recentMaxNanos = Math.max(recentMaxNanos, baselineLatencies[(int) (index % BASELINE_INTERVAL_COUNT)]);
        }
        return Math.min(recentMaxNanos, latencies[(int) (latencies.length * BASELINE_QUANTILE)]);
    }
}
