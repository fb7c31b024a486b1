package io.shardgate.bench.scenario;

import static io.shardgate.bench.report.Check.createRequirement;

import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.load.Mix;
import io.shardgate.bench.options.WorkloadOptions;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import io.shardgate.bench.report.PhaseReport.StreamReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Times the game's small requests before, during and after a burst in which the active players save their games. */
final class SaveBurstScenario implements Scenario {
    private static final String GAME_STREAM = "game";
    private static final String SAVE_STREAM = "saves";
    private static final String BEFORE_PHASE = "before";
    private static final String BURST_PHASE = "burst";
    private static final String AFTER_PHASE = "after";
    /** The rate of saves outside the burst, over that in it. It keeps their code compiled. */
    private static final double NORMAL_RATE_FACTOR = 0.05;

    private static final double MAX_P99_RATIO = 2;

    @Override
    public void applyDefaults(WorkloadOptions options) {
        options.useRealPlayers();
    }

    @Override
    public Duration getDefaultWarmUp() {
        return Duration.ofSeconds(15);
    }

    @Override
    public List<LoadStream> createStreams(BenchRun run) {
        LoadStream game = GameScenario.createGameStream(run, 0, 0);
        run.getContext().setRateFactor(SAVE_STREAM, NORMAL_RATE_FACTOR);
        return List.of(game, game.deriveOpenLoop(SAVE_STREAM, run.scenarioOptions.getSaveRate(), Mix.SAVES));
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        run.runPhase(BEFORE_PHASE, false);
        run.beginPhase(BURST_PHASE);
        run.getContext().setRateFactor(SAVE_STREAM, 1);
        run.waitForPhaseEnd(run.workloadOptions.getDuration());
        run.getContext().setRateFactor(SAVE_STREAM, NORMAL_RATE_FACTOR);
        run.runPhase(AFTER_PHASE, false);
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        StreamReport baseline = report.findPhase(BEFORE_PHASE).findStream(GAME_STREAM);
        List<Check> checks = new ArrayList<>(List.of(createRequirement("errors", (double) report.errorCount(), 0)));
        for (String phaseName : List.of(BURST_PHASE, AFTER_PHASE)) {
            StreamReport game = report.findPhase(phaseName).findStream(GAME_STREAM);
            checks.add(createRequirement(
                    phaseName + ": small read p99 / before",
                    Check.divideP99(game.reads(), baseline.reads()),
                    MAX_P99_RATIO));
            checks.add(createRequirement(
                    phaseName + ": small write p99 / before",
                    Check.divideP99(game.writes(), baseline.writes()),
                    MAX_P99_RATIO));
        }
        return checks;
    }
}
