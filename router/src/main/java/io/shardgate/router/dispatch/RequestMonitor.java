package io.shardgate.router.dispatch;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.router.dispatch.RoutedRequest.State;
import io.shardgate.router.routing.Node;
import io.shardgate.router.routing.RoutingTable;
import io.shardgate.router.routing.Shard;
import io.shardgate.router.routing.SilenceTimeout;

/**
 * Resends or expires the requests that get no response: after a timeout, a disconnect or a change of route.
 *
 * <p>No request has a timer of its own. One timer checks all requests while there are any.
 */
public final class RequestMonitor {
    private final Environment environment;
    private final RoutingTable routes;
    private final RequestDispatcher dispatcher;
    private final RequestTable requests;
    private final DeferredRequests deferredRequests;
    private final GroupProber prober;
    private final CoalescedTask timedCheckTask;
    private final CoalescedTask deferredCheckTask;

    RequestMonitor(Environment environment, RoutingTable routes, RequestDispatcher dispatcher) {
        this.environment = environment;
        this.routes = routes;
        this.dispatcher = dispatcher;
        requests = dispatcher.requests;
        deferredRequests = dispatcher.deferredRequests;
        prober = dispatcher.prober;
        timedCheckTask = new CoalescedTask(environment, () -> {
            checkRequestTimeouts();
            scheduleTimeoutCheck();
        });
        deferredCheckTask = new CoalescedTask(environment, this::checkRequestTimeouts);
    }

    /** Starts the timer, unless it is running or there is no request. */
    void scheduleTimeoutCheck() {
        if (dispatcher.hasRequests()) {
            timedCheckTask.scheduleRun(RequestDispatcher.TIMEOUT_CHECK_INTERVAL_NANOS);
        }
    }

    public void handleShardRouteChange() {
        deferredRequests.scheduleImmediateRetry();
    }

    /** Also resends the writes that are in flight to a former primary. */
    public void handleGroupRouteChange() {
        deferredRequests.scheduleImmediateRetry();
        if (requests.getSize() > 0) {
            deferredCheckTask.deferRun();
        }
    }

    public void markResponsive(Node node, long nowNanos) {
        node.lastMessageNanos = nowNanos;
        node.isRouteRequestUnanswered = false;
        if (node.health != Node.Health.RESPONSIVE) {
            node.health = Node.Health.RESPONSIVE;
            deferredRequests.scheduleImmediateRetry();
        }
    }

    public void handleDisconnect(Node node) {
        node.isRouteRequestUnanswered = false;
        if (node.health == Node.Health.DISCONNECTED) {
            // Only probes are sent to a disconnected node.
            return;
        }
        node.health = Node.Health.DISCONNECTED;
        long nowNanos = environment.getNanoTime();
        requests.visitRequests(request -> {
            if (node.equals(request.findNode())) {
                request.delayReason = "the connection to the storage node failed";
                resendRequest(request, node, nowNanos);
            }
        });
    }

    private void resendRequest(RoutedRequest request, Node node, long nowNanos) {
        request.abandonSend(node);
        deferredRequests.retryRequest(request, nowNanos);
    }

    private void checkRequestTimeouts() {
        long nowNanos = environment.getNanoTime();
        requests.visitRequests(request -> {
            request.recordWait(nowNanos);
            request.reservation.recordWait(nowNanos);
            Node node = request.findNode();
            if (dispatcher.endIfDue(request, nowNanos)) {
                return;
            }
            dispatcher.outages.probeIfOverdue(request, nowNanos);
            if (nowNanos - request.startNanos >= RequestDispatcher.TIMEOUT_CHECK_INTERVAL_NANOS) {
                dispatcher.duplicateCalls.registerOriginal(request);
            }
            Shard shard = routes.getShard(request.shardId);
            if (request.sendCount > 0 && request.isFreshRead) {
                shard.freshReadStall.recordPendingRead(request.startNanos, nowNanos);
            }
            if (node != null) {
                checkRequestInFlight(request, node, nowNanos);
            } else if (request.getState() == State.AWAITING_FAILOVER
                    && !request.isWrite
                    && request.generation != shard.generation) {
                // The shard has moved, so the read does not depend on the failover.
                request.stopWaiting();
                deferredRequests.retryRequest(request, nowNanos);
            } else if (request.getState() == State.AWAITING_WINDOW
                    && !dispatcher.shedIfLate(request, nowNanos)
                    && request.isWrite
                    && request.hasNewEpoch(routes)) {
                request.stopWaiting();
                deferredRequests.retryRequest(request, nowNanos);
            }
        });
        deferredRequests.pendingWrites.checkQueues(nowNanos);
        dispatcher.retryExcessRequests(nowNanos);
    }

    private void checkRequestInFlight(RoutedRequest request, Node node, long nowNanos) {
        long waitNanos = nowNanos - request.sendNanos;
        long silenceNanos = Math.min(waitNanos, nowNanos - node.lastMessageNanos);
        long timeoutNanos = node.group.silenceTimeout.getTimeoutNanos(nowNanos);
        boolean isOverdue = waitNanos >= SilenceTimeout.SHORT_NANOS;
        boolean isResendDue = waitNanos >= request.computeResendTimeoutNanos();
        if (silenceNanos >= timeoutNanos) {
            node.health = Node.Health.SILENT;
        }
        if (!request.isWrite) {
            if (silenceNanos >= timeoutNanos / 2) {
                // The answer distinguishes a large or disk-bound read from a stalled node.
                node.requestRoute(nowNanos, timeoutNanos / 2);
            }
            if ((isOverdue && node.health == Node.Health.SILENT) || isResendDue) {
                request.overdueSendCount += isResendDue ? 1 : 0;
                node.recordLatency(false, waitNanos, false, nowNanos);
                if (request.isSmallRead()) {
                    node.recordSmallRead(waitNanos, nowNanos);
                }
                resendRequest(request, node, nowNanos);
            }
        } else if (node.group.route.term() != request.term) {
            if (node.health == Node.Health.SILENT) {
                // The primary was replaced for a stall, which may have begun long before this request.
                request.recordStall();
            }
            request.abandonSend(node);
            deferredRequests.awaitFailover(request, node.group, nowNanos);
        } else if (isOverdue && request.hasNewEpoch(routes)) {
            // After a move alone, a live source answers by itself, and a resend would make the outcome unknown.
            resendRequest(request, node, nowNanos);
        } else if (isResendDue && request.isOrdered && node.health == Node.Health.RESPONSIVE) {
            // The write or its reply may have been lost, and no client will repeat it.
            request.overdueSendCount++;
            resendRequest(request, node, nowNanos);
        } else if (isOverdue) {
            prober.probeGroup(request, nowNanos);
        }
    }
}
