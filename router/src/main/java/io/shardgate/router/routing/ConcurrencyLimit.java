package io.shardgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Adapts the limit of unanswered reads, or writes, on one node to that node's queue. A fixed limit cannot do so, because
 * the queue is the sum over an unknown number of routers.
 *
 * <p>As in CoDel, the signal is the minimum latency in a window. A pause or one large request raises some latencies; only
 * a persistent queue raises all of them. The limit is then what the node answers within the allowed delay. A
 * node that sheds its own queue keeps latencies low, so its {@code OVERLOADED} refusal is the same signal.
 *
 * <p>A node that reports a saturated event loop gets a much shorter queue, down to one request of each router, because
 * its replication messages wait behind the requests of all routers; see journal/fleet.md.
 */
public final class ConcurrencyLimit {
    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);
    private static final long BUSY_LOOP_LATENCY_NANOS = MILLISECONDS.toNanos(40);
    private static final int BUSY_LOOP_PERCENT = 90;
    private static final int UNDERUSED_LOOP_PERCENT = 50;
    private static final int MIN_LIMIT = 128;
    static final int MAX_LIMIT = 1 << 18;

    private final long saturatedLatencyNanos;
    private final long maxDelayNanos;
    private int limit = MAX_LIMIT;
    private int answerCount;
    private boolean isOverloadReported;
    private long windowStartNanos;
    private long minLatencyNanos = Long.MAX_VALUE;

    /** {@code saturatedLatencyMillis} is the minimum latency above which the node's rate counts as its capacity. */
    public ConcurrencyLimit(long saturatedLatencyMillis, long maxDelayMillis) {
        saturatedLatencyNanos = MILLISECONDS.toNanos(saturatedLatencyMillis);
        maxDelayNanos = MILLISECONDS.toNanos(maxDelayMillis);
    }

    public int getLimit() {
        return limit;
    }

    /** Records an {@code OVERLOADED} refusal, which takes effect at the end of the window. */
    public void recordOverload(int pendingCount) {
        isOverloadReported |= pendingCount >= MIN_LIMIT / 2;
    }

    /** Records an answered, refused or abandoned request on a node that has {@code pendingCount} more from this router. */
    public void recordLatency(
            long latencyNanos, boolean isAnswered, int pendingCount, int utilizationPercent, long nowNanos) {
        if (minLatencyNanos == Long.MAX_VALUE) {
            windowStartNanos = nowNanos;
        }
        minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
        answerCount += isAnswered ? 1 : 0;
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            limit = computeLimit(pendingCount, utilizationPercent, elapsedNanos);
            minLatencyNanos = Long.MAX_VALUE;
            answerCount = 0;
            isOverloadReported = false;
        }
    }

    private int computeLimit(int pendingCount, int utilizationPercent, long elapsedNanos) {
        if (utilizationPercent >= BUSY_LOOP_PERCENT && minLatencyNanos > BUSY_LOOP_LATENCY_NANOS) {
            return Math.max(1, Math.min(limit, pendingCount) * 3 / 4);
        }
        long sustainableCount = answerCount * maxDelayNanos / elapsedNanos;
        boolean isQueued = isOverloadReported
                || (minLatencyNanos > saturatedLatencyNanos && pendingCount > Math.max(sustainableCount, MIN_LIMIT));
        // If hundreds of routers returned to MIN_LIMIT at once, they would overload the node again.
        int minLimit = utilizationPercent < UNDERUSED_LOOP_PERCENT ? MIN_LIMIT : Math.min(limit, MIN_LIMIT);
        return Math.clamp(isQueued ? sustainableCount : limit + (limit + 1L) / 2, minLimit, MAX_LIMIT);
    }
}
