package io.shardgate.router.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.StallDetector;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.admission.ReplySizeEstimator;
import io.shardgate.protocol.admission.TrafficClass;
import io.shardgate.router.dispatch.CallResult.Status;
import io.shardgate.router.dispatch.RoutedRequest.State;
import io.shardgate.router.dispatch.StallObserver.Decision;
import io.shardgate.router.routing.ConcurrencyLimit;
import io.shardgate.router.routing.Group;
import io.shardgate.router.routing.Node;
import io.shardgate.router.routing.Role;
import io.shardgate.router.routing.RoutingTable;
import io.shardgate.router.routing.Shard;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Admits calls, routes each to a storage node or to {@link DeferredCalls}, and completes them.
 *
 * <p>A write ends in {@code TRYAGAIN} only if every send of it was refused. A send that is abandoned without a refusal
 * sets {@link RoutedRequest#isOutcomeUnknown}, and from then on the write ends in a node's reply or in {@code TIMEOUT}.
 */
public final class CallDispatcher {
    static final long TIMEOUT_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
    /** The part of a timeout that is left for executing a request and returning its reply. */
    private static final long ANSWER_TIME_NANOS = AdmissionLimits.REQUEST_TIMEOUT_NANOS / 10;

    private static final int GROUP_LIMIT_DIVISOR = 4;
    /** With fewer unanswered calls on a group, waiting for a busy member adds no load that matters. */
    private static final int MIN_SHEDDING_CALL_COUNT = 128;

    private final Environment environment;
    private final RouterSettings settings;
    private final RoutingTable routes;

    // ResponseHandler and CallMonitor share these.
    final CallTable calls;
    final ReadPlacement placement;
    final RouterMetrics metrics;
    final DeferredCalls deferredCalls;
    final RequestIdGenerator requestIds;
    final GroupProber prober;
    final ReplySizeEstimator replySizes = new ReplySizeEstimator();

    private int callsSinceSparseCall = AdmissionLimits.MAX_QUEUE_LENGTH;

    public CallDispatcher(
            Environment environment, RouterSettings settings, RoutingTable routes, ReachabilityReporter reachability) {
        this.environment = environment;
        this.settings = settings;
        this.routes = routes;
        calls = new CallTable(environment.getRandom());
        placement = new ReadPlacement(settings, environment);
        metrics = new RouterMetrics(environment.getMetrics(), calls);
        requestIds = new RequestIdGenerator(environment);
        deferredCalls = new DeferredCalls(environment, routes, this::routeCall, this::admitCall);
        prober = new GroupProber(routes, reachability);
    }

    public void submitRequest(ShardRequest request, Consumer<CallResult> callback) {
        boolean isWrite = request.command().isWrite();
        Group group = routes.findGroup(routes.getShard(request.shardId()).groupId);
        long nowNanos = environment.getNanoTime();
        byte[] requestId = isWrite ? request.requestId() : null;
        if (isWrite && requestId == null) {
            requestId = requestIds.generateRequestId(routes.getShard(request.shardId()), nowNanos);
        }
        RoutedRequest call = new RoutedRequest(request, requestId, replySizes, nowNanos, callback);
        call.isInSparseFlow = calls.isSparseFlow(call.flowId);
        int limit = settings.maxCallCount() / (isWrite ? 1 : 2);
        limit += call.isInSparseFlow ? ConcurrencyLimit.computeReserve(limit) : 0;
        // Waiting writes do not count against the reads of a group, which other members answer.
        int groupCallCount = group == null
                ? 0
                : isWrite ? group.callCount - (call.isInSparseFlow ? group.readCount : 0) : group.readCount;
        if (calls.getSize() >= limit || groupCallCount >= limit / GROUP_LIMIT_DIVISOR) {
            metrics.recordResult(isWrite, Status.TRYAGAIN, 0);
            callback.accept(CallErrors.ROUTER_OVERLOADED);
            return;
        }
        calls.addCall(call);
        if (call.isInSparseFlow && TrafficClass.INTERACTIVE.includesFlow(call.flowId)) {
            callsSinceSparseCall = 0;
        } else if (hasSparseTraffic()) {
            callsSinceSparseCall++;
        }
        if (group != null) {

            call.admittingGroup = group;
            if (group.submittedCount++ == 0) {
                deferredCalls.prepareFailoverQueue(group);
            }
            group.callCount++;
            group.readCount += isWrite ? 0 : 1;
        }
        if (call.expectedReplyBytes >= AdmissionLimits.BULK_BYTES) {
            deferredCalls.bulkReads.addRead(call, nowNanos);
        } else {
            routeCall(call, nowNanos);
        }
    }

    /** Counts the error of a request that was not submitted. */
    public void countError(Status status) {
        metrics.countError(status);
    }

    public boolean hasSparseTraffic() {
        return callsSinceSparseCall < AdmissionLimits.MAX_QUEUE_LENGTH;
    }

    public ReplySizeEstimator getReplySizes() {
        return replySizes;
    }

    void routeCall(RoutedRequest call, long nowNanos) {
        if (isDeadlineNear(call.deadlineNanos, nowNanos)) {
            expireCall(call, nowNanos);
            return;
        }
        if (nowNanos - call.request.clientDeadlineNanos() >= 0) {
            completeCall(
                    call, call.isOutcomeUnknown ? CallErrors.ABANDONED_AFTER_SEND : CallErrors.ABANDONED, nowNanos);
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
        } else if (node != null && call.isWrite && node.isAtWriteLimit(call.isInSparseFlow)) {
            call.delayReason = "the primary is overloaded";
            deferredCalls.excessWrites.addWrite(call, node);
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
        RequestOrigin origin = call.request.origin();
        if (origin == null || !origin.isPlainWrite()) {
            return false;
        }
        call.recordWait(nowNanos);
        Decision decision = origin.stallObserver().checkWrite(origin.inputOffset());
        if (decision == Decision.REFUSE) {
            completeCall(
                    call,
                    call.isOutcomeUnknown ? CallErrors.CLOSED_IN_STALL_AFTER_SEND : CallErrors.CLOSED_IN_STALL,
                    nowNanos);
        } else if (decision == Decision.WAIT) {
            deferredCalls.holdCall(call, nowNanos);
        }
        return decision != Decision.RUN;
    }

    /** Ends a call that meets an overload with {@code error}. A pipelined one waits instead, which slows its client down. */
    void shedCall(RoutedRequest call, CallResult error, long nowNanos) {
        if (call.request.isPipelined()) {
            deferredCalls.holdCall(call, nowNanos);
        } else {
            completeCall(call, error, nowNanos);
        }
    }

    /**
     * Returns whether a node has refused {@code call} after a wait behind a few slow commands, which is no overload. That wait
     * bounds the number of sends. A late or large write would risk an unknown outcome.
     */
    boolean shouldResendAfterWait(RoutedRequest call, Group group, long nowNanos) {
        return nowNanos - call.sendNanos >= AdmissionLimits.MAX_BURST_NANOS
                && group.callCount < MIN_SHEDDING_CALL_COUNT
                && !(call.isWrite && (call.isLarge() || call.isPastHalfOfTimeout(nowNanos)));
    }

    /** Routes a call for which a window has room. */
    private void admitCall(RoutedRequest call, long nowNanos) {
        if (!shedIfLate(call, nowNanos)) {
            routeCall(call, nowNanos);
        }
    }

    /** Refuses a call that has waited for a window for too long, unless it has to learn its outcome or is pipelined. */
    boolean shedIfLate(RoutedRequest call, long nowNanos) {
        boolean isShed = call.isPastHalfOfTimeout(nowNanos) && !call.isOutcomeUnknown && !call.request.isPipelined();
        if (isShed) {
            completeCall(call, call.isWrite ? CallErrors.GROUP_OVERLOADED : CallErrors.ROUTER_OVERLOADED, nowNanos);
        }
        return isShed;
    }

    /** Returns for how long a node may start {@code call}, so that its answer arrives while this router still waits for it. */
    private int computeTimeoutMillis(RoutedRequest call, long nowNanos) {
        long waitNanos = Math.min(
                call.deadlineNanos - nowNanos, call.isWrite ? Long.MAX_VALUE : AdmissionLimits.READ_RESEND_NANOS);
        long answerNanos = Math.min(waitNanos / 2, ANSWER_TIME_NANOS);
        return Math.clamp(
                TimeUnit.NANOSECONDS.toMillis(
                        Math.min(waitNanos - answerNanos, call.request.clientDeadlineNanos() - nowNanos)),
                1,
                Integer.MAX_VALUE);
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
                request.origin() != null && request.origin().isPlainWrite(),
                call.flowId,
                computeTimeoutMillis(call, nowNanos),
                call.isWrite ? 0 : Math.clamp(settings.requestTimeoutMillis(), 1, Integer.MAX_VALUE),
                computeWatchAgeMillis(request, nowNanos),
                computeWaitedMillis(call, nowNanos),
                call.isWrite ? requestIds.getClockStepMillis() : 0,
                call.isWrite && requestIds.isClockConfirmed()));
    }

    private static long computeWaitedMillis(RoutedRequest call, long nowNanos) {
        RequestOrigin origin = call.request.origin();
        if (origin == null || !origin.isPlainWrite()) {
            return 0;
        }
        boolean hasStalled = origin.stallObserver().hasWaitedThroughStall(origin.inputOffset());
        return TimeUnit.NANOSECONDS.toMillis(hasStalled ? StallDetector.MIN_STALL_NANOS : nowNanos - call.startNanos);
    }

    private static long computeWatchAgeMillis(ShardRequest request, long nowNanos) {
        RequestOrigin origin = request.origin();
        return origin == null || origin.watchStartNanos().isEmpty()
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(
                                nowNanos - origin.watchStartNanos().getAsLong())
                        + 1;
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
        deferredCalls.bulkReads.handleCompletion(call);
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
