package io.shardgate.bench.scenario;

import io.shardgate.bench.ClusterControl.Group;
import io.shardgate.bench.load.LoadContext;
import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.options.LagMode;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import io.shardgate.bench.report.PhaseReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Millions of sessions read soon after their own writes, first without lag and then in each mode of lag. */
final class LagSpikeScenario implements Scenario {
    private static final int DEFAULT_SESSION_COUNT = 2_000_000;
    private static final double DEFAULT_RECENT_READ_SHARE = 0.5;
    private static final Duration DEFAULT_LAG = Duration.ofSeconds(5);
    private static final Duration RECOVERY_OBSERVATION = Duration.ofSeconds(8);
    private static final Duration RECOVERY_WINDOW = Duration.ofMillis(500);
    private static final Duration RESTART_WARM_UP = Duration.ofSeconds(5);
    private static final double RECOVERED_SHARE = 0.9;
    private static final String OVERLOAD_PHASE = "overload, lag ";
    private static final String LOST_FOLLOWER_PHASE = "lost follower, lag ";

    private final List<Check> recoveryChecks = new ArrayList<>();

    @Override
    public List<LoadStream> createStreams(BenchRun run) throws IOException {
        if (run.workloadOptions.getGeneratorIndex() == 0) {
            run.refreshTopology();
            if (run.scenarioOptions.hasMoves() || listModes(run).contains(LagMode.BOTH)) {
                run.mover.checkGroupCount();
            }
        }
        int sessionCount = run.workloadOptions.getSessionCount(DEFAULT_SESSION_COUNT);
        return List.of(GameScenario.createGameStream(run, sessionCount, DEFAULT_RECENT_READ_SHARE));
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        Duration lag = run.scenarioOptions.getLag(DEFAULT_LAG);
        run.runPhase("without lag", run.scenarioOptions.hasMoves());
        try (LagInjector injector = new LagInjector(run)) {
            for (LagMode mode : listModes(run)) {
                injector.injectLag(mode, lag);
                run.runPhase("lag " + formatMode(mode), run.scenarioOptions.hasMoves() || mode == LagMode.BOTH);
                injector.clearLag();
                run.beginPhase("recovery " + formatMode(mode));
                Thread.sleep(lag);
                run.endPhase();
            }
            for (LagMode mode : listModes(run)) {
                if (run.scenarioOptions.getSpikeRate() > 0) {
                    injector.injectLag(mode, lag);
                    runOverload(run, injector, OVERLOAD_PHASE + formatMode(mode));
                }
                if (run.scenarioOptions.isKillEnabled()) {
                    injector.injectLag(mode, lag);
                    runWithoutSyncFollowers(run, injector, LOST_FOLLOWER_PHASE + formatMode(mode));
                }
            }
        }
    }

    private void runOverload(BenchRun run, LagInjector injector, String name) throws IOException, InterruptedException {
        run.getContext().setRateFactor("game", run.scenarioOptions.getSpikeRate() / getRate(run));
        run.runPhase(name, false);
        run.getContext().setRateFactor("game", 1);
        measureRecovery(run, injector, name);
    }

    private void runWithoutSyncFollowers(BenchRun run, LagInjector injector, String name)
            throws IOException, InterruptedException {
        try (KilledProcesses killed = new KilledProcesses(run)) {
            run.beginPhase(name);
            for (Group group : run.refreshTopology().groups()) {
                injector.forgetNode(group.syncFollower());
                killed.killProcess(group.syncFollower());
            }
            Thread.sleep(run.workloadOptions.getDuration());
            run.endPhase();
            measureRecovery(run, injector, name);
        }
        KilledProcesses.waitUntilHealthy(run);
        Thread.sleep(RESTART_WARM_UP);
    }

    /** Ends the lag, and finds the end of the last window with an error or with too few answers. */
    private void measureRecovery(BenchRun run, LagInjector injector, String name) throws InterruptedException {
        LoadContext context = run.getContext();
        long startNanos = System.nanoTime();
        long recoveryNanos = 0;
        injector.clearLag();
        while (System.nanoTime() - startNanos < RECOVERY_OBSERVATION.toNanos()) {
            long answerCount = context.answerCount.sum();
            long errorCount = context.errorCount.sum();
            Thread.sleep(RECOVERY_WINDOW);
            double expectedCount = getRate(run) * RECOVERY_WINDOW.toMillis() / 1e3;
            if (context.errorCount.sum() > errorCount
                    || context.answerCount.sum() - answerCount < RECOVERED_SHARE * expectedCount) {
                recoveryNanos = System.nanoTime() - startNanos;
            }
        }
        recoveryChecks.add(Check.createTarget(name + ": seconds until goodput recovers", recoveryNanos / 1e9, 5));
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        List<Check> checks = new ArrayList<>();
        for (PhaseReport phase : report.phases()) {
            if (phase.name().startsWith("lag ")) {
                String primaryReads = phase.name() + ": reads on primaries (%)";
                double primaryPercent = convertToPercent(phase.servers().primaryReadShare());
                checks.add(Check.createRequirement(primaryReads, primaryPercent, 10));
                checks.add(Check.createTarget(primaryReads, primaryPercent, 2));
                checks.add(Check.createTarget(
                        phase.name() + ": reads with a second hop (%)",
                        convertToPercent(phase.servers().secondHopShare()),
                        2));
                checks.addAll(Check.compareP99(
                        phase.name(),
                        phase.streams().getFirst(),
                        report.phases().getFirst().streams().getFirst(),
                        1.5));
            } else if (phase.name().startsWith(OVERLOAD_PHASE) || phase.name().startsWith(LOST_FOLLOWER_PHASE)) {
                checks.add(Check.createTarget(
                        phase.name() + ": longest write gap (ms)", phase.longestWriteGapMillis(), 500));
            }
        }
        checks.addAll(recoveryChecks);
        return checks;
    }

    private static double getRate(BenchRun run) {
        return run.workloadOptions.getRate(GameScenario.DEFAULT_RATE);
    }

    private static String formatMode(LagMode mode) {
        return mode.name().toLowerCase(Locale.ROOT);
    }

    private static List<LagMode> listModes(BenchRun run) {
        return run.scenarioOptions.getLagModes(LagMode.values());
    }

    /** An unknown share becomes NaN, which meets no limit. */
    private static double convertToPercent(@Nullable Double share) {
        return share == null ? Double.NaN : 100 * share;
    }
}
