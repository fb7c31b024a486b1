package io.shardgate.bench.scenario;

import static io.shardgate.bench.report.Check.createRequirement;

import io.shardgate.bench.load.LatencyLog.Interval;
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
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** One client's logins rise from 60% of the measured capacity to 3.5 times that capacity, beside its purchases. */
final class LoginBurstScenario implements Scenario {
    private static final String CAPACITY_STREAM = "capacity";
    private static final String LOGIN_STREAM = "cold";
    private static final String PURCHASE_STREAM = "purchase";
    private static final int CAPACITY_CONCURRENCY = 32;
    private static final double DEFAULT_PURCHASE_RATE = 100;
    private static final double NORMAL_LOAD = 0.6;
    private static final double BURST_LOAD = 3.5;
    private static final int GOODPUT_INTERVAL_COUNT = 5;
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(2);

    /** A p99 up to this multiple of the one before the burst counts as normal. */
    private static final double MAX_P99_RATIO = 2;

    private final List<Interval> burstIntervals = new ArrayList<>();
    private double capacity;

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
        run.getContext().setRateFactor(LOGIN_STREAM, 0);
        run.getContext().enableLatencyLogs(LOGIN_STREAM);
        return List.of(
                game.deriveClosedLoop(CAPACITY_STREAM, CAPACITY_CONCURRENCY, Mix.LOGINS),
                // With a rate of 1, the stream's factor is its logins per second.
                game.deriveOpenLoop(LOGIN_STREAM, 1, Mix.LOGINS),
                game.deriveOpenLoop(
                        PURCHASE_STREAM, getPurchaseRate(run), game.mix().withOnlyPurchases()));
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        LoadContext context = run.getContext();
        capacity = measureCapacity(run);
        context.setRateFactor(CAPACITY_STREAM, 0);
        context.setRateFactor(LOGIN_STREAM, NORMAL_LOAD * capacity);
        Thread.sleep(RECOVERY_TIME);
        run.runPhase("before", false);
        run.beginPhase("burst");
        context.setRateFactor(LOGIN_STREAM, BURST_LOAD * capacity);
        for (int index = 0; index < GOODPUT_INTERVAL_COUNT; index++) {
            long startNanos = System.nanoTime();
            Thread.sleep(run.workloadOptions.getDuration().dividedBy(GOODPUT_INTERVAL_COUNT));
            burstIntervals.add(new Interval(startNanos, System.nanoTime()));
        }
        context.setRateFactor(LOGIN_STREAM, NORMAL_LOAD * capacity);
        // Ending a phase samples the servers, which can take long under overload and is part of the recovery time.
        long recoveryEndNanos = System.nanoTime() + RECOVERY_TIME.toNanos();
        run.beginPhase("recovery");
        Thread.sleep(Duration.ofNanos(recoveryEndNanos - System.nanoTime()));
        run.runPhase("after", false);
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        List<Double> goodputs = burstIntervals.stream()
                .map(run.getContext().enableLatencyLogs(LOGIN_STREAM).logins()::computeGoodput)
                .toList();
        run.figures.addValue("capacity (logins/s)", capacity);
        run.figures.addSeries("goodput in each fifth of the burst (logins/s)", goodputs);
        long failedPurchaseCount = report.phases().stream()
                .mapToLong(phase -> phase.findStream(PURCHASE_STREAM).failures().count())
                .sum();
        PhaseReport before = report.findPhase("before");
        PhaseReport after = report.findPhase("after");
        StreamReport logins = after.findStream(LOGIN_STREAM);
        return List.of(
                Check.createMinimum(
                        "lowest goodput in the burst (% of capacity)",
                        true, 100 * Collections.min(goodputs) / capacity, 80),
                createRequirement("failed purchases", (double) failedPurchaseCount, 0),
                createRequirement(
                        "failed logins from 2 s after the burst",
                        (double) logins.failures().count(),
                        0),
                createRequirement(
                        "login p99 from 2 s after the burst / before",
                        Check.divideP99(
                                logins.logins(), before.findStream(LOGIN_STREAM).logins()),
                        MAX_P99_RATIO),
                createRequirement(
                        "purchase p99 from 2 s after the burst / before",
                        Check.divideP99(
                                after.findStream(PURCHASE_STREAM).writes(),
                                before.findStream(PURCHASE_STREAM).writes()),
                        MAX_P99_RATIO));
    }

    private static double getPurchaseRate(BenchRun run) {
        return run.workloadOptions.getRate(DEFAULT_PURCHASE_RATE);
    }

    /** Returns the logins per second of the closed loop. */
    private static double measureCapacity(BenchRun run) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        long startCount = run.getContext().loginCount.sum();
        run.runPhase(CAPACITY_STREAM, false);
        return Math.max(1, (run.getContext().loginCount.sum() - startCount) * 1e9 / (System.nanoTime() - startNanos));
    }
}
