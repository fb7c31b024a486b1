package io.shardgate.storage.replication;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

/** Times one batch after another from its submission to its commit. Moves predict their freeze from the result. */
final class CommitLatency {
    private static final double PEAK_HALF_LIFE_NANOS = 200 * MILLISECOND;

    /** The last index of the batch that is being timed, or 0. */
    private long timedIndex;

    private long timedSinceNanos;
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

    /** Returns the latency of the timed batch, or -1 if {@code commitIndex} does not complete it. */
    long recordCommit(long commitIndex, long nowNanos) {
        if (timedIndex == 0 || commitIndex < timedIndex) {
            return -1;
        }
        long latencyNanos = nowNanos - timedSinceNanos;
        slowCommits.recordCommit(nowNanos, latencyNanos);
        typicalNanos += (latencyNanos - typicalNanos) / (latencyNanos < typicalNanos ? 2 : 8);
        peakNanos = getPeakNanos(nowNanos);
        peakTimeNanos = nowNanos;
        timedIndex = 0;
        return latencyNanos;
    }
}
