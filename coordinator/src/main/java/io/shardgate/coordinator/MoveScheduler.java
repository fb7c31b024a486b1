package io.shardgate.coordinator;

import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.MoveStatus.Initiator;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.topology.MoveProgress.Phase;
import java.util.Comparator;

/** Starts the moves that no operator names, for drains and the balancer, and aborts those that have stalled. */
final class MoveScheduler {
    private static final long ROUND_INTERVAL_MILLIS = 1_000;
    private static final long RETRY_DELAY_MILLIS = 2_000;
    private static final long UNHEALTHY_TARGET_TIMEOUT_MILLIS = 30_000;

    private final CoordinatorContext context;
    private final ClusterState state;
    private final MoveTracker tracker;
    private final Balancer balancer;
    private final CoalescedTask drainTask;

    MoveScheduler(CoordinatorContext context, ClusterState state, MoveTracker tracker, Balancer balancer) {
        this.context = context;
        this.state = state;
        this.tracker = tracker;
        this.balancer = balancer;
        this.drainTask = context.createCoalescedTask(this::startDrainMoves);
        context.scheduleTask(ROUND_INTERVAL_MILLIS, this::runRound);
    }

    /** Continues the drains without waiting for the next round. */
    void requestDrainStep() {
        drainTask.deferRun();
    }

    private void runRound() {
        context.scheduleTask(ROUND_INTERVAL_MILLIS, this::runRound);
        tracker.listMoves().forEach(this::abortIfStuck);
        startDrainMoves();
        balancer.runRound();
    }

    private void abortIfStuck(Move move) {
        Group target = state.groups.get(move.getPlan().target().groupId());
        boolean isAutomatic = move.initiator == Initiator.DRAIN || move.initiator == Initiator.BALANCER;
        String shortage = target == null || move.progress.phase().compareTo(Phase.CATCHING_UP) > 0
                ? ""
                : CapacityCheck.findLowSpace(target);
        if (!shortage.isEmpty()) {
            tracker.abortMove(move, shortage);
        }
        if (!isAutomatic || target == null || move.progress.phase() != Phase.COPYING) {
            return;
        }
        if (target.isHealthy()) {
            move.targetHealthyAtMillis = context.getMillis();
        } else if (context.getMillis() - move.targetHealthyAtMillis >= UNHEALTHY_TARGET_TIMEOUT_MILLIS) {
            tracker.abortMove(move, "target groupId=" + target.id + " is not healthy: " + target.describeProblem());
        }
    }

    private void startDrainMoves() {
        for (Group group : state.groups.values()) {
            if (group.isDraining()) {
                drainGroup(group);
            }
        }
    }

    private void drainGroup(Group source) {
        int maxMoveCount = context.settings.maxMovesPerGroup();
        for (int shardId : source.shardIds) {
            Shard shard = state.shards.get(shardId);
            if (source.moves.size() >= maxMoveCount) {
                return;
            } else if (!shard.moves.isEmpty()
                    || state.shardPins.isPinned(shardId)
                    || context.getMillis() - shard.lastMoveEndedAtMillis < RETRY_DELAY_MILLIS) {
                continue;
            }
            Group target = state.groups.values().stream()
                    .filter(group -> group.moves.size() < maxMoveCount && group.isHealthy())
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
        return group.shardIds.size()
                + group.moves.stream()
                        .filter(move -> move.getPlan().target().groupId() == group.id)
                        .count();
    }
}
