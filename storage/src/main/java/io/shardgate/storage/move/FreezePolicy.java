package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

/**
 * Decides when a freeze fits its budget. The budget excludes the groups' shortest round trip and the source's median commit time,
 * which a write would also take without a move.
 *
 * <p>The policy times one write after another from its commit on the source to the report of its commit on the target. A freeze
 * takes the same path, so this drain time predicts it. A throttled write may have spent half of the budget before the freeze, the
 * prediction may be 30%, and the rest is a margin.
 *
 * <p>Stalls come in bursts, so the freeze also waits until the slowest recent commits of both groups together fit 30% of the
 * budget. That limit rises with the wait. The target's slowest recent commit must always fit 40%, because a freeze waits for the
 * target's running commit and its next one.
 */
final class FreezePolicy {
    /** The accepted drain time rises to its maximum over this time, so that a freeze starts at a good moment. */
    private static final long RELAXATION_NANOS = 2000 * MILLISECOND;
    /** The accepted peak latency grows without bound towards this time, so that short stalls only delay a move. */
    private static final long MAX_POSTPONEMENT_NANOS = 4000 * MILLISECOND;

    /** The shortest round trip between the primaries, and recent commit latencies of the two groups. */
    record Latencies(
            long roundTripNanos,
            long sourceMedianNanos,
            long sourcePeakNanos,
            long targetMedianNanos,
            long targetPeakNanos) {}

    private final long budgetNanos;
    private Latencies latencies = new Latencies(0, 0, 0, 0, 0);
    private long timedSequence = -1;
    private long timedSinceNanos;
    /** Excludes the round trip. */
    private long drainNanos;

    private boolean isPostponedByStall;
    private boolean hasFit;
    private long firstFitNanos;

    FreezePolicy(long budgetNanos) {
        this.budgetNanos = budgetNanos;
    }

    static long computeMaxTargetCommitNanos(long budgetNanos) {
        return budgetNanos / 5 * 2;
    }

    /** A throttle that refuses no write has only the wait with which to slow a closed loop down. */
    long getMaxThrottleWaitNanos(boolean mayRefuseWrites) {
        return budgetNanos / (mayRefuseWrites ? 5 : 2);
    }

    /** Returns what arrives during the longest accepted drain time, so what even a target that has caught up may lack. */
    long computeSteadyBacklogBytes(long writeBytesPerSecond) {
        return (long) (writeBytesPerSecond * 1e-9 * getMaxDrainNanos());
    }

    /** Records the target's progress, and returns whether that completes a sample of the drain time. */
    boolean recordProgress(long nowNanos, long committedSequence, long importedSequence, Latencies newLatencies) {
        latencies = newLatencies;
        long elapsedNanos = Math.max(0, nowNanos - timedSinceNanos - latencies.roundTripNanos());
        if (importedSequence < timedSequence) {
            drainNanos = Math.max(drainNanos, elapsedNanos);
            return false;
        }
        boolean isDrained = importedSequence >= committedSequence;
        boolean isTimed = timedSequence >= 0;
        drainNanos = isTimed && !isDrained ? elapsedNanos : 0;
        timedSequence = isDrained ? -1 : committedSequence;
        timedSinceNanos = nowNanos;
        return isDrained || isTimed;
    }

    /** Returns whether to freeze directly after the sample that {@link #recordProgress} has completed. */
    boolean shouldFreeze(long nowNanos) {
        if (drainNanos > getMaxDrainNanos()) {
            return false;
        }
        if (!hasFit) {
            hasFit = true;
            firstFitNanos = nowNanos;
        }
        double relaxation = Math.min(1, (double) (nowNanos - firstFitNanos) / RELAXATION_NANOS);
        double remainingShare = 1 - (double) (nowNanos - firstFitNanos) / MAX_POSTPONEMENT_NANOS;
        long sourceStallNanos = Math.max(0, latencies.sourcePeakNanos() - latencies.sourceMedianNanos());
        isPostponedByStall = (sourceStallNanos + latencies.targetPeakNanos()) * remainingShare > getMaxDrainNanos()
                || latencies.targetPeakNanos() > computeMaxTargetCommitNanos(budgetNanos);
        return !isPostponedByStall
                && drainNanos <= Math.max(3 * getSlowerMedianNanos(), (long) (relaxation * getMaxDrainNanos()));
    }

    /** Returns why the last sample did not fit the budget, or an empty string. */
    String describeBlocker() {
        if (drainNanos > getMaxDrainNanos()) {
            return "a drain of " + formatMillis(drainNanos)
                    + " beyond the round trip does not fit the freeze budget of " + formatMillis(budgetNanos);
        } else if (isPostponedByStall) {
            return "recent commits of up to " + formatMillis(latencies.sourcePeakNanos()) + " on the source and "
                    + formatMillis(latencies.targetPeakNanos()) + " on the target do not fit the freeze budget of "
                    + formatMillis(budgetNanos);
        }
        return "";
    }

    /** Returns by how much a freeze of {@code freezeNanos} has missed the budget, or an empty string. */
    String describeMiss(long freezeNanos) {
        long excludedNanos = latencies.roundTripNanos() + latencies.sourceMedianNanos();
        return freezeNanos - excludedNanos <= budgetNanos
                ? ""
                : "the freeze of " + formatMillis(freezeNanos) + ", less " + formatMillis(excludedNanos)
                        + " for the round trip and the source's commit, exceeded its budget of "
                        + formatMillis(budgetNanos);
    }

    private long getSlowerMedianNanos() {
        return Math.max(latencies.sourceMedianNanos(), latencies.targetMedianNanos());
    }

    private long getMaxDrainNanos() {
        return budgetNanos / 10 * 3;
    }

    private static String formatMillis(long nanos) {
        return Math.round(100.0 * nanos / MILLISECOND) / 100.0 + " ms";
    }
}
