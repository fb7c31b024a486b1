package io.shardgate.storage.request.stall;

import static io.shardgate.core.runtime.StallDetector.MIN_STALL_NANOS;
import static io.shardgate.protocol.admission.AdmissionLimits.REQUEST_TIMEOUT_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Detects the writes of one router connection that stalled between their send and their arrival: in the router's buffers, in
 * the network or in this node's socket. The two clocks need not agree, because only a change of their offset counts.
 */
final class TransitDelay {
    /** A router's clock is slewed by at most 1%. */
    private static final int DRIFT_DIVISOR = 64;

    /** Keeps a connection with rare writes sensitive. A larger drift is handled like a step of the clock. */
    private static final long MAX_DRIFT_NANOS = MILLISECONDS.toNanos(50);

    /** The lowest recent difference between a write's arrival time and its send time. */
    private long baseOffsetNanos;

    private long lastArrivalNanos;
    private long firstStalledArrivalNanos;
    private long firstArrivalNanos;
    private long lastDelayNanos;
    private boolean hasArrival;
    private boolean isStalled;

    /** Returns whether the write has taken the time of a stall longer than earlier ones. */
    boolean recordArrival(long routerTimeMillis, long nowNanos) {
        long offsetNanos = nowNanos - MILLISECONDS.toNanos(routerTimeMillis);
        long idleNanos = nowNanos - lastArrivalNanos;
        if (!isStalled || idleNanos > REQUEST_TIMEOUT_NANOS) {
            firstStalledArrivalNanos = nowNanos;
        }
        // An offset that the resent writes have too is a step of a clock, or a slower path.
        if (!hasArrival || nowNanos - firstStalledArrivalNanos >= MIN_STALL_NANOS) {
            baseOffsetNanos = offsetNanos;
        }
        baseOffsetNanos +=
                Math.min(offsetNanos - baseOffsetNanos, Math.clamp(idleNanos / DRIFT_DIVISOR, 0, MAX_DRIFT_NANOS));
        firstArrivalNanos = hasArrival ? firstArrivalNanos : nowNanos;
        hasArrival = true;
        lastArrivalNanos = nowNanos;
        lastDelayNanos = offsetNanos - baseOffsetNanos;
        isStalled = lastDelayNanos >= MIN_STALL_NANOS;
        return isStalled;
    }

    /** Returns the time of the first write, whose delay is unknown. */
    long getFirstArrivalNanos() {
        return firstArrivalNanos;
    }

    long getLastDelayNanos() {
        return lastDelayNanos;
    }
}
