package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;
import java.util.List;
import java.util.stream.Stream;

/**
 * The stored state of the whole cluster.
 *
 * @param clusterId 0 before initialization. See {@link io.shardgate.protocol.ClusterIds}
 * @param hasPlacedShards some group has been told to create shards, so no later group may create them
 * @param initialGroupIds the groups that create the shards, in turn; empty if that was lost
 * @param minRecoveredGeneration above every generation of the history that the last restore abandoned; 0 without a restore
 */
@Tag(1)
public record ClusterRecord(
        @Tag(1) long clusterId,
        @Tag(2) boolean hasPlacedShards,
        @Tag(3) List<Integer> initialGroupIds,
        @Tag(4) List<Integer> removedGroupIds,
        @Tag(5) boolean isBalancerEnabled,
        @Tag(6) long minRecoveredGeneration)
        implements StoredMetadata.Entry {
    static final ClusterRecord UNINITIALIZED = new ClusterRecord(0, false, List.of(), List.of(), false, 0);

    @Override
    public String getKey() {
        return "cluster";
    }

    public ClusterRecord withClusterId(long newClusterId) {
        return new ClusterRecord(
                newClusterId,
                hasPlacedShards,
                initialGroupIds,
                removedGroupIds,
                isBalancerEnabled,
                minRecoveredGeneration);
    }

    public ClusterRecord withPlacement(List<Integer> groupIds) {
        return new ClusterRecord(clusterId, true, groupIds, removedGroupIds, isBalancerEnabled, minRecoveredGeneration);
    }

    public ClusterRecord withRemovedGroup(int groupId) {
        List<Integer> groupIds =
                Stream.concat(removedGroupIds.stream(), Stream.of(groupId)).toList();
        return new ClusterRecord(
                clusterId, hasPlacedShards, initialGroupIds, groupIds, isBalancerEnabled, minRecoveredGeneration);
    }

    public ClusterRecord withBalancer(boolean isEnabled) {
        return new ClusterRecord(
                clusterId, hasPlacedShards, initialGroupIds, removedGroupIds, isEnabled, minRecoveredGeneration);
    }

    public ClusterRecord withMinRecoveredGeneration(long generation) {
        return new ClusterRecord(
                clusterId, hasPlacedShards, initialGroupIds, removedGroupIds, isBalancerEnabled, generation);
    }
}
