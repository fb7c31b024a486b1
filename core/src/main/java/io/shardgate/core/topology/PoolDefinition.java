package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import io.shardgate.protocol.ShardIds;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A named pool. Only its binding to a region ever changes.
 *
 * @param identity distinguishes the pools that coordinators have proposed for one index, of which the highest wins
 * @param initialGroupIds the groups that create the shards, in turn; empty until a new cluster has a group
 * @param region the only region that may hold the shards, or empty
 * @param bindingVersion increases with each change of {@code region}
 * @param initialSequence where the shards begin; above 0 if a restore may have undone earlier shards with their IDs. It is set
 *     when the proposal is accepted, and each group uses the value in its own log
 */
public record PoolDefinition(
        @Tag(1) String name,
        @Tag(2) long identity,
        @Tag(3) int firstShardId,
        @Tag(4) int shardCount,
        @Tag(5) List<Integer> initialGroupIds,
        @Tag(6) String region,
        @Tag(7) long bindingVersion,
        @Tag(value = 8, level = 3) long initialSequence) {
    static final Comparator<PoolDefinition> VERSION_ORDER = Comparator.comparingLong(PoolDefinition::identity)
            .thenComparingLong(PoolDefinition::bindingVersion)
            .thenComparing(PoolDefinition::region)
            .thenComparingInt(pool -> pool.initialGroupIds().size());

    public List<ShardRoute> listInitialRoutes() {
        if (initialGroupIds.isEmpty()) {
            return List.of();
        }
        return IntStream.range(firstShardId, firstShardId + shardCount)
                .mapToObj(shardId -> new ShardRoute(shardId, 1, initialGroupIds.get(shardId % initialGroupIds.size())))
                .toList();
    }

    public List<Integer> listInitialShardIds(int groupId) {
        return listInitialRoutes().stream()
                .filter(route -> route.groupId() == groupId)
                .map(ShardRoute::shardId)
                .toList();
    }

    public PoolDefinition withInitialGroups(List<Integer> groupIds) {
        return new PoolDefinition(
                name, identity, firstShardId, shardCount, groupIds, region, bindingVersion, initialSequence);
    }

    public PoolDefinition withBinding(String newRegion, long newVersion) {
        return new PoolDefinition(
                name, identity, firstShardId, shardCount, initialGroupIds, newRegion, newVersion, initialSequence);
    }

    public PoolDefinition withInitialSequence(long sequence) {
        return new PoolDefinition(
                name, identity, firstShardId, shardCount, initialGroupIds, region, bindingVersion, sequence);
    }

    public boolean containsShard(int shardId) {
        int rootId = ShardIds.getRootId(shardId);
        return firstShardId <= rootId && rootId < firstShardId + shardCount;
    }
}
