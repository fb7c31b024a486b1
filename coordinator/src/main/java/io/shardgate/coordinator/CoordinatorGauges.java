package io.shardgate.coordinator;

import io.shardgate.coordinator.runtime.CoordinatorMetrics;
import io.shardgate.coordinator.state.ReportedHealth;
import io.shardgate.core.runtime.Metrics;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The coordinator's gauges, which are 0 on a coordinator that is not elected. */
final class CoordinatorGauges {
    private CoordinatorGauges() {}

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
                        "Groups that cannot commit a write",
                        ElectedCoordinator::countUnavailableGroups),
                new Gauge(
                        "max_lag_seconds",
                        "The largest lag of a running member",
                        elected -> elected.getMaxLagMillis() / 1e3),
                new Gauge(
                        "backup_age_seconds",
                        "Age of a running backup's last restore point",
                        elected -> elected.getBackups().getAgeMillis() / 1e3),
                new Gauge(
                        "backup_late",
                        "1 while a running backup's next restore point is overdue",
                        elected -> elected.getBackups().isLate() ? 1 : 0),
                new Gauge("running_moves", "Moves that have not ended", ElectedCoordinator::countRunningMoves),
                new Gauge(
                        "subscribed_routers",
                        "Router event loops subscribed to the map",
                        ElectedCoordinator::countRouters),
                new Gauge("load_imbalance", "Busiest group's load over the mean", ElectedCoordinator::getImbalance));
        for (Gauge gauge : gauges) {
            metrics.registerGauge(CoordinatorMetrics.PREFIX + gauge.name(), gauge.help(), () -> {
                ElectedCoordinator elected = source.get();
                return elected == null ? 0 : gauge.value().applyAsDouble(elected);
            });
        }
    }

    private record Gauge(String name, String help, ToDoubleFunction<ElectedCoordinator> value) {}
}
