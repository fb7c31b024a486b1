package io.shardgate.coordinator.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.Consumer;

/**
 * Finds a state that the whole cluster had at one instant (P8). It collects every primary's commit index twice, and begins the
 * second pass after the first has ended. If no index has changed, all groups had that state between the passes. A follower of the
 * same term shows in the second pass that its primary had no successor. The primaries hold their commits between the passes.
 */
final class CutCollector {
    private static final long MIN_HOLD_MILLIS = 10;
    private static final long MAX_RETRY_PERIOD_MILLIS = 10_000;
    private static final int ATTEMPT_COUNT = 20;

    /** Later attempts may hold for longer, up to the freeze budget of a move. */
    private static final int SHORT_ATTEMPT_COUNT = 10;

    private final BackupContext context;
    private final Consumer<ClusterCut> callback;
    private int attemptCount;

    /** {@code callback} receives a cut that is not consistent if every attempt fails. */
    CutCollector(BackupContext context, Consumer<ClusterCut> callback) {
        this.context = context;
        this.callback = callback;
    }

    /** A pass without a hold comes first, so that a group which cannot take part delays no other. */
    void startAttempt() {
        attemptCount++;
        CutPass.startPass(context, 0, false, probe -> {
            if (probe.hasAllReplies() && !probe.isSwitching() && !probe.isTimeDisputed()) {
                CutPass.startPass(
                        context,
                        computeHoldNanos(probe),
                        false,
                        held -> CutPass.startPass(context, 0, true, released -> comparePasses(held, released)));
            } else {
                retryAttempt(probe);
            }
        });
    }

    private long computeHoldNanos(CutPass probe) {
        long minNanos = MILLISECONDS.toNanos(MIN_HOLD_MILLIS);
        long extraNanos = Math.max(0, context.coordinator.settings.maxFreezeNanos() - minNanos)
                * Math.max(0, attemptCount - SHORT_ATTEMPT_COUNT)
                / (ATTEMPT_COUNT - SHORT_ATTEMPT_COUNT);
        long roundTripMillis = context.hasSeveralRegions() ? context.getMillis() - probe.startMillis : 0;
        return minNanos + extraNanos + MILLISECONDS.toNanos(roundTripMillis);
    }

    private void comparePasses(CutPass held, CutPass released) {
        if (held.cuts.equals(released.cuts)
                && released.hasAllReplies()
                && released.isComplete()
                && !released.isTimeDisputed()) {
            finishCut(released, true);
        } else {
            context.coordinator.metrics.voidedHolds.accept(1);
            retryAttempt(released);
        }
    }

    private void retryAttempt(CutPass lastPass) {
        if (attemptCount < ATTEMPT_COUNT) {
            long spacingMillis = Math.min(context.settings.intervalMillis(), MAX_RETRY_PERIOD_MILLIS) / ATTEMPT_COUNT;
            context.scheduleTask(lastPass.startMillis + spacingMillis - context.getMillis(), this::startAttempt);
        } else {
            finishCut(lastPass, false);
        }
    }

    /** The write shows that no other coordinator has allocated a term or added a group. */
    private void finishCut(CutPass pass, boolean isConsistent) {
        ClusterCut cut = new ClusterCut(
                pass.cuts,
                context.state.getPoolCatalog().pools(),
                context.listShardIds(),
                pass.getTimeMillis(),
                pass.isTimeDisputed(),
                pass.isComplete(),
                isConsistent);
        context.coordinator.writer.runWhenDurable(() -> context.scheduleTask(0, () -> callback.accept(cut)));
    }
}
