package io.shardgate.coordinator.admin;

import io.shardgate.coordinator.state.ClusterState;
import java.util.List;
import java.util.Optional;

/** The shards whose group has not reported since the coordinators lost their metadata. */
final class UnownedShards {
    private UnownedShards() {}

    static List<Integer> listShardIds(ClusterState state) {

        return state.getShards().stream()
                .filter(shard -> state.getRecord().hasPlacedShards()
                        && !state.getGroups().containsKey(shard.getRoute().groupId()))
                .map(shard -> shard.id)
                .toList();
    }

    static Optional<String> findProblem(ClusterState state) {
        List<Integer> shardIds = listShardIds(state);
        return shardIds.isEmpty()
                ? Optional.empty()
                : Optional.of("no known group owns the shards " + shardIds
                        + "; start the nodes of their group, or see the runbook if all of its disks are lost");
    }
}
