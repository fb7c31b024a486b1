package io.shardgate.coordinator.balance;

import static io.shardgate.core.runtime.ByteSizes.formatSize;

import io.shardgate.coordinator.balance.BalanceModel.GroupEstimate;
import io.shardgate.coordinator.balance.BalanceModel.ShardEstimate;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Evens out the groups' data and shard counts, as far as that gives {@link LoadPlanner} no reason to undo it. */
record SizePlanner(BalanceModel model) implements BalancePlanner {
    /** The difference between two groups, as a share of the mean. Sizes vary with the state of compaction. */
    private static final double START_GAP_RATIO = 0.25;

    private static final double STOP_GAP_RATIO = 0.1;

    /** With a smaller difference, in sizes of the shard, a move does little more than exchange the two groups' sizes. */
    private static final double MIN_GAP_PER_SHARD = 1.75;

    private record Candidate(GroupEstimate source, GroupEstimate target, ShardEstimate shard) {}

    @Override
    public boolean needsMoves(boolean isActive) {
        return findCandidate(isActive).isPresent();
    }

    @Override
    public void planMoves(boolean isIdle) {
        for (Optional<Candidate> next = findCandidate(true); next.isPresent(); next = findCandidate(true)) {
            Candidate move = next.get();
            model.planMove(
                    move.source(),
                    move.target(),
                    move.shard(),
                    describeGroup(move.source()) + ", and " + describeGroup(move.target()));
        }
    }

    private Optional<Candidate> findCandidate(boolean isActive) {
        double minGapBytes =
                (isActive ? STOP_GAP_RATIO : START_GAP_RATIO) * model.computeMean(group -> group.weightBytes);
        double maxLoad = Math.max(model.minLoad / 2, (isActive ? LoadPlanner.STOP_RATIO : 1) * model.meanLoad);
        List<GroupEstimate> groups = model.sortGroups(group -> group.weightBytes).stream()
                .filter(group -> group.freeMoveCount > 0)
                .toList();
        for (GroupEstimate source : groups.reversed()) {
            List<ShardEstimate> shards = source.shards.stream()
                    .sorted(Comparator.comparingDouble(shard -> shard.load() / shard.getWeightBytes()))
                    .toList();
            for (GroupEstimate target : groups) {
                double gapBytes = source.weightBytes - target.weightBytes;
                if (gapBytes <= minGapBytes) {
                    break;
                }
                for (ShardEstimate shard : shards) {
                    if (MIN_GAP_PER_SHARD * shard.getWeightBytes() <= gapBytes
                            && target.load + shard.load() <= maxLoad
                            && model.canMove(source, target, shard)) {
                        return Optional.of(new Candidate(source, target, shard));
                    }
                }
            }
        }
        return Optional.empty();
    }

    private static String describeGroup(GroupEstimate group) {
        return "group " + group.groupId + " has " + group.shards.size() + " shards with " + formatSize(group.sizeBytes);
    }
}
