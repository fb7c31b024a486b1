package io.shardgate.bench.scenario;

import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.options.LagMode;
import io.shardgate.bench.options.WorkloadOptions;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** The mixed workload in one phase, optionally with constant moves and lagging followers. */
final class GameScenario implements Scenario {
    static final double DEFAULT_RATE = 2000;

    static LoadStream createGameStream(BenchRun run, int preparedSessionCount, double recentReadShare) {
        WorkloadOptions options = run.workloadOptions;
        return options.createStream(
                run.getContext(),
                "game",
                IntStream.range(0, options.getPlayerCount()).toArray(),
                options.getRate(DEFAULT_RATE),
                preparedSessionCount,
                options.createMix(recentReadShare));
    }

    @Override
    public List<LoadStream> createStreams(BenchRun run) throws IOException {
        if (run.scenarioOptions.hasMoves() && run.workloadOptions.getGeneratorIndex() == 0) {
            run.mover.checkGroupCount();
        }
        if (run.scenarioOptions.getLagModes(LagMode.APPLY).size() > 1) {
            throw new IllegalArgumentException("the game scenario takes one --lag-mode; lag-spike takes several");
        }
        return List.of(createGameStream(run, 0, 0));
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        try (LagInjector injector = new LagInjector(run)) {
            injector.injectRequestedLag();
            run.runPhase("load", run.scenarioOptions.hasMoves());
        }
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        return List.of();
    }
}
