package io.shardgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.protocol.admission.AdmissionLimits;

/**
 * The time after which a member of one group that sends nothing loses its reads to the others. A short timeout hides a paused
 * follower, but triples the reads of a group whose members are all slow; see journal/fleet.md.
 *
 * <p>The two cases differ in which send is answered first. If it is the abandoned one, the timeout is long for as long as
 * the group's reads stay slow.
 */
public final class SilenceTimeout {
    public static final long SHORT_NANOS = MILLISECONDS.toNanos(100);
    public static final long LONG_NANOS = AdmissionLimits.READ_RESEND_NANOS;

    /** Spans several reads of a router that sends the group one read a second. */
    private static final long SLOW_PERIOD_NANOS = MILLISECONDS.toNanos(3_000);

    private long slowUntilNanos;

    public SilenceTimeout(long nowNanos) {
        slowUntilNanos = nowNanos;
    }

    public long getTimeoutNanos(long nowNanos) {
        return isGroupSlow(nowNanos) ? LONG_NANOS : SHORT_NANOS;
    }

    /** Records the first answer to a read. {@code isAbandonedSend} is true if the router had stopped waiting for it. */
    public void recordAnswer(long latencyNanos, boolean isAbandonedSend, long nowNanos) {
        if (latencyNanos >= SHORT_NANOS && (isAbandonedSend || isGroupSlow(nowNanos))) {
            slowUntilNanos = nowNanos + SLOW_PERIOD_NANOS;
        }
    }

    private boolean isGroupSlow(long nowNanos) {
        return slowUntilNanos - nowNanos > 0;
    }
}
