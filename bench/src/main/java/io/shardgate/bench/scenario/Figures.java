package io.shardgate.bench.scenario;

import io.shardgate.bench.report.Latency;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects the results of a scenario that have no limit, in the order of the report. */
final class Figures {
    final Map<String, Double> values = new LinkedHashMap<>();
    final Map<String, Latency> latencies = new LinkedHashMap<>();
    final Map<String, List<Double>> series = new LinkedHashMap<>();

    void addValue(String name, double value) {
        values.put(name, value);
    }

    void addLatency(String name, Latency latency) {
        latencies.put(name, latency);
    }

    /** Only the JSON report includes a series. */
    void addSeries(String name, List<Double> seriesValues) {
        series.put(name, seriesValues);
    }
}
