package io.shardgate.bench.scenario;

import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.load.Measurements;
import io.shardgate.bench.load.Phase;
import io.shardgate.bench.report.DiskUsage;
import io.shardgate.bench.report.PhaseReport;
import io.shardgate.bench.report.PhaseReport.StreamReport;
import io.shardgate.bench.report.ServerSample;
import io.shardgate.bench.report.ServerUsage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes the samples at both ends of a measured phase. */
final class PhaseRecorder {
    static final String CONTROL_SUFFIX = " (control)";

    final String name;

    private final BenchRun run;
    private final Map<String, Measurements> extraMeasurements = new LinkedHashMap<>();
    private final Sample start;
    private final Phase phase;
    private @Nullable Phase controlPhase;
    private @Nullable Sample end;

    private record Sample(
            ServerSample servers, ServerSample monitors, Map<String, Long> retryCounts, double generatorCpuSeconds) {}

    /** Begins the phase. */
    PhaseRecorder(String name, BenchRun run) {
        this.name = name;
        this.run = run;
        start = takeSample();
        phase = new Phase();
        run.getContext().setPhase(phase);
    }

    /** Returns the figures of requests that the scenario sends by itself. They are reported after the streams'. */
    Measurements getExtraMeasurements(String streamName) {
        return extraMeasurements.computeIfAbsent(streamName, _ -> new Measurements());
    }

    /** Waits, and reports the streams' requests of that time separately, under names with {@link #CONTROL_SUFFIX}. */
    void runControlInterval(long durationNanos) throws InterruptedException {
        if (controlPhase == null) {
            controlPhase = phase.createControlPhase();
        }
        run.getContext().setPhase(controlPhase);
        TimeUnit.NANOSECONDS.sleep(durationNanos);
        run.getContext().setPhase(phase);
    }

    void endPhase() {
        run.getContext().setPhase(new Phase());
        phase.endPhase();
        end = takeSample();
    }

    /** Call it after every request has ended. */
    PhaseReport createReport(List<LoadStream> streams) {
        Sample last = Objects.requireNonNull(end, "the phase has not ended");
        List<StreamReport> streamReports = streams.stream()
                .map(stream -> StreamReport.summarizeStream(stream.name(), phase.sumMeasurements(stream.name())))
                .collect(Collectors.toCollection(ArrayList::new));
        if (controlPhase != null) {
            for (LoadStream stream : streams) {
                streamReports.add(StreamReport.summarizeStream(
                        stream.name() + CONTROL_SUFFIX, controlPhase.sumMeasurements(stream.name())));
            }
        }
        extraMeasurements.forEach((streamName, measurements) ->
                streamReports.add(StreamReport.summarizeStream(streamName, measurements)));
        long operationCount = streamReports.stream()
                .mapToLong(stream -> stream.reads().count()
                        + stream.writes().count()
                        + stream.logins().count())
                .sum();
        Map<String, Long> retryCounts = new TreeMap<>(last.retryCounts);
        retryCounts.replaceAll((cause, count) -> count - start.retryCounts.getOrDefault(cause, 0L));
        retryCounts.values().removeIf(count -> count == 0);
        Map<Integer, Double> gapsByGroup = new TreeMap<>();
        phase.getWritesByGroup().forEach((id, window) -> gapsByGroup.put(id, window.getLongestGapNanos() / 1e6));
        double seconds = phase.getAllWrites().getDurationNanos() / 1e9;
        return new PhaseReport(
                name,
                seconds,
                operationCount / seconds,
                streamReports,
                retryCounts,
                phase.getAllWrites().getLongestGapNanos() / 1e6,
                gapsByGroup,
                ServerUsage.computeUsage(start.servers, last.servers, operationCount),
                DiskUsage.computeUsage(start.monitors, last.monitors),
                last.generatorCpuSeconds - start.generatorCpuSeconds);
    }

    private Sample takeSample() {
        return new Sample(
                run.sampleServers(),
                run.sampleMonitors(),
                run.getContext().driver.getRetryCounts(),
                ServerSample.readCpuSeconds(ProcessHandle.current().pid()));
    }
}
