package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

/**
 * Decides when a freeze fits its budget. It times one write after another from its append on the source to its commit on
 * the target. A freeze is a part of that path, so this drain time bounds it. A throttled write may have spent 20% of the
 * budget before the freeze, the prediction may be 30%, and the rest is a margin.
 *
 * <p>Stalls come in bursts, so the freeze also waits until the slowest recent commits of both groups together fit 30% of the
 * budget; see journal/fleet.md. That limit rises with the wait. The target's slowest recent commit must always fit 40%, because
 * a freeze waits for the target's next one.
 */
final class FreezePolicy {
    /** The accepted drain time rises to its maximum over this time, so that a freeze starts at a good moment. */
    private static final long RELAXATION_NANOS = 2000 * MILLISECOND;

    /** The accepted peak latency grows without bound towards this time, so that short stalls only delay a move. */
    private static final long MAX_POSTPONEMENT_NANOS = 4000 * MILLISECOND;

    private final long budgetNanos;
    private long timedSequence = -1;
    private long timedSinceNanos;
    private long drainNanos;
    private boolean isPostponedByStall;
    private boolean hasFit;
    private long firstFitNanos;

    FreezePolicy(long budgetNanos) {
        this.budgetNanos = budgetNanos;
    }

    long getMaxThrottleWaitNanos() {
        return budgetNanos / 5;
    }

    long getDrainNanos() {
        return drainNanos;
    }

    boolean isPostponedByStall() {
        return isPostponedByStall;
    }

    /**
     * Records the target's progress, and returns whether to freeze now. The last two parameters are peak commit latencies.
     */
    boolean shouldFreeze(
            long nowNanos,
            long appendedSequence,
            long importedSequence,
            long commitLatencyNanos,
            long sourcePeakNanos,
            long targetPeakNanos) {
        boolean isDrained = importedSequence == appendedSequence;
        if (!isDrained && importedSequence < timedSequence) {
            drainNanos = Math.max(drainNanos, nowNanos - timedSinceNanos);
            return false;
        }
        boolean isMeasured = isDrained || timedSequence >= 0;
        drainNanos = isDrained || !isMeasured ? 0 : nowNanos - timedSinceNanos;
        timedSequence = appendedSequence;
        timedSinceNanos = nowNanos;
        if (!isMeasured || !fitsBudget(commitLatencyNanos)) {
            return false;
        }
        if (!hasFit) {
            hasFit = true;
            firstFitNanos = nowNanos;
        }
        double relaxation = Math.min(1, (double) (nowNanos - firstFitNanos) / RELAXATION_NANOS);
        double remainingShare = 1 - (double) (nowNanos - firstFitNanos) / MAX_POSTPONEMENT_NANOS;
        isPostponedByStall = (sourcePeakNanos + targetPeakNanos) * remainingShare > getMaxDrainNanos()
                || targetPeakNanos > budgetNanos / 5 * 2;
        return !isPostponedByStall
                && drainNanos <= Math.max(3 * commitLatencyNanos, (long) (relaxation * getMaxDrainNanos()));
    }

    boolean fitsBudget(long commitLatencyNanos) {
        return Math.max(drainNanos, 2 * commitLatencyNanos) <= getMaxDrainNanos();
    }

    private long getMaxDrainNanos() {
        return budgetNanos / 10 * 3;
    }
}
