package io.shardgate.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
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
    private static final String CLOSED_ERROR = ShardgateException.CLOSED + " the client is closed";

    /** Bounds all three queues. */
    final AtomicInteger inFlightCount = new AtomicInteger();

    final EventLoop eventLoop;

    /** Decodes large replies and runs their callbacks. */
    private final Executor largeReplyExecutor;

    /** The calls whose large reply waits for {@link #largeReplyExecutor}. */
    private final Set<Call<?>> undecodedCalls = ConcurrentHashMap.newKeySet();

    private final ClientSettings settings;
    private final ClusterIdentity identity;
    private final RetryCounts retryCounts;
    private final Queue<Call<?>> submittedCalls = new ConcurrentLinkedQueue<>();
    private final Queue<Retry> delayedRetries =
            new PriorityBlockingQueue<>(1, Comparator.comparingLong(Retry::dueNanos));
    private final RetryBudget retryBudget = new RetryBudget(System.nanoTime());
    private final AtomicBoolean isSendScheduled = new AtomicBoolean();
    private final AtomicBoolean isTimerStarted = new AtomicBoolean();
    private final Runnable sendTask = this::runSendTask;
    private final List<RouterConnection> connections = new CopyOnWriteArrayList<>();
    private final Queue<RouterConnection> unflushedConnections = new ArrayDeque<>();

    /** The routers without a connection, least recently tried first. */
    private final Queue<InetSocketAddress> unusedRouters;

    private final @Nullable ShardAffinity affinity;
    private String lastConnectionError = "no connection attempt has ended";
    private int failedConnectionCount;
    private long nextConnectionNanos = System.nanoTime();
    private int nextConnectionIndex;
    private boolean isSending;
    private volatile boolean isClosed;
    private volatile long lastTimerNanos = System.nanoTime();

    private record Retry(
            long dueNanos, Call<?> call, @Nullable String refusalText) {}

    CallDispatcher(
            EventLoop eventLoop,
            Executor largeReplyExecutor,
            ClientSettings settings,
            ClusterIdentity identity,
            RetryCounts retryCounts) {
        this.eventLoop = eventLoop;
        this.largeReplyExecutor = largeReplyExecutor;
        this.settings = settings;
        this.identity = identity;
        this.retryCounts = retryCounts;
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

    void submitCall(Call<?> call) {
        submittedCalls.add(call);
        if (!isClosed && !isSendScheduled.get() && isSendScheduled.compareAndSet(false, true)) {
            try {
                eventLoop.execute(sendTask);
            } catch (RejectedExecutionException e) {
                isClosed = true;
            }
        }
        if (isClosed) {
            failSubmittedCalls();
        }
    }

    /** Sends the retries that are due and the submitted calls, as far as connections accept them. */
    void sendCalls() {
        if (isSending) {
            return;
        }
        isSending = true;
        try {
            sendRetries();
            if (affinity == null) {
                sendSubmittedCalls();
            } else {
                sendCallsByShard(affinity);
            }
        } finally {
            isSending = false;
        }
    }

    void handleHandshake(RouterConnection connection, long clusterId, long shardCount) {
        identity.checkRouter(connection.getAddress(), clusterId, shardCount);
        failedConnectionCount = 0;
    }

    void handleDisconnect(RouterConnection connection, boolean wasReady, String errorText) {
        connections.remove(connection);
        if (affinity != null) {
            affinity.removeConnection(connection);
        }
        unusedRouters.add(connection.getAddress());
        lastConnectionError = errorText;
        identity.recordConnectionError(errorText);
        // Every router gets one prompt attempt before the backoff starts.
        if (!wasReady && ++failedConnectionCount >= settings.getRouters().size()) {
            nextConnectionNanos = System.nanoTime() + 2 * RetryPolicy.computeBackoffNanos(failedConnectionCount);
        }
    }

    void recordAnswer() {
        retryBudget.recordAnswer();
    }

    /** Passes the call to the thread that decodes large replies. */
    void handleLargeReply(Call<?> call, long newSequence, byte[][] replyParts) {
        undecodedCalls.add(call);
        Runnable completion = () -> {
            call.completeLargeCall(newSequence, replyParts);
            undecodedCalls.remove(call);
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
        String reason = "no result within the call timeout, while an I/O thread of the client was blocked";
        undecodedCalls.forEach(call -> call.failIfOverdue(nowNanos, reason));
        if (nowNanos - lastTimerNanos > MILLISECONDS.toNanos(TimeoutWatchdog.INTERVAL_MILLIS)) {
            connections.forEach(connection -> connection.failOverdueCalls(nowNanos, reason));
            delayedRetries.iterator().forEachRemaining(retry -> retry.call.failIfOverdue(nowNanos, reason));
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
        failSubmittedCalls();
    }

    private void failSubmittedCalls() {
        for (Call<?> call = submittedCalls.poll(); call != null; call = submittedCalls.poll()) {
            call.failCall(CLOSED_ERROR);
        }
    }

    private void runSendTask() {
        isSendScheduled.set(false);
        sendCalls();
    }

    private void sendRetries() {
        if (delayedRetries.isEmpty()) {
            return;
        }
        long nowNanos = System.nanoTime();
        while (!delayedRetries.isEmpty() && nowNanos - delayedRetries.element().dueNanos >= 0) {
            RouterConnection connection = selectConnection(delayedRetries.element().call.lastConnection);
            if (connection == null || !retryBudget.tryAcquireRetry(nowNanos)) {
                break;
            }
            if (connection.writeCall(delayedRetries.remove().call) >= MAX_BATCH_BYTES) {
                connection.flushOutput();
            }
        }
        connections.forEach(RouterConnection::flushOutput);
    }

    private void sendSubmittedCalls() {
        while (!submittedCalls.isEmpty()) {
            RouterConnection connection = selectConnection(null);
            if (connection == null) {
                return;
            }
            Call<?> call = submittedCalls.poll();
            while (call != null && connection.writeCall(call) < MAX_BATCH_BYTES) {
                call = submittedCalls.poll();
            }
            connection.flushOutput();
        }
    }

    private void sendCallsByShard(ShardAffinity shardAffinity) {
        for (Call<?> next = submittedCalls.peek(); next != null; next = submittedCalls.peek()) {
            RouterConnection preferred = shardAffinity.findConnection(next.shardId);
            RouterConnection connection = preferred != null ? preferred : selectConnection(null);
            Call<?> call = connection == null ? null : submittedCalls.poll();
            if (connection == null || call == null) {
                break;
            }
            if (!unflushedConnections.contains(connection)) {
                unflushedConnections.add(connection);
            }
            if (connection.writeCall(call) >= MAX_BATCH_BYTES) {
                flushConnections();
            }
        }
        flushConnections();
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
            long cost = connection.equals(avoidedConnection) ? Integer.MAX_VALUE : connection.getPendingCount();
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
            connection.checkTimeouts(nowNanos, settings.getRouterTimeout().toNanos());
        }
        if (nowNanos - nextConnectionNanos >= 0) {
            openConnections();
        }
        sendCalls();
        failUnsentCalls(nowNanos);
    }

    private void openConnections() {
        int missingCount = settings.getConnectionsPerThread() - connections.size();
        for (int candidateCount = unusedRouters.size(); candidateCount > 0 && missingCount > 0; candidateCount--) {
            InetSocketAddress router = unusedRouters.remove();
            if (affinity != null && affinity.hasConnectionInPartitionOf(router)) {
                unusedRouters.add(router);
                continue;
            }
            missingCount--;
            RouterConnection connection = new RouterConnection(settings, router, this);
            connections.add(connection);
            if (affinity != null) {
                affinity.addConnection(connection);
            }
            connection.openConnection(eventLoop);
        }
    }

    private void failUnsentCalls(long nowNanos) {
        List<Retry> expiredCalls = new ArrayList<>();
        delayedRetries.removeIf(retry -> nowNanos - retry.call.deadlineNanos >= 0 && expiredCalls.add(retry));
        // Submitted calls are in deadline order.
        for (Call<?> call = submittedCalls.peek();
                call != null && nowNanos - call.deadlineNanos >= 0;
                call = submittedCalls.peek()) {
            submittedCalls.remove(call);
            expiredCalls.add(new Retry(nowNanos, call, null));
        }
        for (Retry expired : expiredCalls) {
            expired.call.failCall(
                    expired.refusalText != null
                            ? expired.refusalText
                            : ShardgateException.UNAVAILABLE + " no router accepted the call within callTimeout="
                                    + settings.getCallTimeout().toMillis() + " ms; last connection error: "
                                    + lastConnectionError);
        }
    }
}
