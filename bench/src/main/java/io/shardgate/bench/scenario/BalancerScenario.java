package io.shardgate.bench.scenario;

import io.shardgate.bench.ClusterControl.Group;
import io.shardgate.bench.ClusterControl.ServerProcess;
import io.shardgate.bench.ClusterControl.Topology;
import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import io.shardgate.bench.report.ServerSample;
import io.shardgate.bench.report.ServerUsage;
import java.io.IOException;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Half of the load shifts to a region, whose players are on a quarter of the groups, with the balancer on. The load of
 * each group comes from its members' counters, not from the balancer's own estimate.
 */
final class BalancerScenario implements Scenario {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    /** Longer than the balancer's cooldown for a shard, so that a cycle of moves would show. */
    private static final Duration QUIET_DURATION = Duration.ofSeconds(30);

    private static final Duration BALANCING_TIMEOUT = Duration.ofMinutes(5);
    private static final double MAX_IMBALANCE = 1.25;

    private double finalImbalance;
    private int finalMoveCount;

    @Override
    public List<LoadStream> createStreams(BenchRun run) throws IOException {
        run.mover.checkGroupCount();
        Topology topology = run.refreshTopology();
        List<Integer> regionGroupIds = topology.groups().stream()
                .limit(Math.max(1, topology.groups().size() / 4))
                .map(Group::id)
                .toList();
        int[] playerIds = IntStream.range(0, run.workloadOptions.getPlayerCount())
                .filter(playerId -> regionGroupIds.contains(
                        topology.shardGroupIds().get(run.getContext().computeShardId(playerId))))
                .toArray();
        if (playerIds.length == 0) {
            throw new IllegalArgumentException("groups=" + regionGroupIds + " have no player; increase --players");
        }
        LoadStream world = GameScenario.createGameStream(run, 0, 0);
        run.getContext().setRateFactor("region", 0);
        return List.of(
                world,
                run.workloadOptions.createStream(run.getContext(), "region", playerIds, world.rate(), 0, world.mix()));
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        run.getContext().setRateFactor("game", 0.5);
        run.getContext().setRateFactor("region", 0.5);
        measureImbalance(run, "shifted");
        boolean wasEnabled = run.getCluster().setBalancerEnabled(true);
        try {
            run.beginPhase("balancing");
            long startNanos = System.nanoTime();
            long lastMoveNanos = startNanos;
            int moveCount = 0;
            Topology before = run.refreshTopology();
            while (System.nanoTime() - lastMoveNanos < QUIET_DURATION.toNanos()
                    && System.nanoTime() - startNanos < BALANCING_TIMEOUT.toNanos()) {
                Thread.sleep(POLL_INTERVAL);
                Topology after = run.refreshTopology();
                int newMoveCount = countMovedShards(before, after);
                before = after;
                moveCount += newMoveCount;
                lastMoveNanos = newMoveCount > 0 ? System.nanoTime() : lastMoveNanos;
            }
            run.figures.addValue("moves of the balancer", moveCount);
            run.figures.addValue("seconds until the last move", (lastMoveNanos - startNanos) / 1e9);
            Topology balanced = run.refreshTopology();
            finalImbalance = measureImbalance(run, "balanced");
            boolean isQuiet = System.nanoTime() - lastMoveNanos >= QUIET_DURATION.toNanos();
            finalMoveCount = Math.max(isQuiet ? 0 : 1, countMovedShards(balanced, run.refreshTopology()));
        } finally {
            run.getCluster().setBalancerEnabled(wasEnabled);
        }
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        return List.of(
                Check.createRequirement("busiest group / mean", finalImbalance, MAX_IMBALANCE),
                Check.createRequirement("moves after the balancing", finalMoveCount, 0),
                Check.createRequirement("client-visible errors", (double) report.errorCount(), 0));
    }

    private static double measureImbalance(BenchRun run, String phaseName) throws IOException, InterruptedException {
        ServerSample start = run.sampleServers();
        run.runPhase(phaseName, false);
        ServerSample end = run.sampleServers();
        DoubleSummaryStatistics loads = run.refreshTopology().groups().stream()
                .mapToDouble(group -> {
                    Predicate<ServerProcess> isMember =
                            process -> List.of(group.primary(), group.syncFollower(), group.asyncFollower())
                                    .contains(process.id());
                    return ServerUsage.sumIncrease(start, end, isMember, "shardgate_reads_total")
                            + ServerUsage.sumIncrease(start, end, isMember, "shardgate_writes_total");
                })
                .summaryStatistics();
        double imbalance = loads.getMax() / loads.getAverage();
        run.figures.addValue(phaseName + ": busiest group / mean", imbalance);
        return imbalance;
    }

    private static int countMovedShards(Topology before, Topology after) {
        return (int) IntStream.range(0, before.shardGroupIds().size())
                .filter(shardId -> !before.shardGroupIds()
                        .get(shardId)
                        .equals(after.shardGroupIds().get(shardId)))
                .count();
    }
}
