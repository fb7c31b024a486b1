package io.shardgate.bench.scenario;

import static io.shardgate.bench.report.Check.createRequirement;
import static io.shardgate.bench.report.Check.createTarget;

import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.load.Mix;
import io.shardgate.bench.options.WorkloadOptions;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import io.shardgate.bench.report.DiskUsage;
import io.shardgate.bench.report.PhaseReport;
import io.shardgate.bench.report.PhaseReport.StreamReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Measures the capacity, the latency and the disk use of a cluster of real players, with one load in each phase. */
final class RealPlayersScenario implements Scenario {
    private static final int DEFAULT_CONCURRENCY = 2048;
    private static final double DEFAULT_RATE = 6400;
    private static final double DEFAULT_LOGIN_RATE = 100;
    private static final int LOGIN_CONCURRENCY = 16;
    private static final Duration MAX_SHORT_PHASE_DURATION = Duration.ofSeconds(20);

    /** The requests of the previous load end in this time. */
    private static final Duration DRAIN_TIME = Duration.ofSeconds(1);

    private List<Load> loads = List.of();
    private long dataBytes;

    private enum Load {
        SATURATION("saturation"),
        PURCHASES("purchases"),
        STEADY("steady"),
        CACHED_LOGINS("cached-logins"),
        COLD_LOGINS("cold-logins"),
        /** A closed loop, so that the CPU time of idle servers hardly counts as that of logins. */
        LOGIN_SATURATION("login-saturation");

        final String label;

        Load(String label) {
            this.label = label;
        }

        static Load parseLabel(String label) {
            List<String> labels =
                    Arrays.stream(values()).map(load -> load.label).toList();
            if (!labels.contains(label)) {
                throw new IllegalArgumentException("--phase='" + label + "' must be one of " + labels);
            }
            return values()[labels.indexOf(label)];
        }
    }

    @Override
    public void applyDefaults(WorkloadOptions options) {
        options.useRealPlayers();
        options.setDefaultConcurrency(DEFAULT_CONCURRENCY);
    }

    @Override
    public Duration getDefaultWarmUp() {
        return Duration.ofSeconds(20);
    }

    @Override
    public List<LoadStream> createStreams(BenchRun run) throws IOException {
        List<String> labels = run.scenarioOptions.getPhaseNames();
        loads = labels.isEmpty()
                ? List.of(Load.values())
                : labels.stream().map(Load::parseLabel).distinct().toList();
        if (run.scenarioOptions.hasMoves()) {
            run.mover.checkGroupCount();
        }
        LoadStream game = GameScenario.createGameStream(run, 0, 0);
        dataBytes = Arrays.stream(game.playerIds())
                .mapToLong(run.getContext().dataset::estimatePlayerBytes)
                .sum();
        loads.stream().skip(1).forEach(load -> run.getContext().setRateFactor(load.label, 0));
        return loads.stream().map(load -> createStream(run, game, load)).toList();
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        Duration duration = run.workloadOptions.getDuration();
        Duration shortDuration = Collections.min(List.of(duration, MAX_SHORT_PHASE_DURATION));
        for (Load load : loads) {
            run.getContext().setRateFactor(load.label, 1);
            Thread.sleep(shortDuration.dividedBy(10));
            boolean hasMoves = run.scenarioOptions.hasMoves() && (load == Load.SATURATION || load == Load.STEADY);
            run.runPhase(load.label, hasMoves, load == Load.SATURATION ? duration : shortDuration);
            run.getContext().setRateFactor(load.label, 0);
            Thread.sleep(Collections.min(List.of(duration, DRAIN_TIME)));
        }
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        List<Check> checks = new ArrayList<>();
        checks.add(createRequirement("errors", (double) report.errorCount(), 0));
        for (PhaseReport phase : report.phases()) {
            reportPhase(phase, run.figures, checks);
        }
        DiskUsage disk = report.phases().getLast().disk();
        run.figures.addValue("data (GB)", dataBytes / 1e9);
        if (disk != null) {
            double replicaBytes = (double) disk.tableBytes() / DiskUsage.REPLICA_COUNT;
            run.figures.addValue("tables of one replica (GB)", replicaBytes / 1e9);
            checks.add(createRequirement("tables / data (%)", 100 * replicaBytes / dataBytes, 33.5));
            checks.add(createTarget("tables / data (%)", 100 * replicaBytes / dataBytes, 23));
        }
        return checks;
    }

    private static LoadStream createStream(BenchRun run, LoadStream game, Load load) {
        WorkloadOptions options = run.workloadOptions;
        double loginRate = Math.max(1, run.scenarioOptions.getLoginRate(DEFAULT_LOGIN_RATE));
        return switch (load) {
            case SATURATION -> game.deriveClosedLoop(load.label, options.getConcurrency(), game.mix());
            case PURCHASES ->
                game.deriveClosedLoop(
                        load.label, options.getConcurrency(), game.mix().withOnlyPurchases());
            case STEADY -> game.deriveOpenLoop(load.label, options.getRate(DEFAULT_RATE), game.mix());
            case CACHED_LOGINS -> game.deriveOpenLoop(load.label, loginRate, Mix.RECONNECTS);
            case COLD_LOGINS -> game.deriveOpenLoop(load.label, loginRate, Mix.LOGINS);
            case LOGIN_SATURATION -> game.deriveClosedLoop(load.label, LOGIN_CONCURRENCY, Mix.LOGINS);
        };
    }

    private static void reportPhase(PhaseReport phase, Figures figures, List<Check> checks) {
        Load load = Load.parseLabel(phase.name());
        StreamReport stream = phase.findStream(load.label);
        String prefix = load.label + ": ";
        if (load == Load.CACHED_LOGINS || load == Load.COLD_LOGINS) {
            figures.addValue(prefix + "p50 (ms)", stream.logins().p50Millis());
            figures.addValue(prefix + "p99 (ms)", stream.logins().p99Millis());
            return;
        }
        if (load == Load.STEADY) {
            figures.addValue(prefix + "read p99 (ms)", stream.reads().p99Millis());
            figures.addValue(prefix + "write p99 (ms)", stream.writes().p99Millis());
        } else {
            figures.addValue(prefix + "operations/s", phase.operationsPerSecond());
        }
        Double perCoreSecond = phase.servers().operationsPerCoreSecond();
        if (perCoreSecond != null && load == Load.LOGIN_SATURATION) {
            double cpuMillis = Check.computeRatio(1e3, perCoreSecond);
            checks.add(createRequirement("CPU of a cold login (ms)", cpuMillis, 2));
            checks.add(createTarget("CPU of a cold login (ms)", cpuMillis, 1));
        } else if (perCoreSecond != null) {
            figures.addValue(prefix + "operations per core-second", perCoreSecond);
        }
        DiskUsage disk = phase.disk();
        if (disk != null && load == Load.SATURATION) {
            double operationCount = Math.max(1, phase.operationsPerSecond() * phase.seconds());
            figures.addValue(prefix + "bytes read per operation", disk.readBytes() / operationCount);
            figures.addValue(prefix + "bytes written per operation", disk.writtenBytes() / operationCount);
        }
    }
}
