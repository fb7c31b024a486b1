package io.shardgate.coordinator.balance;

import static io.shardgate.core.runtime.ByteSizes.formatSize;

import io.shardgate.coordinator.balance.BalanceModel.GroupEstimate;
import io.shardgate.coordinator.balance.BalanceModel.ShardEstimate;
import java.util.Comparator;
import java.util.List;

/** Moves shards off a disk that is nearly full, before its group has to refuse writes. */
record SpacePlanner(BalanceModel model) implements BalancePlanner {
    /** A shard below this share of the minimum free space is not what fills the disk. */
    private static final double MIN_SIZE_RATIO = 0.01;

    @Override
    public boolean needsMoves(boolean isActive) {
        return !listSources().isEmpty();
    }

    @Override
    public void planMoves(boolean isIdle) {
        listSources().forEach(this::planMove);
    }

    private List<GroupEstimate> listSources() {
        return model.sortGroups(group -> (double) group.freeBytes).stream()
                .filter(GroupEstimate::isNearlyFull)
                .toList();
    }

    private void planMove(GroupEstimate source) {
        List<ShardEstimate> shards = source.shards.stream()
                .filter(shard -> shard.sizeBytes() >= MIN_SIZE_RATIO * source.minFreeBytes)
                .sorted(Comparator.comparingDouble(shard -> (shard.load() + 1) / shard.sizeBytes()))
                .toList();
        for (GroupEstimate target : model.sortGroups(group -> group.load)) {
            for (ShardEstimate shard : shards) {
                if (model.canMove(source, target, shard)) {
                    model.planMove(
                            source,
                            target,
                            shard,
                            "group " + source.groupId + " has only " + formatSize(source.freeBytes)
                                    + " of free disk space");
                    return;
                }
            }
        }
    }
}
