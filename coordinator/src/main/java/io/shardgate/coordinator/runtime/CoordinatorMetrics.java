package io.shardgate.coordinator.runtime;

import io.shardgate.core.runtime.Metrics;
import java.util.function.LongConsumer;

/** The coordinator's counters and timers. */
public final class CoordinatorMetrics {
    public static final String PREFIX = "shardgate_coordinator_";

    public final LongConsumer elections;
    public final LongConsumer allocatedTerms;
    public final LongConsumer failovers;
    public final LongConsumer switchovers;
    public final LongConsumer replacements;
    public final LongConsumer heartbeats;
    public final LongConsumer completedMoves;
    public final LongConsumer abortedMoves;
    public final LongConsumer publishedRoutes;
    public final LongConsumer voidedHolds;
    public final LongConsumer moveNanos;
    public final LongConsumer freezeNanos;

    public CoordinatorMetrics(Metrics metrics) {
        elections = metrics.createCounter(PREFIX + "elections_total", "Times that this coordinator was elected");
        allocatedTerms = metrics.createCounter(PREFIX + "allocated_terms_total", "Terms allocated for any reason");
        failovers = metrics.createCounter(PREFIX + "failovers_total", "Terms allocated because a primary failed");
        switchovers = metrics.createCounter(PREFIX + "switchovers_total", "Terms allocated for a planned switchover");
        replacements = metrics.createCounter(PREFIX + "replacements_total", "Members replaced without an operator");
        heartbeats = metrics.createCounter(PREFIX + "heartbeats_total", "Heartbeats received while elected");
        completedMoves = metrics.createCounter(PREFIX + "moves_total", "Ended moves", "outcome", "completed");
        abortedMoves = metrics.createCounter(PREFIX + "moves_total", "Ended moves", "outcome", "aborted");
        publishedRoutes = metrics.createCounter(PREFIX + "published_routes_total", "Routes sent to routers");
        voidedHolds = metrics.createCounter(PREFIX + "backup_voided_holds_total", "Holds that gave no restore point");
        moveNanos = metrics.createTimer(PREFIX + "move_duration_seconds", "Duration of completed moves");
        freezeNanos = metrics.createTimer(PREFIX + "move_freeze_seconds", "Freezes of ended moves");
    }
}
