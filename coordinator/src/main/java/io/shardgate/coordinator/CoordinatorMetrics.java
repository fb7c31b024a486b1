package io.shardgate.coordinator;

import io.shardgate.core.runtime.Metrics;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The coordinator's Prometheus metrics. Gauges are 0 on a coordinator that is not elected. */
final class CoordinatorMetrics {
    private static final String PREFIX = "shardgate_coordinator_";

    final LongConsumer elections;
    final LongConsumer allocatedTerms;
    final LongConsumer failovers;
    final LongConsumer switchovers;
    final LongConsumer replacements;
    final LongConsumer heartbeats;
    final LongConsumer completedMoves;
    final LongConsumer abortedMoves;
    final LongConsumer publishedRoutes;
    final LongConsumer moveNanos;
    final LongConsumer freezeNanos;

    CoordinatorMetrics(Metrics metrics) {
        elections = metrics.createCounter(PREFIX + "elections_total", "Times that this coordinator was elected");
        allocatedTerms = metrics.createCounter(PREFIX + "allocated_terms_total", "Terms allocated for any reason");
        failovers = metrics.createCounter(PREFIX + "failovers_total", "Terms allocated because a primary failed");
        switchovers = metrics.createCounter(PREFIX + "switchovers_total", "Terms allocated for a planned switchover");
        replacements = metrics.createCounter(PREFIX + "replacements_total", "Members replaced without an operator");
        heartbeats = metrics.createCounter(PREFIX + "heartbeats_total", "Heartbeats received while elected");
        completedMoves = metrics.createCounter(PREFIX + "moves_total", "Ended moves", "outcome", "completed");
        abortedMoves = metrics.createCounter(PREFIX + "moves_total", "Ended moves", "outcome", "aborted");
        publishedRoutes = metrics.createCounter(PREFIX + "published_routes_total", "Routes sent to routers");
        moveNanos = metrics.createTimer(PREFIX + "move_duration_seconds", "Duration of completed moves");
        freezeNanos = metrics.createTimer(PREFIX + "move_freeze_seconds", "Freezes of ended moves");
    }

    static void registerGauges(Metrics metrics, Supplier<@Nullable ElectedCoordinator> source) {
        List<Gauge> gauges = List.of(
                new Gauge("elected", "1 on the elected coordinator", elected -> 1),
                new Gauge("groups", "Storage groups", elected -> elected.countGroups(group -> true)),
                new Gauge(
                        "unhealthy_groups",
                        "Groups without three running, verified members with low lag",
                        elected -> elected.countGroups(group -> !ReportedHealth.isHealthy(group))),
                new Gauge(
                        "unavailable_groups",
                        "Groups without a serving primary",
                        elected -> elected.countGroups(group -> !group.isServing())),
                new Gauge("running_moves", "Moves that have not ended", ElectedCoordinator::countRunningMoves),
                new Gauge(
                        "subscribed_routers",
                        "Router event loops subscribed to the map",
                        ElectedCoordinator::countRouters),
                new Gauge("load_imbalance", "Busiest group's load over the mean", ElectedCoordinator::getImbalance));
        for (Gauge gauge : gauges) {
            metrics.registerGauge(PREFIX + gauge.name(), gauge.help(), () -> {
                ElectedCoordinator elected = source.get();
                return elected == null ? 0 : gauge.value().applyAsDouble(elected);
            });
        }
    }

    private record Gauge(String name, String help, ToDoubleFunction<ElectedCoordinator> value) {}
}
