package io.shardgate.simulator.recovery;

import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.fault.FaultInjector;
import io.shardgate.simulator.fault.RandomMoves;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulationContext;
import io.shardgate.simulator.workload.FeatureLoad;
import java.util.List;
import java.util.Optional;

/** Under load and faults, an operator adds a group, may rebalance, and then drains and removes another group. Nothing may be lost. */
final class GroupReplacementSimulation {
    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SeededRandom random;

    GroupReplacementSimulation(SimulatedCluster cluster) {
        this.cluster = cluster;
        context = cluster.getContext();
        random = context.random();
    }

    void runPhases(LedgerWorkload workload, List<FeatureLoad> featureLoads) {
        int removedGroupId = random.nextInt(cluster.getSettings().groupCount());
        List<StorageHost> addedHosts = cluster.addGroupHosts(cluster.getGroupHosts(removedGroupId));
        addedHosts.forEach(Host::startProcess);
        long durationNanos = random.nextLogUniform(SECOND, 6 * SECOND);
        workload.setRemainingWriteCount(200);
        workload.resumeLoad();
        featureLoads.forEach(load -> load.startLoad(durationNanos));
        RandomMoves moves = new RandomMoves(cluster, workload::startBurst);
        moves.startMoves();
        FaultInjector faults = FaultInjector.createWithoutDataLoss(cluster);
        faults.startInjection();
        long endNanos = context.scheduler().getNowNanos() + durationNanos;
        context.scheduler().scheduleAction(durationNanos, () -> {
            faults.stopInjection();
            moves.stopMoves();
        });

        cluster.waitUntilResolved(() -> runCommand(new AdminCommand.AddGroup(
                addedHosts.stream().map(Host::getNodeId).toList(), false)));
        if (random.nextBoolean()) {
            AdminCommand rebalance = new AdminCommand.RebalanceGroups();
            cluster.getAdmin()
                    .sendCommand(rebalance, SECOND, result -> cluster.getAdmin().recordResult(rebalance, result));
        }
        cluster.waitUntilResolved(() -> removeGroup(removedGroupId));
        for (Host host : cluster.getGroupHosts(removedGroupId)) {
            host.setExitListener(() -> {});
        }
        context.scheduler().runFor(Math.max(0, endNanos - context.scheduler().getNowNanos()) + 1);
        cluster.getGroupHosts(removedGroupId).forEach(Host::killProcess);

        workload.stopLoad();
        featureLoads.forEach(FeatureLoad::stopLoad);
        workload.checkFinalState(featureLoads);
    }

    /** A pin, which another operator may add at any time, prevents a drain. */
    private Optional<String> removeGroup(int groupId) {
        cluster.fetchStatus().shards().forEach(shard -> runCommand(new AdminCommand.UnpinShard(shard.shardId())));
        return runCommand(new AdminCommand.DrainGroup(groupId))
                .or(() -> runCommand(new AdminCommand.RemoveGroup(groupId)));
    }

    /** Returns the reason of a failure. */
    private Optional<String> runCommand(AdminCommand command) {
        AdminResult result = cluster.runCommand(command, AdminResult.class);
        cluster.getAdmin().recordResult(command, result);
        return result instanceof AdminResult.Failed || result instanceof AdminResult.Pending
                ? Optional.of(command + " returned " + result)
                : Optional.empty();
    }
}
