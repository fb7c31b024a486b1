package io.shardgate.transport;

import io.netty.util.concurrent.EventExecutor;
import io.shardgate.core.message.DataMessage.RoutingHints;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Holds a router's small writes until the next tick, so that they share one commit. Ticks are multiples of the interval on the
 * wall clock, so the writes of all event loops and routers reach a primary together. Reads and replies are never held.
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
    private boolean isTickScheduled;
    private boolean isReleaseDue;

    RequestBatcher(EventExecutor eventLoop) {
        this.eventLoop = eventLoop;
    }

    void setIntervalNanos(long intervalNanos) {
        policy.setMaxIntervalNanos(intervalNanos);
    }

    boolean isBatching() {
        return policy.isBatching();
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
        isReleaseDue |= isRefusal;
        if (hints.moveTargetGroupId() >= 0) {
            policy.recordMovingShard();
        }
    }

    /** Releases the held requests if they are due. The event loop calls it before it flushes its connections. */
    void endIteration() {
        if (newCount > 0) {
            policy.recordRequests(newCount, newWriteCount, System.currentTimeMillis());
        }
        heldCount += newWriteCount;
        newCount = 0;
        newWriteCount = 0;
        if (isReleaseDue || !policy.isBatching() || heldCount >= BatchingPolicy.FULL_BATCH_COUNT) {
            isReleaseDue = false;
            heldCount = 0;
            while (!heldConnections.isEmpty()) {
                heldConnections.remove().releaseRequests();
            }
        } else if (!heldConnections.isEmpty() && !isTickScheduled) {
            scheduleTick();
        }
    }

    private void scheduleTick() {
        isTickScheduled = true;
        long intervalNanos = policy.getIntervalNanos();
        long wallNanos = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
        var _ = eventLoop.schedule(tickTask, intervalNanos - wallNanos % intervalNanos, TimeUnit.NANOSECONDS);
    }

    private void handleTick() {
        isTickScheduled = false;
        isReleaseDue = true;
    }
}
