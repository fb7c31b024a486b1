package io.shardgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Keeps one kind of probe of a group in proportion to the router's new calls for that group. A rate for each router, or for
 * each waiting call, multiplies the load of a slow group by the number of routers, and keeps it slow; see journal/fleet.md.
 *
 * <p>The coordinator pushes every new route, so a rare probe delays only a router that cannot reach it.
 */
public final class ProbeLimit {
    private static final int CALLS_PER_PROBE = 16;
    private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(1_000);

    private final long minIntervalNanos;
    private long lastProbeNanos;
    private long lastSubmittedCount;

    public ProbeLimit(long minIntervalMillis, long nowNanos) {
        minIntervalNanos = MILLISECONDS.toNanos(minIntervalMillis);
        lastProbeNanos = nowNanos - MAX_INTERVAL_NANOS;
    }

    /** Returns whether a probe is due, and counts it if so. {@code submittedCount} is the total of the group's calls. */
    public boolean tryAcquireProbe(long submittedCount, long nowNanos) {
        boolean hasNewCalls = submittedCount - lastSubmittedCount >= CALLS_PER_PROBE;
        if (nowNanos - lastProbeNanos < (hasNewCalls ? minIntervalNanos : MAX_INTERVAL_NANOS)) {
            return false;
        }
        lastProbeNanos = nowNanos;
        lastSubmittedCount = submittedCount;
        return true;
    }
}
