package io.shardgate.coordinator.backup;

import io.shardgate.core.message.BackupMessage.GroupCut;
import io.shardgate.core.message.BackupMessage.ShardCut;
import io.shardgate.core.topology.PoolDefinition;
import io.shardgate.protocol.ShardIds;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The committed state of the groups that have answered, by group ID.
 *
 * @param isComplete every group has answered, and every shard has an owner
 * @param isConsistent it is complete, and all groups had this state at {@code timeMillis}
 */
record ClusterCut(
        NavigableMap<Integer, GroupCut> groups,
        List<PoolDefinition> pools,
        Set<Integer> shardIds,
        long timeMillis,
        boolean isComplete,
        boolean isConsistent) {
    /** Returns the newest state of each shard. The target of a move may have committed writes that its source has not. */
    Collection<ShardCut> listShards() {
        Map<Integer, ShardCut> shards = new TreeMap<>();
        groups.values().stream()
                .flatMap(group -> group.shards().stream())
                // The map may be on the other side of a split.
                .filter(shard -> shardIds.contains(shard.shardId())
                        || shardIds.stream().noneMatch(shardId -> ShardIds.haveCommonSlots(shardId, shard.shardId())))
                .forEach(shard -> shards.merge(
                        shard.shardId(),
                        shard,
                        (first, second) -> second.sequence() > first.sequence() ? second : first));
        return shards.values();
    }
}
