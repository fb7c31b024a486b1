package io.shardgate.coordinator.balance;

import io.shardgate.coordinator.balance.BalanceModel.GroupEstimate;
import io.shardgate.coordinator.balance.BalanceModel.ShardEstimate;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Evens out the groups' sustained load. */
record LoadPlanner(BalanceModel model) implements BalancePlanner {
    /** The balancer brings every group below this multiple of the mean load, where the shards allow it. */
    static final double LIMIT_RATIO = 1.25;
    /** It starts below the limit, so that measurement noise cannot leave a group above it. */
    static final double START_RATIO = 1.2;
    /** Once started, it continues to here, so that noise does not start it again. */
    static final double STOP_RATIO = 1.1;

    private static final double MIN_GAIN_BESIDE_HOT_SHARD = 0.05;
    private static final double MIN_GAIN_PER_MOVED_LOAD = 0.25;
    private static final double MAX_LATEST_DEVIATION = 0.2;
    private static final double MAX_SIZE_RATIO = 2;
    private static final long NEGLIGIBLE_SIZE_BYTES = 1L << 30;

    @Override
    public boolean needsMoves(boolean isActive) {
        return model.sortGroups(group -> group.load).stream()
                .anyMatch(group -> isOverloaded(group, isActive ? STOP_RATIO : START_RATIO));
    }

    @Override
    public void planMoves(boolean isIdle) {
        int formerCount = model.plannedMoves.size();
        List<GroupEstimate> sources = model.sortGroups(group -> group.load).reversed();
        for (GroupEstimate source : sources) {
            boolean hasMoved = true;
            while (hasMoved && source.freeMoveCount > 0 && isOverloaded(source, STOP_RATIO)) {
                hasMoved = planImprovingMove(source);
            }
        }
        if (isIdle && model.plannedMoves.size() == formerCount) {
            sources.forEach(this::planSeparatingMove);
        }
    }

    /** The sustained load lags behind each change, so it is used only while the latest load confirms it. */
    boolean isOverloaded(GroupEstimate group, double ratio) {
        return group.load > Math.max(model.minLoad, ratio * model.meanLoad) && isConfirmed(group);
    }

    private boolean isConfirmed(GroupEstimate group) {
        return group.latestLoad > STOP_RATIO * model.meanLatestLoad
                && Math.abs(group.latestLoad - group.load) <= MAX_LATEST_DEVIATION * group.load;
    }

    /** Plans the move with the best gain for its size, where the gain is the drop of the higher of the two loads. */
    private boolean planImprovingMove(GroupEstimate source) {
        double hottestLoad =
                source.shards.stream().mapToDouble(ShardEstimate::load).max().orElse(0);
        double minimumGain = hottestLoad > LIMIT_RATIO * model.meanLoad
                ? MIN_GAIN_BESIDE_HOT_SHARD * source.load
                : (source.load - hottestLoad) / (2.0 * source.shards.size());
        double typicalSizeBytes = Math.max(1.0, (double) source.sizeBytes / source.shards.size());
        for (GroupEstimate target : listTargets(source)) {
            // Keeps this move from undoing a separating move.
            double maxBusyLoad = Math.max(START_RATIO * model.meanLoad, sumBusyShards(source)) - sumBusyShards(target);
            ShardEstimate best = null;
            double bestScore = 0;
            for (ShardEstimate shard : source.shards) {
                double gain = Math.min(shard.load(), source.load - target.load - shard.load());
                double score = gain / (1 + shard.sizeBytes() / typicalSizeBytes);
                boolean isWorthwhile = gain >= Math.max(minimumGain, MIN_GAIN_PER_MOVED_LOAD * shard.load());
                boolean fits = !isBusy(shard) || shard.load() < maxBusyLoad;
                if (isWorthwhile && fits && score > bestScore && canMove(source, target, shard)) {
                    best = shard;
                    bestScore = score;
                }
            }
            if (best != null) {
                planMove(source, target, best, "");
                return true;
            }
        }
        return false;
    }

    /**
     * Moves a busy shard that fits into no other group as it is, out of a group that its busy shards alone overload. The
     * target loses lightly loaded shards in later rounds.
     */
    private void planSeparatingMove(GroupEstimate source) {
        if (!isOverloaded(source, START_RATIO) || sumBusyShards(source) <= START_RATIO * model.meanLoad) {
            return;
        }
        source.shards.stream()
                .filter(shard -> isBusy(shard) && shard.isMovable())
                .min(Comparator.comparingDouble(ShardEstimate::load))
                .ifPresent(shard -> model.sortGroups(group -> group.load).stream()
                        .filter(target -> sumBusyShards(target) + shard.load() <= START_RATIO * model.meanLoad
                                && canMove(source, target, shard))
                        .findFirst()
                        .ifPresent(target -> planMove(source, target, shard, "; the move separates busy shards")));
    }

    /** A quiet shard always fits into a group at the mean load. */
    private boolean isBusy(ShardEstimate shard) {
        return shard.load() > (START_RATIO - 1) * model.meanLoad;
    }

    private double sumBusyShards(GroupEstimate group) {
        return group.shards.stream()
                .filter(this::isBusy)
                .mapToDouble(ShardEstimate::load)
                .sum();
    }

    private List<GroupEstimate> listTargets(GroupEstimate source) {
        return model.sortGroups(group -> group.load).stream()
                .filter(target -> target.freeMoveCount > 0)
                .takeWhile(target -> target.load < Math.min(source.load, STOP_RATIO * model.meanLoad))
                .toList();
    }

    private boolean canMove(GroupEstimate source, GroupEstimate target, ShardEstimate shard) {
        double maxSizeBytes = Math.max(NEGLIGIBLE_SIZE_BYTES, MAX_SIZE_RATIO * model.meanSizeBytes);
        return (target.shards.isEmpty() || target.sizeBytes + shard.sizeBytes() <= maxSizeBytes)
                && model.canMove(source, target, shard);
    }

    private void planMove(GroupEstimate source, GroupEstimate target, ShardEstimate shard, String reasonSuffix) {
        model.planMove(
                source,
                target,
                shard,
                String.format(
                        Locale.ROOT,
                        "group %d has %.2f times the mean sustained load, group %d has %.2f, and the shard has %.0f operations/s%s",
                        source.groupId,
                        source.load / model.meanLoad,
                        target.groupId,
                        target.load / model.meanLoad,
                        shard.load(),
                        reasonSuffix));
    }
}
