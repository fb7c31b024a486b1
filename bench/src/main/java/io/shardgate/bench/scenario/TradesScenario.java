package io.shardgate.bench.scenario;

import static java.util.Objects.requireNonNull;

import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.load.Measurements;
import io.shardgate.bench.load.TradeLoad;
import io.shardgate.bench.options.WorkloadOptions;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import io.shardgate.bench.report.PhaseReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Compares trades between two players with purchases, and then lets many players trade with one guild bank. */
final class TradesScenario implements Scenario {
    private static final String STREAM = "traders";
    private static final double WRITE_SHARE = 0.15;
    private static final int SATURATING_LOOP_COUNT = 1_024;
    private static final int MAX_GUILD_MEMBER_COUNT = 200;

    private long imbalance;

    @Override
    public Duration getDefaultWarmUp() {
        return Duration.ZERO;
    }

    @Override
    public List<LoadStream> createStreams(BenchRun run) throws IOException {
        ClientCalls.requireJavaClient(run);
        if (run.scenarioOptions.hasMoves()) {
            run.mover.checkGroupCount();
        }
        return List.of();
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        WorkloadOptions options = run.workloadOptions;
        int playerCount = options.getPlayerCount(100_000);
        TradeLoad load = new TradeLoad(
                run.getContext(),
                ClientCalls.requireJavaClient(run).getClient(),
                playerCount,
                options.getZipfExponent(0.6));
        double rate = options.getRate(GameScenario.DEFAULT_RATE);
        Duration duration = options.getDuration();
        int loopCount = Math.clamp(playerCount / 100, 1, SATURATING_LOOP_COUNT);
        int memberCount = Math.clamp(playerCount / 20, 1, MAX_GUILD_MEMBER_COUNT);
        load.createPlayers(run.requests);
        load.runClosedLoops(loopCount, duration, _ -> load.createOperation(0.7, 0.5), new Measurements());

        load.runClosedLoops(loopCount, duration, _ -> load.createOperation(1, 0), beginPhase(run, "peak purchases"));
        load.runClosedLoops(loopCount, duration, _ -> load.createOperation(1, 1), beginPhase(run, "peak trades"));
        load.runClosedLoops(
                loopCount, duration, _ -> load.createOperation(WRITE_SHARE, 0), beginPhase(run, "peak mix"));
        load.runClosedLoops(
                loopCount, duration, _ -> load.createOperation(WRITE_SHARE, 0.05), beginPhase(run, "peak mix, trades"));
        load.runOpenLoop(rate, duration, () -> load.createOperation(1, 0), beginPhase(run, "purchases"));
        load.runOpenLoop(rate, duration, () -> load.createOperation(1, 1), beginPhase(run, "trades"));
        load.runClosedLoops(
                memberCount, duration, index -> load.createBankTrade(index, true), beginPhase(run, "bank first"));
        load.runClosedLoops(
                memberCount, duration, index -> load.createBankTrade(index, false), beginPhase(run, "bank second"));
        if (run.scenarioOptions.hasMoves()) {
            runWithMoves(run, "purchases, moves", load, rate, 0);
            runWithMoves(run, "trades, moves", load, rate, 1);
        }
        run.endPhase();
        imbalance = load.measureImbalance(run.requests);
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        Map<String, PhaseReport> phases =
                report.phases().stream().collect(Collectors.toMap(PhaseReport::name, phase -> phase));
        Function<String, PhaseReport> finder = name -> requireNonNull(phases.get(name));
        report.phases().forEach(phase -> OperationCosts.addFigures(phase, run.figures));
        return List.of(
                Check.createRequirement("gold and items that appeared or vanished", (double) imbalance, 0),
                Check.createTarget(
                        "median trade / purchase",
                        Check.computeRatio(
                                finder.apply("trades")
                                        .findStream(STREAM)
                                        .writes()
                                        .p50Millis(),
                                finder.apply("purchases")
                                        .findStream(STREAM)
                                        .writes()
                                        .p50Millis()),
                        2.5),
                Check.createTarget(
                        "CPU of a trade / purchase",
                        computeCostRatio(finder.apply("peak trades"), finder.apply("peak purchases")),
                        6),
                Check.createTarget(
                        "CPU of the mix with 5% trades / without",
                        computeCostRatio(finder.apply("peak mix, trades"), finder.apply("peak mix")), 1.1));
    }

    private static double computeCostRatio(PhaseReport phase, PhaseReport baseline) {
        return Check.computeRatio(
                Objects.requireNonNullElse(baseline.servers().operationsPerCoreSecond(), 0.0),
                Objects.requireNonNullElse(phase.servers().operationsPerCoreSecond(), 0.0));
    }

    private static void runWithMoves(BenchRun run, String phaseName, TradeLoad load, double rate, double tradeShare)
            throws IOException, InterruptedException {
        Duration duration = run.workloadOptions.getDuration();
        Measurements measurements = beginPhase(run, phaseName);
        FutureTask<Boolean> task = new FutureTask<>(() -> {
            load.runOpenLoop(rate, duration, () -> load.createOperation(1, tradeShare), measurements);
            return true;
        });
        Thread.ofPlatform().name("bench-trades").daemon().start(task);
        run.mover.moveConstantly(duration);
        try {
            task.get();
        } catch (ExecutionException e) {
            throw new IOException("the load of phase '" + phaseName + "' failed: " + e.getCause(), e);
        }
    }

    private static Measurements beginPhase(BenchRun run, String name) {
        return run.beginPhase(name).getExtraMeasurements(STREAM);
    }
}
