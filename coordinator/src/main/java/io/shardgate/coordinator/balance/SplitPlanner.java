package io.shardgate.coordinator.balance;

import io.shardgate.coordinator.balance.BalanceModel.GroupEstimate;
import io.shardgate.coordinator.balance.BalanceModel.ShardEstimate;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.runtime.ByteSizes;
import io.shardgate.protocol.ShardIds;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Chooses the shards that the balancer splits. No split can be undone, so a small shard is split only if moves cannot do the job. */
record SplitPlanner(ClusterState state, BalanceModel model, long nowMillis) {
    private static final long MAX_SHARD_BYTES = 16L << 30;
    private static final long SMALL_SHARD_BYTES = 1L << 30;
    private static final int MIN_SHARDS_PER_GROUP = 16;

    /** After its trim, a child's size includes its sibling's rows until compactions have freed them. */
    private static final long COMPACTION_MILLIS = 300_000;

    /** A shard with this share of the load of its ancestor {@link #HOT_SLOT_LEVEL_COUNT} levels up probably has one hot slot. */
    private static final double HOT_SLOT_SHARE = 0.8;

    private static final int HOT_SLOT_LEVEL_COUNT = 3;

    /** Half of a shard with the whole gap's load closes the gap, and half of one with this share halves it. */
    private static final double MIN_SHARE_OF_GAP = 0.5;

    record PlannedSplit(Shard shard, String reason) {}

    /** Plans at most one split in each group. */
    Stream<PlannedSplit> planSplitsForSize() {
        List<GroupEstimate> groups = model.sortGroups(group -> -group.weightBytes);
        int shardCount = groups.stream().mapToInt(group -> group.shards.size()).sum();
        long minSizeBytes = shardCount < MIN_SHARDS_PER_GROUP * groups.size() ? SMALL_SHARD_BYTES : MAX_SHARD_BYTES;
        if (shardCount < groups.size()
                && state.getShards().size() < state.getGroups().size()) {
            return groups.stream()
                    .flatMap(group -> findLargestShard(group, _ -> true).stream())
                    .limit((long) groups.size() - shardCount)
                    .map(shard ->
                            new PlannedSplit(shard, shardCount + " shards cannot fill " + groups.size() + " groups"));
        }
        return groups.stream()
                .flatMap(group -> findLargestShard(
                        group,
                        shard -> shard.getSizeBytes() >= minSizeBytes
                                && nowMillis - shard.getUntrimmedAtMillis() >= COMPACTION_MILLIS)
                        .stream())
                .map(shard -> new PlannedSplit(shard, "it has " + ByteSizes.formatSize(shard.getSizeBytes())));
    }

    /** Plans at most one split in each overloaded group. Requires that no move helps. */
    Stream<PlannedSplit> planSplitsForLoad() {
        return model.sortGroups(group -> -group.load).stream()
                .filter(group -> new LoadPlanner(model).isOverloaded(group, LoadPlanner.STOP_RATIO))
                .flatMap(group -> findShardToSpread(group).stream())
                .filter(shard -> shard.load() > (LoadPlanner.STOP_RATIO - 1) * model.meanLoad
                        && (shard.isMovable() || shard.load() > LoadPlanner.STOP_RATIO * model.meanLoad)
                        && !hasHotSlot(shard))
                .map(shard -> new PlannedSplit(
                        state.getShard(shard.shardId()),
                        "no move can spread its " + Math.round(shard.load()) + " operations/s"));
    }

    /**
     * Returns the least loaded shard whose half would narrow the gap to the least loaded group enough, or else the most
     * loaded one. Always splitting the latter would divide all large shards before any part is small enough to move.
     */
    private Optional<ShardEstimate> findShardToSpread(GroupEstimate group) {
        double gap = group.load - model.sortGroups(other -> other.load).getFirst().load;
        double minLoad = Math.max(MIN_SHARE_OF_GAP * gap, (LoadPlanner.STOP_RATIO - 1) * model.meanLoad);
        return group.shards.stream()
                .filter(shard -> shard.load() > minLoad && shard.isMovable() && !hasHotSlot(shard))
                .min(Comparator.comparingDouble(ShardEstimate::load))
                .or(() -> group.shards.stream().max(Comparator.comparingDouble(ShardEstimate::load)));
    }

    private Optional<Shard> findLargestShard(GroupEstimate group, Predicate<Shard> filter) {
        return group.shards.stream()
                .map(shard -> state.getShard(shard.shardId()))
                .filter(filter.and(shard -> !state.shardPins.isPinned(shard.id)))
                .max(Comparator.comparingLong(Shard::getSizeBytes));
    }

    private boolean hasHotSlot(ShardEstimate shard) {
        return ShardIds.getDepth(shard.shardId()) >= HOT_SLOT_LEVEL_COUNT
                && shard.load()
                        >= HOT_SLOT_SHARE
                                * state
                                        .listOverlappingShards(
                                                ShardIds.getAncestorId(shard.shardId(), HOT_SLOT_LEVEL_COUNT))
                                        .stream()
                                        .mapToDouble(other -> other.load.sustained.getSustainedRate())
                                        .sum();
    }
}
