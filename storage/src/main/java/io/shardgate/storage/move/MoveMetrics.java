package io.shardgate.storage.move;

import io.shardgate.core.runtime.Metrics;
import java.util.function.LongConsumer;

/** The move metrics, which outlive one term of a primary. */
public record MoveMetrics(
        LongConsumer freezeTimer,
        LongConsumer completionCounter,
        LongConsumer abortCounter,
        LongConsumer budgetMissCounter,
        LongConsumer copyRoundCounter) {

    public MoveMetrics(Metrics metrics) {
        this(
                metrics.createTimer("shardgate_freeze_seconds", "Time from a freeze to the target's first commit"),
                metrics.createCounter("shardgate_moves_out_completed_total", "Moves out of this group that completed"),
                metrics.createCounter("shardgate_moves_out_aborted_total", "Moves out of this group that aborted"),
                metrics.createCounter("shardgate_freeze_budget_misses_total", "Freezes that exceeded their budget"),
                metrics.createCounter("shardgate_move_copy_rounds_total", "Further checkpoints that moves requested"));
    }
}
