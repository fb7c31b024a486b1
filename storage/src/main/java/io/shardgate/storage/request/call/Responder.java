package io.shardgate.storage.request.call;

import io.shardgate.commands.WriteResult;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.storage.replication.Role;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Sends replies and refusals to routers, with this node's routes and hints. */
public final class Responder {
    private final NodeContext context;
    private final MemberData data;
    private final RoleManager roles;
    private final Consumer<StorageRequest> answerListener;
    private final List<LongConsumer> refusalCounters = new ArrayList<>();
    private final LongConsumer staleEpochCounter;
    private final RequestMemoryLimit memoryLimit;
    private final DuplicateRequests duplicateWrites;
    private final Consumer<StorageRequest> writeSubmitter;
    private final BiConsumer<StorageRequest, WriteResult> sharedReplyHandler;

    /** {@code sharedReplyHandler} gets each duplicate of a write that can share its answer, and {@code writeSubmitter} the others. */
    public Responder(
            NodeContext context,
            MemberData data,
            RoleManager roles,
            DuplicateRequests duplicateWrites,
            Consumer<StorageRequest> writeSubmitter,
            BiConsumer<StorageRequest, WriteResult> sharedReplyHandler,
            Consumer<StorageRequest> answerListener) {
        this.sharedReplyHandler = sharedReplyHandler;
        this.duplicateWrites = duplicateWrites;
        this.writeSubmitter = writeSubmitter;
        this.answerListener = answerListener;
        this.context = context;
        this.data = data;
        this.roles = roles;
        this.memoryLimit = new RequestMemoryLimit(context.settings().tailBytes());
        Metrics metrics = context.getMetrics();
        for (RefusalReason reason : RefusalReason.values()) {
            refusalCounters.add(
                    metrics.createCounter("shardgate_refusals_total", "Requests refused", "reason", reason.name()));
        }
        staleEpochCounter =
                metrics.createCounter("shardgate_stale_epoch_refusals_total", "Writes refused for a stale route");
    }

    /** Returns false if {@code call} does not fit. Its answer releases the memory. */
    public boolean reserveMemory(StorageRequest call) {
        return memoryLimit.reserveMemory(call);
    }

    /** Refuses {@code call} if its router has not received the earlier replies. The resend of a write gets the stored reply. */
    public void sendReply(StorageRequest call, byte[] reply, long sequence, boolean isDuplicate) {
        if (reply.length > AdmissionLimits.BULK_BYTES && call.router.isNearlyFull()) {
            sendRefusal(call, call.isWrite() ? RefusalReason.OUTCOME_UNKNOWN : RefusalReason.OVERLOADED);
            return;
        }
        releaseCall(call);
        ShardState shard = data.state().findShard(call.request.shardId());
        // The version of a kept write must not become a token that this node refuses.
        long entry = shard != null && shard.isSequenceLost(sequence) ? shard.getSequence() : sequence;
        call.router.sendMessage(new DataReply(
                call.request.callId(), reply, entry, isDuplicate, createHints(shard), call.transactionSequence));
        for (StorageRequest duplicate : removeDuplicates(call)) {
            // An error may concern only one attempt, such as the clock of its router.
            if (reply[0] != '-' && shard != null && isTokenValid(shard, duplicate.request.tokenSequence())) {
                duplicate.transactionSequence = call.transactionSequence;
                sharedReplyHandler.accept(
                        duplicate, new WriteResult(reply, List.of(), sequence, true, false, List.of()));
            } else {
                writeSubmitter.accept(duplicate);
            }
        }
    }

    public void sendRefusal(StorageRequest call, RefusalReason reason) {
        releaseCall(call);
        refusalCounters.get(reason.ordinal()).accept(1);
        if (reason == RefusalReason.STALE_ROUTE && call.isWrite()) {
            staleEpochCounter.accept(1);
        }
        ShardState shard = findShardForRoute(call);
        Role role = roles.getRole();
        ShardRoute shardRoute = null;
        GroupRoute groupRoute = null;
        if (call.request.clusterId() == data.member().getClusterId() && needsRoutes(call, reason, shard)) {
            groupRoute = role == null ? null : role.getRoute();
            // A route older than the router's would only displace this group's roles.
            if (shard != null && shard.getRoute().generation() >= call.request.generation()) {
                shardRoute = shard.getRoute();
                groupRoute = shard.getPhase().isOwner()
                                || (shardRoute.isSplit()
                                        && shardRoute.groupId() == data.member().getGroupId())
                        ? groupRoute
                        : shard.getOwner();
            }
        }
        call.router.sendMessage(
                new DataRefusal(call.request.callId(), reason, shardRoute, groupRoute, createHints(shard)));
        removeDuplicates(call).forEach(writeSubmitter);
    }

    /** Encoding the routes costs more than a cached read, so shedding load with them would add to the overload. */
    private boolean needsRoutes(StorageRequest call, RefusalReason reason, @Nullable ShardState shard) {
        boolean isLoadRefusal = reason == RefusalReason.OVERLOADED
                || reason == RefusalReason.EXPIRED
                || reason == RefusalReason.DISK_BUSY;
        return !isLoadRefusal
                || shard == null
                || shard.getRoute().generation() != call.request.generation()
                || data.member().getTerm() != call.request.term();
    }

    private List<StorageRequest> removeDuplicates(StorageRequest call) {
        return call.isWrite() ? duplicateWrites.removeOriginal(call) : List.of();
    }

    private static boolean isTokenValid(ShardState shard, long tokenSequence) {
        return FoldedSequences.getRequiredSequence(tokenSequence) <= shard.getSequence()
                && !shard.isSequenceLost(tokenSequence);
    }

    private void releaseCall(StorageRequest call) {
        call.transitionTo(RequestPhase.ANSWERED);
        memoryLimit.releaseMemory(call);
        answerListener.accept(call);
    }

    private RoutingHints createHints(@Nullable ShardState shard) {
        Role role = roles.getRole();
        MovePlan plan = shard != null && shard.getPhase() == ShardPhase.EXPORTING ? shard.getPlan() : null;
        return new RoutingHints(
                role == null ? 0 : role.getRoute().term(),
                role == null ? 0 : role.getRoute().roleVersion(),
                shard != null && shard.getPhase().hasStore()
                        ? shard.getReplica().getCommittedSequence()
                        : 0,
                role != null && role.isAsyncFollowerLagging(),
                (int) (context.environment().getUtilization() * 100),
                plan == null ? -1 : plan.target().groupId(),
                roles.findServingPrimary() == null ? 0 : data.state().getCommitIndex());
    }

    /** A router that searches for an owner, with generation 0, may have missed splits. It infers them from the route of a descendant. */
    private @Nullable ShardState findShardForRoute(StorageRequest call) {
        int shardId = call.request.shardId();
        ShardState shard = findShardOrAncestor(shardId);
        if (!call.isWrite()
                || call.request.generation() != 0
                || (shard != null && shard.getPhase().isOwner())) {
            return shard;
        }
        return data.state().listShards().stream()
                .filter(other -> other.getPhase().isOwner() && ShardIds.containsShard(shardId, other.getShardId()))
                .findFirst()
                .orElse(shard);
    }

    /** A forced recovery may have undone the split that a router has seen. */
    private @Nullable ShardState findShardOrAncestor(int shardId) {
        ShardState shard = data.state().findShard(shardId);
        return shard != null || ShardIds.isRoot(shardId) ? shard : findShardOrAncestor(ShardIds.getParentId(shardId));
    }
}
