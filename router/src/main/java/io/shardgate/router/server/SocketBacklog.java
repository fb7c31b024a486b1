package io.shardgate.router.server;

/**
 * Bounds for how long the input that was read last may have waited in its socket. That input arrived after a read last emptied the socket,
 * and after the router had read all but one receive buffer of the preceding input.
 */
final class SocketBacklog {
    /** Above the largest receive buffer of Linux's default settings. */
    private static final long MAX_RECEIVE_BUFFER_BYTES = 8 << 20;

    private boolean isSocketEmpty = true;
    private long earliestArrivalNanos;
    private long markNanos;
    private long bytesSinceMark;

    /** {@code hasQueuedInput} is whether the router still holds input of earlier reads. */
    void recordRead(int byteCount, boolean hasEmptiedSocket, boolean hasQueuedInput, long nowNanos) {
        boolean isBacklogNew = isSocketEmpty && !hasQueuedInput;
        if (isBacklogNew || bytesSinceMark >= MAX_RECEIVE_BUFFER_BYTES) {
            earliestArrivalNanos = isBacklogNew ? nowNanos : markNanos;
            markNanos = nowNanos;
            bytesSinceMark = 0;
        }
        bytesSinceMark += byteCount;
        isSocketEmpty = hasEmptiedSocket;
    }

    boolean isSocketEmpty() {
        return isSocketEmpty;
    }

    long getEarliestArrivalNanos() {
        return earliestArrivalNanos;
    }
}
