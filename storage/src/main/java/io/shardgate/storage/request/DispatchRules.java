package io.shardgate.storage.request;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.command.InternalCommands;
import io.shardgate.storage.replication.Follower;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.replication.Role;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.request.Decision.Hold;
import io.shardgate.storage.request.Decision.Refuse;
import io.shardgate.storage.request.call.StorageRequest;
import io.shardgate.storage.request.read.ReadCall;
import io.shardgate.storage.request.stall.RequestAges;
import io.shardgate.storage.request.stall.UnloggedPlainWrites;
import io.shardgate.storage.request.write.PendingReplies;
import io.shardgate.storage.request.write.WriteCall;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a request may execute in the node's present state. No method has an effect. Within each, a refusal precedes the waits
 * that could not change it.
 */
record DispatchRules(
        NodeContext context,
        MemberData data,
        RoleManager roles,
        RequestAges ages,
        UnloggedPlainWrites plainWrites,
        PendingReplies pendingReplies) {
    /** Above this utilization of its event loop, a primary leaves the rest to writes. */
    private static final double PRIMARY_READ_UTILIZATION = 0.85;

    /** A follower names its primary, unless that primary is gone or older than the router's; then a new one is near. */
    Decision decideWriteOnNonPrimary(WriteCall call, @Nullable ShardState shard) {
        if (isMovedAway(shard, call.request)) {
            return new Refuse(RefusalReason.STALE_ROUTE);
        } else if (!data.member().hasJoined()) {
            return new Refuse(RefusalReason.UNAVAILABLE);
        } else if (roles.getRole() instanceof Follower
                && hasReachablePrimary()
                && call.request.term() <= data.member().getTerm()) {
            return new Refuse(RefusalReason.STALE_ROUTE);
        }
        return new Hold(RefusalReason.UNAVAILABLE);
    }

    /**
     * Checks the epoch, the age and the token of a write on a serving {@code primary}.
     *
     * @param isActivating whether the primary has logged the activation of the shard, which has yet to commit
     * @param isHoldingWrites whether a planned change of primary is in progress
     */
    Decision decideWrite(
            WriteCall call,
            @Nullable ShardState shard,
            Primary primary,
            boolean isActivating,
            boolean isHoldingWrites) {
        DataRequest request = call.request;
        if (isMovedAway(shard, request)) {
            return new Refuse(RefusalReason.STALE_ROUTE);
        } else if (shard == null || !(shard.getPhase().isOwner() || isActivating)) {
            return new Hold(RefusalReason.UNAVAILABLE);
        }
        long generation = shard.getRoute().generation() + (isActivating ? 1 : 0);
        int epochOrder = request.generation() != generation
                ? Long.compare(request.generation(), generation)
                : Long.compare(request.term(), data.member().getTerm());
        RefusalReason refusal = epochOrder < 0 ? RefusalReason.STALE_ROUTE : findAgeRefusal(call);
        if (refusal != null) {
            return new Refuse(refusal);
        } else if (epochOrder > 0 || isHoldingWrites || shard.isSplitAppended()) {
            return new Hold(RefusalReason.UNAVAILABLE);
        } else if (shard.isSequenceLost(request.tokenSequence())) {
            return new Refuse(RefusalReason.BAD_TOKEN);
        } else if (FoldedSequences.getRequiredSequence(request.tokenSequence())
                > (shard.getRestartSequence() == 0 ? shard.getReplica().getAppendedSequence() : shard.getSequence())) {
            // A restart skip refuses tokens only once it has committed.
            return Decision.CONFIRM;
        }
        return decideByCapacity(shard, primary);
    }

    Decision decideRead(ReadCall call, @Nullable ShardState shard) {
        DataRequest request = call.request;
        Role role = roles.getRole();
        if (isMovedAway(shard, request)) {
            return new Refuse(RefusalReason.STALE_ROUTE);
        } else if (!roles.isReadable()) {
            return new Refuse(RefusalReason.UNAVAILABLE);
        } else if (role instanceof Primary && context.environment().getUtilization() > PRIMARY_READ_UTILIZATION) {
            return new Refuse(RefusalReason.OVERLOADED);
        } else if (!call.isFresh()
                && shard != null
                && shard.getPhase().hasStore()
                && hasReachedToken(shard, request)
                && shard.getReplica().getCommittedSequence() >= call.floorSequence) {
            return decideByContent(request, shard);
        } else if (!hasReachablePrimary()) {
            return new Hold(RefusalReason.UNAVAILABLE);
        } else if (role instanceof Follower follower && follower.isBehind()) {
            return new Refuse(RefusalReason.BEHIND);
        }
        return Decision.CONFIRM;
    }

    /**
     * Decides once the committed state includes everything that was acknowledged before the request arrived. A write that may execute has
     * yet to pass {@link #decideWrite}.
     */
    Decision decideConfirmed(StorageRequest call, @Nullable ShardState shard) {
        DataRequest request = call.request;
        if (isMovedAway(shard, request)) {
            return new Refuse(RefusalReason.STALE_ROUTE);
        } else if (shard == null || !shard.getPhase().isOwner() || !roles.isReadable()) {
            return new Hold(RefusalReason.UNAVAILABLE);
        } else if (!hasReachedToken(shard, request)) {
            return new Refuse(RefusalReason.BAD_TOKEN);
        }
        return call.isWrite() ? Decision.EXECUTE : decideByContent(request, shard);
    }

    boolean hasReachablePrimary() {
        Role role = roles.getRole();
        return role != null && !(role instanceof Follower follower && follower.isPrimaryDisconnected());
    }

    /** Returns null unless the caller of the write may have left. */
    private @Nullable RefusalReason findAgeRefusal(WriteCall call) {
        long nowNanos = context.getNanoTime();
        if ((call.request.isPlainWrite() && ages.hasStalled(call, nowNanos))
                || plainWrites.mustRefuseWrite(call, nowNanos)) {
            return RefusalReason.STALLED;
        } else if (call.needsResend) {
            // Unlike STALLED, this lets the router's own clock decide whether the write has stalled.
            return RefusalReason.UNAVAILABLE;
        }
        return call.isExpired(nowNanos) ? RefusalReason.EXPIRED : null;
    }

    private Decision decideByCapacity(ShardState shard, Primary primary) {
        if (context.space().getLevel() == SpaceLevel.FULL && context.space().getGroupLevel() != SpaceLevel.FULL) {
            // Both followers have space, so the coordinator is about to switch over.
            return new Hold(RefusalReason.UNAVAILABLE);
        } else if (!shard.hasTwoCopies() || data.member().isShardContested(shard.getShardId())) {
            return new Hold(RefusalReason.DAMAGED);
        } else if (primary.isLogFull() || data.replicas().isTailAbove(1) || pendingReplies.isFull()) {
            return new Hold(RefusalReason.OVERLOADED);
        }
        return Decision.EXECUTE;
    }

    private Decision decideByContent(DataRequest read, ShardState shard) {
        if (InternalCommands.isPoolRead(read.arguments())) {
            return Decision.EXECUTE;
        } else if (shard.isSequenceLost(read.tokenSequence())) {
            return new Refuse(RefusalReason.BAD_TOKEN);
        } else if (shard.isDamaged() || shard.isDisputed() || data.member().isShardContested(shard.getShardId())) {
            return new Refuse(RefusalReason.DAMAGED);
        }
        return Decision.EXECUTE;
    }

    /** A copied store may be ahead of the log, but only the log tells whether a forced recovery has skipped the token. */
    private static boolean hasReachedToken(ShardState shard, DataRequest request) {
        return shard.getSequence() >= FoldedSequences.getRequiredSequence(request.tokenSequence());
    }

    /** Returns whether the node knows another owner, of a generation at least as new as the router's. */
    private static boolean isMovedAway(@Nullable ShardState shard, DataRequest request) {
        return shard != null && !shard.getPhase().isOwner() && shard.getRoute().generation() >= request.generation();
    }
}
