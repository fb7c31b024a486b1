package io.shardgate.core.clock;

import static io.shardgate.core.clock.StartTimeEstimator.MAX_SKEW_MILLIS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardgate.core.topology.ClockReading;
import org.jspecify.annotations.Nullable;

/**
 * The clock of a follower, without the readings that have waited in a connection, as they do while the primary is paused. A reading is dated
 * by its arrival, so a delay makes it look behind. A clock that really is behind stays so in every later reading, and a backlog does not.
 */
final class FollowerClock {
    /** Covers the rounding of the readings, slewing and ordinary jitter. */
    static final long MAX_JITTER_MILLIS = 20;

    /** A reading that is behind is accepted after others were, for this long. */
    private static final long CONFIRMATION_NANOS = MILLISECONDS.toNanos(500);

    /** A longer gap between two readings may be a pause, which confirms nothing. */
    private static final long MAX_COUNTED_GAP_NANOS = CONFIRMATION_NANOS / 5;

    /** Two monotonic clocks drift apart by at most one millisecond in this time, which is the limit of NTP's rate. */
    private static final long NANOS_PER_DRIFT_MILLI = MILLISECONDS.toNanos(2_000);

    private record Arrival(ClockReading reading, long arrivalNanos) {
        long getOffsetMillis() {
            return reading.timeMillis() - NANOSECONDS.toMillis(arrivalNanos);
        }
    }

    private final RemoteClock acceptedClock = new RemoteClock();
    private long acceptedOffsetMillis = Long.MIN_VALUE;

    /** The least delayed of the readings since the last accepted one. */
    private @Nullable Arrival candidate;

    /** An upper bound of the follower's clock minus monotonic time. */
    private long maxOffsetMillis = Long.MIN_VALUE;

    /** The bound may include a stall of its probe, which no later probe has ruled out. */
    private boolean isBoundProvisional;

    private long provisionalSinceNanos;
    private long lastProbeNanos;
    private long behindNanos;
    private long lastArrivalNanos;

    void recordReading(ClockReading reading, long nowNanos) {
        Arrival arrival = new Arrival(reading, nowNanos);
        behindNanos += Math.min(nowNanos - lastArrivalNanos, MAX_COUNTED_GAP_NANOS);
        lastArrivalNanos = nowNanos;
        if (candidate == null || arrival.getOffsetMillis() + MAX_JITTER_MILLIS >= candidate.getOffsetMillis()) {
            candidate = arrival;
        }
        if (candidate.getOffsetMillis() + MAX_JITTER_MILLIS >= acceptedOffsetMillis
                || behindNanos >= CONFIRMATION_NANOS) {
            acceptedClock.recordReading(candidate.reading, candidate.arrivalNanos);
            acceptedOffsetMillis = candidate.getOffsetMillis();
            candidate = null;
            behindNanos = 0;
        }
    }

    /**
     * The follower took {@code reading} after {@code probeNanos}, however long either message was delayed. An earlier, tighter bound stays
     * unless the clock has passed it, so a delayed probe extends no deadline. A new bound from a long round trip is provisional, until a probe
     * that is sent after its arrival does not tighten it.
     */
    void recordProbeReply(ClockReading reading, long probeNanos, long nowNanos) {
        long probedOffsetMillis = reading.timeMillis() - NANOSECONDS.toMillis(probeNanos);
        long formerOffsetMillis =
                maxOffsetMillis + Math.ceilDiv(Math.max(0, probeNanos - lastProbeNanos), NANOS_PER_DRIFT_MILLI);
        boolean isFormerValid = formerOffsetMillis >= new Arrival(reading, nowNanos).getOffsetMillis();
        if (nowNanos - probeNanos <= MILLISECONDS.toNanos(MAX_SKEW_MILLIS)) {
            isBoundProvisional = false;
        } else if (!isFormerValid
                || (isBoundProvisional && probedOffsetMillis + MAX_SKEW_MILLIS < formerOffsetMillis)) {
            isBoundProvisional = true;
            provisionalSinceNanos = nowNanos;
        } else if (probeNanos - provisionalSinceNanos >= 0) {
            isBoundProvisional = false;
        }
        maxOffsetMillis = isFormerValid ? Math.min(formerOffsetMillis, probedOffsetMillis) : probedOffsetMillis;
        lastProbeNanos = probeNanos;
    }

    boolean isBoundProvisional() {
        return isBoundProvisional;
    }

    /** Returns an upper bound of the clock, or {@code Long.MIN_VALUE} before the first reply to a probe. */
    long computeMaxMillis(long nowNanos) {
        return maxOffsetMillis == Long.MIN_VALUE ? Long.MIN_VALUE : maxOffsetMillis + NANOSECONDS.toMillis(nowNanos);
    }

    /** Returns null if no recent reading was accepted. */
    @Nullable
    ClockReading findReading(long nowNanos) {
        return acceptedClock.findReading(nowNanos);
    }
}
