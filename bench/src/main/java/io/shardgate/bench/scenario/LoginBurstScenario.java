package io.shardgate.bench.scenario;

import static io.shardgate.bench.report.Check.createRequirement;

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

/** One client's logins rise from 60% of the measured capacity to 3.5 times that capacity, beside its purchases. */
final class LoginBurstScenario implements Scenario {
    private static final String LOGIN_STREAM = "cold";
    private static final String PURCHASE_STREAM = "purchase";
    private static final int CAPACITY_CONCURRENCY = 32;
    private static final double DEFAULT_PURCHASE_RATE = 100;

    private final LoadBurst burst = new LoadBurst(LOGIN_STREAM, 3.5);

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
        burst.prepareStream(run.getContext());
        return List.of(
                game.deriveClosedLoop(LoadBurst.CAPACITY_STREAM, CAPACITY_CONCURRENCY, Mix.LOGINS),
                // With a rate of 1, the stream's factor is its logins per second.
                game.deriveOpenLoop(LOGIN_STREAM, 1, Mix.LOGINS),
                game.deriveOpenLoop(
                        PURCHASE_STREAM, getPurchaseRate(run), game.mix().withOnlyPurchases()));
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        burst.runPhases(run, run.getContext().loginCount);
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        long failedPurchaseCount = report.phases().stream()
                .mapToLong(phase -> phase.findStream(PURCHASE_STREAM).failures().count())
                .sum();
        PhaseReport before = report.findPhase(LoadBurst.BEFORE_PHASE);
        PhaseReport after = report.findPhase(LoadBurst.AFTER_PHASE);
        StreamReport logins = after.findStream(LOGIN_STREAM);
        return List.of(
                burst.checkGoodput(
                        run.figures,
                        "logins/s",
                        List.of(run.getContext().enableLatencyLogs(LOGIN_STREAM).logins())),
                createRequirement("failed purchases", (double) failedPurchaseCount, 0),
                createRequirement(
                        "failed logins from 2 s after the burst",
                        (double) logins.failures().count(),
                        0),
                createRequirement(
                        "login p99 from 2 s after the burst / before",
                        Check.divideP99(
                                logins.logins(), before.findStream(LOGIN_STREAM).logins()),
                        LoadBurst.MAX_P99_RATIO),
                createRequirement(
                        "purchase p99 from 2 s after the burst / before",
                        Check.divideP99(
                                after.findStream(PURCHASE_STREAM).writes(),
                                before.findStream(PURCHASE_STREAM).writes()),
                        LoadBurst.MAX_P99_RATIO));
    }

    private static double getPurchaseRate(BenchRun run) {
        return run.workloadOptions.getRate(DEFAULT_PURCHASE_RATE);
    }
}
