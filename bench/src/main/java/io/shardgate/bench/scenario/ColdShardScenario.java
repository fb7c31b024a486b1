package io.shardgate.bench.scenario;

import static io.shardgate.bench.report.Check.createRequirement;

import io.shardgate.bench.load.ActivePlayers;
import io.shardgate.bench.load.LoadContext;
import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.load.Mix;
import io.shardgate.bench.options.WorkloadOptions;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import io.shardgate.bench.report.PhaseReport;
import io.shardgate.bench.report.PhaseReport.StreamReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Requests go to all real players of one shard, without a preceding login, so a long tail of them is never cached. The shard takes
 * the ordinary mix, then mostly purchases, and then moves under that load.
 */
final class ColdShardScenario implements Scenario {
    private static final double DEFAULT_WRITE_RATE = 8000;
    /** The ordinary rate of a group, 6,400 operations/s, over {@link #DEFAULT_WRITE_RATE}. */
    private static final double ORDINARY_RATE_SHARE = 0.8;

    private static final double MAX_WRITE_MILLIS = 100;
    private static final String ORDINARY = "ordinary";
    private static final String HOT = "hot";
    private static final String MOVING = "moving";
    private static final String AFTER_SWITCH = "after switch";

    private int shardId;

    @Override
    public void applyDefaults(WorkloadOptions options) {
        options.useRealPlayers();
    }

    @Override
    public Duration getDefaultWarmUp() {
        return Duration.ofSeconds(20);
    }

    @Override
    public List<LoadStream> createStreams(BenchRun run) throws IOException {
        run.mover.checkGroupCount();
        LoadContext context = run.getContext();
        WorkloadOptions options = run.workloadOptions;
        shardId = run.scenarioOptions.getShardId(context.driver.getShardCount());
        long playerCount = Math.ceilDiv(
                run.scenarioOptions.getShardBytes(2_000_000_000),
                context.dataset.getParameters().playerBytes());
        int[] playerIds = HotShardScenario.selectPlayers(context, Math.max(1, playerCount), id -> id == shardId);
        ActivePlayers players = new ActivePlayers(context, context.driver, playerIds, playerIds.length);
        double writeRate = options.getRate(DEFAULT_WRITE_RATE);
        LoadStream ordinary = new LoadStream(
                ORDINARY,
                playerIds,
                playerIds.length,
                false,
                ORDINARY_RATE_SHARE * writeRate,
                LoadStream.DEFAULT_MAX_IN_FLIGHT_COUNT,
                1,
                options.createMix(0),
                players);
        double loginRate = run.scenarioOptions.getLoginRate(30);
        double readRate = run.scenarioOptions.getReadRate(4000) + loginRate;
        Mix hotMix = options.createHotMix()
                .withWriteShare(writeRate / (writeRate + readRate))
                .withLoginShare(Check.computeRatio(loginRate, readRate));
        context.setRateFactor(HOT, 0);
        return List.of(ordinary, ordinary.deriveOpenLoop(HOT, writeRate + readRate, hotMix));
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        run.runPhase(ORDINARY, false);
        run.getContext().setRateFactor(ORDINARY, 0);
        run.getContext().setRateFactor(HOT, 1);
        run.runPhase(HOT, false);
        run.beginPhase(MOVING);
        run.mover.runMove(shardId, 1);
        run.runPhase(AFTER_SWITCH, false, run.scenarioOptions.getAfterSwitch(Duration.ofSeconds(3)));
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        double slowestMillis = 0;
        for (PhaseReport phase : report.phases()) {
            StreamReport stream = phase.findStream(phase.name().equals(ORDINARY) ? ORDINARY : HOT);
            OperationCosts.addFigures(phase, run.figures);
            run.figures.addValue(
                    phase.name() + ": read p99 (ms)", stream.reads().p99Millis());
            run.figures.addValue(
                    phase.name() + ": write p99 (ms)", stream.writes().p99Millis());
            if (phase.name().equals(MOVING) || phase.name().equals(AFTER_SWITCH)) {
                slowestMillis = Math.max(slowestMillis, stream.writes().maxMillis());
            }
        }
        return List.of(
                createRequirement("errors", (double) report.errorCount(), 0),
                createRequirement("failed moves", (double) report.moves().failedCount(), 0),
                createRequirement("slowest write of the move (ms)", slowestMillis, MAX_WRITE_MILLIS));
    }
}
