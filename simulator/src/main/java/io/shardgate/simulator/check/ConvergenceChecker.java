package io.shardgate.simulator.check;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import io.shardgate.core.disk.StoreId;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.SimulatedDisk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Checks the state that an idle cluster must reach after its faults have ended. */
public final class ConvergenceChecker {
    private ConvergenceChecker() {}

    /**
     * Waits until the cluster is healthy and each member holds exactly its group's shards, at the same sequences as the
     * other members, without a checkpoint, a copy or an unused staged value. ShardChecker has compared the rows at those sequences.
     */
    public static void waitUntilConverged(SimulatedCluster cluster) {
        cluster.waitUntilResolved(() -> {
            ClusterStatus status = cluster.fetchStatus();
            return SimulatedCluster.findProblem(status)
                    .or(() -> status.groups().stream()
                            .flatMap(group -> findGroupProblem(cluster, status, group).stream())
                            .findFirst());
        });
    }

    private static Optional<String> findGroupProblem(
            SimulatedCluster cluster, ClusterStatus status, GroupStatus group) {
        List<Integer> expectedShardIds = status.shards().stream()
                .filter(shard -> shard.groupId() == group.groupId())
                .map(ShardStatus::shardId)
                .toList();
        Map<StoreId, Long> firstSequences = null;
        List<StoreId> firstAlteredStores = null;
        for (StorageHost host : cluster.getGroupHosts(group.groupId())) {
            if (!group.memberIds().contains(host.getNodeId())) {
                continue;
            }
            if (!host.isVerified()) {
                return Optional.of(host + " is not verified");
            }
            SimulatedDisk disk = requireNonNull(host.getDisk());
            List<StoreId> storeIds = host.getImage().listStores();
            if (!storeIds.stream().map(StoreId::shardId).toList().equals(expectedShardIds)) {
                return Optional.of(host + " has stores=" + storeIds + ", expected shardIds=" + expectedShardIds);
            }
            if (disk.getCheckpointCount() > 0 || disk.getCopyCount() > 0) {
                return Optional.of(host + " leaked checkpointCount=" + disk.getCheckpointCount() + ", copyCount="
                        + disk.getCopyCount());
            }
            if (host.getImage().hasUndetectedDamage()) {
                return Optional.of(host + " has a damaged store that no scrub has found");
            }
            List<StoreId> alteredStores = host.getImage().listAlteredStores();
            if (firstAlteredStores != null && !firstAlteredStores.equals(alteredStores)) {
                return Optional.of(
                        host + " has alteredStores=" + alteredStores + ", another member has " + firstAlteredStores);
            }
            firstAlteredStores = alteredStores;
            if (disk.hasStagedValues()) {
                return Optional.of(host + " leaked the chunks of a staged value");
            }
            Map<StoreId, Long> sequences = disk.getAppliedSequences();
            if (firstSequences != null && !firstSequences.equals(sequences)) {
                return Optional.of(host + " has sequences=" + sequences + ", another member has " + firstSequences);
            }
            firstSequences = sequences;
        }
        StorageHost primary = cluster.findPrimary(group.groupId());
        return primary == null
                ? Optional.of("groupId=" + group.groupId() + " has no primary")
                : findUnstoredWrites(primary);
    }

    /** Writes reach a store in delayed batches, so all members can have equal sequences and still lack the last ones. */
    private static Optional<String> findUnstoredWrites(StorageHost primary) {
        Map<Integer, Long> storedSequences = new HashMap<>();
        requireNonNull(primary.getDisk())
                .getAppliedSequences()
                .forEach((storeId, sequence) -> storedSequences.put(storeId.shardId(), sequence));
        return requireNonNull(primary.getStatus().shards()).stream()
                .filter(report -> report.isServed()
                        && report.sequence()
                                != storedSequences.getOrDefault(report.route().shardId(), -1L))
                .findFirst()
                .map(report -> primary + " has storedSequences=" + storedSequences + ", and has logged " + report);
    }
}
