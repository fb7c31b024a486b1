package io.shardgate.coordinator;

import io.shardgate.coordinator.BalancePlanner.GroupEstimate;
import io.shardgate.coordinator.BalancePlanner.PlannedMove;
import io.shardgate.coordinator.BalancePlanner.ShardEstimate;
import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.BalancerStatus;
import io.shardgate.core.admin.MoveStatus.Initiator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Decides when to balance, and starts the planner's moves. It is off by default, because each move costs a copy of the
 * shard; turn it on where load shifts between shards. See journal/balancer.md.
 */
final class Balancer {
    /** Below this load on the busiest group, differences are noise and moves gain nothing. */
    private static final double MIN_OPERATIONS_PER_SECOND = 50;

    private static final long START_DELAY_MILLIS = 3_000;
    private static final long SHARD_COOLDOWN_MILLIS = 20_000;

    private final CoordinatorContext context;
    private final ClusterState state;
    private final MoveTracker tracker;
    private long balancedAtMillis;
    private boolean isBalancing;
    private String lastDecision = "no decision yet";

    Balancer(CoordinatorContext context, ClusterState state, MoveTracker tracker) {
        this.context = context;
        this.state = state;
        this.tracker = tracker;
    }

    void runRound() {
        if (!state.getRecord().isBalancerEnabled()) {
            isBalancing = false;
            balancedAtMillis = context.getMillis();
            return;
        }
        BalancePlanner planner = createPlanner();
        double threshold = isBalancing ? BalancePlanner.STOP_RATIO : BalancePlanner.START_RATIO;
        boolean isIdle = planner.getPeakLoad() < MIN_OPERATIONS_PER_SECOND;
        if (isIdle || planner.getImbalance() <= threshold) {
            isBalancing = false;
            balancedAtMillis = context.getMillis();
            lastDecision = isIdle ? "the load is too low to balance" : "the load is balanced";
        } else if (context.getMillis() - balancedAtMillis >= START_DELAY_MILLIS) {
            startMoves(planner);
        }
    }

    double getImbalance() {
        BalancePlanner planner = createPlanner();
        return planner.getPeakLoad() < 1 ? 1 : planner.getImbalance();
    }

    BalancerStatus getStatus() {
        boolean isEnabled = state.getRecord().isBalancerEnabled();
        int runningMoveCount = (int) tracker.listMoves().stream()
                .filter(move -> move.initiator == Initiator.BALANCER && !move.hasEnded())
                .count();
        return new BalancerStatus(
                isEnabled, getImbalance(), runningMoveCount, isEnabled ? lastDecision : "the balancer is off");
    }

    private void startMoves(BalancePlanner planner) {
        boolean hasRunningMoves = tracker.countRunningMoves() > 0;
        List<PlannedMove> plannedMoves = planner.planMoves(!hasRunningMoves);
        isBalancing = hasRunningMoves || !plannedMoves.isEmpty();
        lastDecision = hasRunningMoves ? "waiting for running moves" : "no move would help enough";
        for (PlannedMove planned : plannedMoves) {
            String shortage = CapacityCheck.findMoveShortage(
                    state,
                    state.shards.get(planned.shardId()),
                    Objects.requireNonNull(state.groups.get(planned.targetGroupId())));
            if (!shortage.isEmpty()) {
                lastDecision = "not moving shardId=" + planned.shardId() + ": " + shortage;
                continue;
            }
            tracker.startMove(new MoveShard(planned.shardId(), planned.targetGroupId()), Initiator.BALANCER, 0);
            lastDecision = "moving shardId=" + planned.shardId() + " to groupId=" + planned.targetGroupId();
        }
    }

    /** Leaves out the groups whose load is unknown, and those that are draining. */
    private BalancePlanner createPlanner() {
        Map<Integer, GroupEstimate> estimates = new TreeMap<>();
        for (Group group : state.groups.values()) {
            if (!group.isDraining() && group.shardReports != null && group.isServing()) {
                int freeMoveCount = context.settings.maxMovesPerGroup() - group.moves.size();
                estimates.put(
                        group.id,
                        new GroupEstimate(
                                group.id,
                                freeMoveCount,
                                group.isHealthy()
                                        && CapacityCheck.findLowSpace(group).isEmpty()));
            }
        }
        for (Shard shard : state.shards) {
            int groupId = shard.moves.isEmpty()
                    ? shard.route.groupId()
                    : shard.moves.getLast().getPlan().target().groupId();
            boolean isMovable = shard.moves.isEmpty()
                    && shard.isActivated()
                    && context.getMillis() - shard.lastMoveEndedAtMillis >= SHARD_COOLDOWN_MILLIS;
            GroupEstimate estimate = estimates.get(groupId);
            if (estimate != null) {
                estimate.addShard(
                        new ShardEstimate(shard.id, shard.load.getOperationsPerSecond(), shard.sizeBytes, isMovable));
            }
        }
        return new BalancePlanner(List.copyOf(estimates.values()));
    }
}
