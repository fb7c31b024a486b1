package io.shardgate.router.dispatch;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.router.dispatch.RoutedRequest.State;
import io.shardgate.router.routing.Node;
import io.shardgate.router.routing.RoutingTable;
import io.shardgate.router.routing.Shard;
import io.shardgate.router.routing.SilenceTimeout;

/**
 * Resends or expires the calls that get no response: after a timeout, a disconnect or a change of route.
 *
 * <p>No call has a timer of its own. One timer checks all calls while there are any.
 */
public final class CallMonitor {
    private final Environment environment;
    private final RoutingTable routes;
    private final CallDispatcher dispatcher;
    private final CallTable calls;
    private final DeferredCalls deferredCalls;
    private final GroupProber prober;
    private final CoalescedTask timedCheckTask;
    private final CoalescedTask deferredCheckTask;

    public CallMonitor(Environment environment, RoutingTable routes, CallDispatcher dispatcher) {
        this.environment = environment;
        this.routes = routes;
        this.dispatcher = dispatcher;
        calls = dispatcher.calls;
        deferredCalls = dispatcher.deferredCalls;
        prober = dispatcher.prober;
        timedCheckTask = new CoalescedTask(environment, () -> {
            checkCallTimeouts();
            scheduleTimeoutCheck();
        });
        deferredCheckTask = new CoalescedTask(environment, this::checkCallTimeouts);
    }

    /** Starts the timer, unless it is running or there is no call. */
    public void scheduleTimeoutCheck() {
        if (calls.getSize() > 0) {
            timedCheckTask.scheduleRun(CallDispatcher.TIMEOUT_CHECK_INTERVAL_NANOS);
        }
    }

    public void handleShardRouteChange() {
        deferredCalls.scheduleImmediateRetry();
    }

    /** Also resends the writes that are in flight to a former primary. */
    public void handleGroupRouteChange() {
        deferredCalls.scheduleImmediateRetry();
        if (calls.getSize() > 0) {
            deferredCheckTask.deferRun();
        }
    }

    public void markResponsive(Node node, long nowNanos) {
        node.lastMessageNanos = nowNanos;
        node.isRouteRequestUnanswered = false;
        if (node.health != Node.Health.RESPONSIVE) {
            node.health = Node.Health.RESPONSIVE;
            deferredCalls.scheduleImmediateRetry();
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
        calls.visitCalls(call -> {
            if (node.equals(call.findNode())) {
                call.delayReason = "the connection to the storage node failed";
                resendCall(call, node, nowNanos);
            }
        });
    }

    private void resendCall(RoutedRequest call, Node node, long nowNanos) {
        call.abandonSend(node);
        deferredCalls.retryCall(call, nowNanos);
    }

    private void checkCallTimeouts() {
        long nowNanos = environment.getNanoTime();
        calls.visitCalls(call -> {
            call.recordWait(nowNanos);
            Node node = call.findNode();
            if (dispatcher.isDeadlineNear(call.deadlineNanos, nowNanos)) {
                dispatcher.expireCall(call, nowNanos);
                return;
            }
            Shard shard = routes.getShard(call.shardId);
            if (call.sendCount > 0 && call.isFreshRead) {
                shard.freshReadStall.recordPendingRead(call.startNanos, nowNanos);
            }
            if (node != null) {
                checkCallInFlight(call, node, nowNanos);
            } else if (call.getState() == State.AWAITING_FAILOVER
                    && !call.isWrite
                    && call.generation != shard.generation) {
                // The shard has moved, so the read does not depend on the failover.
                call.stopWaiting();
                deferredCalls.retryCall(call, nowNanos);
            } else if (call.getState() == State.AWAITING_WINDOW
                    && !dispatcher.shedIfLate(call, nowNanos)
                    && call.isWrite
                    && call.hasNewEpoch(routes)) {
                call.stopWaiting();
                deferredCalls.retryCall(call, nowNanos);
            }
        });
        deferredCalls.excessWrites.checkQueues(nowNanos);
    }

    private void checkCallInFlight(RoutedRequest call, Node node, long nowNanos) {
        long waitNanos = nowNanos - call.sendNanos;
        long silenceNanos = Math.min(waitNanos, nowNanos - node.lastMessageNanos);
        long timeoutNanos = node.group.silenceTimeout.getTimeoutNanos(nowNanos);
        boolean isOverdue = waitNanos >= SilenceTimeout.SHORT_NANOS;
        if (silenceNanos >= timeoutNanos) {
            node.health = Node.Health.SILENT;
        }
        if (!call.isWrite) {
            if (silenceNanos >= timeoutNanos / 2) {
                // The answer distinguishes a large or disk-bound read from a stalled node.
                node.requestRoute(nowNanos, timeoutNanos / 2);
            }
            if ((isOverdue && node.health == Node.Health.SILENT) || waitNanos >= SilenceTimeout.LONG_NANOS) {
                node.recordLatency(false, waitNanos, false, nowNanos);
                if (call.isSmallRead()) {
                    node.recordSmallRead(waitNanos, nowNanos);
                }
                resendCall(call, node, nowNanos);
            }
        } else if (node.group.route.term() != call.term) {
            if (node.health == Node.Health.SILENT) {
                // The primary was replaced for a stall, which may have begun long before this call.
                call.recordStall();
            }
            call.abandonSend(node);
            deferredCalls.awaitFailover(call, node.group, nowNanos);
        } else if (isOverdue && call.hasNewEpoch(routes)) {
            // After a move alone, a live source answers by itself, and a resend would make the outcome unknown.
            resendCall(call, node, nowNanos);
        } else if (isOverdue) {
            prober.probeGroup(call, nowNanos);
        }
    }
}
