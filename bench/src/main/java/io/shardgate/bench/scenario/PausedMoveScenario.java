package io.shardgate.bench.scenario;

import static io.shardgate.bench.report.Check.createRequirement;

import io.shardgate.bench.ClusterControl.Topology;
import io.shardgate.bench.load.LatencyLog.Interval;
import io.shardgate.bench.load.LatencyLog.StreamLogs;
import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;

/** The load of {@link HotShardScenario}, whose source primary is paused shortly after the start of a move. */
final class PausedMoveScenario implements Scenario {
    private static final Duration PAUSE_DELAY = Duration.ofMillis(300);
    private static final Duration PAUSE_DURATION = Duration.ofSeconds(3);
    /** Followers can serve every read whose session has not waited for a write. */
    private static final double MAX_READ_GAP_MILLIS = 50;

    private static final double MAX_WRITE_GAP_MILLIS = 1500;

    private final HotShardScenario hotShard = new HotShardScenario();
    private Interval pause = new Interval(0, 0);

    @Override
    public List<LoadStream> createStreams(BenchRun run) throws IOException {
        return hotShard.createStreams(run);
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        Topology topology = run.refreshTopology();
        int shardId = run.scenarioOptions.getShardId(topology.shardGroupIds().size());
        int groupId = topology.shardGroupIds().get(shardId);
        ProcessHandle primary = run.findProcess(topology.groups().stream()
                .filter(group -> group.id() == groupId)
                .findFirst()
                .orElseThrow()
                .primary());
        run.runPhase("without moves", false);
        run.beginPhase("with a paused primary");
        Thread mover = Thread.ofPlatform()
                .name("bench-moves")
                .daemon()
                .start(new FutureTask<>(() -> run.mover.moveShard(shardId, 1)));
        Thread.sleep(PAUSE_DELAY);
        long startNanos = System.nanoTime();
        try (ProcessPause _ = new ProcessPause(primary)) {
            Thread.sleep(PAUSE_DURATION);
        }
        mover.join();
        Thread.sleep(PAUSE_DURATION);
        pause = new Interval(startNanos, System.nanoTime());
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        StreamLogs logs = run.getContext().enableLatencyLogs(HotShardScenario.HOT_STREAM);
        return List.of(
                createRequirement("errors", (double) report.errorCount(), 0),
                createRequirement(
                        "longest gap between reads (ms)",
                        logs.reads().findLongestGapMillis(pause),
                        MAX_READ_GAP_MILLIS),
                createRequirement(
                        "longest gap between writes (ms)",
                        logs.writes().findLongestGapMillis(pause),
                        MAX_WRITE_GAP_MILLIS));
    }
}
