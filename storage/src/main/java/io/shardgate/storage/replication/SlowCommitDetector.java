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
    private static final double BASELINE_QUANTILE = 0.9;
    private static final double TOLERANCE_FACTOR = 1.1;
    private static final long TOLERANCE_NANOS = MILLISECOND / 4;

    /** One in this many intervals of a copy enters the baseline, which thus follows a lasting change of load within minutes. */
    private static final int COPY_SAMPLING_PERIOD = 100;

    private static final long COPY_TIMEOUT_NANOS = 200 * MILLISECOND;

    private final long[] baselineLatencies = new long[BASELINE_INTERVAL_COUNT];
    private long baselineCount;
    private long intervalCount;
    private long slowIntervalCount;
    private long intervalStartNanos;
    private double latencySum;
    private double squaredLatencySum;
    private boolean isCopyRunning;
    private long lastPollNanos;

    /** A running copy calls this at each tick, which keeps its intervals out of the baseline. */
    long pollSlowIntervalCount(long nowNanos) {
        isCopyRunning = true;
        lastPollNanos = nowNanos;
        return slowIntervalCount;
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
        intervalCount++;
        if (!isCopyRunning
                || baselineCount < MIN_BASELINE_INTERVAL_COUNT
                || intervalCount % COPY_SAMPLING_PERIOD == 0) {
            baselineLatencies[(int) (baselineCount++ % BASELINE_INTERVAL_COUNT)] = latencyNanos;
        } else if (latencyNanos > TOLERANCE_FACTOR * computeBaselineNanos() + TOLERANCE_NANOS) {
            slowIntervalCount++;
        }
    }

    private long computeBaselineNanos() {
        long[] latencies = Arrays.copyOf(baselineLatencies, (int) Math.min(baselineCount, BASELINE_INTERVAL_COUNT));
        Arrays.sort(latencies);
        return latencies[(int) (latencies.length * BASELINE_QUANTILE)];
    }
}
