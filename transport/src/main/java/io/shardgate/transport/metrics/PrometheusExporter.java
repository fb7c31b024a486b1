package io.shardgate.transport.metrics;

import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** Renders a registry, and Micrometer's metrics of the JVM and the process, as Prometheus text. */
public final class PrometheusExporter implements AutoCloseable {
    public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final MetricRegistry registry;
    private final PrometheusMeterRegistry meterRegistry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final JvmGcMetrics gcMetrics = new JvmGcMetrics();
    private CompletableFuture<byte[]> lastScrape = CompletableFuture.completedFuture(new byte[0]);

    public PrometheusExporter(MetricRegistry registry) {
        this.registry = registry;
        List.of(
                        new JvmMemoryMetrics(),
                        gcMetrics,
                        new FileDescriptorMetrics(),
                        new UptimeMetrics(),
                        new ProcessMetrics())
                .forEach(binder -> binder.bindTo(meterRegistry));
        meterRegistry.getPrometheusRegistry().register((MultiCollector) this::collectSnapshots);
    }

    /** Evaluates the gauges on their own threads, and then renders the text on {@code executor}. Concurrent calls share one result. */
    public synchronized CompletableFuture<byte[]> scrapeMetrics(Executor executor) {
        if (lastScrape.isDone()) {
            lastScrape = registry.refreshGauges()
                    .thenApplyAsync(_ -> meterRegistry.scrape().getBytes(StandardCharsets.UTF_8), executor);
        }
        return lastScrape;
    }

    private MetricSnapshots collectSnapshots() {
        return new MetricSnapshots(
                registry.getSeries().stream().collect(Collectors.groupingBy(Series::name)).values().stream()
                        .map(PrometheusExporter::createSnapshot)
                        .toList());
    }

    /** {@code family} holds the series of one name. */
    private static MetricSnapshot createSnapshot(List<Series> family) {
        var counters = CounterSnapshot.builder();
        var gauges = GaugeSnapshot.builder();
        var histograms = HistogramSnapshot.builder();
        for (Series series : family) {
            Labels labels = Labels.of(series.labels().toArray(String[]::new));
            switch (series.value()) {
                case Series.Counter counter ->
                    counters.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                            .labels(labels)
                            .value((double) counter.total().get())
                            .build());
                case Series.Gauge gauge ->
                    gauges.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                            .labels(labels)
                            .value(gauge.getValue())
                            .build());
                case LatencyHistogram histogram ->
                    histograms.dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                            .labels(labels)
                            .classicHistogramBuckets(ClassicHistogramBuckets.of(
                                    LatencyHistogram.getUpperBoundSeconds(), histogram.getCounts()))
                            .sum(histogram.getSumSeconds())
                            .build());
            }
        }
        Series first = family.getFirst();
        return switch (first.value()) {
            case Series.Counter _ ->
                counters.name(first.name().replaceFirst("_total$", ""))
                        .help(first.help())
                        .build();
            case Series.Gauge _ -> gauges.name(first.name()).help(first.help()).build();
            case LatencyHistogram _ ->
                histograms.name(first.name()).help(first.help()).build();
        };
    }

    @Override
    public void close() {
        gcMetrics.close();
        meterRegistry.close();
    }
}
