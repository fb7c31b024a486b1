package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.Tag;
import java.util.List;
import java.util.stream.Stream;

/**
 * The stored state of the whole cluster. Release 0.2.0 used tag 6.
 *
 * @param clusterId 0 before initialization. See {@link io.shardgate.protocol.ClusterIds}
 * @param hasPlacedShards some group has been told to create shards, so no later group may create them
 * @param initialGroupIds the groups that create the shards, in turn; empty if that was lost
 * @param restoredBackupId the backup from which the cluster was created, or 0. It is stored before the other entries of that backup, and
 *     {@code clusterId} after them
 */
@Tag(1)
public record ClusterRecord(
        @Tag(1) long clusterId,
        @Tag(2) boolean hasPlacedShards,
        @Tag(3) List<Integer> initialGroupIds,
        @Tag(4) List<Integer> removedGroupIds,
        @Tag(5) boolean isBalancerEnabled,
        @Tag(60) long restoredBackupId,
        @Tag(value = 70, level = FormatLevels.SHARD_SPLITS) boolean isSplitEnabled)
        implements StoredMetadata.Entry {
    public static final ClusterRecord UNINITIALIZED =
            new ClusterRecord(0, false, List.of(), List.of(), false, 0, false);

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
                restoredBackupId,
                isSplitEnabled);
    }

    public ClusterRecord withPlacement(List<Integer> groupIds) {
        return new ClusterRecord(
                clusterId, true, groupIds, removedGroupIds, isBalancerEnabled, restoredBackupId, isSplitEnabled);
    }

    public ClusterRecord withRemovedGroup(int groupId) {
        List<Integer> groupIds =
                Stream.concat(removedGroupIds.stream(), Stream.of(groupId)).toList();
        return new ClusterRecord(
                clusterId,
                hasPlacedShards,
                initialGroupIds,
                groupIds,
                isBalancerEnabled,
                restoredBackupId,
                isSplitEnabled);
    }

    public ClusterRecord withBalancer(boolean isEnabled) {
        return new ClusterRecord(
                clusterId,
                hasPlacedShards,
                initialGroupIds,
                removedGroupIds,
                isEnabled,
                restoredBackupId,
                isSplitEnabled);
    }

    public ClusterRecord withAutomaticSplits(boolean isEnabled) {
        return new ClusterRecord(
                clusterId,
                hasPlacedShards,
                initialGroupIds,
                removedGroupIds,
                isBalancerEnabled,
                restoredBackupId,
                isEnabled);
    }

    ClusterRecord withRestoredBackupId(long backupId) {
        return new ClusterRecord(
                clusterId,
                hasPlacedShards,
                initialGroupIds,
                removedGroupIds,
                isBalancerEnabled,
                backupId,
                isSplitEnabled);
    }
}
