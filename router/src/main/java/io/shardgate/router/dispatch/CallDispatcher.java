package io.shardgate.router.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.StallDetector;
import io.shardgate.router.Router;
import io.shardgate.router.dispatch.CallResult.Status;
import io.shardgate.router.dispatch.RoutedRequest.State;
import io.shardgate.router.routing.Group;
import io.shardgate.router.routing.Node;
import io.shardgate.router.routing.Role;
import io.shardgate.router.routing.RoutingTable;
import io.shardgate.router.routing.Shard;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Admits calls, routes each to a storage node or to {@link DeferredCalls}, and completes them.
 *
 * <p>A write ends in {@code TRYAGAIN} only if every send of it was refused. A send that is abandoned without a refusal
 * sets {@link RoutedRequest#isOutcomeUnknown}, and from then on the write ends in a node's reply or in {@code TIMEOUT}.
 */
public final class CallDispatcher {
    static final long TIMEOUT_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
    private static final int GROUP_LIMIT_DIVISOR = 4;
    /** With fewer unanswered reads on a group, waiting for a busy member adds no load that matters. */
    private static final int MIN_SHEDDING_CALL_COUNT = 128;

    private final Environment environment;
    private final RouterSettings settings;
    private final RoutingTable routes;
    private final StallDetector stallDetector;

    // ResponseHandler and CallMonitor share these.
    final CallTable calls;
    final ReadPlacement placement;
    final RouterMetrics metrics;
    final DeferredCalls deferredCalls;
    final RequestIdGenerator requestIds;
    final GroupProber prober;

    public CallDispatcher(
            Environment environment,
            RouterSettings settings,
            RoutingTable routes,
            StallDetector stallDetector,
            ReachabilityReporter reachability) {
        this.stallDetector = stallDetector;
        this.environment = environment;
        this.settings = settings;
        this.routes = routes;
        calls = new CallTable(environment.getRandom());
        placement = new ReadPlacement(settings, environment.getRandom());
        metrics = new RouterMetrics(environment.getMetrics(), calls);
        requestIds = new RequestIdGenerator(environment);
        deferredCalls = new DeferredCalls(environment, routes, this::routeCall);
        prober = new GroupProber(routes, reachability);
    }

    public void submitRequest(ShardRequest request, Consumer<CallResult> callback) {
        boolean isWrite = request.command().isWrite();
        Group group = routes.findGroup(routes.getShard(request.shardId()).groupId);
        int limit = isWrite ? settings.maxCallCount() : settings.maxCallCount() / 2;
        // Waiting writes do not count against the reads of a group, which other members answer.
        int groupCallCount = group == null ? 0 : isWrite ? group.callCount : group.readCount;
        if (calls.getSize() >= limit || groupCallCount >= limit / GROUP_LIMIT_DIVISOR) {
            metrics.recordResult(isWrite, Status.TRYAGAIN, 0);
            callback.accept(CallErrors.ROUTER_OVERLOADED);
            return;
        }
        long nowNanos = environment.getNanoTime();
        byte[] requestId = isWrite ? request.requestId() : null;
        if (isWrite && requestId == null) {
            requestId = requestIds.generateRequestId(routes.getShard(request.shardId()), nowNanos);
        }
        RoutedRequest call = new RoutedRequest(request, requestId, nowNanos, callback);
        calls.addCall(call);
        if (group != null) {

            call.admittingGroup = group;
            if (group.submittedCount++ == 0) {
                deferredCalls.prepareFailoverQueue(group);
            }
            group.callCount++;
            group.readCount += isWrite ? 0 : 1;
        }
        routeCall(call, nowNanos);
    }

    void routeCall(RoutedRequest call, long nowNanos) {
        if (isDeadlineNear(call.deadlineNanos, nowNanos)) {
            expireCall(call, nowNanos);
            return;
        }
        if (withholdAfterStall(call, nowNanos)) {
            return;
        }
        Shard shard = routes.getShard(call.shardId);
        Group group = routes.findGroup(shard.groupId);
        if (group == null) {
            call.delayReason = "the shard's group has no known primary";
            deferredCalls.holdCall(call, nowNanos);
            return;
        }
        if (call.generation != shard.generation
                || call.term != group.route.term()
                || call.roleVersion != group.route.roleVersion()) {
            call.generation = shard.generation;
            call.term = group.route.term();
            call.roleVersion = group.route.roleVersion();
            call.failedRoles = 0;
            call.backoffNanos = 0;
        }
        if (call.isBlockedByFailover(shard, group, nowNanos)) {
            call.delayReason = "the primary is unreachable";
            deferredCalls.awaitFailover(call, group, nowNanos);
            return;
        }
        Node node = call.isWrite ? group.getNode(Role.PRIMARY) : placement.selectNode(call, shard, group, nowNanos);
        if (node != null && !node.peer.isWritable() && call.isLarge()) {
            call.delayReason = "the connection to the storage node is congested";
            deferredCalls.holdCall(call, nowNanos);
        } else if (node != null && call.isWrite && node.isAtWriteLimit()) {
            deferredCalls.addExcessWrite(call, node);
            holdExcessWrite(call, nowNanos);
        } else if (node != null && node.health != Node.Health.DISCONNECTED) {
            sendCall(call, node, nowNanos);
        } else if (!call.isWrite
                && group.readCount >= Math.min(MIN_SHEDDING_CALL_COUNT, settings.maxReadsPerNode())
                && placement.isOverloaded(group, nowNanos)) {
            call.delayReason = "the replicas are overloaded";
            shedCall(call, CallErrors.GROUP_OVERLOADED, nowNanos);
        } else {
            if (call.sendCount == 0) {
                call.delayReason = call.isWrite ? "the primary is unreachable" : "no replica is available";
            }
            prober.probeGroup(call, nowNanos);
            deferredCalls.holdCall(call, nowNanos);
        }
    }

    /**
     * Ends a plain write that has waited through a stall of this router or of a node, if its client has left: that client
     * may have written a newer value since. Returns whether the call was ended or is held for that decision.
     */
    private boolean withholdAfterStall(RoutedRequest call, long nowNanos) {
        BooleanSupplier isClientClosed = call.request.isClientClosed();
        if (isClientClosed == null) {
            return false;
        }
        boolean hasRouterStalled = stallDetector.hasStalledSince(call.startNanos, nowNanos);
        if ((hasRouterStalled || call.hasWaitedThroughStall) && isClientClosed.getAsBoolean()) {
            call.delayReason = "the client closed the connection during a stall";
            expireCall(call, nowNanos);
            return true;
        }
        if (hasRouterStalled && nowNanos - stallDetector.getStallEndNanos() < Router.CLOSE_DETECTION_NANOS) {
            deferredCalls.holdCall(call, nowNanos);
            return true;
        }
        return false;
    }

    /** Ends a call that meets an overload with {@code error}. A pipelined one waits instead, which slows its client down. */
    void shedCall(RoutedRequest call, CallResult error, long nowNanos) {
        if (call.request.isPipelined()) {
            deferredCalls.holdCall(call, nowNanos);
        } else {
            completeCall(call, error, nowNanos);
        }
    }

    /** A write that is sent in the second half of its timeout would probably end in {@code TIMEOUT}. */
    private void holdExcessWrite(RoutedRequest call, long nowNanos) {
        call.delayReason = "the primary is overloaded";
        if (!call.isOutcomeUnknown && nowNanos - call.startNanos > call.deadlineNanos - nowNanos) {
            shedCall(call, CallErrors.GROUP_OVERLOADED, nowNanos);
        } else {
            deferredCalls.holdCall(call, nowNanos);
        }
    }

    private void sendCall(RoutedRequest call, Node node, long nowNanos) {
        call.recordSend(node, nowNanos);
        metrics.recordSend(call);
        ShardRequest request = call.request;
        node.peer.sendMessage(new DataRequest(
                calls.assignCallId(call),
                routes.getClusterId(),
                request.shardId(),
                call.generation,
                call.term,
                request.tokenSequence(),
                request.isFresh(),
                call.requestId,
                request.command().arguments(),
                request.floorSequence(),
                call.isWrite ? requestIds.getTimeMillis(nowNanos) : 0,
                request.isClientClosed() != null,
                0,
                0));
    }

    void expireCall(RoutedRequest call, long nowNanos) {
        Node node = call.findNode();
        if (node != null) {
            node.recordLatency(call.isWrite, nowNanos - call.sendNanos, false, nowNanos);
        }
        completeCall(call, CallErrors.createDeadlineError(call, settings.requestTimeoutMillis()), nowNanos);
    }

    void completeCall(RoutedRequest call, CallResult result, long nowNanos) {
        call.stopWaiting();
        call.transitionTo(State.COMPLETED);
        if (call.excessQueue != null) {
            call.excessQueue.removeStaleEntries();
        }
        calls.removeCall(call);
        if (call.admittingGroup != null) {
            call.admittingGroup.callCount--;
            call.admittingGroup.readCount -= call.isWrite ? 0 : 1;
        }
        metrics.recordResult(call.isWrite, result.status(), nowNanos - call.startNanos);
        call.callback.accept(result);
    }

    /** Returns whether the next timeout check would come after the deadline. */
    public boolean isDeadlineNear(long deadlineNanos, long nowNanos) {
        long marginNanos =
                Math.min(TIMEOUT_CHECK_INTERVAL_NANOS, MILLISECONDS.toNanos(settings.requestTimeoutMillis()) / 4);
        return deadlineNanos - nowNanos <= marginNanos;
    }
}
