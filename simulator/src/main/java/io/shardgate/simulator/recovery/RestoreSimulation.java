package io.shardgate.simulator.recovery;

import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.fault.FaultInjector;
import io.shardgate.simulator.fault.RandomMoves;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulationContext;
import io.shardgate.simulator.workload.FeatureLoad;
import java.util.List;
import java.util.Map;

/**
 * A restore keeps every write that was acknowledged before its backup. A healthy cluster loses power under load, at a random step of a move, and is
 * restored from two or three directories of each group, with faults.
 */
final class RestoreSimulation {
    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SeededRandom random;

    RestoreSimulation(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.context = cluster.getContext();
        this.random = context.random();
    }

    void runPhases(LedgerWorkload workload, List<FeatureLoad> featureLoads) {
        List<Host> hosts = cluster.getHosts().stream().filter(Host::isRunning).toList();
        RandomMoves moves = new RandomMoves(cluster, workload::startBurst);
        workload.setRemainingWriteCount(150);
        workload.resumeLoad();
        featureLoads.forEach(load -> load.startLoad(2 * SECOND));
        moves.startMoves();
        StorageHost laggingHost = random.chooseElement(cluster.listStorageHosts());
        context.scheduler().runFor(random.nextLong(SECOND));
        Fault lag = cluster.getNetwork()
                .dropMessages(
                        envelope -> envelope.receiver().equals(laggingHost) && envelope.message() instanceof Append);
        featureLoads.forEach(FeatureLoad::startBurst);
        RecoverySimulation.runUntilMoveStep(cluster);
        hosts.forEach(Host::killProcess);
        cluster.listStorageHosts().forEach(Host::cutPower);
        lag.endFault();
        moves.stopMoves();
        workload.stopLoad();
        featureLoads.forEach(FeatureLoad::stopLoad);
        context.scheduler().runFor(SECOND);

        // A move that resumes in the restored cluster can start further writes.
        workload.beginRestore();
        restoreDirectories();
        hosts.forEach(Host::startProcess);
        if (random.nextBoolean()) {
            FaultInjector faults = FaultInjector.createWithoutDataLoss(cluster);
            faults.startInjection();
            context.scheduler().runFor(random.nextLong(2 * SECOND));
            faults.stopInjection();
            // A primary can lose power before it has excluded the blank member.
            faults.recoverBlockedGroups();
        }
        workload.replaceTokens();
        workload.checkFinalState(featureLoads);
    }

    private void restoreDirectories() {
        AdminCommand command = AdminCommand.RestoreCluster.createCommand(
                1, cluster.getMetadata().copyContents(), List.of());
        cluster.getMetadata().restoreContents(Map.of());
        cluster.getCoordinators().forEach(Host::startProcess);
        long clusterId = cluster.runCommand(command, AdminResult.Restored.class).clusterId();
        context.recordEvent("restore.clusterCreated", clusterId);
        cluster.listStorageHosts().forEach(host -> host.getImage().assignClusterId(clusterId));
        for (int groupId = 0; groupId < cluster.getSettings().groupCount(); groupId++) {
            if (random.nextBoolean()) {
                random.chooseElement(cluster.getGroupHosts(groupId)).replaceImage(new DiskImage());
            }
        }
    }
}
