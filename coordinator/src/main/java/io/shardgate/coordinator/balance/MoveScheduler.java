package io.shardgate.coordinator.balance;

import io.shardgate.coordinator.move.MoveTargets;
import io.shardgate.coordinator.move.MoveTracker;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.CapacityCheck;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.HostCopies;
import io.shardgate.coordinator.state.Move;
import io.shardgate.coordinator.state.RegionRules;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.MoveStatus.Initiator;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.topology.MoveProgress.Phase;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Starts the moves that no operator names, for drains, pool bindings and the balancer, and aborts those that have stalled. */
public final class MoveScheduler {
    private static final long ROUND_INTERVAL_MILLIS = 1_000;
    private static final long RETRY_DELAY_MILLIS = 2_000;
    private static final long UNHEALTHY_TARGET_TIMEOUT_MILLIS = 30_000;

    private final CoordinatorContext context;
    private final ClusterState state;
    private final MoveTracker tracker;
    private final Balancer balancer;
    private final CoalescedTask evacuationTask;

    public MoveScheduler(CoordinatorContext context, ClusterState state, MoveTracker tracker, Balancer balancer) {
        this.context = context;
        this.state = state;
        this.tracker = tracker;
        this.balancer = balancer;
        this.evacuationTask = context.createCoalescedTask(this::startEvacuations);
        context.scheduleTask(ROUND_INTERVAL_MILLIS, this::runRound);
    }

    /** Continues the drains and the moves of bound pools without waiting for the next round. */
    public void requestEvacuationStep() {
        evacuationTask.deferRun();
    }

    private void runRound() {
        context.scheduleTask(ROUND_INTERVAL_MILLIS, this::runRound);
        tracker.listRunningMoves().forEach(this::abortIfTargetUnhealthy);
        startEvacuations();
        balancer.runRound();
    }

    private void abortIfTargetUnhealthy(Move move) {
        Group target = state.getGroups().get(move.getPlan().target().groupId());
        boolean isAutomatic = move.initiator != Initiator.OPERATOR && move.initiator != Initiator.UNKNOWN;
        String shortage = target == null || move.getProgress().phase().compareTo(Phase.CATCHING_UP) > 0
                ? ""
                : CapacityCheck.findRunningMoveShortage(target);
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

    /** Returns why {@code shard}, which must leave its group, is not moving. */
    public String describeEvacuationDelay(Shard shard) {
        if (state.shardPins.isPinned(shard.id)) {
            return "shardId=" + shard.id + " is pinned";
        }
        List<Group> targets = RegionRules.listEvacuationTargets(state, shard);
        return targets.stream()
                .flatMap(target ->
                        Stream.of(MoveTargets.findRefusal(state, shard, target), tracker.findWaitReason(shard, target)))
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .orElse(targets.isEmpty() ? "no group there can receive shards" : "the next move is about to start");
    }

    private void startEvacuations() {
        HostCopies copies = HostCopies.countRebuildsAndMoves(context, state);
        boolean hasBoundPool = state.getPoolCatalog().pools().stream()
                .anyMatch(pool -> !pool.region().isEmpty());
        for (Group group : state.getGroups().values()) {
            abortMisdirectedMoves(group);
            if (hasBoundPool || group.isDraining()) {
                evacuateShards(group, copies);
            }
        }
    }

    /** The binding of a pool, or the region of {@code target}, may have changed since a move began. */
    private void abortMisdirectedMoves(Group target) {
        for (Move move : target.getMoves()) {
            String refusal =
                    RegionRules.findMoveRefusal(state.getShard(move.getPlan().shardId()), target);
            if (move.getPlan().target().groupId() == target.id && !refusal.isEmpty()) {
                tracker.abortMove(move, refusal);
            }
        }
    }

    /** Moves the shards that must leave {@code source}: all if it is draining, and otherwise those bound to another region. */
    private void evacuateShards(Group source, HostCopies copies) {
        int maxMoveCount = context.settings.maxMovesPerGroup();
        for (int shardId : source.getShardIds()) {
            Shard shard = state.getShard(shardId);
            if (source.getMoves().size() >= maxMoveCount) {
                return;
            } else if ((!source.isDraining() && source.isInRegion(shard.getBoundRegion()))
                    || !shard.getMoves().isEmpty()
                    || state.shardPins.isPinned(shardId)
                    || context.getMillis() - shard.getLastMoveEndedAtMillis() < RETRY_DELAY_MILLIS) {
                continue;
            }
            if (!copies.canAddCopy(source)) {
                return;
            }
            Group target = RegionRules.listEvacuationTargets(state, shard).stream()
                    .filter(group -> group.getMoves().size() < maxMoveCount && group.isHealthy())
                    .filter(copies::canAddCopy)
                    .filter(group ->
                            MoveTargets.findRefusal(state, shard, group).isEmpty())
                    .min(Comparator.comparingLong((Group group) -> tracker.countAbortedMoves(shard, group))
                            .thenComparingLong(MoveScheduler::countExpectedShards))
                    .orElse(null);
            if (target == null) {
                continue;
            } else if (!tracker.findWaitReason(shard, target).isEmpty()) {
                return;
            }
            tracker.startMove(
                    new MoveShard(shardId, target.id), source.isDraining() ? Initiator.DRAIN : Initiator.POOL, 0);
            copies.addCopy(source);
            copies.addCopy(target);
        }
    }

    private static long countExpectedShards(Group group) {
        return group.getShardIds().size()
                + group.getMoves().stream()
                        .filter(move -> move.getPlan().target().groupId() == group.id)
                        .count();
    }
}
