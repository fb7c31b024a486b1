package io.shardgate.core.admin;

import io.shardgate.core.codec.Tag;
import java.util.List;

/**
 * The state of the balancer.
 *
 * @param imbalance the load of the busiest group divided by the mean load; 1 in an idle cluster
 * @param lastDecision why the balancer last started a move, or started none
 */
public record BalancerStatus(
        @Tag(1) boolean isEnabled,
        @Tag(2) double imbalance,
        @Tag(3) int runningMoveCount,
        @Tag(4) String lastDecision,
        @Tag(5) List<Integer> pinnedShardIds,
        @Tag(20) boolean isSplitEnabled) {}
