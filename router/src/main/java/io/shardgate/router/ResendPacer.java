package io.shardgate.router;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits the rate at which waiting calls are sent again. A failover makes thousands of them due at once, and sending them
 * in one event would delay the requests of other groups; see journal/failure-detection.md.
 */
final class ResendPacer {
    static final int SENDS_PER_INTERVAL = 64;
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(1);

    private long intervalStartNanos;
    private int sendCount;

    ResendPacer(long nowNanos) {
        intervalStartNanos = nowNanos;
    }

    boolean isExhausted(long nowNanos) {
        if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
            intervalStartNanos = nowNanos;
            sendCount = 0;
        }
        return sendCount >= SENDS_PER_INTERVAL;
    }

    void recordSends(int count) {
        sendCount += count;
    }
}
