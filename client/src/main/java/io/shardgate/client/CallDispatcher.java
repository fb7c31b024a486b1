package io.shardgate.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.admission.ReplySizeEstimator;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One I/O thread's connections and calls. It sends each batch of calls to the router with the fewest pending calls, and
 * retries on another. Only {@link #submitCall} and {@link #failBlockedCalls} may be called from other threads.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Timers end with the event loop.
final class CallDispatcher {
    private static final long TIMER_INTERVAL_MILLIS = 50;
    private static final int MAX_BATCH_BYTES = 32 << 10;

    /** The application may submit calls as fast as this thread sends them, and its replies must still be read. */
    private static final int MAX_BATCHES_PER_SEND = 4;

    /** The expected replies of one timer interval's probes, which keeps those in flight within a connection's window. */
    private static final long MAX_PROBE_BYTES = AdmissionLimits.BULK_WINDOW_BYTES;

    private static final String CLOSED_ERROR = ShardgateException.CLOSED + " the client is closed";
    private static final String BULK_READ_ERROR =
            RetryPolicy.TRYAGAIN + " the client has more reads of large values than it and the cluster can complete";

    private static final String BACKLOG_ERROR =
            RetryPolicy.TRYAGAIN + " the client has more calls than it can send in time";

    /** Bounds all queues. */
    final AtomicInteger inFlightCount = new AtomicInteger();

    final EventLoop eventLoop;

    /** Tells the routers which connections belong to one client. */
    final String clientName;

    /** Decodes large replies and runs their callbacks. */
    private final Executor largeReplyExecutor;

    /** The calls whose large reply waits for {@link #largeReplyExecutor}. */
    private final Set<Call<?>> undecodedCalls = ConcurrentHashMap.newKeySet();

    private final ClientSettings settings;
    private final long minRemainingNanos;
    private final ClusterIdentity identity;
    private final RetryCounts retryCounts;
    private final Queue<Call<?>> submittedCalls = new ConcurrentLinkedQueue<>();
    private final Queue<Retry> delayedRetries =
            new PriorityBlockingQueue<>(1, Comparator.comparingLong(Retry::dueNanos));
    private final RetryBudget retryBudget = new RetryBudget(System.nanoTime());
    private final ReplySizeEstimator replySizes = new ReplySizeEstimator();
    private final BulkReadLimit bulkLimit = new BulkReadLimit(System.nanoTime());
    private final BulkReadQueue bulkReads;
    private final RefusedShardQueue refusedShardReads;
    private final AtomicBoolean isSendScheduled = new AtomicBoolean();
    private final AtomicBoolean isTimerStarted = new AtomicBoolean();
    private final Runnable sendTask = this::runSendTask;
    private final List<RouterConnection> connections = new CopyOnWriteArrayList<>();
    private final Queue<RouterConnection> unflushedConnections = new ArrayDeque<>();

    /** The routers without a connection, least recently tried first. */
    private final Queue<InetSocketAddress> unusedRouters;

    /** The last refusal of each unused router whose last connection refused every call. */
    private final Map<InetSocketAddress, Long> refusalNanosByRouter = new HashMap<>();

    private final @Nullable ShardAffinity affinity;
    private String lastConnectionError = "no connection attempt has ended";
    private int failedConnectionCount;
    private long nextConnectionNanos = System.nanoTime();
    private int nextConnectionIndex;
    private boolean isSending;
    private volatile boolean isClosed;

    /** While this thread fails late calls, new ones fail on their own threads. It could otherwise spend all its time on that. */
    private volatile boolean isShedding;

    private volatile long lastTimerNanos = System.nanoTime();

    private record Retry(
            long dueNanos, Call<?> call, @Nullable String refusalText) {}

    CallDispatcher(
            EventLoop eventLoop,
            Executor largeReplyExecutor,
            ClientSettings settings,
            ClusterIdentity identity,
            RetryCounts retryCounts,
            String clientName) {
        this.eventLoop = eventLoop;
        this.largeReplyExecutor = largeReplyExecutor;
        this.settings = settings;
        this.identity = identity;
        this.retryCounts = retryCounts;
        this.clientName = clientName;
        long timeoutNanos = settings.getCallTimeout().toNanos();
        minRemainingNanos = Math.min(timeoutNanos / 2, AdmissionLimits.MAX_BURST_NANOS);
        // A read that was sent at the very end of its timeout would use capacity, and still fail.
        long maxWaitNanos = timeoutNanos - timeoutNanos / 16;
        if (!settings.isRefusalRetried()) {
            maxWaitNanos = Math.min(maxWaitNanos, AdmissionLimits.MAX_QUEUE_WAIT_NANOS);
        }
        bulkReads = new BulkReadQueue(timeoutNanos, maxWaitNanos, settings.getMaxInFlightCount());
        refusedShardReads = new RefusedShardQueue(timeoutNanos - maxWaitNanos, settings.getMaxInFlightCount());
        List<InetSocketAddress> routers = new ArrayList<>(settings.getRouters());
        Collections.shuffle(routers);
        unusedRouters = new ArrayDeque<>(routers);
        affinity = settings.isShardAffinityEnabled() ? new ShardAffinity(settings) : null;
    }

    /** Opens the connections, on the first call only. Callable from any thread. */
    void startTimer() {
        if (!isTimerStarted.getAndSet(true)) {
            try {
                eventLoop.scheduleWithFixedDelay(this::runTimer, 0, TIMER_INTERVAL_MILLIS, MILLISECONDS);
            } catch (RejectedExecutionException e) {
                isClosed = true;
            }
        }
    }

    /** These have a limit of their own, so that a burst of logins cannot make a purchase fail. Callable from any thread. */
    int getWaitingBulkReadCount() {
        return Math.min(bulkReads.getSize(), settings.getMaxInFlightCount()) + refusedShardReads.getSize();
    }

    void submitCall(Call<?> call) {
        if (isClosed) {
            call.refuseCall(CLOSED_ERROR);
            return;
        } else if (isShedding) {
            call.refuseCall(BACKLOG_ERROR);
            return;
        }
        submittedCalls.add(call);
        if (!isSendScheduled.get() && isSendScheduled.compareAndSet(false, true)) {
            runOnEventLoop(sendTask);
        }
        if (isClosed && submittedCalls.remove(call)) {
            call.refuseCall(CLOSED_ERROR);
        }
    }

    /** Sends the retries that are due and the submitted calls, as far as connections accept them. */
    void sendCalls() {
        if (isSending) {
            return;
        }
        isSending = true;
        try {
            sendRetries(System.nanoTime());
            if (affinity == null) {
                sendSubmittedCalls();
            } else {
                sendCallsByShard();
            }
            if (!bulkReads.isEmpty()) {
                sendBulkReads(System.nanoTime());
            }
            scheduleRemainingCalls();
        } finally {
            isSending = false;
        }
    }

    void handleTopologyPush(@Nullable String pushName, RespReplyParser push) {
        if ("shard".equals(pushName)) {
            identity.learnShard(Math.toIntExact(push.readInteger()));
        } else if ("start".equals(pushName)) {
            identity.raiseStartSummary(push.readInteger());
        } else {
            identity.readPools(push);
        }
    }

    void handleHandshake(RouterConnection connection, RespReplyParser reply) {
        // The monitor keeps a new client from returning to its caller before it has the pools.
        synchronized (identity) {
            identity.checkRouter(connection.getAddress(), reply.readInteger(), reply.readInteger());
            identity.readPools(reply);
        }
        failedConnectionCount = 0;
    }

    void handleDisconnect(RouterConnection connection, boolean wasReady, String errorText) {
        connections.remove(connection);
        if (affinity != null) {
            affinity.removeConnection(connection);
        }
        unusedRouters.add(connection.getAddress());
        if (connection.isRefusing()) {
            refusalNanosByRouter.put(connection.getAddress(), connection.getLastRefusalNanos());
        }
        lastConnectionError = errorText;
        identity.recordConnectionError(connection.getAddress(), errorText);
        // Every router gets one prompt attempt before the backoff starts.
        if (!wasReady && ++failedConnectionCount >= settings.getRouters().size()) {
            nextConnectionNanos = System.nanoTime() + 2 * RetryPolicy.computeBackoffNanos(failedConnectionCount);
        }
    }

    /** Records the end of an attempt, with {@code replyBytes} 0 for an error. {@code refusalText} is a router's retryable error. */
    void recordAttemptEnd(Call<?> call, int replyBytes, @Nullable String refusalText) {
        if (replyBytes > 0) {
            retryBudget.recordAnswer();
            if (call.retryCount > 0) {
                retryBudget.refundRetry();
            }
            if (!call.isWrite()) {
                replySizes.recordReply(call.shape, replyBytes);
            }
        }
        if (call.bulkBytes > 0) {
            long nowNanos = System.nanoTime();
            bulkLimit.recordCompletion(call.bulkBytes, call.bulkSendNanos, replyBytes > 0, nowNanos);
            call.bulkBytes = 0;
            if (replyBytes > 0) {
                refusedShardReads.recordAnswer(call, read -> bulkReads.addRead(read, nowNanos));
            } else if (refusalText != null && nowNanos - call.bulkSendNanos >= AdmissionLimits.MAX_BURST_NANOS / 2) {
                refusedShardReads.recordRefusal(call, refusalText);
            }
        }
    }

    /** Passes the call to the thread that decodes large replies. Its attempt ends only then, which bounds that thread's queue. */
    void handleLargeReply(Call<?> call, long newSequence, byte[][] replyParts, int replyBytes) {
        undecodedCalls.add(call);
        Runnable completion = () -> {
            if (!call.isFinished) {
                call.completeLargeCall(newSequence, replyParts);
            }
            undecodedCalls.remove(call);
            runOnEventLoop(() -> {
                recordAttemptEnd(call, replyBytes, null);
                sendCalls();
            });
        };
        try {
            largeReplyExecutor.execute(completion);
        } catch (RejectedExecutionException clientClosed) {
            completion.run();
        }
    }

    /** Fails the overdue calls that wait for a blocked I/O thread. Callable from any thread. */
    void failBlockedCalls() {
        long nowNanos = System.nanoTime();
        String reason = TimeoutWatchdog.BLOCKED_REASON;
        undecodedCalls.forEach(call -> call.failIfOverdue(nowNanos, reason));
        if (nowNanos - lastTimerNanos > MILLISECONDS.toNanos(TimeoutWatchdog.INTERVAL_MILLIS)) {
            connections.forEach(connection -> connection.failOverdueCalls(nowNanos, reason));
            delayedRetries.iterator().forEachRemaining(retry -> retry.call.failIfOverdue(nowNanos, reason));
            bulkReads.visitReads(call -> call.failIfOverdue(nowNanos, reason));
            refusedShardReads.visitReads(call -> call.failIfOverdue(nowNanos, reason));
            submittedCalls.removeIf(call -> call.failIfOverdue(nowNanos, reason));
        }
    }

    void handleCallError(Call<?> call, String errorText, long newSequence) {
        String errorCode = ShardgateException.parseErrorCode(errorText);
        boolean hasNewRequestId = call.replaceRequestId(errorText);
        call.hasUnknownAttempt |= call.isWrite() && !hasNewRequestId && RetryPolicy.isOutcomeUnknown(errorCode, false);
        long backoffNanos = RetryPolicy.computeBackoffNanos(call.retryCount++);
        long dueNanos = System.nanoTime() + backoffNanos;
        if (isClosed) {
            call.failCall(CLOSED_ERROR);
        } else if ((hasNewRequestId
                        || RetryPolicy.isRetryable(errorCode, call.hasUnknownAttempt, settings.isRefusalRetried()))
                && dueNanos - call.deadlineNanos < 0) {
            retryCounts.countRetry(hasNewRequestId ? RetryPolicy.TRYAGAIN : errorCode);
            boolean isRefused = errorCode.equals(RetryPolicy.TRYAGAIN);
            if (!isRefused) {
                retryBudget.exemptRetry();
            }
            delayedRetries.add(new Retry(dueNanos, call, isRefused ? errorText : null));
            eventLoop.schedule(this::sendCalls, backoffNanos, NANOSECONDS);
        } else {
            call.failCall(errorText, newSequence);
        }
    }

    void closeConnections() {
        isClosed = true;
        connections.forEach(connection -> connection.disconnectRouter("the client is closed"));
        for (Retry retry = delayedRetries.poll(); retry != null; retry = delayedRetries.poll()) {
            retry.call.failCall(CLOSED_ERROR);
        }
        bulkReads.visitReads(call -> call.failCall(CLOSED_ERROR));
        refusedShardReads.visitReads(call -> call.failCall(CLOSED_ERROR));
        for (Call<?> call = submittedCalls.poll(); call != null; call = submittedCalls.poll()) {
            call.failCall(CLOSED_ERROR);
        }
    }

    private void runSendTask() {
        try {
            sendCalls();
        } finally {
            isSendScheduled.set(false);
        }
        scheduleRemainingCalls();
    }

    /** A timer runs after the sockets are read, whereas a chain of tasks would leave replies unread for up to a second. */
    private void scheduleRemainingCalls() {
        if (!submittedCalls.isEmpty() && canSendCall() && isSendScheduled.compareAndSet(false, true)) {
            eventLoop.schedule(sendTask, 0, NANOSECONDS);
        }
    }

    private void runOnEventLoop(Runnable task) {
        try {
            eventLoop.execute(task);
        } catch (RejectedExecutionException e) {
            isClosed = true;
        }
    }

    private void sendRetries(long nowNanos) {
        if (delayedRetries.isEmpty()) {
            return;
        }
        while (!delayedRetries.isEmpty() && nowNanos - delayedRetries.element().dueNanos >= 0) {
            RouterConnection connection = selectConnection(delayedRetries.element().call.lastConnection);
            if (connection == null || !retryBudget.tryAcquireRetry(nowNanos)) {
                break;
            }
            if (writeOrQueueCall(connection, delayedRetries.remove().call, nowNanos) >= MAX_BATCH_BYTES) {
                connection.flushOutput();
            }
        }
        connections.forEach(RouterConnection::flushOutput);
    }

    private void sendSubmittedCalls() {
        for (int batchCount = 0; batchCount < MAX_BATCHES_PER_SEND && !submittedCalls.isEmpty(); batchCount++) {
            RouterConnection connection = selectConnection(null);
            if (connection == null) {
                return;
            }
            long nowNanos = System.nanoTime();
            Call<?> call = pollTimelyCall(nowNanos);
            while (call != null && writeOrQueueCall(connection, call, nowNanos) < MAX_BATCH_BYTES) {
                call = pollTimelyCall(nowNanos);
            }
            connection.flushOutput();
        }
    }

    /** Fails the calls that have too little time left. A backlog would otherwise send each call just before its deadline. */
    private @Nullable Call<?> pollTimelyCall(long nowNanos) {
        Call<?> call = submittedCalls.poll();
        while (call != null
                && call.deadlineNanos - nowNanos < minRemainingNanos
                && inFlightCount.get() >= AdmissionLimits.MIN_SHEDDING_LENGTH) {
            isShedding = true;
            call.failCall(BACKLOG_ERROR);
            call = submittedCalls.poll();
        }
        if (isShedding) {
            isShedding = false;
        }
        return call;
    }

    private void sendCallsByShard() {
        int batchCount = 0;
        for (Call<?> next = submittedCalls.peek();
                next != null && batchCount < MAX_BATCHES_PER_SEND;
                next = submittedCalls.peek()) {
            RouterConnection connection = selectConnectionForCall(next);
            Call<?> call = connection == null ? null : submittedCalls.poll();
            if (connection == null || call == null) {
                break;
            }
            if (!unflushedConnections.contains(connection)) {
                unflushedConnections.add(connection);
            }
            if (writeOrQueueCall(connection, call, System.nanoTime()) >= MAX_BATCH_BYTES) {
                flushConnections();
                batchCount++;
            }
        }
        flushConnections();
    }

    /** Returns the number of bytes that {@code connection} has buffered, or 0 for a bulk read, which is queued instead. */
    private int writeOrQueueCall(RouterConnection connection, Call<?> call, long nowNanos) {
        if (!call.isWrite()) {
            call.shape = replySizes.getShape(call.getCommand());
            if (replySizes.estimateBytes(call.shape) >= AdmissionLimits.BULK_BYTES) {
                bulkReads.addRead(call, nowNanos);
                return 0;
            }
        }
        return connection.writeCall(call);
    }

    private void sendBulkReads(long nowNanos) {
        bulkReads.removeExpired(
                nowNanos, call -> call.failCall(canSendCall() ? BULK_READ_ERROR : formatUnavailableError()));
        while (bulkReads.hasDueRead(bulkLimit.hasSpareCapacity(nowNanos), nowNanos)
                && canSendCall()
                && bulkLimit.checkCapacity(nowNanos)) {
            Call<?> call = bulkReads.removeNext(nowNanos);
            if (!refusedShardReads.offerRead(call)) {
                sendBulkRead(call, replySizes.estimateBytes(call.shape), nowNanos);
            }
        }
    }

    /** A probe is probably refused again, so it counts as one byte in {@link #bulkLimit}. */
    private void sendProbes(long nowNanos) {
        refusedShardReads.failExpiredReads(nowNanos);
        for (long probeBytes = 0; probeBytes < MAX_PROBE_BYTES && canSendCall(); ) {
            Call<?> call = refusedShardReads.pollProbe(nowNanos);
            if (call == null) {
                return;
            }
            probeBytes += replySizes.estimateBytes(call.shape);
            sendBulkRead(call, 1, nowNanos);
        }
    }

    private void sendBulkRead(Call<?> call, int countedBytes, long nowNanos) {
        RouterConnection connection = Objects.requireNonNull(selectConnectionForCall(call));
        call.bulkBytes = countedBytes;
        call.bulkSendNanos = nowNanos;
        bulkLimit.recordSend(countedBytes, nowNanos);
        connection.writeCall(call);
        connection.flushOutput();
    }

    private boolean canSendCall() {
        return connections.stream().anyMatch(RouterConnection::canSendCall);
    }

    private @Nullable RouterConnection selectConnectionForCall(Call<?> call) {
        RouterConnection preferred =
                affinity == null || call.lastConnection != null ? null : affinity.findConnection(call.shardId);
        return preferred != null ? preferred : selectConnection(call.lastConnection);
    }

    private void flushConnections() {
        while (!unflushedConnections.isEmpty()) {
            unflushedConnections.remove().flushOutput();
        }
    }

    /** Returns {@code avoidedConnection} only if no other connection can send. Ties rotate. */
    private @Nullable RouterConnection selectConnection(@Nullable RouterConnection avoidedConnection) {
        RouterConnection bestConnection = null;
        long bestCost = Long.MAX_VALUE;
        int connectionCount = connections.size();
        nextConnectionIndex = nextConnectionIndex >= connectionCount - 1 ? 0 : nextConnectionIndex + 1;
        for (int offset = 0; offset < connectionCount && bestCost > 0; offset++) {
            RouterConnection connection = connections.get((nextConnectionIndex + offset) % connectionCount);
            long cost = connection.equals(avoidedConnection) || connection.isAvoided()
                    ? Integer.MAX_VALUE
                    : connection.getPendingCount();
            if (cost < bestCost && connection.canSendCall()) {
                bestConnection = connection;
                bestCost = cost;
            }
        }
        return bestConnection;
    }

    private void runTimer() {
        if (isClosed) {
            return;
        }
        long nowNanos = System.nanoTime();
        lastTimerNanos = nowNanos;
        for (RouterConnection connection : connections) {
            connection.checkTimeouts(nowNanos);
        }
        drainRefusingConnection();
        if (nowNanos - nextConnectionNanos >= 0) {
            openConnections();
        }
        sendCalls();
        sendProbes(nowNanos);
        failUnsentCalls(nowNanos);
    }

    /** Only one drains at a time, because during an outage of the cluster every router refuses. */
    private void drainRefusingConnection() {
        for (RouterConnection connection : connections) {
            if (connection.needsReplacement() && !unusedRouters.isEmpty() && !hasDrainingConnection()) {
                connection.startDrain();
                if (affinity != null) {
                    affinity.removeConnection(connection);
                }
            }
        }
    }

    private boolean hasDrainingConnection() {
        return connections.stream().anyMatch(RouterConnection::isDraining);
    }

    private void openConnections() {
        int missingCount = settings.getConnectionsPerThread() - connections.size() + (hasDrainingConnection() ? 1 : 0);
        for (int candidateCount = unusedRouters.size(); candidateCount > 0 && missingCount > 0; candidateCount--) {
            InetSocketAddress router = unusedRouters.remove();
            if (affinity != null && affinity.hasConnectionInPartitionOf(router)) {
                unusedRouters.add(router);
                continue;
            }
            missingCount--;
            RouterConnection connection = new RouterConnection(settings, router, this);
            Long refusalNanos = refusalNanosByRouter.remove(router);
            if (refusalNanos != null) {
                connection.inheritRefusals(refusalNanos);
            }
            connections.add(connection);
            if (affinity != null) {
                affinity.addConnection(connection);
            }
            connection.openConnection(eventLoop);
        }
    }

    /** A call stays queued until it has failed, so that the watchdog finds it if an earlier callback blocks. */
    private void failUnsentCalls(long nowNanos) {
        for (Retry retry : delayedRetries) {
            if (nowNanos - retry.call.deadlineNanos >= 0) {
                retry.call.failCall(retry.refusalText != null ? retry.refusalText : formatUnavailableError());
            }
        }
        delayedRetries.removeIf(retry -> retry.call.isFinished);
        // Submitted calls are in deadline order.
        for (Call<?> call = submittedCalls.peek();
                call != null && nowNanos - call.deadlineNanos >= 0;
                call = submittedCalls.peek()) {
            submittedCalls.remove(call);
            call.failCall(formatUnavailableError());
        }
    }

    private String formatUnavailableError() {
        return ShardgateException.UNAVAILABLE + " no router accepted the call within callTimeout="
                + settings.getCallTimeout().toMillis() + " ms; last connection error: " + lastConnectionError;
    }
}
