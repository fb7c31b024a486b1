package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

/** Measures for how long a move has come no closer to its switch. The time runs from the end of the catch-up at the latest. */
final class ProgressTimer {
    static final long TIMEOUT_NANOS = 20 * SECOND;

    private long maxCopiedBytes;
    private long minBacklogWriteCount = Long.MAX_VALUE;
    private long progressNanos;

    ProgressTimer(long nowNanos) {
        this.progressNanos = nowNanos;
    }

    long getCopiedBytes() {
        return maxCopiedBytes;
    }

    long getIdleNanos(long nowNanos) {
        return nowNanos - progressNanos;
    }

    void recordProgress(long nowNanos) {
        progressNanos = nowNanos;
    }

    void recordCopiedBytes(long nowNanos, long copiedBytes) {
        if (copiedBytes > maxCopiedBytes) {
            maxCopiedBytes = copiedBytes;
            progressNanos = nowNanos;
        }
    }

    /** Records a backlog that is too large for a handoff. {@code isShrinking} covers one that grew during an outage. */
    void recordBacklog(long nowNanos, long writeCount, boolean isShrinking) {
        if (writeCount < minBacklogWriteCount || isShrinking) {
            minBacklogWriteCount = Math.min(minBacklogWriteCount, writeCount);
            progressNanos = nowNanos;
        }
    }
}
