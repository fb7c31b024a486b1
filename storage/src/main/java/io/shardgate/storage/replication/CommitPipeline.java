package io.shardgate.storage.replication;

import io.shardgate.storage.log.ReplicatedLog;

/**
 * Decides when a primary submits its next batch. It does so as soon as its own disk is idle, without waiting for a
 * follower, so the round trips of consecutive batches overlap. The disk still syncs one batch at a time. See
 * journal/commit-pipeline.md.
 */
final class CommitPipeline {
    /** A batch of this size gains nothing from waiting for further entries. */
    static final long FULL_BATCH_BYTES = 256 << 10;

    /** Without a limit, a disk that is much faster than the network would get one sync and message for each write. */
    private static final int MAX_UNCOMMITTED_BATCH_COUNT = 4;

    private final ReplicatedLog log;

    /** A ring buffer with the last index of each recent batch. */
    private final long[] lastIndexes = new long[MAX_UNCOMMITTED_BATCH_COUNT];

    private int oldestSlot;
    private long unsubmittedBytes;

    CommitPipeline(ReplicatedLog log) {
        this.log = log;
    }

    void recordEntry(int payloadBytes) {
        unsubmittedBytes += payloadBytes;
    }

    boolean isBatchDue(long commitIndex) {
        return !log.isWriting() && (lastIndexes[oldestSlot] <= commitIndex || unsubmittedBytes >= FULL_BATCH_BYTES);
    }

    void submitBatch() {
        log.submitBatch();
        unsubmittedBytes = 0;
        lastIndexes[oldestSlot] = log.getSubmittedIndex();
        oldestSlot = (oldestSlot + 1) % lastIndexes.length;
    }
}
