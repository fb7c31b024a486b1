package io.shardgate.bench.report;

import io.shardgate.bench.ClusterControl.ServerProcess;
import java.util.Map;

/** The metrics of some processes at one time, summed over their labels. An unreachable process has none. */
public record ServerSample(Map<ServerProcess, Map<String, Double>> metricsByProcess) {
    public static final String CPU_SECONDS = "process_cpu_seconds_total";
    public static final String RESIDENT_BYTES = "process_resident_memory_bytes";

    /** Returns the CPU time of a process on this machine, or -1. */
    public static double readCpuSeconds(long pid) {
        return ProcessHandle.of(pid)
                .flatMap(handle -> handle.info().totalCpuDuration())
                .map(duration -> duration.toNanos() / 1e9)
                .orElse(-1.0);
    }

    /** Returns how much a counter grew since {@code earlier}; all of it for a process that has started since. */
    public double computeIncrease(ServerSample earlier, ServerProcess process, String metricName) {
        double value = getValue(process, metricName);
        double earlierValue = earlier.getValue(process, metricName);
        return value >= earlierValue ? value - earlierValue : value;
    }

    /** Returns 0 for a missing metric. */
    public double getValue(ServerProcess process, String metricName) {
        return metricsByProcess.getOrDefault(process, Map.of()).getOrDefault(metricName, 0.0);
    }

    public boolean hasMetric(ServerProcess process, String metricName) {
        return metricsByProcess.getOrDefault(process, Map.of()).containsKey(metricName);
    }
}
