package io.shardgate.coordinator.balance;

import io.shardgate.coordinator.move.MoveTargets;
import io.shardgate.coordinator.move.MoveTracker;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.CapacityCheck;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Move;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.MoveStatus.Initiator;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.topology.MoveProgress.Phase;
import java.util.Comparator;

/** Starts the moves that no operator names, for drains and the balancer, and aborts those that have stalled. */
public final class MoveScheduler {
    private static final long ROUND_INTERVAL_MILLIS = 1_000;
    private static final long RETRY_DELAY_MILLIS = 2_000;
    private static final long UNHEALTHY_TARGET_TIMEOUT_MILLIS = 30_000;

    private final CoordinatorContext context;
    private final ClusterState state;
    private final MoveTracker tracker;
    private final Balancer balancer;
    private final CoalescedTask drainTask;

    public MoveScheduler(CoordinatorContext context, ClusterState state, MoveTracker tracker, Balancer balancer) {
        this.context = context;
        this.state = state;
        this.tracker = tracker;
        this.balancer = balancer;
        this.drainTask = context.createCoalescedTask(this::startDrainMoves);
        context.scheduleTask(ROUND_INTERVAL_MILLIS, this::runRound);
    }

    /** Continues the drains without waiting for the next round. */
    public void requestDrainStep() {
        drainTask.deferRun();
    }

    private void runRound() {
        context.scheduleTask(ROUND_INTERVAL_MILLIS, this::runRound);
        tracker.listMoves().forEach(this::abortIfTargetUnhealthy);
        startDrainMoves();
        balancer.runRound();
    }

    private void abortIfTargetUnhealthy(Move move) {
        Group target = state.getGroups().get(move.getPlan().target().groupId());
        boolean isAutomatic = move.initiator == Initiator.DRAIN || move.initiator == Initiator.BALANCER;
        String shortage = target == null || move.getProgress().phase().compareTo(Phase.CATCHING_UP) > 0
                ? ""
                : CapacityCheck.findLowSpace(target);
        if (!shortage.isEmpty()) {
            tracker.abortMove(move, shortage);
        }
        if (!isAutomatic || target == null || move.getProgress().phase() != Phase.COPYING) {
            return;
        }
        if (target.isHealthy()) {
            move.setTargetHealthyAtMillis(context.getMillis());
        } else if (context.getMillis() - move.getTargetHealthyAtMillis() >= UNHEALTHY_TARGET_TIMEOUT_MILLIS) {
            tracker.abortMove(move, "target groupId=" + target.id + " is not healthy: " + target.describeProblem());
        }
    }

    private void startDrainMoves() {
        for (Group group : state.getGroups().values()) {
            if (group.isDraining()) {
                drainGroup(group);
            }
        }
    }

    private void drainGroup(Group source) {
        int maxMoveCount = context.settings.maxMovesPerGroup();
        for (int shardId : source.getShardIds()) {
            Shard shard = state.getShards().get(shardId);
            if (source.getMoves().size() >= maxMoveCount) {
                return;
            } else if (!shard.getMoves().isEmpty()
                    || state.shardPins.isPinned(shardId)
                    || context.getMillis() - shard.getLastMoveEndedAtMillis() < RETRY_DELAY_MILLIS) {
                continue;
            }
            Group target = state.getGroups().values().stream()
                    .filter(group -> group.getMoves().size() < maxMoveCount && group.isHealthy())
                    .filter(group ->
                            MoveTargets.findRefusal(state, shard, group).isEmpty())
                    .min(Comparator.comparingLong(MoveScheduler::countExpectedShards))
                    .orElse(null);
            if (target == null) {
                continue;
            } else if (!tracker.findWaitReason(shard, target).isEmpty()) {
                return;
            }
            tracker.startMove(new MoveShard(shardId, target.id), Initiator.DRAIN, 0);
        }
    }

    private static long countExpectedShards(Group group) {
        return group.getShardIds().size()
                + group.getMoves().stream()
                        .filter(move -> move.getPlan().target().groupId() == group.id)
                        .count();
    }
}
