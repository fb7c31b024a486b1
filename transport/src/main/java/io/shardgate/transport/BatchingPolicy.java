package io.shardgate.transport;

import java.util.concurrent.TimeUnit;

/**
 * Decides from the request rate whether a {@link RequestBatcher} holds requests. Clients that wait for each reply before they
 * send again would lose throughput, so the policy measures the rate without batching, and stops batching when the rate falls
 * below that. Each such stop doubles the time until the next attempt.
 */
final class BatchingPolicy {
    /** Below this rate, an event loop uses too little CPU time to justify any delay. */
    static final int MIN_REQUESTS_PER_SECOND = 500;

    /** A larger batch saves almost nothing more, and a loop that is this busy collects batches without waiting. */
    static final int FULL_BATCH_COUNT = 64;

    /** More writes, as on a hot shard, already form batches while they wait for the previous commit, so a delay saves nothing. */
    private static final double MAX_WRITE_SHARE = 1.0 / 3;

    /** With this many requests in a window, random arrivals rarely look like a slowdown. */
    private static final int MIN_WINDOW_REQUEST_COUNT = 512;

    private static final long MIN_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final double MAX_SLOWDOWN = 1.2;
    private static final int BATCHING_WINDOW_COUNT = 32;
    private static final int MAX_BACKOFF_WINDOW_COUNT = 128;

    private long intervalNanos;
    private boolean isBatching;
    private long windowStartNanos;
    private long windowRequestCount;
    private long windowWriteCount;

    /** The size and duration of the last window without batching. */
    private long baselineRequestCount;

    private long baselineNanos;
    private int remainingWindowCount;
    private int backoffWindowCount = 1;

    BatchingPolicy(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    /** An interval of 0 turns batching off. */
    void setIntervalNanos(long intervalNanos) {
        this.intervalNanos = intervalNanos;
        isBatching = false;
    }

    long getIntervalNanos() {
        return intervalNanos;
    }

    boolean isBatching() {
        return isBatching;
    }

    /** Marks one request of the next {@link #recordRequests} as a write. */
    void countWrite() {
        windowWriteCount++;
    }

    /** Counts new requests, and returns whether they ended a measurement window. */
    boolean recordRequests(int requestCount, long nowNanos) {
        windowRequestCount += requestCount;
        long windowNanos = nowNanos - windowStartNanos;
        if (isBatching && windowNanos > baselineNanos * MAX_SLOWDOWN) {
            isBatching = false;
            remainingWindowCount = backoffWindowCount;
            backoffWindowCount = Math.min(2 * backoffWindowCount, MAX_BACKOFF_WINDOW_COUNT);
        } else if (isBatching && windowRequestCount >= baselineRequestCount) {
            backoffWindowCount = Math.max(backoffWindowCount / 2, 1);
            isBatching = --remainingWindowCount > 0;
        } else if (!isBatching && windowRequestCount >= MIN_WINDOW_REQUEST_COUNT && windowNanos >= MIN_WINDOW_NANOS) {
            recordBaseline(windowNanos);
        } else {
            return false;
        }
        windowStartNanos = nowNanos;
        windowRequestCount = 0;
        windowWriteCount = 0;
        return true;
    }

    private void recordBaseline(long windowNanos) {
        baselineRequestCount = windowRequestCount;
        baselineNanos = windowNanos;
        remainingWindowCount = Math.max(remainingWindowCount - 1, 0);
        double requestsPerNano = (double) windowRequestCount / windowNanos;
        if (remainingWindowCount == 0
                && intervalNanos > 0
                && windowWriteCount <= MAX_WRITE_SHARE * windowRequestCount
                && requestsPerNano * 1e9 >= MIN_REQUESTS_PER_SECOND
                && requestsPerNano * intervalNanos < FULL_BATCH_COUNT) {
            isBatching = true;
            remainingWindowCount = BATCHING_WINDOW_COUNT;
        }
    }
}
