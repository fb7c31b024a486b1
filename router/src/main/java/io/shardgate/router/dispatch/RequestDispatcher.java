package io.shardgate.router.dispatch;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.MapMessage.OutageNotice;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.StallDetector;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.admission.ReplySizeEstimator;
import io.shardgate.protocol.admission.TrafficClass;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.router.diagnosis.Diagnostics;
import io.shardgate.router.dispatch.CallResult.Status;
import io.shardgate.router.dispatch.RoutedRequest.State;
import io.shardgate.router.dispatch.StallObserver.Decision;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.routing.ConcurrencyLimit;
import io.shardgate.router.routing.Group;
import io.shardgate.router.routing.Node;
import io.shardgate.router.routing.Role;
import io.shardgate.router.routing.RoutingTable;
import io.shardgate.router.routing.Shard;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits requests, routes each to a storage node or to {@link DeferredRequests}, and completes them.
 *
 * <p>A write ends in {@code TRYAGAIN} only if every send of it was refused. A send that is abandoned without a refusal
 * sets {@link RoutedRequest#isOutcomeUnknown}, and from then on the write ends in a node's reply or in {@code TIMEOUT}.
 *
 * <p>An ordered request never ends in {@code TRYAGAIN}. It is sent again, with the same request ID, until a node gives a definite answer
 * or {@link #endIfDue} ends it.
 */
public final class RequestDispatcher {
    static final long TIMEOUT_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
    /** The part of a timeout that is left for executing a request and returning its reply. */
    private static final long ANSWER_TIME_NANOS = AdmissionLimits.REQUEST_TIMEOUT_NANOS / 10;

    private static final int GROUP_LIMIT_DIVISOR = 4;

    /** This many requests keep a group busy. Further commands of pipelines wait in their sockets, where they delay nobody. */
    private static final int MAX_PIPELINED_GROUP_REQUEST_COUNT = 2_000;
    /** With fewer unanswered requests on a group, waiting for a busy member adds no load that matters. */
    private static final int MIN_SHEDDING_REQUEST_COUNT = 128;

    private final Environment environment;
    private final UndeliveredSamples samples;
    private final RouterSettings settings;
    private final RoutingTable routes;

    // ResponseHandler and RequestMonitor share these.
    final RequestTable requests;
    final ReadPlacement placement;
    final RouterMetrics metrics;
    final DeferredRequests deferredRequests;
    final RequestIdGenerator requestIds;
    final GroupProber prober;
    final DuplicateCalls duplicateCalls;
    final ShardOutages outages;
    final OverloadQueue overloadQueue;
    private final RequestMonitor monitor;
    private final RequestRecorder recorder;
    final ReplySizeEstimator replySizes = new ReplySizeEstimator();

    /** The ordered requests that wait for credit, or for room in {@link #requests}, oldest first. */
    private final Set<RoutedRequest> excessRequests = new LinkedHashSet<>();

    private final CoalescedTask excessRetryTask;

    private int requestsSinceSparseRequest = AdmissionLimits.MAX_QUEUE_LENGTH;

    public RequestDispatcher(
            Environment environment,
            RouterSettings settings,
            RoutingTable routes,
            ReachabilityReporter reachability,
            Diagnostics diagnostics) {
        this.environment = environment;
        this.settings = settings;
        this.routes = routes;
        requests = new RequestTable(environment.getRandom());
        placement = new ReadPlacement(settings, environment);
        metrics = new RouterMetrics(environment.getMetrics(), requests);
        requestIds = new RequestIdGenerator(environment);
        deferredRequests = new DeferredRequests(environment, routes, this::routeRequest, this::admitRequest);
        excessRetryTask = new CoalescedTask(environment, () -> retryExcessRequests(environment.getNanoTime()));
        prober = new GroupProber(routes, reachability);
        samples = new UndeliveredSamples(environment.getRandom());
        duplicateCalls = new DuplicateCalls(environment.getMetrics());
        outages = new ShardOutages(environment, settings, routes, this, reachability);
        overloadQueue = new OverloadQueue(
                environment,
                this::addOrRefuseRequest,
                (request, nowNanos) -> deliverResult(request, RequestErrors.GROUP_OVERLOADED, nowNanos));
        monitor = new RequestMonitor(environment, routes, this);
        recorder = new RequestRecorder(environment, routes, diagnostics);
    }

    public RequestMonitor getMonitor() {
        return monitor;
    }

    public void handleOutageNotice(OutageNotice notice) {
        if (notice.clusterId() == routes.getClusterId()) {
            outages.handleReport(notice.shardIds().stream()
                    .filter(shardId ->
                            ShardIds.getRootId(shardId) < routes.getPools().getRootCount())
                    .toList());
        }
    }

    public boolean isShardDown(int shardId) {
        return outages.isShardDown(shardId);
    }

    public void submitRequest(ShardRequest shardRequest, Consumer<CallResult> callback) {
        boolean isWrite = shardRequest.command().isWrite();

        long nowNanos = environment.getNanoTime();
        byte[] requestId = isWrite ? shardRequest.requestId() : null;
        if (isWrite && requestId == null) {
            requestId = requestIds.generateRequestId(routes.getShard(shardRequest.shardId()), nowNanos);
        }
        RoutedRequest request = new RoutedRequest(shardRequest, requestId, replySizes, nowNanos, callback);
        if (!duplicateCalls.tryJoinOriginal(request)) {
            startRequest(request, nowNanos);
        } else if (isWrite) {
            overloadQueue.recordResend(request, nowNanos);
        }
    }

    private void startRequest(RoutedRequest request, long nowNanos) {
        Group group = request.isSmallCall() ? routes.findGroup(routes.getShard(request.shardId).groupId) : null;
        if (group == null || overloadQueue.admitCall(request, group, requests.isSparseFlow(request.flowId), nowNanos)) {
            addOrRefuseRequest(request, nowNanos);
        }
    }

    private void addOrRefuseRequest(RoutedRequest request, long nowNanos) {
        if (!tryAddRequest(request, nowNanos)) {
            if (request.isOrdered) {
                awaitAdmission(request);
            } else {
                deliverResult(request, RequestErrors.ROUTER_OVERLOADED, nowNanos);
            }
        }
        monitor.scheduleTimeoutCheck();
    }

    boolean hasRequests() {
        return requests.getSize() > 0 || !excessRequests.isEmpty();
    }

    void retryExcessRequests(long nowNanos) {
        List.copyOf(excessRequests).forEach(request -> retryExcessRequest(request, nowNanos));
    }

    /** Makes an ordered request wait for the credit of its reply, and refuses any other. */
    void handleMissingCredit(RoutedRequest request, long nowNanos) {
        request.delayReason = "the router has no free memory for its reply";
        if (request.reservation.isTooLarge()) {
            completeRequest(request, CallResult.REPLY_TOO_LARGE, nowNanos);
        } else if (request.isOrdered) {
            removeRequest(request);
            awaitAdmission(request);
        } else {
            completeRequest(request, RequestErrors.createMemoryError(request), nowNanos);
        }
    }

    private void awaitAdmission(RoutedRequest request) {
        if (excessRequests.add(request)) {
            request.getOrigin().credit().addWaitingCount(1);
        }
        request.getOrigin().credit().awaitAdmission(() -> retryExcessRequest(request, environment.getNanoTime()));
    }

    private void removeExcessRequest(RoutedRequest request) {
        if (!excessRequests.isEmpty() && excessRequests.remove(request)) {
            request.getOrigin().credit().addWaitingCount(-1);
        }
    }

    /** Returns whether {@code request} no longer waits for admission. */
    private boolean retryExcessRequest(RoutedRequest request, long nowNanos) {
        if (!excessRequests.contains(request)) {
            return true;
        }
        request.recordWait(nowNanos);
        CallResult error = findDueError(request, nowNanos);
        if (error != null) {
            removeExcessRequest(request);
            deliverResult(request, error, nowNanos);
        }
        return error != null || (!request.isAwaitingCloseCheck() && tryAddRequest(request, nowNanos));
    }

    private boolean reserveExpectedReply(RoutedRequest request) {
        return request.reservation.reserveExpectedReply(routes.getShard(request.shardId).groupId);
    }

    /** Routes {@code request}, unless the router or the request's group is at its limit, or an ordered request lacks credit. */
    private boolean tryAddRequest(RoutedRequest request, long nowNanos) {
        boolean isWrite = request.isWrite;
        Group group = routes.findGroup(routes.getShard(request.shardId).groupId);
        request.isInSparseFlow = requests.isSparseFlow(request.flowId);
        int limit = settings.maxRequestCount() / (isWrite ? 1 : 2);
        // Without the reserve, new CALL requests would take each free entry before a waiting ordered one.
        limit += request.isInSparseFlow || request.isOrdered ? ConcurrencyLimit.computeReserve(limit) : 0;
        // Waiting writes do not count against the reads of a group, which other members answer.
        int groupRequestCount = group == null
                ? 0
                : isWrite ? group.requestCount - (request.isInSparseFlow ? group.readCount : 0) : group.readCount;
        if (request.isReserved) {
            // Admitted transactions bound these requests.
            limit = RequestTable.MAX_CAPACITY;
            groupRequestCount = 0;
        }
        if (requests.getSize() >= limit || groupRequestCount >= limit / GROUP_LIMIT_DIVISOR) {
            return false;
        } else if (groupRequestCount >= MAX_PIPELINED_GROUP_REQUEST_COUNT
                && !request.isInSparseFlow
                && request.reservation.isPipelined()) {
            return false;
        } else if (request.isOrdered && !reserveExpectedReply(request)) {
            return false;
        }
        removeExcessRequest(request);
        requests.addRequest(request);
        if (request.isInSparseFlow && TrafficClass.INTERACTIVE.includesFlow(request.flowId)) {
            requestsSinceSparseRequest = 0;
        } else if (hasSparseTraffic()) {
            requestsSinceSparseRequest++;
        }
        if (group != null) {

            request.admittingGroup = group;
            if (group.submittedCount++ == 0) {
                deferredRequests.prepareFailoverQueue(group);
            }
            group.requestCount++;
            group.readCount += isWrite ? 0 : 1;
        }
        request.countInDelayLimit(1);
        if (request.expectedReplyBytes >= AdmissionLimits.BULK_BYTES) {
            deferredRequests.bulkReads.addRead(request, nowNanos);
        } else {
            routeRequest(request, nowNanos);
        }
        return true;
    }

    /** Counts the error of a request that was not submitted. */
    public void countError(Status status) {
        metrics.countError(status);
    }

    public boolean hasSparseTraffic() {
        return requestsSinceSparseRequest < AdmissionLimits.MAX_QUEUE_LENGTH;
    }

    void routeRequest(RoutedRequest request, long nowNanos) {
        if (endIfDue(request, nowNanos)) {
            return;
        }
        if (nowNanos - request.shardRequest.clientDeadlineNanos() >= 0) {
            completeRequest(
                    request,
                    request.isOutcomeUnknown ? RequestErrors.ABANDONED_AFTER_SEND : RequestErrors.ABANDONED,
                    nowNanos);
            return;
        }
        if (withholdAfterStall(request, nowNanos) || withholdBehindUnresolvedWrite(request, nowNanos)) {
            return;
        }
        if (!followSplits(request)) {
            completeRequest(request, CallResult.SPLIT, nowNanos);
            return;
        }
        if (!reserveExpectedReply(request)) {
            handleMissingCredit(request, nowNanos);
            return;
        }
        Shard shard = routes.getShard(request.shardId);
        if (shard.isRouteAbandoned()) {
            request.delayReason = "the coordinators' route is from before a forced recovery";
            deferredRequests.holdRequest(request, nowNanos);
            return;
        }
        Group group = routes.findGroup(shard.groupId);
        if (group == null) {
            request.delayReason = "the shard's group has no known primary";
            prober.probeGroup(request, nowNanos);
            deferredRequests.holdRequest(request, nowNanos);
            return;
        }
        if (request.generation != shard.generation
                || request.term != group.route.term()
                || request.roleVersion != group.route.roleVersion()) {
            request.generation = shard.generation;
            request.term = group.route.term();
            request.roleVersion = group.route.roleVersion();
            request.failedRoles = 0;
            request.backoffNanos = 0;
        }
        if (request.isBlockedByFailover(shard, group, nowNanos)) {
            request.delayReason = "the primary is unreachable";
            deferredRequests.awaitFailover(request, group, nowNanos);
            return;
        }
        Node node =
                request.isWrite ? group.getNode(Role.PRIMARY) : placement.selectNode(request, shard, group, nowNanos);
        if (node != null && !node.peer.isWritable() && request.isLarge()) {
            request.delayReason = "the connection to the storage node is congested";
            deferredRequests.holdRequest(request, nowNanos);
        } else if (node != null && request.isWrite && request.exceedsWriteLimit(node)) {
            request.delayReason = "the primary is overloaded";
            deferredRequests.pendingWrites.addWrite(request, node);
        } else if (node != null && node.health != Node.Health.DISCONNECTED) {
            sendUnlessCloseIsHidden(request, node, nowNanos);
        } else if (!request.isWrite
                && group.readCount >= Math.min(MIN_SHEDDING_REQUEST_COUNT, settings.maxReadsPerNode())
                && placement.isOverloaded(group, nowNanos)) {
            request.delayReason = "the replicas are overloaded";
            shedRequest(request, RequestErrors.GROUP_OVERLOADED, nowNanos);
        } else {
            if (request.sendCount == 0) {
                request.delayReason = request.isWrite ? "the primary is unreachable" : "no replica is available";
            }
            prober.probeGroup(request, nowNanos);
            deferredRequests.holdRequest(request, nowNanos);
        }
    }

    /**
     * Ends a plain write that has waited through a stall of this router or of a node, if its client has left: that client
     * may have written a newer value since. Returns whether the request was ended or is held for that decision.
     */
    private boolean withholdAfterStall(RoutedRequest request, long nowNanos) {
        RequestOrigin origin = request.shardRequest.origin();
        if (origin == null || !origin.isPlainWrite()) {
            return false;
        }
        request.recordWait(nowNanos);
        Decision decision = origin.stallObserver().checkWrite(origin.inputOffset());
        if (decision == Decision.REFUSE) {
            completeRequest(request, RequestErrors.createCloseError(request), nowNanos);
        } else if (decision == Decision.WAIT) {
            deferredRequests.holdRequest(request, nowNanos);
        }
        return decision != Decision.RUN;
    }

    private void sendUnlessCloseIsHidden(RoutedRequest request, Node node, long nowNanos) {
        Decision decision = request.checkHiddenClose();
        if (decision == Decision.RUN) {
            sendRequest(request, node, nowNanos);
            return;
        }
        request.delayReason = "the router has no memory to read the connection's input after a stall";
        if (decision == Decision.REFUSE) {
            completeRequest(request, RequestErrors.createInputLimitError(request), nowNanos);
        } else if (request.isOrdered) {
            // The check may wait for the memory of another connection, which needs this request's share of the group.
            removeRequest(request);
            awaitAdmission(request);
        } else {
            deferredRequests.holdRequest(request, nowNanos);
        }
    }

    /** Returns whether the request was ended or is held. Only a request with a deadline waits, because the write may stay unresolved. */
    private boolean withholdBehindUnresolvedWrite(RoutedRequest request, long nowNanos) {
        boolean isBlocked = request.isOrdered && request.getSlotFence().isBlocked();
        if (isBlocked && settings.hasOrderedTimeout()) {
            request.delayReason = "the outcome of an earlier write on its slot is unknown";
            deferredRequests.holdRequest(request, nowNanos);
        } else if (isBlocked) {
            completeRequest(request, CallResult.BEHIND_UNRESOLVED_WRITE, nowNanos);
        }
        return isBlocked;
    }

    /** Ends a request that meets an overload with {@code error}. An ordered one waits instead, which slows its client down. */
    void shedRequest(RoutedRequest request, CallResult error, long nowNanos) {
        if (request.isOrdered) {
            deferredRequests.holdRequest(request, nowNanos);
        } else {
            completeRequest(request, error, nowNanos);
        }
    }

    /**
     * Returns whether a node has refused {@code request} after a wait behind a few slow commands, which is no overload. That wait
     * bounds the number of sends. A late or large write would risk an unknown outcome.
     */
    boolean shouldResendAfterWait(RoutedRequest request, Group group, long nowNanos) {
        return nowNanos - request.sendNanos >= AdmissionLimits.MAX_BURST_NANOS
                && group.requestCount < MIN_SHEDDING_REQUEST_COUNT
                && !(request.isWrite && (request.isLarge() || request.isPastHalfOfTimeout(nowNanos)));
    }

    /** Returns false if the request's shard was split, and its command may now span shards. A write keeps its request ID. */
    private boolean followSplits(RoutedRequest request) {
        PoolTable pools = routes.getPools();
        if (pools.isLeaf(request.shardId)) {
            return true;
        }
        DataCommand command = request.shardRequest.command();
        if (command.hasSingleSlot()) {
            request.changeShard(pools.findLeafId(ShardIds.getRootId(request.shardId), command.slot()));
        }
        return command.hasSingleSlot();
    }

    /** Routes a request for which a window has room. */
    private void admitRequest(RoutedRequest request, long nowNanos) {
        if (!shedIfLate(request, nowNanos)) {
            routeRequest(request, nowNanos);
        }
    }

    /** Refuses a request that has waited for a window for too long, unless it has to learn its outcome or is ordered. */
    boolean shedIfLate(RoutedRequest request, long nowNanos) {
        boolean isShed = request.isPastHalfOfTimeout(nowNanos) && !request.isOutcomeUnknown && !request.isOrdered;
        if (isShed) {
            completeRequest(
                    request,
                    request.isWrite ? RequestErrors.GROUP_OVERLOADED : RequestErrors.ROUTER_OVERLOADED,
                    nowNanos);
        }
        return isShed;
    }

    /** Returns for how long a node may start {@code request}, so that its answer arrives while this router still waits for it. */
    private int computeTimeoutMillis(RoutedRequest request, long nowNanos) {
        long waitNanos = Math.min(
                request.deadlineNanos - nowNanos,
                request.isWrite
                        ? Math.max(settings.getRequestTimeoutNanos(), AdmissionLimits.REQUEST_TIMEOUT_NANOS)
                        : AdmissionLimits.READ_RESEND_NANOS);
        long answerNanos = Math.min(waitNanos / 2, ANSWER_TIME_NANOS);
        return Math.clamp(
                TimeUnit.NANOSECONDS.toMillis(
                        Math.min(waitNanos - answerNanos, request.shardRequest.clientDeadlineNanos() - nowNanos)),
                1,
                Integer.MAX_VALUE);
    }

    private void sendRequest(RoutedRequest request, Node node, long nowNanos) {
        request.recordSend(node, nowNanos);
        metrics.recordSend(request);
        ShardRequest shardRequest = request.shardRequest;
        node.peer.sendMessage(new DataRequest(
                requests.assignCallId(request),
                routes.getClusterId(),
                request.shardId,
                request.generation,
                request.term,
                FoldedSequences.encodeForNode(shardRequest.tokenSequence()),
                shardRequest.isFresh()
                        || (request.isFreshRead
                                && (request.shardId != shardRequest.shardId()
                                        || FoldedSequences.isFolded(shardRequest.tokenSequence()))),
                request.requestId,
                shardRequest.command().arguments(),
                // The floor of a split shard may be a sequence of another child. The fresh read covers it.
                request.shardId == shardRequest.shardId() ? shardRequest.floorSequence() : NO_SEQUENCE,
                request.isWrite ? requestIds.getTimeMillis(nowNanos) : 0,
                request.needsStallCheck(),
                request.flowId,
                computeTimeoutMillis(request, nowNanos),
                request.isWrite ? 0 : Math.clamp(settings.requestTimeoutMillis(), 1, Integer.MAX_VALUE),
                computeWatchAgeMillis(shardRequest, nowNanos),
                computeWaitedMillis(request, nowNanos),
                request.isWrite ? requestIds.getClockStepMillis() : 0,
                request.isWrite && requestIds.isClockConfirmed(),
                samples.assignReadId(request)));
    }

    private static long computeWaitedMillis(RoutedRequest request, long nowNanos) {
        if (!request.shouldReportWait()) {
            return 0;
        }
        RequestOrigin origin = request.getOrigin();
        boolean hasStalled = origin.stallObserver().hasWaitedThroughStall(origin.inputOffset());
        return TimeUnit.NANOSECONDS.toMillis(
                hasStalled ? StallDetector.MIN_STALL_NANOS : nowNanos - request.startNanos);
    }

    private static long computeWatchAgeMillis(ShardRequest shardRequest, long nowNanos) {
        RequestOrigin origin = shardRequest.origin();
        return origin == null || origin.watchStartNanos().isEmpty()
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(
                                nowNanos - origin.watchStartNanos().getAsLong())
                        + 1;
    }

    /** Ends a request that must not wait any longer, in any state, and returns whether it did. */
    boolean endIfDue(RoutedRequest request, long nowNanos) {
        CallResult error = findDueError(request, nowNanos);
        if (error == null) {
            return false;
        }
        Node node = request.findNode();
        if (node != null) {
            node.recordLatency(request.isWrite, nowNanos - request.sendNanos, false, nowNanos);
        }
        completeRequest(request, error, nowNanos);
        return true;
    }

    private @Nullable CallResult findDueError(RoutedRequest request, long nowNanos) {
        RequestOrigin origin = request.shardRequest.origin();
        if (isDeadlineNear(request.deadlineNanos, nowNanos)) {
            return RequestErrors.createDeadlineError(request, settings);
        } else if (origin != null && origin.stallObserver().isAbandoned(request.startNanos)) {
            return RequestErrors.createCloseError(request);
        }
        if (request.isUnsentCallDecision() && outages.shouldEndRequest(request, nowNanos)) {
            // After a send, the participants' keys would stay locked until the home returns.
            return RequestErrors.createHomeOutageError(request);
        }
        return request.isOrdered && outages.shouldEndRequest(request, nowNanos)
                ? RequestErrors.createOutageError(request)
                : null;
    }

    void completeRequest(RoutedRequest request, CallResult result, long nowNanos) {
        removeRequest(request);
        request.transitionTo(State.COMPLETED);
        deliverResult(request, result, nowNanos);
    }

    private void removeRequest(RoutedRequest request) {
        request.isOutcomeUnknown = request.mayBeApplied();
        request.stopWaiting();
        if (request.reservation.hasGroupBytes() && !excessRequests.isEmpty()) {
            excessRetryTask.deferRun();
        }
        request.reservation.releaseCredit();
        deferredRequests.bulkReads.handleCompletion(request);
        requests.removeRequest(request);
        if (request.admittingGroup != null) {
            request.admittingGroup.requestCount--;
            request.admittingGroup.readCount -= request.isWrite ? 0 : 1;
        }
        request.countInDelayLimit(-1);
        overloadQueue.scheduleRelease();
    }

    private void deliverResult(RoutedRequest request, CallResult result, long nowNanos) {
        if (request.isOrdered && result.status() == Status.TIMEOUT && request.mayBeApplied()) {
            new WriteResolver(environment, settings, this, request).startResolution();
        }
        boolean isVote = request.isWrite && !request.hasEffect && result.status() == Status.EXECUTED;
        if (request.shardRequest.origin() != null && !isVote) {
            metrics.recordResult(request.isWrite, result.status(), nowNanos - request.startNanos);
        }
        recorder.recordResult(request, result, nowNanos);
        samples.recordResult(request, result);
        countUnencodedSends(request, result);
        List<RoutedRequest> duplicates = duplicateCalls.removeOriginal(request);
        request.callback.accept(result);
        for (int index = 0; index < duplicates.size(); index++) {
            continueDuplicate(duplicates.get(index), request, result, nowNanos);
        }
    }

    /**
     * A send that has not been answered may still wait to be encoded, and retains the command. So the command stays counted until the
     * serial worker thread has run its earlier tasks.
     */
    private void countUnencodedSends(RoutedRequest request, CallResult result) {
        RequestOrigin origin = request.shardRequest.origin();
        DataCommand command = request.shardRequest.command();
        int answeredCount = result.status() == Status.EXECUTED || result.status() == Status.DUPLICATE ? 1 : 0;
        if (origin != null
                && request.sendCount > answeredCount
                && command.arguments().length > AdmissionLimits.MAX_INLINE_ARGUMENT_COUNT) {
            CreditAccount account = origin.credit().getAccount();
            long commandBytes = command.estimateHeapBytes();
            account.addDetachedBytes(commandBytes);
            environment.runBlocking(WorkerLane.CODEC, () -> commandBytes, account::releaseDetachedBytes);
        }
    }

    private void continueDuplicate(
            RoutedRequest duplicate, RoutedRequest original, CallResult originalResult, long nowNanos) {
        CallResult result = DuplicateCalls.deriveResult(duplicate, original, originalResult);
        boolean hasCredit = result != null && duplicate.reservation.reserveReply(result.reply().length);
        duplicate.reservation.releaseCredit();
        if (result != null && hasCredit) {
            deliverResult(duplicate, result, nowNanos);
        } else if (!duplicateCalls.tryJoinOriginal(duplicate)) {
            duplicateCalls.registerOriginal(duplicate);
            startRequest(duplicate, nowNanos);
        }
    }

    /** Returns whether the next timeout check would come after the deadline. */
    public boolean isDeadlineNear(long deadlineNanos, long nowNanos) {
        long marginNanos =
                Math.min(TIMEOUT_CHECK_INTERVAL_NANOS, MILLISECONDS.toNanos(settings.requestTimeoutMillis()) / 4);
        return deadlineNanos - nowNanos <= marginNanos;
    }
}
