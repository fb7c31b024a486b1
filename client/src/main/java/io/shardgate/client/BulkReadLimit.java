package io.shardgate.client;

import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.admission.RecentBytes;

/**
 * Limits the expected replies of one I/O thread's bulk reads to a little more than what keeps their bottleneck busy, whether
 * that is a storage node, a router, the network or the client's own decoding. The excess waits where it can still be reordered
 * or dropped.
 *
 * <p>As in TCP Vegas, each round compares its lowest latency with the latency without a queue, so distance is no overload.
 */
final class BulkReadLimit {
    static final long MIN_BYTES = AdmissionLimits.BULK_WINDOW_BYTES;
    static final long MAX_BYTES = 3 * AdmissionLimits.CONNECTION_WINDOW_BYTES;

    private static final long MIN_ROUND_NANOS = 20 * AdmissionLimits.TIME_SLICE_NANOS;
    private static final long ALLOWED_DELAY_NANOS = 2 * AdmissionLimits.TIME_SLICE_NANOS;

    /** If this many rounds in a row are slow although the limit queues nothing, the path itself has become slower. */
    private static final int ROUNDS_PER_BASE_RESET = 3;

    private final RecentBytes bytesInFlight = new RecentBytes(AdmissionLimits.MAX_BURST_NANOS);
    private long limitBytes = AdmissionLimits.CONNECTION_WINDOW_BYTES;
    private long baseLatencyNanos = Long.MAX_VALUE;

    /** The throughput of the last round that reached the limit, multiplied by {@link #baseLatencyNanos}. */
    private long bandwidthDelayBytes;

    private long roundAnsweredBytes;
    private long roundStartNanos;
    private long roundLatencyNanos = Long.MAX_VALUE;
    private boolean wasLimitReached;
    private int slowRoundCount;

    BulkReadLimit(long nowNanos) {
        roundStartNanos = nowNanos;
    }

    /** Returns whether a waiting read may be sent. */
    boolean checkCapacity(long nowNanos) {
        boolean hasCapacity = bytesInFlight.getBytes(nowNanos) < limitBytes;
        wasLimitReached |= !hasCapacity;
        return hasCapacity;
    }

    /** Returns whether the reads in flight leave the bottleneck idle for part of the time. */
    boolean hasSpareCapacity(long nowNanos) {
        return bytesInFlight.getBytes(nowNanos) <= bandwidthDelayBytes * 7 / 8;
    }

    void recordSend(int expectedBytes, long nowNanos) {
        bytesInFlight.addBytes(expectedBytes, nowNanos);
    }

    /** The latency of an error says nothing about the queue, so it counts only if {@code isAnswered}. */
    void recordCompletion(int expectedBytes, long sendNanos, boolean isAnswered, long nowNanos) {
        bytesInFlight.removeBytes(expectedBytes, sendNanos);
        roundAnsweredBytes += isAnswered ? expectedBytes : 0;
        // A read of an earlier round does not show the effect of the current limit.
        if (isAnswered && sendNanos - roundStartNanos >= 0) {
            roundLatencyNanos = Math.min(roundLatencyNanos, nowNanos - sendNanos);
            if (nowNanos - roundStartNanos >= roundLatencyNanos + MIN_ROUND_NANOS) {
                adjustLimit();
                if (wasLimitReached) {
                    bandwidthDelayBytes =
                            (long) ((double) roundAnsweredBytes * baseLatencyNanos / (nowNanos - roundStartNanos));
                }
                roundAnsweredBytes = 0;
                roundStartNanos = nowNanos;
                roundLatencyNanos = Long.MAX_VALUE;
                wasLimitReached = false;
            }
        }
    }

    private void adjustLimit() {
        baseLatencyNanos = Math.min(baseLatencyNanos, roundLatencyNanos);
        double gradient = (1.5 * baseLatencyNanos + ALLOWED_DELAY_NANOS) / roundLatencyNanos;
        slowRoundCount = gradient < 1 && limitBytes == MIN_BYTES ? slowRoundCount + 1 : 0;
        if (slowRoundCount >= ROUNDS_PER_BASE_RESET) {
            baseLatencyNanos = roundLatencyNanos;
        } else if (wasLimitReached || gradient > 1) {
            double factor = Math.max(0.25, Math.min(1.5, gradient));
            limitBytes = Math.max(MIN_BYTES, Math.min(MAX_BYTES, (long) (limitBytes * factor)));
        }
    }
}
