package io.shardgate.storage.replication;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import java.util.Arrays;

/** Times one batch after another from its submission to its commit. Moves predict their freeze from the result. */
final class CommitLatency {
    private static final double PEAK_HALF_LIFE_NANOS = 200 * MILLISECOND;
    private static final int MEDIAN_SAMPLE_COUNT = 16;

    /** The last index of the batch that is being timed, or 0. */
    private long timedIndex;

    private long timedSinceNanos;
    private final long[] recentNanos = new long[MEDIAN_SAMPLE_COUNT];
    private long sampleCount;
    private long typicalNanos;
    private long peakNanos;
    private long peakTimeNanos;
    private final SlowCommitDetector slowCommits = new SlowCommitDetector();

    SlowCommitDetector getSlowCommits() {
        return slowCommits;
    }

    /** Falls quickly and rises slowly, so one slow commit hardly changes it. */
    long getTypicalNanos() {
        return typicalNanos;
    }

    /** Returns the median of the last commits, or 0 before the first. */
    long getMedianNanos() {
        long[] sortedNanos = Arrays.copyOf(recentNanos, Math.clamp(sampleCount, 1, MEDIAN_SAMPLE_COUNT));
        Arrays.sort(sortedNanos);
        return sortedNanos[(sortedNanos.length - 1) / 2];
    }

    /** Returns the slowest recent commit, discounted by its age, or the age of the uncommitted batch if that is more. */
    long getPeakNanos(long nowNanos) {
        double discount = StrictMath.pow(0.5, Math.max(0, nowNanos - peakTimeNanos) / PEAK_HALF_LIFE_NANOS);
        return Math.max((long) (peakNanos * discount), timedIndex == 0 ? 0 : nowNanos - timedSinceNanos);
    }

    void recordSubmission(long lastIndex, long nowNanos) {
        if (timedIndex == 0) {
            timedIndex = lastIndex;
            timedSinceNanos = nowNanos;
        }
    }

    /** Stops timing the current batch, whose latency includes a wait that says nothing about the members. */
    void discardSample() {
        timedIndex = 0;
    }

    /** Returns the latency of the timed batch, or -1 if {@code commitIndex} does not complete it. */
    long recordCommit(long commitIndex, long nowNanos) {
        if (timedIndex == 0 || commitIndex < timedIndex) {
            return -1;
        }
        long latencyNanos = nowNanos - timedSinceNanos;
        slowCommits.recordCommit(nowNanos, latencyNanos);
        typicalNanos += (latencyNanos - typicalNanos) / (latencyNanos < typicalNanos ? 2 : 8);
        recentNanos[(int) (sampleCount++ % MEDIAN_SAMPLE_COUNT)] = latencyNanos;
        peakNanos = getPeakNanos(nowNanos);
        peakTimeNanos = nowNanos;
        timedIndex = 0;
        return latencyNanos;
    }
}
