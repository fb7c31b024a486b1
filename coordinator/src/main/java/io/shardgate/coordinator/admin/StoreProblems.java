package io.shardgate.coordinator.admin;

import io.shardgate.coordinator.membership.DirectoryAdvice;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.topology.NodeCapacity;
import io.shardgate.core.topology.StoreHealth;
import io.shardgate.core.topology.StoreHealth.DamagedStore;
import io.shardgate.core.topology.StoreHealth.QuarantinedFiles;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Describes unrepairable shards, replicas that differ, and quarantines, from the nodes' heartbeats. */
record StoreProblems(ClusterState state) {
    List<String> listProblems() {
        Set<String> problems = new LinkedHashSet<>();
        for (Node node : state.getNodes().values()) {
            StoreHealth health = node.getStoreHealth();
            if (!node.isRunning()) {
                continue;
            }
            for (DamagedStore store : health.damagedStores()) {
                if (!hasIntactCopy(store.shardId())) {
                    problems.add(
                            "shard " + store.shardId()
                                    + " has no intact copy on a running, verified member; start the other members, and delete nothing");
                }
            }
            health.mismatchedShardIds()
                    .forEach(shardId -> problems.add(new DisputeCommands(state).describeDispute(shardId)));
            for (QuarantinedFiles files : health.quarantines()) {
                problems.add(files.name() + " on " + node.getId() + " " + judgeQuarantine(node, files) + "; cause: "
                        + files.reason());
            }
        }
        return List.copyOf(problems);
    }

    private String judgeQuarantine(Node node, QuarantinedFiles files) {
        Group group = state.findGroupOf(node.getId());
        // The files of a whole node may include any shard.
        List<Integer> shardIds = files.shardId() >= 0
                ? List.of(files.shardId())
                : state.getShards().stream().map(shard -> shard.id).toList();
        boolean isCovered = state.isInitialized()
                && shardIds.stream().allMatch(shardId -> DirectoryAdvice.hasLiveOwner(state, shardId));
        // The group cannot become healthy while the quarantine takes the space of this member's copies.
        NodeCapacity capacity = node.getHeartbeat().capacity();
        boolean isCopyBlocked = capacity != null && capacity.blockedCopyBytes() > 0;
        if (!isCovered || group == null || !(group.isHealthy() || isCopyBlocked)) {
            return "must be kept until its group is healthy and an intact copy is known";
        }
        return files.hasDifferentContent()
                        || DirectoryAdvice.hasDisputedShard(state, shardIds)
                        || shardIds.stream().anyMatch(shardId -> DirectoryAdvice.hasLostWrites(state, shardId))
                ? "can hold writes that no other copy has; archive it outside the data directory"
                : "may be deleted";
    }

    private boolean hasIntactCopy(int shardId) {
        List<Shard> shards = state.listOverlappingShards(shardId);
        return !shards.isEmpty()
                && shards.stream().allMatch(shard -> {
                    Group owner = state.getGroups().get(shard.getRoute().groupId());
                    return owner != null
                            && !owner.listNodes(node -> hasIntactStore(node, shard.id))
                                    .isEmpty();
                });
    }

    private static boolean hasIntactStore(Node node, int shardId) {
        return node.isVerified() && !node.getStoreHealth().isDamaged(shardId);
    }
}
