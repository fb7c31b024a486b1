package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

/**
 * Decides whether a move copies a later checkpoint before it replays the log. A round transfers only the table files that
 * the source has written since the last checkpoint, and the target neither logs, applies nor compacts their rows.
 *
 * <p>Each round must halve the backlog, so their number is logarithmic in the shard's size. See journal/copy-rounds.md.
 */
final class CopyRounds {
    /** While its compactions are deferred, the source writes about one byte of new files for each logged byte. */
    private static final int CHECKPOINT_TO_BACKLOG_RATIO = 2;

    /** Allows for an exporter whose store lags by seconds. */
    private static final long CHECKPOINT_TIMEOUT_NANOS = 10 * SECOND;

    private final long minBacklogBytes;
    private long maxBacklogBytes = Long.MAX_VALUE;
    private long minSequence;
    private long requestNanos;

    /** A backlog below {@code minBacklogBytes} is replayed sooner than a checkpoint is created. */
    CopyRounds(long minBacklogBytes) {
        this.minBacklogBytes = minBacklogBytes;
    }

    /** Returns the sequence that the checkpoint of the current round must include, or 0 in the first round. */
    long getMinSequence() {
        return minSequence;
    }

    /**
     * Returns whether the target should not install its copy of the offered checkpoint, because a later one follows.
     *
     * @param backlogBytes the size of the shard's writes since that checkpoint
     */
    boolean isProvisional(long checkpointSequence, long checkpointBytes, long backlogBytes, long nowNanos) {
        if (checkpointSequence < minSequence) {
            return nowNanos - requestNanos < CHECKPOINT_TIMEOUT_NANOS;
        }
        return backlogBytes >= minBacklogBytes
                && backlogBytes <= Math.min(maxBacklogBytes, checkpointBytes / CHECKPOINT_TO_BACKLOG_RATIO);
    }

    void beginRound(long committedSequence, long backlogBytes, long nowNanos) {
        minSequence = committedSequence;
        maxBacklogBytes = backlogBytes / 2;
        requestNanos = nowNanos;
    }
}
