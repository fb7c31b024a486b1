package io.shardgate.coordinator.admin;

import io.shardgate.coordinator.balance.MoveScheduler;
import io.shardgate.coordinator.metadata.RequestLog;
import io.shardgate.coordinator.move.MoveTargets;
import io.shardgate.coordinator.move.MoveTracker;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.state.CapacityCheck;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Move;
import io.shardgate.coordinator.state.RegionRules;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.admin.AdminCommand.CancelDrain;
import io.shardgate.core.admin.AdminCommand.CancelMove;
import io.shardgate.core.admin.AdminCommand.DrainGroup;
import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.admin.MoveStatus.Initiator;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.protocol.ShardIds;
import java.util.List;

/** The commands that move and split shards. Each may be executed any number of times. */
public final class MoveCommands {
    private final ClusterState state;
    private final MoveTracker tracker;
    private final MoveScheduler scheduler;

    public MoveCommands(ClusterState state, MoveTracker tracker, MoveScheduler scheduler) {
        this.state = state;
        this.tracker = tracker;
        this.scheduler = scheduler;
    }

    AdminResult moveShard(long requestId, MoveShard command) throws AdminCommandException {
        Move started = tracker.findMoveByRequest(requestId);
        if (started != null) {
            return describeMove(started);
        }
        Shard shard = state.requireShard(command.shardId());
        if (command.maxFreezeNanos() < 0
                || command.copyBytesPerSecond() < MoveShard.DEFAULT_COPY_RATE
                || command.catchUpBytesPerSecond() < 0) {
            throw new AdminCommandException("the freeze budget and the rate limits must not be negative: " + command);
        }
        Group target = state.requireGroup(command.targetGroupId());
        if (!shard.getMoves().isEmpty()) {
            throw new AdminCommandException("shardId=" + shard.id + " is already moving, as moveId="
                    + shard.getMoves().getLast().getPlan().moveId());
        } else if (shard.getRoute().groupId() == target.id) {
            throw new AdminCommandException("shardId=" + shard.id + " is already in groupId=" + target.id);
        }
        String refusal = MoveTargets.findRefusal(state, shard, target);
        if (!refusal.isEmpty()) {
            throw new AdminCommandException(refusal);
        }
        String waitReason = tracker.findWaitReason(shard, target);
        return waitReason.isEmpty()
                ? describeMove(tracker.startMove(command, Initiator.OPERATOR, requestId))
                : new Pending(waitReason);
    }

    AdminResult splitShard(long requestId, int shardId) throws AdminCommandException {
        boolean hasStarted = state.requestLog.findOperation(requestId) != null;
        if (hasStarted && state.isSplit(shardId)) {
            return state.listOverlappingShards(shardId).stream().allMatch(Shard::isActivated)
                    ? new Done("Split shard " + shardId + " into the shards " + ShardIds.getChildId(shardId, 0)
                            + " and " + ShardIds.getChildId(shardId, 1))
                    : new Pending("the children of shardId=" + shardId + " are not served yet");
        }
        Shard shard = state.requireShard(shardId);
        for (String refusal :
                List.of(tracker.splits.findRefusal(shard), tracker.splits.findMemberRefusal(shard, requestId))) {
            if (!refusal.isEmpty()) {
                throw new AdminCommandException("shardId=" + shardId + " cannot be split: " + refusal);
            }
        }
        if (!hasStarted) {
            state.requestLog.startOperation(requestId, new RequestLog.Splitting(shardId));
        }
        if (tracker.splits.findWaitReason(shard).isEmpty()) {
            tracker.splits.startSplit(shard, requestId);
        }
        return new Pending(tracker.splits.findWaitReason(shard));
    }

    AdminResult getMove(long moveId) throws AdminCommandException {
        return describeMove(requireMove(moveId));
    }

    AdminResult listMoves() {
        return new AdminResult.Moves(
                tracker.listMoves().stream().map(tracker::getStatus).toList());
    }

    AdminResult cancelMove(CancelMove command) throws AdminCommandException {
        Move move = requireMove(command.moveId());
        Phase phase = move.getProgress().phase();
        if (phase == Phase.SWITCHED || phase == Phase.COMPLETED) {
            throw new AdminCommandException(
                    "moveId=" + command.moveId() + " cannot be aborted: the target already owns the shard");
        }
        Group source = state.getGroups().get(move.getPlan().source().groupId());
        boolean isRepeated = source != null && source.isDraining();
        tracker.abortMove(
                move,
                "aborted by an operator"
                        + (isRepeated
                                ? "; the drain of its group moves the shard again, unless that is canceled"
                                : ""));
        return move.hasEnded() ? describeMove(move) : new Pending("the source group has not committed the abort");
    }

    AdminResult drainGroup(DrainGroup command) throws AdminCommandException {
        Group group = state.requireGroup(command.groupId());
        List<Integer> pinnedIds = state.shardPins.listShardIds().stream()
                .filter(shardId -> state.getShard(shardId).isInOrEntering(group))
                .toList();
        if (!pinnedIds.isEmpty()) {
            throw new AdminCommandException("groupId=" + group.id + " has the pinned shards " + pinnedIds
                    + "; first use 'move' or 'balancer unpin' on them");
        }
        boolean isEmpty = group.getShardIds().isEmpty() && group.getMoves().isEmpty();
        List<Group> targets = state.getGroups().values().stream()
                .filter(other -> other.id != group.id && !other.isDraining())
                .toList();
        if (!isEmpty && targets.isEmpty()) {
            throw new AdminCommandException("no other group can receive the shards of groupId=" + group.id
                    + (group.isDraining() ? "; the drain waits" : ""));
        }
        String regionRefusal = RegionRules.findDrainRefusal(state, group);
        if (!regionRefusal.isEmpty()) {
            throw new AdminCommandException(
                    regionRefusal + (group.isDraining() ? "; the drain waits" : "; the drain has not started"));
        }
        String shortage = group.isDraining()
                ? CapacityCheck.findDrainBlocker(state, group)
                : CapacityCheck.findDrainShortage(state, group);
        if (!shortage.isEmpty()) {
            throw new AdminCommandException("the shards of groupId=" + group.id + " do not fit into the other groups: "
                    + shortage + (group.isDraining() ? "; the drain waits" : "; the drain has not started"));
        }
        if (!group.isDraining()) {
            group.updateRecord(stored -> stored.withDraining(true));
            scheduler.requestEvacuationStep();
        }
        if (isEmpty) {
            return new Done("Group " + group.id + " has no shards");
        }
        String progress = "groupId=" + group.id + " has " + group.getShardIds().size() + " shards left";
        if (!group.isServing()) {
            return new Pending(progress + "; " + group.describeProblem());
        }
        return new Pending(
                targets.stream().anyMatch(Group::isHealthy) ? progress : progress + "; no target is healthy");
    }

    AdminResult cancelDrain(CancelDrain command) throws AdminCommandException {
        Group group = state.requireGroup(command.groupId());
        state.requestLog.finishRequests(
                new RequestLog.Drain(group.id),
                new AdminResult.Failed("the drain of groupId=" + group.id + " was canceled with "
                        + group.getShardIds().size() + " shards left"));
        group.updateRecord(stored -> stored.withDraining(false));
        List<Long> moveIds = group.listOutgoingMoves().stream()
                .map(move -> move.getPlan().moveId())
                .toList();
        return new Done("Group " + group.id + " can receive shards"
                + (moveIds.isEmpty()
                        ? ""
                        : "; its outgoing moves " + moveIds + " continue unless 'move abort' ends them"));
    }

    private AdminResult describeMove(Move move) {
        return new AdminResult.Move(tracker.getStatus(move));
    }

    private Move requireMove(long moveId) throws AdminCommandException {
        Move move = tracker.findMove(moveId);
        if (move == null) {
            throw new AdminCommandException("moveId=" + moveId + " is not running and not in the recent history");
        }
        return move;
    }
}
