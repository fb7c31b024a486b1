package io.shardgate.bench.scenario;

import static io.shardgate.bench.report.Check.createRequirement;

import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.load.Mix;
import io.shardgate.bench.options.WorkloadOptions;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Times logins while many RESP connections repeat a large {@code SCAN}. */
final class ScanFloodScenario implements Scenario {
    private static final String LOGIN_STREAM = "cold";
    private static final String BASELINE_PHASE = "without scans";
    private static final List<Integer> CONNECTION_COUNTS = List.of(64, 256);
    private static final int MAX_FILLER_KEY_COUNT = 250_000;

    private List<String> routers = List.of();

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
        return Duration.ofSeconds(10);
    }

    @Override
    public List<LoadStream> createStreams(BenchRun run) {
        ClientCalls.requireJavaClient(run);
        LoadStream game = GameScenario.createGameStream(run, 0, 0);
        return List.of(
                game,
                game.deriveOpenLoop(LOGIN_STREAM, Math.max(1, run.scenarioOptions.getLoginRate(100)), Mix.LOGINS));
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        addFillerKeys(run);
        run.runPhase(BASELINE_PHASE, false);
        for (int connectionCount : CONNECTION_COUNTS) {
            String name = getPhaseName(connectionCount);
            try (ScanFlood flood = new ScanFlood(run.connectionOptions, routers, connectionCount)) {
                run.runPhase(name, false);
                run.figures.addValue(name + ": answered scans", (double) flood.answeredCount.sum());
                run.figures.addValue(name + ": refused or failed scans", (double) flood.failedCount.sum());
            }
        }
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        List<Check> checks = new ArrayList<>();
        checks.add(createRequirement("players' errors", (double) report.errorCount(), 0));
        for (int connectionCount : CONNECTION_COUNTS) {
            String name = getPhaseName(connectionCount);
            double ratio = Check.computeRatio(getMedianMillis(report, name), getMedianMillis(report, BASELINE_PHASE));
            checks.add(createRequirement(name + ": login p50 / " + BASELINE_PHASE, ratio, 3));
        }
        return checks;
    }

    /** Gives each shard enough keys for a full page, as in a large cluster. */
    private static void addFillerKeys(BenchRun run) throws IOException, InterruptedException {
        ClientCalls calls = new ClientCalls(run);
        String prefix = run.getContext().dataset.getParameters().name() + ":filler:";
        int keyCount = Math.min(
                MAX_FILLER_KEY_COUNT,
                ScanFlood.PAGE_KEY_COUNT * run.getContext().driver.getShardCount());
        run.requests.runTasks(
                "create keys to scan", keyCount, index -> calls.expectReply("OK", "SET", prefix + index, index));
    }

    private static double getMedianMillis(BenchReport report, String phaseName) {
        return report.findPhase(phaseName).findStream(LOGIN_STREAM).logins().p50Millis();
    }

    private static String getPhaseName(int connectionCount) {
        return connectionCount + " connections";
    }
}
