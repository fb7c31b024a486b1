package io.shardgate.router.routing;

import static io.shardgate.protocol.admission.AdmissionLimits.MAX_NODE_DELAY_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits the unanswered reads, or writes, on one node. The node's own queue is the better place to wait, because it orders the
 * requests of all routers. So the limit applies only once that queue overflows.
 *
 * <p>An {@code OVERLOADED} refusal does not free its slot. Refusing costs nearly as much as a cached read, so hundreds of
 * routers that replaced each refused request would keep the node overloaded.
 *
 * <p>A node cannot see a queue in the network or behind its log. Therefore the limit is also what the node answers within
 * the allowed delay, once even the fastest answer takes half of that. That is longer than a round trip to another region.
 */
public final class ConcurrencyLimit {
    static final int MAX_LIMIT = 1 << 18;

    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);
    private static final int UNDERUSED_LOOP_PERCENT = 50;

    /** Only refusals by a busy event loop lower the limit further. */
    private static final int MIN_LIMIT = 128;

    private static final int GROWTH_DIVISOR = 4;
    private static final int RESERVE_DIVISOR = 4;

    private int limit = MAX_LIMIT;
    private int answerCount;
    private boolean isOverloadReported;
    private long windowStartNanos;
    private long minLatencyNanos = Long.MAX_VALUE;

    /** Returns how many requests of sparse flows are admitted although a batch job has reached {@code limit}. */
    public static int computeReserve(int limit) {
        return limit / RESERVE_DIVISOR;
    }

    public int getLimit() {
        return limit;
    }

    /** Records an {@code OVERLOADED} refusal by a node that has {@code pendingCount} more requests from this router. */
    public void recordOverload(int pendingCount, int utilizationPercent) {
        isOverloadReported = true;
        limit = Math.max(
                utilizationPercent < UNDERUSED_LOOP_PERCENT ? MIN_LIMIT : 1, Math.min(limit - 1, pendingCount));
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
        long sustainableCount = answerCount * MAX_NODE_DELAY_NANOS / elapsedNanos;
        boolean isQueued = minLatencyNanos > MAX_NODE_DELAY_NANOS / 2
                && pendingCount >= Math.min(limit, Math.max(sustainableCount, MIN_LIMIT));
        long grownLimit = isOverloadReported ? limit : limit + Math.ceilDiv(limit, GROWTH_DIVISOR);
        // If hundreds of routers returned to MIN_LIMIT at once, they would overload the node again.
        int minLimit = utilizationPercent < UNDERUSED_LOOP_PERCENT ? MIN_LIMIT : Math.min(limit, MIN_LIMIT);
        return Math.clamp(isQueued ? Math.min(sustainableCount, grownLimit) : grownLimit, minLimit, MAX_LIMIT);
    }
}
