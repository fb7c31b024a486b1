package io.shardgate.bench.scenario;

import io.shardgate.bench.load.ActivePlayers;
import io.shardgate.bench.load.LoadContext;
import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.options.WorkloadOptions;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Saturates the cluster with real players. Each phase has another multiple of {@code --active-players} logged in. */
final class ActiveSetScenario implements Scenario {
    private static final int DEFAULT_CONCURRENCY = 512;
    private static final List<String> DEFAULT_PHASE_NAMES = List.of("0.5x", "1x", "2x", "4x", "8x");

    private List<String> phaseNames = DEFAULT_PHASE_NAMES;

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
    public List<LoadStream> createStreams(BenchRun run) {
        if (!run.scenarioOptions.getPhaseNames().isEmpty()) {
            phaseNames = run.scenarioOptions.getPhaseNames().stream().distinct().toList();
        }
        LoadStream game = GameScenario.createGameStream(run, 0, 0);
        phaseNames.stream().skip(1).forEach(name -> run.getContext().setRateFactor(name, 0));
        return phaseNames.stream().map(name -> createStream(run, game, name)).toList();
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        for (String name : phaseNames) {
            run.getContext().setRateFactor(name, 1);
            // The caches replace the players of the previous phase meanwhile.
            Thread.sleep(run.workloadOptions.getDuration());
            run.runPhase(name, false);
            run.getContext().setRateFactor(name, 0);
        }
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        report.phases().forEach(phase -> OperationCosts.addFigures(phase, run.figures));
        return List.of(Check.createRequirement("errors", (double) report.errorCount(), 0));
    }

    private static LoadStream createStream(BenchRun run, LoadStream game, String name) {
        if (!name.matches("[0-9]+(\\.[0-9]+)?x")) {
            throw new IllegalArgumentException(
                    "--phase='" + name + "' must be a multiple of --active-players, such as 0.5x or 8x");
        }
        double factor = Double.parseDouble(name.substring(0, name.length() - 1));
        long activeCount =
                Math.round(factor * Objects.requireNonNull(game.activePlayers()).getActiveCount());
        if (activeCount < 1 || activeCount > game.playerIds().length) {
            throw new IllegalArgumentException("--phase=" + name + " has " + activeCount
                    + " active players, expected from 1 to --players=" + game.playerIds().length);
        }
        LoadContext context = run.getContext();
        return game.deriveClosedLoop(name, run.workloadOptions.getConcurrency(), game.mix())
                .withActivePlayers(new ActivePlayers(context, context.driver, game.playerIds(), (int) activeCount));
    }
}
