package io.shardgate.bench.scenario;

import static io.shardgate.bench.report.Check.createRequirement;
import static io.shardgate.bench.report.Check.createTarget;

import io.shardgate.bench.driver.Driver;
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
import org.jspecify.annotations.Nullable;

/** Times the game's small requests while a second client loads and changes all players as fast as it can. */
final class BatchJobScenario implements Scenario {
    private static final String GAME_STREAM = "game";
    private static final String JOB_STREAM = "job";
    private static final int JOB_CONCURRENCY = 256;
    private static final Duration TRANSITION_TIME = Duration.ofSeconds(2);

    private List<String> routers = List.of();
    private @Nullable Driver jobDriver;

    @Override
    public void applyDefaults(WorkloadOptions options) {
        options.useRealPlayers();
    }

    @Override
    public List<String> selectRouters(List<String> allRouters) {
        routers = allRouters;
        return allRouters;
    }

    @Override
    public Duration getDefaultWarmUp() {
        return Duration.ofSeconds(15);
    }

    @Override
    public List<LoadStream> createStreams(BenchRun run) throws IOException {
        LoadContext context = run.getContext();
        jobDriver = run.connectionOptions.openDriver(routers, 1, context.dataset);
        LoadStream game = GameScenario.createGameStream(run, 0, 0);
        // For each player that the job loads, it writes to one of those that it loaded last.
        LoadStream job = game.deriveClosedLoop(JOB_STREAM, JOB_CONCURRENCY, Mix.LOGINS.withWriteShare(0.5))
                .withActivePlayers(new ActivePlayers(context, jobDriver, game.playerIds(), JOB_CONCURRENCY));
        return List.of(game, job);
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        runPhase(run, "job alone", 0, 1);
        runPhase(run, "game alone", 1, 0);
        runPhase(run, "both", 1, 1);
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        StreamReport baseline = report.findPhase("game alone").findStream(GAME_STREAM);
        StreamReport game = report.findPhase("both").findStream(GAME_STREAM);
        double readRatio = Check.divideP99(game.reads(), baseline.reads());
        double writeRatio = Check.divideP99(game.writes(), baseline.writes());
        double rateAlone = computeJobRate(report.findPhase("job alone"));
        double rateShare = Check.computeRatio(computeJobRate(report.findPhase("both")), rateAlone);
        run.figures.addValue("job alone (players/s)", rateAlone);
        return List.of(
                createRequirement("the game's errors", (double) game.failures().count(), 0),
                createRequirement("read p99 beside the job / alone", readRatio, 3),
                createTarget("read p99 beside the job / alone", readRatio, 1.5),
                createRequirement("write p99 beside the job / alone", writeRatio, 3),
                createTarget("write p99 beside the job / alone", writeRatio, 1.5),
                Check.createMinimum("the job's rate beside the game (% of its rate alone)", true, 100 * rateShare, 50));
    }

    @Override
    public void close() {
        if (jobDriver != null) {
            jobDriver.close();
        }
    }

    private static void runPhase(BenchRun run, String name, double gameFactor, double jobFactor)
            throws IOException, InterruptedException {
        run.getContext().setRateFactor(GAME_STREAM, gameFactor);
        run.getContext().setRateFactor(JOB_STREAM, jobFactor);
        Thread.sleep(TRANSITION_TIME);
        run.runPhase(name, false);
    }

    private static double computeJobRate(PhaseReport phase) {
        return phase.findStream(JOB_STREAM).logins().count() / phase.seconds();
    }
}
