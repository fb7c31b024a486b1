package io.shardgate.transport;

import io.netty.util.concurrent.EventExecutor;
import io.shardgate.core.message.DataMessage.RoutingHints;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Holds a router's small requests to storage nodes until the next tick. Below saturation, most CPU time goes to waking threads,
 * and a batch that leaves together shares the wake-ups of every later hop and one log sync. Ticks are multiples of the interval on
 * the wall clock, so the batches of all event loops and routers reach a node together. Replies are never held.
 */
final class RequestBatcher {
    private final EventExecutor eventLoop;
    private final BatchingPolicy policy = new BatchingPolicy();
    private final ArrayDeque<Connection> heldConnections = new ArrayDeque<>();
    private final Runnable tickTask = this::handleTick;

    /** The requests of the current iteration of the event loop. */
    private int newCount;

    private int newWriteCount;
    private int heldCount;
    private int unansweredCount;
    private long tickNumber;
    private boolean isTickScheduled;
    private boolean isReleaseDue;

    RequestBatcher(EventExecutor eventLoop) {
        this.eventLoop = eventLoop;
    }

    void setIntervalNanos(long intervalNanos) {
        policy.setMaxIntervalNanos(intervalNanos);
    }

    /** Returns the number of the tick at which a new request will leave, or 0 if it will not be held. */
    long openBatch() {
        if (!policy.isBatching()) {
            return 0;
        } else if (!isTickScheduled) {
            scheduleTick();
        }
        return tickNumber;
    }

    /** Calls {@link Connection#releaseRequests} when the batch leaves. */
    void addConnection(Connection connection) {
        heldConnections.add(connection);
    }

    void countRequest(boolean isWrite) {
        newWriteCount += isWrite ? 1 : 0;
        newCount++;
    }

    /** The retry of a refused request is not held, because it has waited once, and its delay would extend a move's freeze. */
    void countResponse(boolean isRefusal, RoutingHints hints) {
        unansweredCount = Math.max(unansweredCount - 1, 0);
        isReleaseDue |= isRefusal;
        if (hints.moveTargetGroupId() >= 0) {
            policy.recordMovingShard();
        }
    }

    /** Returns whether only new requests can arrive before the next tick, so that the loop need not wake up for its sockets. */
    boolean canSkipPolling() {
        return isTickScheduled && unansweredCount == 0 && policy.isBatching();
    }

    /** Releases the held requests if they are due. The event loop calls it before it flushes its connections. */
    void endIteration() {
        if (newCount > 0) {
            policy.recordRequests(newCount, newWriteCount, System.currentTimeMillis());
        }
        heldCount += newCount;
        newCount = 0;
        newWriteCount = 0;
        if (heldCount > 0) {
            openBatch();
        }
        if (isReleaseDue || !policy.isBatching() || heldCount >= BatchingPolicy.FULL_BATCH_COUNT) {
            isReleaseDue = false;
            // Requests that were lost with a connection count only until the next measurement without batching.
            unansweredCount = policy.isBatching() ? unansweredCount + heldCount : 0;
            heldCount = 0;
            while (!heldConnections.isEmpty()) {
                heldConnections.remove().releaseRequests();
            }
        }
    }

    private void scheduleTick() {
        isTickScheduled = true;
        long intervalNanos = policy.getIntervalNanos();
        long wallNanos = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
        tickNumber = wallNanos / intervalNanos + 1;
        var _ = eventLoop.schedule(tickTask, tickNumber * intervalNanos - wallNanos, TimeUnit.NANOSECONDS);
    }

    private void handleTick() {
        isTickScheduled = false;
        isReleaseDue = true;
    }
}
