package io.shardgate.router.dispatch;

import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.core.message.TimingMessage.PingReply;
import io.shardgate.router.dispatch.CallResult.Status;
import io.shardgate.router.routing.Node;
import io.shardgate.router.routing.Role;
import io.shardgate.router.routing.RoutingTable;

/** Decides whether a storage node's reply or refusal completes its call, or where the call goes next. */
public final class ResponseHandler {
    /** A larger write is sent again only once after a stall, because its transfers would add to the overload that delays it. */
    private static final int MAX_REPEATEDLY_STALLED_BYTES = 256 << 10;

    private final RoutingTable routes;
    private final CallDispatcher dispatcher;
    private final CallTable calls;
    private final ReadPlacement placement;
    private final RouterMetrics metrics;
    private final RequestIdGenerator requestIds;
    private final DeferredCalls deferredCalls;
    private final GroupProber prober;

    public ResponseHandler(RoutingTable routes, CallDispatcher dispatcher) {
        this.routes = routes;
        this.dispatcher = dispatcher;
        calls = dispatcher.calls;
        placement = dispatcher.placement;
        metrics = dispatcher.metrics;
        requestIds = dispatcher.requestIds;
        deferredCalls = dispatcher.deferredCalls;
        prober = dispatcher.prober;
    }

    /** A reply to any send of a call is valid: each send began after the request arrived, with the same request ID. */
    public void handleReply(Node node, DataReply reply, long nowNanos) {
        RoutedRequest call = calls.findCall(reply.callId());
        if (call == null) {
            return;
        }
        placement.recordHints(node, routes.getShard(call.shardId), reply.hints());
        if (call.isWrite && RequestIdGenerator.isTimeRefusal(reply.reply())) {
            if (call.isOutcomeUnknown) {
                // Another send may have been applied, so the client must not conclude that it can replace the ID.
                dispatcher.completeCall(call, CallErrors.REFUSED_ID_TIME, nowNanos);
                return;
            }
            if (call.findNode() == null || reply.callId() != call.lastCallId) {
                // This repeats an earlier refusal. Replacing the ID again could execute the write under both new IDs.
                return;
            }
            if (call.hasOwnRequestId
                    && requestIds.replaceRequestId(call, routes.getShard(call.shardId), reply.reply(), nowNanos)) {
                call.stopWaiting();
                dispatcher.routeCall(call, nowNanos);
                return;
            }
        }
        long sendNanos = reply.callId() == call.lastCallId ? call.sendNanos : call.startNanos;
        node.recordLatency(call.isWrite, nowNanos - sendNanos, true, nowNanos);
        if (!call.isWrite) {
            boolean isAbandonedSend = !node.equals(call.findNode());
            node.group.silenceTimeout.recordAnswer(nowNanos - sendNanos, isAbandonedSend, nowNanos);
            metrics.recordRead(node.role);
            if (call.isSmallRead() && reply.callId() == call.lastCallId) {
                node.recordSmallRead(nowNanos - sendNanos, nowNanos);
            }
            dispatcher.replySizes.recordReply(call.shape, reply.reply().length);
            if (call.isFreshRead) {
                routes.getShard(call.shardId).freshReadStall.recordAnswer(nowNanos);
            }
        } else {
            // Large writes delay the other messages of their connection, so they reset the suspicion.
            prober.recordWriteLatency(node, call.isLarge() ? 0 : nowNanos - sendNanos, nowNanos);
        }
        // The original of a client's ID may predate this request, even if this router has retried it too.
        Status status = reply.isDuplicate() && !call.hasOwnRequestId ? Status.DUPLICATE : Status.EXECUTED;
        call.stopWaiting();
        deferredCalls.excessWrites.releaseWrites(node, nowNanos);
        dispatcher.completeCall(call, new CallResult(status, reply.reply(), reply.sequence()), nowNanos);
    }

    /** Answers with the time that a write would carry now, from which {@code node} bounds the transit time of later writes. */
    public void handlePing(Node node, Ping ping, long nowNanos) {
        node.peer.sendMessage(new PingReply(ping.pingId(), requestIds.getTimeMillis(nowNanos)));
    }

    /** Ends the call unless another of its sends may still be answered: that reply may be what has taken the memory. */
    public void handleDiscardedReply(long callId, int replyBytes, long nowNanos) {
        RoutedRequest call = calls.findCall(callId);
        if (call != null && ++call.failedSendCount >= call.sendCount) {
            dispatcher.completeCall(call, CallResult.createMemoryError(replyBytes, call.isWrite), nowNanos);
        }
    }

    /** The routes in {@code refusal} are already in the routing table. */
    public void handleRefusal(Node node, DataRefusal refusal, long nowNanos) {
        RoutedRequest call = calls.findCall(refusal.callId());
        if (call == null || call.findNode() == null || refusal.callId() != call.lastCallId) {
            return;
        }
        RefusalReason reason = refusal.reason();
        call.failedSendCount++;
        metrics.recordRefusal(reason);
        node.recordLatency(call.isWrite, nowNanos - call.sendNanos, false, nowNanos);
        call.stopWaiting();
        call.delayReason = CallErrors.describeRefusal(reason);
        call.isOutcomeUnknown |= call.isWrite && reason == RefusalReason.OUTCOME_UNKNOWN;
        if (reason == RefusalReason.STALLED) {
            call.recordStall();
            call.stalledSendCount++;
        }
        // A node has a separate limit for large requests, so their refusal says nothing about small ones.
        if (reason == RefusalReason.OVERLOADED && !call.isLarge()) {
            node.recordOverload(call.isWrite);
        }
        CallResult finalError = call.stalledSendCount > 1 && call.requestBytes > MAX_REPEATEDLY_STALLED_BYTES
                ? CallErrors.GROUP_OVERLOADED
                : CallErrors.findFinalError(reason);
        boolean mayShed = !call.isOutcomeUnknown && !dispatcher.shouldResendAfterWait(call, node.group, nowNanos);
        if (!call.isOutcomeUnknown && finalError != null) {
            dispatcher.completeCall(call, finalError, nowNanos);
        } else if (reason == RefusalReason.DISK_BUSY && mayShed && !hasOtherDisk(call, node)) {
            dispatcher.shedCall(call, CallErrors.DISK_BUSY, nowNanos);
        } else if (reason == RefusalReason.EXPIRED && mayShed) {
            dispatcher.shedCall(call, CallErrors.GROUP_OVERLOADED, nowNanos);
        } else if (!call.isWrite) {
            if (reason == RefusalReason.BEHIND) {
                placement.recordHints(node, routes.getShard(call.shardId), refusal.hints());
            }

            placement.recordRefusal(node, reason, nowNanos);
            call.failedRoles |= node.role.getBit();
            dispatcher.routeCall(call, nowNanos);
        } else if (call.hasNewEpoch(routes)) {
            dispatcher.routeCall(call, nowNanos);
        } else {
            if (reason != RefusalReason.OVERLOADED && reason != RefusalReason.DISK_BUSY) {
                prober.probeGroup(call, nowNanos);
            }
            deferredCalls.holdCall(call, nowNanos);
        }
    }

    /** A read tries both followers. It leaves the primary's disk to the writes, unless a follower is unavailable. */
    private static boolean hasOtherDisk(RoutedRequest call, Node node) {
        return !call.isWrite && node.role != Role.PRIMARY && (call.failedRoles & ~node.role.getBit()) == 0;
    }
}
