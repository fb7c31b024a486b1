package io.shardgate.bench.report;

import io.shardgate.bench.load.Measurements;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one interval of a run.
 *
 * @param operationsPerSecond of the operations that were sent in the interval and got an answer
 * @param retryCounts the driver's retries, by cause
 * @param longestWriteGapMillis between two acknowledged writes
 * @param disk null without {@code --monitor}
 */
public record PhaseReport(
        String name,
        double seconds,
        double operationsPerSecond,
        List<StreamReport> streams,
        Map<String, Long> retryCounts,
        double longestWriteGapMillis,
        Map<Integer, Double> longestWriteGapMillisByGroup,
        ServerUsage servers,
        @Nullable DiskUsage disk,
        double generatorCpuSeconds) {

    /** The figures of one stream. {@code sendDelay} is the generator's own share of the latencies. */
    public record StreamReport(
            String name,
            Latency reads,
            Latency writes,
            Latency logins,
            Latency failures,
            Latency sendDelay,
            Map<String, Long> errorCounts,
            Map<String, String> errorExamples) {
        public static StreamReport summarizeStream(String name, Measurements measurements) {
            return new StreamReport(
                    name,
                    Latency.summarizeMicros(measurements.readMicros),
                    Latency.summarizeMicros(measurements.writeMicros),
                    Latency.summarizeMicros(measurements.loginMicros),
                    Latency.summarizeMicros(measurements.failureMicros),
                    Latency.summarizeMicros(measurements.sendDelayMicros),
                    measurements.errorCounts,
                    measurements.errorExamples);
        }
    }

    public StreamReport findStream(String streamName) {
        return streams.stream()
                .filter(stream -> stream.name.equals(streamName))
                .findFirst()
                .orElseThrow();
    }
}
