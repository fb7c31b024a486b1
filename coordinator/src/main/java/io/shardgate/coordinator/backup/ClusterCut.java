package io.shardgate.coordinator.backup;

import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.core.message.BackupMessage.GroupCut;
import io.shardgate.core.message.BackupMessage.ShardCut;
import io.shardgate.core.message.BackupMessage.StoreDifference;
import io.shardgate.core.topology.PoolDefinition;
import io.shardgate.protocol.ShardIds;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The committed state of the groups that have answered, by group ID.
 *
 * @param isTimeDisputed no group has a majority of agreeing clocks, so {@code timeMillis} is only an upper bound
 * @param isComplete every group has answered, and every shard has an owner
 * @param isConsistent it is complete, and all groups had this state at {@code timeMillis}
 */
record ClusterCut(
        NavigableMap<Integer, GroupCut> groups,
        List<PoolDefinition> pools,
        Set<Integer> shardIds,
        long timeMillis,
        boolean isTimeDisputed,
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

    /** Returns whether the owner of every shard has answered, and {@code chains} end at their sequences. */
    boolean isCoveredBy(List<ShardChain> chains) {
        Map<Integer, Long> ownerSequences = listShards().stream()
                .filter(ShardCut::isOwner)
                .collect(Collectors.toMap(ShardCut::shardId, ShardCut::sequence));
        return ownerSequences.keySet().equals(shardIds)
                && ownerSequences.equals(
                        chains.stream().collect(Collectors.toMap(ShardChain::shardId, ShardChain::sequence)));
    }

    List<StoreDifference> listNewDifferences(List<StoreDifference> knownDifferences) {
        return groups.values().stream()
                .flatMap(group -> group.differences().stream())
                .filter(difference -> !knownDifferences.contains(difference))
                .toList();
    }

    /** Returns {@code knownDifferences} with those of this cut, which replace the earlier one of their shard and group. */
    List<StoreDifference> mergeDifferences(List<StoreDifference> knownDifferences) {
        Map<List<Integer>, StoreDifference> differences = new LinkedHashMap<>();
        Stream.concat(knownDifferences.stream(), listNewDifferences(knownDifferences).stream())
                .forEach(
                        difference -> differences.put(List.of(difference.shardId(), difference.groupId()), difference));
        return List.copyOf(differences.values());
    }

    /**
     * Returns whether {@code point} has writes that this cluster lacks without a forced recovery. Nothing else loses a committed
     * write, so they are of a copy of the directories, or from before the directories were copied back.
     */
    boolean lacksWritesOf(RestorePoint point) {
        Map<Integer, ShardChain> chains =
                point.shards().stream().collect(Collectors.toMap(ShardChain::shardId, chain -> chain));
        Map<Integer, ShardCut> owners = listShards().stream()
                .filter(ShardCut::isOwner)
                .collect(Collectors.toMap(ShardCut::shardId, shard -> shard));
        // Either side may have split a shard that the other has not.
        return owners.values().stream()
                        .anyMatch(shard ->
                                streamPathValues(chains, shard.shardId()).anyMatch(chain -> lacksEndOf(chain, shard)))
                || chains.values().stream()
                        .anyMatch(chain ->
                                streamPathValues(owners, chain.shardId()).anyMatch(shard -> lacksEndOf(chain, shard)));
    }

    /** Returns the values of {@code shardId} and of its ancestors. */
    private static <T> Stream<T> streamPathValues(Map<Integer, T> valuesByShardId, int shardId) {
        return ShardIds.streamPath(shardId).boxed().flatMap(pathId -> Stream.ofNullable(valuesByShardId.get(pathId)));
    }

    private static boolean lacksEndOf(ShardChain chain, ShardCut shard) {
        boolean isAbsent = shard.sequence() < chain.sequence()
                || shard.lostRanges().stream()
                        .anyMatch(range -> range.first() <= chain.sequence() && chain.sequence() <= range.last());
        return isAbsent
                && shard.lostRanges().stream()
                        .allMatch(
                                range -> range.isRestart() || chain.lostRanges().contains(range));
    }
}
