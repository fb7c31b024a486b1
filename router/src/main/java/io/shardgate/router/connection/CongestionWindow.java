package io.shardgate.router.connection;

/**
 * Adapts the amount of one connection's unfinished requests to their latency. A fixed limit cannot keep a node's queue within
 * the request timeout, because that queue is the sum over an unknown number of connections and routers.
 */
final class CongestionWindow {
    /** A smaller request counts as this size. */
    private static final long MIN_REQUEST_BYTES = 2 << 10;

    private static final long MIN_LIMIT_BYTES = 16 * MIN_REQUEST_BYTES;
    private static final long MAX_LIMIT_BYTES = 1_024 * MIN_REQUEST_BYTES;

    private final long maxLatencyNanos;
    private long limitBytes = 64 * MIN_REQUEST_BYTES;
    private long usedBytes;

    CongestionWindow(long maxLatencyNanos) {
        this.maxLatencyNanos = maxLatencyNanos;
    }

    boolean hasCapacity() {
        return usedBytes < limitBytes;
    }

    /** Returns whether enough of the window is in use for a latency to tell something about its size. */
    boolean isUtilized() {
        return 2 * usedBytes >= limitBytes;
    }

    /** Adds {@code deltaCount} requests, or removes them if it is negative. */
    void addRequests(int deltaCount, long requestBytes) {
        usedBytes += deltaCount * Math.max(MIN_REQUEST_BYTES, requestBytes);
    }

    /** A fast request makes room for two further ones, and a slow one for none. */
    void recordLatency(long requestBytes, long latencyNanos) {
        long deltaBytes = Math.max(MIN_REQUEST_BYTES, requestBytes) * (latencyNanos <= maxLatencyNanos ? 1 : -1);
        limitBytes = Math.clamp(limitBytes + deltaBytes, MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
    }
}
