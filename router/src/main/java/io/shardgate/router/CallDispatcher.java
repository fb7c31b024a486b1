package io.shardgate.router;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.StallDetector;
import io.shardgate.router.CallResult.Status;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Sends calls, retries them and decides their results.
 *
 * <p>A write ends in {@code TRYAGAIN} only if every send of it was refused. A send that is abandoned without a refusal
 * sets {@link Call#isOutcomeUnknown}, and from then on the write ends in a node's reply or in {@code TIMEOUT}.
 *
 * <p>No call has a timer of its own. One timer reviews all calls while there are any.
 */
final class CallDispatcher {
    private static final long REVIEW_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
    private static final int GROUP_LIMIT_DIVISOR = 4;
    /** Above 1, so that the held writes also fill a limit that has risen. */
    private static final int ADMISSIONS_PER_REPLY = 2;
    /** With fewer unanswered reads on a group, waiting for a busy member adds no load that matters. */
    private static final int MIN_SHEDDING_CALL_COUNT = 128;

    private final Environment environment;
    private final RouterSettings settings;
    private final RoutingTable routes;
    private final StallDetector stallDetector;
    private final ReachabilityReporter reachability;
    private final CallTable calls;
    private final ReadPlacement placement;
    private final RouterMetrics metrics;
    private final RetryScheduler retries;
    private final RequestIdGenerator requestIds;
    private final CoalescedTask timedReviewTask;
    private final CoalescedTask deferredReviewTask;

    CallDispatcher(
            Environment environment,
            RouterSettings settings,
            RoutingTable routes,
            StallDetector stallDetector,
            ReachabilityReporter reachability) {
        this.stallDetector = stallDetector;
        this.reachability = reachability;
        this.environment = environment;
        this.settings = settings;
        this.routes = routes;
        calls = new CallTable(environment.getRandom());
        placement = new ReadPlacement(settings, environment.getRandom());
        metrics = new RouterMetrics(environment.getMetrics(), calls);
        requestIds = new RequestIdGenerator(environment);
        retries = new RetryScheduler(environment, this::routeCall);
        timedReviewTask = new CoalescedTask(environment, () -> {
            reviewCalls();
            setReviewTimer();
        });
        deferredReviewTask = new CoalescedTask(environment, this::reviewCalls);
    }

    void submitRequest(ShardRequest request, Consumer<CallResult> callback) {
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
        Call call = new Call(request, requestId, nowNanos, callback);
        calls.addCall(call);
        if (group != null) {
            // Creating a process's first backlog loads classes for 10 ms, which must not happen during a failover.
            getBacklog(group);
            call.admittingGroup = group;
            group.submittedCount++;
            group.callCount++;
            group.readCount += isWrite ? 0 : 1;
        }
        setReviewTimer();
        routeCall(call, nowNanos);
    }

    /** A reply to any send of a call is valid: each send began after the request arrived, with the same request ID. */
    void handleReply(Node node, DataReply reply, long nowNanos) {
        Call call = calls.findCall(reply.callId());
        if (call == null) {
            return;
        }
        placement.recordHints(node, getShard(call), reply.hints());
        if (call.isWrite && RequestIdGenerator.isTimeRefusal(reply.reply())) {
            if (call.isOutcomeUnknown) {
                // Another send may have been applied, so the client must not conclude that it can replace the ID.
                completeCall(call, CallErrors.REFUSED_ID_TIME, nowNanos);
                return;
            }
            if (call.node == null || reply.callId() != call.lastCallId) {
                // This repeats an earlier refusal. Replacing the ID again could execute the write under both new IDs.
                return;
            }
            if (call.hasOwnRequestId && requestIds.replaceRequestId(call, getShard(call), reply.reply(), nowNanos)) {
                detachCall(call);
                routeCall(call, nowNanos);
                return;
            }
        }
        long sequence = reply.sequence();
        long sendNanos = reply.callId() == call.lastCallId ? call.sendNanos : call.startNanos;
        node.recordLatency(call.isWrite, nowNanos - sendNanos, true, nowNanos);
        if (!call.isWrite) {
            boolean isAbandonedSend = !node.equals(call.node);
            node.group.silenceTimeout.recordAnswer(nowNanos - sendNanos, isAbandonedSend, nowNanos);
            metrics.recordRead(node.role);
            if (call.isFreshRead) {
                getShard(call).freshReadStall.recordAnswer(nowNanos);
            }
            if (settings.isSimpleReadPolicyEnabled()) {
                sequence = Math.max(sequence, reply.hints().committedSequence());
            }
        }
        // The original of a client's ID may predate this request, even if this router has retried it too.
        Status status = reply.isDuplicate() && !call.hasOwnRequestId ? Status.DUPLICATE : Status.EXECUTED;
        detachCall(call);
        call.isHeld = false;
        admitExcessWrites(node, nowNanos);
        completeCall(call, new CallResult(status, reply.reply(), sequence), nowNanos);
    }

    private void admitExcessWrites(Node node, long nowNanos) {
        for (int i = 0; i < ADMISSIONS_PER_REPLY && !node.isAtWriteLimit(); i++) {
            Call call = node.excessWrites.pollHeldCall();
            if (call != null) {
                call.isHeld = false;
                routeCall(call, nowNanos);
            }
        }
    }

    /** The routes in {@code refusal} are already in the routing table. */
    void handleRefusal(Node node, DataRefusal refusal, long nowNanos) {
        Call call = calls.findCall(refusal.callId());
        if (call == null || call.node == null || refusal.callId() != call.lastCallId) {
            return;
        }
        RefusalReason reason = refusal.reason();
        metrics.recordRefusal(reason);
        node.recordLatency(call.isWrite, nowNanos - call.sendNanos, false, nowNanos);
        detachCall(call);
        call.delayReason = CallErrors.describeRefusal(reason);
        call.isOutcomeUnknown |= call.isWrite && reason == RefusalReason.OUTCOME_UNKNOWN;
        call.hasWaitedThroughStall |= reason == RefusalReason.STALLED || hasWaitedLong(call, nowNanos);
        CallResult finalError = CallErrors.findFinalError(reason);
        if (!call.isOutcomeUnknown && finalError != null) {
            completeCall(call, finalError, nowNanos);
        } else if (reason == RefusalReason.DISK_BUSY && !call.isOutcomeUnknown && !hasOtherDisk(call, node)) {
            shedCall(call, CallErrors.DISK_BUSY, nowNanos);
        } else if (!call.isWrite) {
            if (reason == RefusalReason.BEHIND) {
                placement.recordHints(node, getShard(call), refusal.hints());
            }
            if (reason == RefusalReason.OVERLOADED) {
                node.readLimit.recordOverload(node.readCount);
            }
            placement.recordRefusal(node, reason, nowNanos);
            call.failedRoles |= node.role.getBit();
            routeCall(call, nowNanos);
        } else if (hasNewEpoch(call)) {
            routeCall(call, nowNanos);
        } else {
            if (reason != RefusalReason.OVERLOADED && reason != RefusalReason.DISK_BUSY) {
                probeGroup(call, nowNanos);
            }
            retries.holdCall(call, nowNanos);
        }
    }

    /** A read tries both followers. It leaves the primary's disk to the writes, unless a follower is unavailable. */
    private static boolean hasOtherDisk(Call call, Node node) {
        return !call.isWrite && node.role != Role.PRIMARY && (call.failedRoles & ~node.role.getBit()) == 0;
    }

    void markResponsive(Node node, long nowNanos) {
        node.lastMessageNanos = nowNanos;
        node.isRouteRequestUnanswered = false;
        if (node.health != Node.Health.RESPONSIVE) {
            node.health = Node.Health.RESPONSIVE;
            scheduleHeldCallRetry();
        }
    }

    void handleDisconnect(Node node) {
        node.isRouteRequestUnanswered = false;
        if (node.health == Node.Health.DISCONNECTED) {
            // Only probes are sent to a disconnected node.
            return;
        }
        node.health = Node.Health.DISCONNECTED;
        long nowNanos = environment.getNanoTime();
        calls.visitCalls(call -> {
            if (node.equals(call.node)) {
                call.delayReason = "the connection to the storage node failed";
                resendCall(call, node, nowNanos);
            }
        });
    }

    /** Retries the held calls at the end of this event batch, whatever their backoff. */
    void scheduleHeldCallRetry() {
        retries.scheduleImmediateRetry();
    }

    /** After a change of roles: also resends the writes that are in flight to a former primary. */
    void scheduleCallReview() {
        scheduleHeldCallRetry();
        if (calls.getSize() > 0) {
            deferredReviewTask.deferRun();
        }
    }

    private void routeCall(Call call, long nowNanos) {
        if (isDeadlineNear(call.deadlineNanos, nowNanos)) {
            expireCall(call, nowNanos);
            return;
        }
        if (withholdAfterStall(call, nowNanos)) {
            return;
        }
        Shard shard = getShard(call);
        Group group = routes.findGroup(shard.groupId);
        if (group == null) {
            call.delayReason = "the shard's group has no known primary";
            retries.holdCall(call, nowNanos);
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
        if (shard.freshReadStall.isBlocking(call, group, nowNanos)) {
            call.delayReason = "the primary is unreachable";
            getBacklog(group).addCall(call, nowNanos);
            return;
        }
        Node node = call.isWrite ? group.getNode(Role.PRIMARY) : placement.selectNode(call, shard, group, nowNanos);
        if (node != null && !node.peer.isWritable() && call.isLarge()) {
            call.delayReason = "the connection to the storage node is congested";
            retries.holdCall(call, nowNanos);
        } else if (node != null && call.isWrite && node.isAtWriteLimit()) {
            node.excessWrites.addCall(call);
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
            probeGroup(call, nowNanos);
            retries.holdCall(call, nowNanos);
        }
    }

    /**
     * Ends a plain write that has waited through a stall of this router or of a node, if its client has left: that client
     * may have written a newer value since. Returns whether the call was ended or is held for that decision.
     */
    private boolean withholdAfterStall(Call call, long nowNanos) {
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
            retries.holdCall(call, nowNanos);
            return true;
        }
        return false;
    }

    private static boolean hasWaitedLong(Call call, long nowNanos) {
        return nowNanos - call.sendNanos >= StallDetector.MIN_STALL_NANOS;
    }

    /** Ends a call that meets an overload with {@code error}. A pipelined one waits instead, which slows its client down. */
    private void shedCall(Call call, CallResult error, long nowNanos) {
        if (call.request.isPipelined()) {
            retries.holdCall(call, nowNanos);
        } else {
            completeCall(call, error, nowNanos);
        }
    }

    /** A write that is sent in the second half of its timeout would probably end in {@code TIMEOUT}. */
    private void holdExcessWrite(Call call, long nowNanos) {
        call.delayReason = "the primary is overloaded";
        if (!call.isOutcomeUnknown && nowNanos - call.startNanos > call.deadlineNanos - nowNanos) {
            shedCall(call, CallErrors.GROUP_OVERLOADED, nowNanos);
        } else {
            retries.holdCall(call, nowNanos);
        }
    }

    private void sendCall(Call call, Node node, long nowNanos) {
        call.node = node;
        call.sendNanos = nowNanos;
        call.sendCount++;
        node.addPendingCount(call.isWrite, 1);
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
                request.isClientClosed() != null));
    }

    private void resendCall(Call call, Node node, long nowNanos) {
        abandonSend(call, node);
        retries.retryCall(call, nowNanos);
    }

    /** Stops waiting for {@code node}, which has not refused the call. */
    private static void abandonSend(Call call, Node node) {
        detachCall(call);
        call.isOutcomeUnknown |= call.isWrite;
        call.failedRoles |= node.role.getBit();
    }

    private Backlog getBacklog(Group group) {
        if (group.backlog == null) {
            group.backlog = new Backlog(environment, routes, this::routeCall);
        }
        return group.backlog;
    }

    private void reviewCalls() {
        long nowNanos = environment.getNanoTime();
        calls.visitCalls(call -> {
            Node node = call.node;
            if (isDeadlineNear(call.deadlineNanos, nowNanos)) {
                expireCall(call, nowNanos);
                return;
            }
            Shard shard = getShard(call);
            if (call.sendCount > 0 && call.isFreshRead) {
                shard.freshReadStall.recordPendingRead(call.startNanos, nowNanos);
            }
            if (node != null) {
                reviewCallInFlight(call, node, nowNanos);
            } else if (call.isInBacklog && !call.isWrite && call.generation != shard.generation) {
                // The shard has moved, so the read does not depend on the failover.
                call.isInBacklog = false;
                retries.retryCall(call, nowNanos);
            }
        });
    }

    private void reviewCallInFlight(Call call, Node node, long nowNanos) {
        long waitNanos = nowNanos - call.sendNanos;
        long silenceNanos = Math.min(waitNanos, nowNanos - node.lastMessageNanos);
        long timeoutNanos = node.group.silenceTimeout.getTimeoutNanos(nowNanos);
        call.hasWaitedThroughStall |= hasWaitedLong(call, nowNanos);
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
                resendCall(call, node, nowNanos);
            }
        } else if (node.group.route.term() != call.term) {
            abandonSend(call, node);
            getBacklog(node.group).addCall(call, nowNanos);
        } else if (isOverdue && hasNewEpoch(call)) {
            // After a move alone, a live source answers by itself, and a resend would make the outcome unknown.
            resendCall(call, node, nowNanos);
        } else if (isOverdue) {
            probeGroup(call, nowNanos);
        }
    }

    /** Asks the members of the call's group whether the primary has changed, or the shard has moved. */
    private void probeGroup(Call call, long nowNanos) {
        Group group = routes.findGroup(getShard(call).groupId);
        if (group == null) {
            return;
        }
        group.probeRoles(nowNanos);
        if (call.isWrite) {
            reachability.recordWaitingWrite(group, call.startNanos, nowNanos);
        }
        if (call.isWrite && group.getNode(Role.PRIMARY).health != Node.Health.RESPONSIVE) {
            group.requestShardOwner(routes.getClusterId(), call.request, nowNanos);
        }
    }

    private void expireCall(Call call, long nowNanos) {
        if (call.node != null) {
            call.node.recordLatency(call.isWrite, nowNanos - call.sendNanos, false, nowNanos);
        }
        completeCall(call, CallErrors.createDeadlineError(call, settings.requestTimeoutMillis()), nowNanos);
    }

    private void completeCall(Call call, CallResult result, long nowNanos) {
        detachCall(call);
        call.isHeld = false;
        call.isInBacklog = false;
        if (call.excessQueue != null) {
            call.excessQueue.removeDepartedCalls();
        }
        calls.removeCall(call);
        if (call.admittingGroup != null) {
            call.admittingGroup.callCount--;
            call.admittingGroup.readCount -= call.isWrite ? 0 : 1;
        }
        metrics.recordResult(call.isWrite, result.status(), nowNanos - call.startNanos);
        call.callback.accept(result);
    }

    private static void detachCall(Call call) {
        if (call.node != null) {
            call.node.addPendingCount(call.isWrite, -1);
        }
        call.node = null;
    }

    private void setReviewTimer() {
        if (calls.getSize() > 0) {
            timedReviewTask.scheduleRun(REVIEW_INTERVAL_NANOS);
        }
    }

    /** Returns whether the next review would come after the deadline. */
    boolean isDeadlineNear(long deadlineNanos, long nowNanos) {
        long marginNanos = Math.min(REVIEW_INTERVAL_NANOS, MILLISECONDS.toNanos(settings.requestTimeoutMillis()) / 4);
        return deadlineNanos - nowNanos <= marginNanos;
    }

    private boolean hasNewEpoch(Call call) {
        Shard shard = getShard(call);
        Group group = routes.findGroup(shard.groupId);
        return shard.generation != call.generation || (group != null && group.route.term() != call.term);
    }

    private Shard getShard(Call call) {
        return routes.getShard(call.shardId);
    }
}
