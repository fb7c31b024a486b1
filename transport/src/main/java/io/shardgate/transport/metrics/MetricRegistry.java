package io.shardgate.transport.metrics;

import io.shardgate.core.runtime.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * The metrics of one process. Each series has one writer, so recording needs no atomic instruction, and the exporter's
 * classes load on the first scrape. So it slows neither requests nor start-up. Any thread may register and read series.
 */
public final class MetricRegistry {
    private static final long GAUGE_TIMEOUT_MILLIS = 1000;

    private final List<MetricScope> scopes = new CopyOnWriteArrayList<>();

    /** Returns a view that adds {@code labels} to its metrics and evaluates its gauges on {@code gaugeExecutor}. */
    public Metrics createMetrics(Executor gaugeExecutor, String... labels) {
        MetricScope scope = new MetricScope(gaugeExecutor, List.of(labels));
        scopes.add(scope);
        return scope;
    }

    /** Evaluates the gauges. Those whose thread does not respond in time keep their previous values. */
    CompletableFuture<Void> refreshGauges() {
        return CompletableFuture.allOf(
                        scopes.stream().map(MetricScope::refreshGauges).toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, GAUGE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    List<Series> getSeries() {
        List<Series> series = new ArrayList<>();
        scopes.forEach(scope -> series.addAll(scope.getSeries()));
        return series;
    }
}
