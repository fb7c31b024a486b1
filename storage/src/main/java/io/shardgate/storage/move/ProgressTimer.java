package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

/** Measures for how long a move has come no closer to its switch. The time runs from the end of the catch-up at the latest. */
final class ProgressTimer {
    static final long TIMEOUT_NANOS = 20 * SECOND;

    /** A longer interval between two statuses of the target is an outage. */
    private static final long MAX_STATUS_INTERVAL_NANOS = SECOND;

    /** One for each member of the source. */
    private static final int MAX_CHECKPOINT_COUNT = 3;

    private int checkpointCount;
    private long maxCopiedBytes;
    private long minBacklogBytes = Long.MAX_VALUE;
    private long progressNanos;
    private boolean isCheckpointReplaced;
    private long lastStatusNanos;
    /** The total time in which only the freeze budget delayed the switch. A later burst of writes does not reset it. */
    private long caughtUpNanos;

    ProgressTimer(long nowNanos) {
        this.progressNanos = nowNanos;
        this.lastStatusNanos = nowNanos;
    }

    long getCopiedBytes() {
        return maxCopiedBytes;
    }

    long getIdleNanos(long nowNanos) {
        return Math.max(nowNanos - progressNanos, caughtUpNanos);
    }

    void recordProgress(long nowNanos) {
        progressNanos = nowNanos;
    }

    void recordStatus(long nowNanos, boolean isCaughtUp) {
        if (isCaughtUp && nowNanos - lastStatusNanos <= MAX_STATUS_INTERVAL_NANOS) {
            caughtUpNanos += nowNanos - lastStatusNanos;
        }
        lastStatusNanos = nowNanos;
    }

    /** Lets the copied bytes start again once, because the new checkpoint may have none of the copied files. */
    void recordCheckpointChange() {
        isCheckpointReplaced = maxCopiedBytes > 0;
        if (++checkpointCount <= MAX_CHECKPOINT_COUNT) {
            progressNanos = lastStatusNanos;
        }
    }

    void recordCopiedBytes(long nowNanos, long copiedBytes) {
        if (isCheckpointReplaced && copiedBytes < maxCopiedBytes) {
            isCheckpointReplaced = false;
            maxCopiedBytes = copiedBytes;
        } else if (copiedBytes > maxCopiedBytes) {
            maxCopiedBytes = copiedBytes;
            progressNanos = nowNanos;
        }
    }

    /** Records a backlog that is too large for a handoff. {@code isShrinking} covers one that grew during an outage. */
    void recordBacklog(long nowNanos, long backlogBytes, boolean isShrinking) {
        if (backlogBytes < minBacklogBytes || isShrinking) {
            minBacklogBytes = Math.min(minBacklogBytes, backlogBytes);
            progressNanos = nowNanos;
        }
    }
}
