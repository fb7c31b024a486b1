package io.shardgate.router.dispatch;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.core.runtime.StallDetector;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.admission.ReplySizeEstimator;
import io.shardgate.protocol.admission.TrafficClass;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.router.routing.Group;
import io.shardgate.router.routing.Node;
import io.shardgate.router.routing.QueueDelayLimit;
import io.shardgate.router.routing.Role;
import io.shardgate.router.routing.RoutingTable;
import io.shardgate.router.routing.Shard;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An unanswered {@link ShardRequest}. */
final class RoutedRequest {
    /** Every state between the first and the last is entered from {@link #ROUTING}, and returns to it. */
    enum State {
        /** The current event is deciding on the next state. */
        ROUTING,
        /** Sent to {@link RoutedRequest#node}. */
        IN_FLIGHT,
        /** Waits in {@link DeferredRequests} until {@link RoutedRequest#retryNanos}. */
        IN_BACKOFF,
        /** Waits in a {@link FailoverQueue}. */
        AWAITING_FAILOVER,
        /** A write waits in {@link PendingWriteQueue}, and a read in the {@link BulkReadWindow}. */
        AWAITING_WINDOW,
        COMPLETED
    }

    private static final int MAX_RESEND_TIMEOUT_SHIFT = 3;

    /** A read with this many bytes of arguments and expected reply can outlast the first resend timeout on a healthy member. */
    private static final int MIN_LONG_READ_BYTES = 4 << 20;

    /** Later sends may wait on the primary as long as a first one. A burst of large writes would otherwise be transferred without end. */
    private static final int MAX_STALLED_SEND_COUNT = 3;

    /** A larger write counts as this size in {@link Node#bulkWriteBytes}, so that a few slow ones do not stop all others. */
    private static final int MAX_COUNTED_WRITE_BYTES = Node.MAX_BULK_WRITE_BYTES / 16;

    final ShardRequest shardRequest;
    final Consumer<CallResult> callback;
    final long startNanos;
    final boolean isWrite;

    /** False for a read, and for a prepare command, whose intent takes effect only through a later request. */
    final boolean hasEffect;

    /** Whether the request releases the locks of a transaction. The requests that wait for those must not be able to block it. */
    final boolean isReserved;

    /** Whether the request waits through overload and faults, instead of ending in {@code TRYAGAIN}. */
    final boolean isOrdered;
    /** The client has sent no request ID, so a write has one that this router generated. */
    final boolean hasOwnRequestId;

    /** Copies from the request, which spare the timeout check of thousands of waiting requests a cache miss for each. */
    final long deadlineNanos;

    /** The shard of the next send. */
    int shardId;

    /** The smallest shard that the request was routed to. The sequence of a reply to any send is a valid entry of it. */
    int entryShardId;

    /** Whether this is a read that needs a read index whatever the member's position. */
    boolean isFreshRead;

    final int requestBytes;

    /** The {@link ReplySizeEstimator}'s shape and estimate for a read; 0 for a write. */
    final int shape;

    final int expectedReplyBytes;
    final int flowId;
    final ReplyReservation reservation;

    /** Whether its flow had only a small part of the router's requests when this one arrived. */
    boolean isInSparseFlow;

    /** Present exactly for a write. */
    byte @Nullable [] requestId;

    /** Counts only consecutive replacements, because an ID that expires during a wait shows no disagreement of the clocks. */
    int requestIdReplacementCount;

    /** The group whose admission limit counts this request. */
    @Nullable
    Group admittingGroup;

    /** The limit that measures this request's latency, if it {@link #isSmallCall}. */
    @Nullable
    QueueDelayLimit delayLimit;

    /** For how long the request may wait in the queues of a saturated group, or 0 if {@link #delayLimit} does not count it. */
    long allowedDelayNanos;

    /** Orders the writes of a flow. It is the arrival of the request, or of the one that it has waited for. */
    long priorityNanos;

    /** Present once {@link DuplicateCalls} has registered the request. */
    @Nullable
    List<RoutedRequest> duplicates;

    int duplicateHash;

    /** {@link UndeliveredSamples} owns it. */
    long sampleId;

    int tableIndex;
    long firstCallId = Long.MAX_VALUE;
    long lastCallId;
    int sendCount;
    long firstSendNanos;
    long sendNanos;

    int stalledSendCount;

    /** The number of sends that a responsive node has not answered within the resend timeout. */
    int overdueSendCount;

    private boolean isAbandonmentReported;
    private boolean isHeldByCloseCheck;

    /** Present exactly in {@link State#IN_FLIGHT}. */
    private @Nullable Node node;

    /** The routing epoch and role version of the last routing decision. */
    long generation;

    long term;
    int roleVersion;

    /** The {@link Role} bits of the members that failed this read since its last backoff or route change. */
    int failedRoles;

    /** Whether a send of this write may have been, or may still be, executed. It is never cleared. */
    boolean isOutcomeUnknown;

    private State state = State.ROUTING;

    boolean isInBulkWindow;

    /** When the {@link BulkReadWindow} began to count the request. */
    long bulkWindowNanos;

    long retryNanos;
    long backoffNanos;

    /** Why the request is not answered yet; part of the error at its deadline. */
    String delayReason = "the storage node did not answer";

    RoutedRequest(
            ShardRequest shardRequest,
            byte @Nullable [] requestId,
            ReplySizeEstimator replySizes,
            long startNanos,
            Consumer<CallResult> callback) {
        this.shardRequest = shardRequest;
        this.requestId = requestId;
        this.startNanos = startNanos;
        this.priorityNanos = startNanos;
        this.callback = callback;
        this.isWrite = requestId != null;
        CommandType type = shardRequest.command().type();
        this.hasEffect = isWrite && type != CommandType.TXNPREPARE;
        this.isReserved = hasEffect && CommitCommands.isCommitCommand(type);
        this.isOrdered = shardRequest.isOrdered();
        this.hasOwnRequestId = shardRequest.requestId() == null;
        this.deadlineNanos = shardRequest.deadlineNanos();
        this.shardId = shardRequest.shardId();
        this.entryShardId = shardId;
        this.isFreshRead = !isWrite
                && (shardRequest.isFresh()
                        || shardRequest.tokenSequence() == DataMessage.NO_SEQUENCE
                        || FoldedSequences.isFolded(shardRequest.tokenSequence()));
        this.requestBytes = countBytes(shardRequest.command().arguments());
        this.shape = isWrite ? 0 : replySizes.getShape(shardRequest.command());
        this.expectedReplyBytes = isWrite ? 0 : replySizes.estimateBytes(shape);
        this.flowId = classifyTraffic().createFlowId(shardRequest.clientHash());
        this.reservation = new ReplyReservation(this, shardRequest.origin());
    }

    /** Continues on the shard that now has the request's slot. A session's first read of a shard is fresh. */
    void changeShard(int newShardId) {
        shardId = newShardId;
        entryShardId = Math.max(entryShardId, newShardId);
        isFreshRead = !isWrite;
        generation = 0;
    }

    State getState() {
        return state;
    }

    /** Returns the node whose answer the request waits for. */
    @Nullable
    Node findNode() {
        return node;
    }

    /** Valid unless the request is the router's own. */
    RequestOrigin getOrigin() {
        return requireNonNull(shardRequest.origin());
    }

    /** Valid if the request {@link #isOrdered}. */
    SlotFence getSlotFence() {
        return requireNonNull(getOrigin().slotFence());
    }

    /** Returns whether this is the decide command of a {@code CALL}, and no send of it can be applied. */
    boolean isUnsentCallDecision() {
        return isReserved && !isOrdered && shardRequest.origin() != null && !mayBeApplied();
    }

    /** Returns whether this is a write with a send that no node has refused. */
    boolean mayBeApplied() {
        return isOutcomeUnknown || (hasEffect && node != null);
    }

    /** The timeout grows, so that a slow command is not executed many times in parallel. */
    long computeResendTimeoutNanos() {
        long baseNanos = isWrite ? AdmissionLimits.REQUEST_TIMEOUT_NANOS : AdmissionLimits.READ_RESEND_NANOS;
        long maxNanos = baseNanos << MAX_RESEND_TIMEOUT_SHIFT;
        // The other members would run such a read to its end, and the next one would wait for them.
        boolean isLongRead = !isWrite && (long) requestBytes + expectedReplyBytes >= MIN_LONG_READ_BYTES;
        return isLongRead && shardRequest.clientDeadlineNanos() - sendNanos >= 2 * maxNanos
                ? maxNanos
                : baseNanos << Math.clamp(overdueSendCount - 1, 0, MAX_RESEND_TIMEOUT_SHIFT);
    }

    /** Returns whether the primary should return the next send if it stalls there. */
    boolean needsStallCheck() {
        return shardRequest.origin() != null && getOrigin().isPlainWrite();
    }

    /** Returns whether the primary should add the wait so far to that of the next send. */
    boolean shouldReportWait() {
        return needsStallCheck() && stalledSendCount < MAX_STALLED_SEND_COUNT;
    }

    /** See {@link StallObserver#checkHiddenClose}. That check can cost memory, so it is called only for a send that is otherwise possible. */
    StallObserver.Decision checkHiddenClose() {
        RequestOrigin origin = shardRequest.origin();
        if (origin == null || !isWrite) {
            return StallObserver.Decision.RUN;
        }
        StallObserver.Decision decision =
                origin.stallObserver().checkHiddenClose(origin.isPlainWrite(), isOrdered && !reservation.isPipelined());
        isHeldByCloseCheck = decision == StallObserver.Decision.WAIT;
        return decision;
    }

    boolean isAwaitingCloseCheck() {
        return isHeldByCloseCheck && checkHiddenClose() == StallObserver.Decision.WAIT;
    }

    /** Leaves {@link State#ROUTING}. */
    void transitionTo(State newState) {
        if (state != State.ROUTING) {
            throw createTransitionError(newState);
        }
        state = newState;
    }

    void recordSend(Node receiver, long nowNanos) {
        transitionTo(State.IN_FLIGHT);
        node = receiver;
        sendNanos = nowNanos;
        if (sendCount++ == 0) {
            firstSendNanos = nowNanos;
        }
        receiver.addPendingCount(isWrite, isInSparseFlow, 1);
        receiver.bulkWriteBytes += getBulkWriteBytes();
    }

    /** Returns to {@link State#ROUTING}. A queue that still lists the request skips that entry. */
    void stopWaiting() {
        if (state == State.COMPLETED) {
            throw createTransitionError(State.ROUTING);
        }
        if (node != null) {
            node.addPendingCount(isWrite, isInSparseFlow, -1);
            node.bulkWriteBytes -= getBulkWriteBytes();
            node = null;
        }
        state = State.ROUTING;
    }

    /** Stops waiting for {@code receiver}, which has not refused the request. */
    void abandonSend(Node receiver) {
        stopWaiting();
        isOutcomeUnknown |= hasEffect;
        failedRoles |= receiver.role.getBit();
    }

    /** Reports a stall to the request's connection if the request has been unanswered for that long, sent or not. */
    void recordWait(long nowNanos) {
        if (nowNanos - startNanos >= StallDetector.MIN_STALL_NANOS) {
            recordStall();
            reportAbandonment();
        }
    }

    /** Tells the primary not to log a stalled plain write whose client has left. */
    private void reportAbandonment() {
        RequestOrigin origin = shardRequest.origin();
        Node receiver = findNode();
        if (!isAbandonmentReported
                && receiver != null
                && origin != null
                && origin.isPlainWrite()
                && origin.stallObserver().checkWrite(origin.inputOffset()) == StallObserver.Decision.REFUSE) {
            isAbandonmentReported = true;
            receiver.peer.sendMessage(new Ping(0, null, lastCallId));
        }
    }

    void recordStall() {
        if (shardRequest.origin() != null) {
            shardRequest.origin().stallObserver().recordStall();
        }
    }

    /** Returns whether the shard's generation or its group's term has changed since the last routing decision. */
    boolean hasNewEpoch(RoutingTable routes) {
        Shard shard = routes.getShard(shardId);
        Group group = routes.findGroup(shard.groupId);
        return shard.generation != generation || (group != null && group.route.term() != term);
    }

    /** Returns whether this is a fresh read that was never sent, and that would only wait on a follower. */
    boolean isBlockedByFailover(Shard shard, Group group, long nowNanos) {
        return isFreshRead && sendCount == 0 && shard.freshReadStall.isBlocking(group, nowNanos);
    }

    private IllegalStateException createTransitionError(State newState) {
        return new IllegalStateException("callId=" + lastCallId + " on shardId=" + shardId
                + " cannot change from state=" + state + " to " + newState);
    }

    /** Returns whether the request should wait for a congested connection instead of adding to its send buffer. */
    boolean isLarge() {
        return requestBytes >= AdmissionLimits.BULK_BYTES;
    }

    boolean isSmallRead() {
        TrafficClass trafficClass = classifyTraffic();
        return !isWrite && (trafficClass == TrafficClass.INTERACTIVE || trafficClass == TrafficClass.PIPELINED);
    }

    /** A request that is sent in the second half of its timeout would probably time out. */
    boolean isPastHalfOfTimeout(long nowNanos) {
        return nowNanos - startNanos > shardRequest.clientDeadlineNanos() - nowNanos;
    }

    boolean isSmallCall() {
        return shardRequest.origin() != null
                && !isOrdered
                && !isReserved
                && TrafficClass.INTERACTIVE.includesFlow(flowId);
    }

    /** Returns whether the client stops waiting before the router would. */
    boolean hasShortTimeout() {
        return shardRequest.clientDeadlineNanos() != deadlineNanos;
    }

    /** Adds the request to the pending calls of its {@link #delayLimit}, or with {@code sign} -1 removes it. */
    void countInDelayLimit(int sign) {
        if (delayLimit != null && allowedDelayNanos > 0) {
            delayLimit.addPendingCount(shardRequest.shardId(), sign);
        }
    }

    /** Returns whether this write must wait until {@code primary} has answered others. */
    boolean exceedsWriteLimit(Node primary) {
        if (isReserved) {
            return false;
        }
        return primary.isAtWriteLimit(isInSparseFlow)
                || (getBulkWriteBytes() > 0 && primary.bulkWriteBytes >= Node.MAX_BULK_WRITE_BYTES);
    }

    private int getBulkWriteBytes() {
        return isOrdered && isWrite && isLarge() ? Math.min(requestBytes, MAX_COUNTED_WRITE_BYTES) : 0;
    }

    private TrafficClass classifyTraffic() {
        if (shardRequest.command().type() == CommandType.SHARDSCAN) {
            return TrafficClass.SCAN;
        } else if (isLarge() || expectedReplyBytes >= AdmissionLimits.BULK_BYTES) {
            return TrafficClass.BULK;
        }
        return shardRequest.isPipelined() ? TrafficClass.PIPELINED : TrafficClass.INTERACTIVE;
    }

    private static int countBytes(byte[][] arguments) {
        int byteCount = 0;
        for (byte[] argument : arguments) {
            byteCount += argument.length;
        }
        return byteCount;
    }
}
