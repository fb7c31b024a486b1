package io.shardgate.storage.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides when a primary may delay its messages to the asynchronous follower. At a moderate write rate, a batch has one or two
 * entries, and the second follower would wake up and sync for each of them although the first acknowledgement commits. That
 * follower then gets several batches together. It gets them at once when a commit is late, and for some time after any sign that
 * latency matters more. No promise depends on the delay, which equals a slow network.
 */
final class AppendHedging {
    static final long SEND_INTERVAL_NANOS = MILLISECONDS.toNanos(5);
    static final long LATE_COMMIT_NANOS = MILLISECONDS.toNanos(1);
    static final long SUSPENSION_NANOS = MILLISECONDS.toNanos(100);

    /** More entries within one interval show a hot shard or a move, whose batches are large enough without a delay. */
    static final int MAX_DELAYED_ENTRY_COUNT = 16;

    private long resumeNanos;

    AppendHedging(long nowNanos) {
        resumeNanos = nowNanos;
    }

    void suspendDelay(long nowNanos) {
        resumeNanos = nowNanos + SUSPENSION_NANOS;
    }

    /**
     * Returns for how much longer the messages may wait, or 0.
     *
     * @param sentNanos the time of the last message to the follower
     * @param commitStallNanos for how long the oldest uncommitted entry has waited
     */
    long computeDelayNanos(long nowNanos, long sentNanos, long unsentEntryCount, long commitStallNanos) {
        if (unsentEntryCount > MAX_DELAYED_ENTRY_COUNT) {
            suspendDelay(nowNanos);
        }
        return nowNanos - resumeNanos < 0 || commitStallNanos > LATE_COMMIT_NANOS
                ? 0
                : Math.max(0, sentNanos + SEND_INTERVAL_NANOS - nowNanos);
    }
}
