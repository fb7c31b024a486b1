package io.shardgate.transport.metrics;

import io.shardgate.core.runtime.Metrics;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;

/** The metrics of one state machine. A repeated counter or timer shares its series; a repeated gauge replaces it. */
final class MetricScope implements Metrics {
    private record SeriesId(String name, List<String> labels) {}

    private final Executor gaugeExecutor;
    private final List<String> commonLabels;
    private final Map<SeriesId, Series> seriesById = new LinkedHashMap<>();
    private CompletableFuture<Void> lastRefresh = CompletableFuture.completedFuture(null);

    MetricScope(Executor gaugeExecutor, List<String> commonLabels) {
        this.gaugeExecutor = gaugeExecutor;
        this.commonLabels = commonLabels;
    }

    @Override
    public LongConsumer createCounter(String name, String help, String... labels) {
        AtomicLong total =
                ((Series.Counter) addSeries(name, help, labels, new Series.Counter(new AtomicLong()))).total();
        return increment -> total.setOpaque(total.getPlain() + increment);
    }

    @Override
    public LongConsumer createTimer(String name, String help, String... labels) {
        return ((LatencyHistogram) addSeries(name, help, labels, new LatencyHistogram()))::recordDuration;
    }

    @Override
    public void registerGauge(String name, String help, DoubleSupplier value, String... labels) {
        addSeries(name, help, labels, new Series.Gauge(value));
    }

    private synchronized Series.Value addSeries(String name, String help, String[] labels, Series.Value value) {
        if (labels.length % 2 != 0) {
            throw new IllegalArgumentException("labels=" + List.of(labels) + " of " + name + " are not pairs");
        }
        List<String> allLabels = new ArrayList<>(commonLabels);
        allLabels.addAll(List.of(labels));
        return seriesById
                .merge(
                        new SeriesId(name, allLabels),
                        new Series(name, help, allLabels, value),
                        (existing, added) -> value instanceof Series.Gauge ? added : existing)
                .value();
    }

    synchronized List<Series> getSeries() {
        return List.copyOf(seriesById.values());
    }

    /** Queues at most one task on the gauges' thread, however often it is called while that thread is busy. */
    synchronized CompletableFuture<Void> refreshGauges() {
        if (lastRefresh.isDone()) {
            lastRefresh = CompletableFuture.runAsync(this::evaluateGauges, gaugeExecutor);
        }
        return lastRefresh;
    }

    private void evaluateGauges() {
        for (Series series : getSeries()) {
            if (series.value() instanceof Series.Gauge gauge) {
                gauge.refreshValue();
            }
        }
    }
}
