package io.shardgate.bench.scenario;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Request.RequestType;
import io.shardgate.bench.load.LoadContext;
import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.options.WorkloadOptions;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import io.shardgate.bench.report.DiskUsage;
import io.shardgate.bench.report.ServerSample;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Deletes nine in ten real players of an otherwise empty cluster while the others play, and measures the tables. */
final class MassDeletionScenario implements Scenario {
    private static final double DEFAULT_RATE = 200;

    private int playerCount;
    private int keptCount;
    private long bytesBefore;
    private long bytesAfter;

    @Override
    public void applyDefaults(WorkloadOptions options) {
        options.useRealPlayers();
    }

    @Override
    public List<LoadStream> createStreams(BenchRun run) throws IOException {
        ClientCalls.requireJavaClient(run);
        measureTableBytes(run);
        WorkloadOptions options = run.workloadOptions;
        playerCount = options.getPlayerCount();
        keptCount = Math.ceilDiv(playerCount, 10);
        int[] keptIds = IntStream.range(0, keptCount).toArray();
        return List.of(options.createStream(
                run.getContext(), "game", keptIds, options.getRate(DEFAULT_RATE), 0, options.createMix(0)));
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        LoadContext context = run.getContext();
        // These players are not in the history, where their absence would be a lost write.
        run.requests.runTasks(
                "create the players to delete",
                playerCount - keptCount,
                index -> run.requests.runOperation(
                        null, RequestType.CREATE, context.createSession(context.driver), keptCount + index, null));
        bytesBefore = measureTableBytes(run);
        ClientCalls calls = new ClientCalls(run);
        run.requests.runTasks("delete the players", playerCount - keptCount, index -> {
            List<String> keys = Stream.of("profile", "inventory", "save")
                    .map(suffix -> new String(context.dataset.createKey(keptCount + index, suffix), US_ASCII))
                    .toList();
            calls.expectReply((long) keys.size(), "DEL", keys);
        });
        run.runPhase("after the deletion", false, run.workloadOptions.getDuration(Duration.ofSeconds(90)));
        bytesAfter = measureTableBytes(run);
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        Dataset dataset = run.getContext().dataset;
        double keptShare = (double) sumPlayerBytes(dataset, keptCount) / sumPlayerBytes(dataset, playerCount);
        run.figures.addValue("tables before the deletion (MB)", bytesBefore / 1e6);
        run.figures.addValue("tables after the deletion (MB)", bytesAfter / 1e6);
        double ratio = Check.computeRatio((double) bytesAfter, keptShare * bytesBefore);
        return List.of(Check.createRequirement("tables after the deletion / the kept players' share before", ratio, 2));
    }

    private static long sumPlayerBytes(Dataset dataset, int endId) {
        return IntStream.range(0, endId).mapToLong(dataset::estimatePlayerBytes).sum();
    }

    private static long measureTableBytes(BenchRun run) throws IOException {
        ServerSample sample = run.sampleMonitors();
        DiskUsage usage = DiskUsage.computeUsage(sample, sample);
        if (usage == null) {
            throw new IOException("mass-deletion needs --monitor HOST:PORT,..., and an answer from each monitor");
        }
        return usage.tableBytes();
    }
}
