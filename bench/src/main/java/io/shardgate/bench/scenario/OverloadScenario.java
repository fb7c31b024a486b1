package io.shardgate.bench.scenario;

import static io.shardgate.bench.report.Check.createRequirement;

import io.shardgate.bench.load.LatencyLog.StreamLogs;
import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.options.WorkloadOptions;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import io.shardgate.bench.report.PhaseReport.StreamReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The game's mix rises from 60% of the measured capacity to three times that capacity. */
final class OverloadScenario implements Scenario {
    private static final String OFFERED_STREAM = "offered";
    private static final int DEFAULT_CONCURRENCY = 1024;

    private final LoadBurst burst = new LoadBurst(OFFERED_STREAM, 3);

    @Override
    public void applyDefaults(WorkloadOptions options) {
        options.setDefaultConcurrency(DEFAULT_CONCURRENCY);
    }

    @Override
    public Duration getDefaultWarmUp() {
        return Duration.ofSeconds(15);
    }

    @Override
    public List<LoadStream> createStreams(BenchRun run) {
        LoadStream game = GameScenario.createGameStream(run, 0, 0);
        burst.prepareStream(run.getContext());
        return List.of(
                game.deriveClosedLoop(LoadBurst.CAPACITY_STREAM, run.workloadOptions.getConcurrency(), game.mix()),
                new LoadStream(
                        OFFERED_STREAM,
                        game.playerIds(),
                        game.sessionCount(),
                        game.areSessionsPrepared(),
                        1,
                        run.workloadOptions.getMaxInFlightCount(),
                        game.threadCount(),
                        game.mix(),
                        game.activePlayers()));
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        burst.runPhases(run, run.getContext().answerCount);
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        StreamLogs logs = run.getContext().enableLatencyLogs(OFFERED_STREAM);
        StreamReport before = report.findPhase(LoadBurst.BEFORE_PHASE).findStream(OFFERED_STREAM);
        StreamReport after = report.findPhase(LoadBurst.AFTER_PHASE).findStream(OFFERED_STREAM);
        return List.of(
                burst.checkGoodput(run.figures, "operations/s", List.of(logs.reads(), logs.writes(), logs.logins())),
                createRequirement(
                        "failed operations from 2 s after the burst",
                        (double) after.failures().count(),
                        0),
                createRequirement(
                        "read p99 from 2 s after the burst / before",
                        Check.divideP99(after.reads(), before.reads()),
                        LoadBurst.MAX_P99_RATIO),
                createRequirement(
                        "write p99 from 2 s after the burst / before",
                        Check.divideP99(after.writes(), before.writes()),
                        LoadBurst.MAX_P99_RATIO));
    }
}
