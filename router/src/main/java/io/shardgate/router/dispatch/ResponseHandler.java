package io.shardgate.router.dispatch;

import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.core.message.TimingMessage.PingReply;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.router.dispatch.CallResult.Status;
import io.shardgate.router.routing.Node;
import io.shardgate.router.routing.Role;
import io.shardgate.router.routing.RoutingTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a storage node's reply or refusal completes its request, or where the request goes next. */
public final class ResponseHandler {
    private static final int FOLLOWER_BITS = Role.SYNC_FOLLOWER.getBit() | Role.ASYNC_FOLLOWER.getBit();

    private final RoutingTable routes;
    private final RequestDispatcher dispatcher;
    private final RequestTable requests;
    private final ReadPlacement placement;
    private final RouterMetrics metrics;
    private final RequestIdGenerator requestIds;
    private final DeferredRequests deferredRequests;
    private final GroupProber prober;

    public ResponseHandler(RoutingTable routes, RequestDispatcher dispatcher) {
        this.routes = routes;
        this.dispatcher = dispatcher;
        requests = dispatcher.requests;
        placement = dispatcher.placement;
        metrics = dispatcher.metrics;
        requestIds = dispatcher.requestIds;
        deferredRequests = dispatcher.deferredRequests;
        prober = dispatcher.prober;
    }

    /** A reply to any send of a request is valid: each send began after the request arrived, with the same request ID. */
    public void handleReply(Node node, DataReply reply, long nowNanos) {
        RoutedRequest request = requests.findRequest(reply.callId());
        if (request == null) {
            return;
        }
        placement.recordHints(node, routes.getShard(request.shardId), reply.hints());
        if (request.isWrite && RequestIdGenerator.isTimeRefusal(reply.reply())) {
            if (request.isOutcomeUnknown) {
                // Another send may have been applied, so the client must not conclude that it can replace the ID.
                dispatcher.completeRequest(request, RequestErrors.REFUSED_ID_TIME, nowNanos);
                return;
            }
            if (request.findNode() == null || reply.callId() != request.lastCallId) {
                // This repeats an earlier refusal. Replacing the ID again could execute the write under both new IDs.
                return;
            }
            if (request.hasOwnRequestId
                    && requestIds.replaceRequestId(
                            request, routes.getShard(request.shardId), reply.reply(), nowNanos)) {
                request.stopWaiting();
                dispatcher.routeRequest(request, nowNanos);
                return;
            }
        }
        long sendNanos = reply.callId() == request.lastCallId ? request.sendNanos : request.startNanos;
        node.recordLatency(request.isWrite, nowNanos - sendNanos, true, nowNanos);
        if (request.delayLimit != null) {
            request.delayLimit.recordAnswer(
                    nowNanos - request.firstSendNanos, node.group.computeMaxUtilizationPercent(), nowNanos);
        }
        if (reply.isDuplicate() && !request.hasOwnRequestId && request.sendCount == 1) {
            dispatcher.overloadQueue.recordResend(request, nowNanos);
        }
        if (!request.isWrite) {
            boolean isAbandonedSend = !node.equals(request.findNode());
            node.group.silenceTimeout.recordAnswer(nowNanos - sendNanos, isAbandonedSend, nowNanos);
            metrics.recordRead(node.role);
            if (request.isSmallRead() && reply.callId() == request.lastCallId) {
                node.recordSmallRead(nowNanos - sendNanos, nowNanos);
            }
            dispatcher.replySizes.recordReply(request.shape, reply.reply().length);
            if (request.isFreshRead) {
                routes.getShard(request.shardId).freshReadStall.recordAnswer(nowNanos);
            }
        } else {
            // Large writes delay the other messages of their connection, so they reset the suspicion.
            prober.recordWriteLatency(node, request.isLarge() ? 0 : nowNanos - sendNanos, nowNanos);
        }
        // The original of a client's ID may predate this request, even if this router has retried it too.
        // A cancellation that finds a record commits nothing, so its reply does not prove the node's term.
        Status status = (reply.isDuplicate() && !request.hasOwnRequestId)
                        || request.shardRequest.command().type() == CommandType.CANCELREQUEST
                ? Status.DUPLICATE
                : Status.EXECUTED;
        request.stopWaiting();
        deferredRequests.pendingWrites.releaseWrites(node, nowNanos);
        if (request.reservation.reserveReply(reply.reply().length)) {
            dispatcher.completeRequest(
                    request,
                    new CallResult(
                            status,
                            reply.reply(),
                            reply.sequence(),
                            reply.transactionSequence(),
                            request.entryShardId,
                            List.of(),
                            Math.max(reply.sequence(), reply.hints().committedSequence())),
                    nowNanos);
        } else {
            request.isOutcomeUnknown |= request.hasEffect;
            dispatcher.handleMissingCredit(request, nowNanos);
        }
    }

    /** Answers with the time that a write would carry now, from which {@code node} bounds the transit time of later writes. */
    public void handlePing(Node node, Ping ping, long nowNanos) {
        node.peer.sendMessage(new PingReply(ping.pingId(), requestIds.getTimeMillis(nowNanos)));
    }

    /** Returns whether the router may keep a fragment of the reply to {@code callId}. */
    public boolean reserveFragment(long callId, int offset, int fragmentBytes) {
        RoutedRequest request = requests.findRequest(callId);
        return request != null && request.reservation.reserveFragment(offset, fragmentBytes);
    }

    public void setDecoding(long callId, boolean isDecoding) {
        RoutedRequest request = requests.findRequest(callId);
        if (request != null) {
            request.reservation.isDecoding = isDecoding;
        }
    }

    /** Requests the reply again, once it has credit. A write then gets its stored reply. */
    public void handleDiscardedReply(long callId, int messageBytes, long nowNanos) {
        RoutedRequest request = requests.findRequest(callId);
        if (request == null) {
            return;
        } else if (!request.isWrite) {
            dispatcher.replySizes.recordReply(request.shape, messageBytes);
        }
        request.isOutcomeUnknown |= request.hasEffect;
        if (!request.reservation.reserveDiscardedReply(messageBytes)) {
            dispatcher.handleMissingCredit(request, nowNanos);
        } else if (callId == request.lastCallId && request.findNode() != null) {
            request.stopWaiting();
            deferredRequests.holdRequest(request, nowNanos);
        }
    }

    public boolean isAwaitedStaleRouteRefusal(DataRefusal refusal) {
        return refusal.reason() == RefusalReason.STALE_ROUTE && findRefusedRequest(refusal) != null;
    }

    /** Returns null for the refusal of a probe, or of a send that was abandoned. */
    private @Nullable RoutedRequest findRefusedRequest(DataRefusal refusal) {
        RoutedRequest request = requests.findRequest(refusal.callId());
        return request == null || request.findNode() == null || refusal.callId() != request.lastCallId ? null : request;
    }

    /** The routes in {@code refusal} are already in the routing table. */
    public void handleRefusal(Node node, DataRefusal refusal, long nowNanos) {
        RoutedRequest request = findRefusedRequest(refusal);
        if (request == null) {
            return;
        }
        RefusalReason reason = refusal.reason();
        metrics.recordRefusal(reason);
        node.recordLatency(request.isWrite, nowNanos - request.sendNanos, false, nowNanos);
        request.stopWaiting();
        request.requestIdReplacementCount = 0;
        request.delayReason = RequestErrors.describeRefusal(reason);
        request.isOutcomeUnknown |= request.hasEffect && reason == RefusalReason.OUTCOME_UNKNOWN;
        if (reason == RefusalReason.STALLED) {
            request.recordStall();
            request.stalledSendCount++;
        }
        // A node has a separate limit for large requests, so their refusal says nothing about small ones.
        if (reason == RefusalReason.OVERLOADED && !request.isLarge()) {
            node.recordOverload(request.isWrite);
        }
        CallResult finalError = RequestErrors.findFinalError(reason, request);
        boolean mayShed = !request.isOutcomeUnknown && !dispatcher.shouldResendAfterWait(request, node.group, nowNanos);
        if (!request.isOutcomeUnknown && finalError != null) {
            dispatcher.completeRequest(request, finalError, nowNanos);
        } else if (finalError != null && request.isOrdered) {
            dispatcher.completeRequest(request, RequestErrors.createRefusedResendError(request), nowNanos);
        } else if (reason == RefusalReason.DISK_BUSY && mayShed && !hasOtherDisk(request, node)) {
            dispatcher.shedRequest(request, RequestErrors.DISK_BUSY, nowNanos);
        } else if (reason == RefusalReason.EXPIRED && mayShed) {
            dispatcher.shedRequest(request, RequestErrors.GROUP_OVERLOADED, nowNanos);
        } else if (!request.isWrite) {
            if (reason == RefusalReason.BEHIND) {
                placement.recordHints(node, routes.getShard(request.shardId), refusal.hints());
            }

            placement.recordRefusal(node, reason, nowNanos);
            request.failedRoles |= node.role.getBit();
            if (reason == RefusalReason.NEEDS_GROUP_TIME) {
                request.failedRoles |= FOLLOWER_BITS;
            } else if (reason == RefusalReason.LOCKED && hasLeftReservation(request, node, nowNanos)) {
                request.failedRoles = FOLLOWER_BITS;
            }
            dispatcher.routeRequest(request, nowNanos);
        } else if (request.hasNewEpoch(routes)
                || (reason == RefusalReason.LOCKED && hasLeftReservation(request, node, nowNanos))) {
            dispatcher.routeRequest(request, nowNanos);
        } else {
            if (reason != RefusalReason.OVERLOADED && reason != RefusalReason.DISK_BUSY) {
                prober.probeGroup(request, nowNanos);
            }
            deferredRequests.holdRequest(request, nowNanos);
        }
    }

    /**
     * Returns whether the request must return to the primary at once, because only there do later trades wait for it. A refusal without the
     * full wait means that the lock has too many waiters.
     */
    private static boolean hasLeftReservation(RoutedRequest request, Node node, long nowNanos) {
        return node.role == Role.PRIMARY && nowNanos - request.sendNanos >= AdmissionLimits.MAX_BURST_NANOS;
    }

    /** A read tries both followers. It leaves the primary's disk to the writes, unless a follower is unavailable. */
    private static boolean hasOtherDisk(RoutedRequest request, Node node) {
        return !request.isWrite && node.role != Role.PRIMARY && (request.failedRoles & ~node.role.getBit()) == 0;
    }
}
