package io.shardgate.coordinator.balance;

import io.shardgate.coordinator.balance.BalanceModel.GroupEstimate;
import io.shardgate.coordinator.balance.BalanceModel.ShardEstimate;
import java.util.Comparator;
import java.util.Map;

/** Moves shards to the region that sends most of their requests. No other planner moves a shard between regions. */
record RegionPlanner(Map<String, BalanceModel> modelsByRegion, TrafficOrigins origins) {
    /** Adds each move to the model of its source region. Returns whether it has planned one. */
    boolean planMoves() {
        boolean hasPlanned = false;
        for (Map.Entry<String, BalanceModel> region : modelsByRegion.entrySet()) {
            for (GroupEstimate source : region.getValue().sortGroups(group -> -group.load)) {
                for (ShardEstimate shard : source.shards.stream()
                        .sorted(Comparator.comparingDouble(ShardEstimate::load).reversed())
                        .toList()) {
                    TrafficOrigins.Majority majority = origins.findSustainedMajority(shard.shardId());
                    if (majority != null && !majority.region().equals(region.getKey()) && source.freeMoveCount > 0) {
                        hasPlanned |= planMove(region.getValue(), source, shard, majority);
                    }
                }
            }
        }
        return hasPlanned;
    }

    private boolean planMove(
            BalanceModel sourceModel, GroupEstimate source, ShardEstimate shard, TrafficOrigins.Majority majority) {
        BalanceModel targetModel = modelsByRegion.get(majority.region());
        if (targetModel == null) {
            return false;
        }
        for (GroupEstimate target : targetModel.sortGroups(group -> group.load)) {
            if (sourceModel.canMove(source, target, shard)) {
                sourceModel.planMove(
                        source,
                        target,
                        shard,
                        Math.round(100 * majority.getShare()) + "% of the shard's requests come from region "
                                + majority.region());
                return true;
            }
        }
        return false;
    }
}
