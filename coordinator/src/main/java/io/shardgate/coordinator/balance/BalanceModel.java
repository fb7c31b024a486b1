package io.shardgate.coordinator.balance;

import io.shardgate.core.admin.BalancerPlan.PlannedMove;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.ToDoubleFunction;

/** The groups as they will be when the running and the planned moves have completed. Planners change only this model. */
final class BalanceModel {
    /**
     * One shard.
     *
     * @param load sustained operations per second
     * @param latestLoad operations per second in the last few intervals
     */
    record ShardEstimate(int shardId, double load, double latestLoad, long sizeBytes, boolean isMovable) {
        /** Every shard needs memory and file descriptors, so all small ones have the same weight. */
        double getWeightBytes() {
            return (double) Math.max(sizeBytes, MIN_WEIGHT_BYTES);
        }
    }

    static final class GroupEstimate {
        final int groupId;
        final List<ShardEstimate> shards = new ArrayList<>();
        double load;
        double latestLoad;
        long sizeBytes;
        double weightBytes;
        int freeMoveCount;

        /** The disk space of the fullest member, which is unlimited until one has reported it. */
        long freeBytes = Long.MAX_VALUE / 2;

        /** With less free space, that member refuses writes. */
        long minFreeBytes;

        GroupEstimate(int groupId, int freeMoveCount) {
            this.groupId = groupId;
            this.freeMoveCount = freeMoveCount;
        }

        void addShard(ShardEstimate shard) {
            shards.add(shard);
            load += shard.load();
            latestLoad += shard.latestLoad();
            sizeBytes += shard.sizeBytes();
            weightBytes += shard.getWeightBytes();
        }

        boolean isNearlyFull() {
            return freeBytes < NEARLY_FULL_FACTOR * minFreeBytes;
        }

        private void removeShard(ShardEstimate shard) {
            shards.remove(shard);
            load -= shard.load();
            latestLoad -= shard.latestLoad();
            sizeBytes -= shard.sizeBytes();
            weightBytes -= shard.getWeightBytes();
        }
    }

    /** Both are multiples of {@code minFreeBytes}. Their difference keeps a target from passing a shard on at once. */
    private static final int NEARLY_FULL_FACTOR = 2;

    private static final int TARGET_FREE_FACTOR = 3;
    private static final long MIN_WEIGHT_BYTES = 64 << 20;

    final double meanLoad;
    final double meanLatestLoad;
    final double meanSizeBytes;

    /** A group with fewer operations per second is not worth a copy to relieve. */
    final double minLoad;

    final List<PlannedMove> plannedMoves = new ArrayList<>();
    private final List<GroupEstimate> groups;
    private final BiPredicate<ShardEstimate, GroupEstimate> isEligibleTarget;

    BalanceModel(
            List<GroupEstimate> groups, double minLoad, BiPredicate<ShardEstimate, GroupEstimate> isEligibleTarget) {
        this.groups = groups;
        this.minLoad = minLoad;
        this.isEligibleTarget = isEligibleTarget;
        meanLoad = computeMean(group -> group.load);
        meanLatestLoad = computeMean(group -> group.latestLoad);
        meanSizeBytes = computeMean(group -> (double) group.sizeBytes);
    }

    double computeMean(ToDoubleFunction<GroupEstimate> metric) {
        return groups.stream().mapToDouble(metric).average().orElse(0);
    }

    List<GroupEstimate> sortGroups(ToDoubleFunction<GroupEstimate> metric) {
        return groups.stream().sorted(Comparator.comparingDouble(metric)).toList();
    }

    double getImbalance() {
        return meanLoad > 0 ? sortGroups(group -> group.load).getLast().load / meanLoad : 1;
    }

    boolean canMove(GroupEstimate source, GroupEstimate target, ShardEstimate shard) {
        return shard.isMovable()
                && source.freeMoveCount > 0
                && target.freeMoveCount > 0
                && target.freeBytes - shard.sizeBytes() >= TARGET_FREE_FACTOR * target.minFreeBytes
                && isEligibleTarget.test(shard, target);
    }

    void planMove(GroupEstimate source, GroupEstimate target, ShardEstimate shard, String reason) {
        source.removeShard(shard);
        target.addShard(new ShardEstimate(shard.shardId(), shard.load(), shard.latestLoad(), shard.sizeBytes(), false));
        source.freeBytes += shard.sizeBytes();
        target.freeBytes -= shard.sizeBytes();
        source.freeMoveCount--;
        target.freeMoveCount--;
        plannedMoves.add(new PlannedMove(shard.shardId(), source.groupId, target.groupId, shard.sizeBytes(), reason));
    }

    /** Lets a dry run continue as if all moves had ended. */
    void completeMoves(int maxMovesPerGroup) {
        groups.forEach(group -> group.freeMoveCount = maxMovesPerGroup);
    }
}
