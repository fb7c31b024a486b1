package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Queues the writes that the target's primary receives from the source, and appends them to its log in batches that are too small
 * to delay the group's own requests. Several batches are uncommitted at once, so the rate does not depend on the commit latency.
 */
final class ChangeImporter {
    /** Leaves room in the tail index for the group's own writes. */
    private static final double IMPORT_TAIL_FRACTION = 0.5;

    private static final int MAX_BATCH_BYTES = 256 << 10;
    private static final int UNCOMMITTED_TO_BATCH_BYTES_RATIO = 8;

    private record AppendedBatch(long lastIndex, int writeCount, long byteCount, long startNanos, long costNanos) {}

    private final MoveContext context;
    private final ShardState shard;
    private final long maxBatchBytes;
    private final ImportPacer pacer;
    private final CoalescedTask appendTask;
    private final ArrayDeque<byte[]> queuedWrites = new ArrayDeque<>();
    private final ArrayDeque<AppendedBatch> uncommittedBatches = new ArrayDeque<>();
    private long receivedSequence;
    private long uncommittedBytes;
    private long previousCommitIndex;
    private long nextBatchNanos;

    ChangeImporter(MoveContext context, ShardState shard) {
        this.context = context;
        this.shard = shard;
        // The group's own writes are held when logCacheBytes are uncommitted, so an import takes at most a quarter of
        // that.
        this.maxBatchBytes = Math.clamp(
                context.node().settings().logCacheBytes() / 4 / UNCOMMITTED_TO_BATCH_BYTES_RATIO, 256, MAX_BATCH_BYTES);
        this.pacer = new ImportPacer(maxBatchBytes);
        this.appendTask = new CoalescedTask(context.node().environment(), this::continueImport);
        this.nextBatchNanos = context.getNanoTime();
    }

    /** Returns the sequence of the last write that is queued or in the log. The shard's phase is {@code IMPORTING}. */
    long getReceivedSequence() {
        return Math.max(receivedSequence, shard.getSequence());
    }

    /** Queues those of {@code writes} that continue the import, and returns whether it has reached {@code lastSequence}. */
    boolean queueWrites(List<byte[]> writes, long lastSequence) {
        receivedSequence = getReceivedSequence();
        for (byte[] payload : writes) {
            long sequence = ShardWrite.readSequence(payload);
            if (ShardWrite.readPreviousSequence(payload) > receivedSequence && !ShardWrite.isGapEnd(payload)) {
                return false;
            } else if (sequence > receivedSequence) {
                receivedSequence = sequence;
                queuedWrites.add(payload);
            }
        }
        return receivedSequence >= lastSequence;
    }

    /** Appends the next batch if it is due. A commit or a tick calls this again after the log or the tail index was full. */
    void continueImport() {
        long nowNanos = context.getNanoTime();
        if (queuedWrites.isEmpty() || isBlocked(nowNanos)) {
            return;
        }
        if (nowNanos - nextBatchNanos >= 0) {

            long byteCount = appendBatch(pacer.getBatchBytes());
            nextBatchNanos = nowNanos
                    + pacer.computeIntervalNanos(
                            byteCount, context.node().environment().getUtilization());
            // Submitting during a sync would queue a further sync ahead of the group's own writes.
            if (!queuedWrites.isEmpty() && !context.data().log().isWriting()) {
                context.primary().expediteFlush();
            }
        }
        if (!queuedWrites.isEmpty()) {
            appendTask.scheduleRun(Math.max(0, nextBatchNanos - context.getNanoTime()));
        }
    }

    /** Appends every queued write now, because the activation has to follow them. */
    void flushQueue() {
        if (!queuedWrites.isEmpty()) {
            appendBatch(Long.MAX_VALUE);
        }
    }

    /** No write of the shard may follow the entry that ends its import. */
    void discardQueue() {
        queuedWrites.clear();
    }

    void handleCommit() {
        long commitIndex = context.data().state().getCommitIndex();
        long writeCount = 0;
        long byteCount = 0;
        long appendNanos = 0;
        while (!uncommittedBatches.isEmpty() && uncommittedBatches.element().lastIndex() <= commitIndex) {
            AppendedBatch batch = uncommittedBatches.remove();
            writeCount += batch.writeCount();
            byteCount += batch.byteCount();
            appendNanos += batch.costNanos();
        }
        if (writeCount > 0) {
            // The commit has also applied the group's own writes, so the import is charged with its share of the
            // entries.
            long applyNanos = context.getNanoTime() - context.primary().getCommitProgressNanos();
            pacer.recordCost(byteCount, appendNanos + applyNanos * writeCount / (commitIndex - previousCommitIndex));
            uncommittedBytes -= byteCount;
        }
        previousCommitIndex = commitIndex;
        if (!queuedWrites.isEmpty()) {
            appendTask.scheduleRun(0);
        }
    }

    /** Batches that are appended while a commit is overdue would all take effect in one iteration. */
    private boolean isBlocked(long nowNanos) {
        AppendedBatch oldest = uncommittedBatches.peek();
        return uncommittedBytes >= UNCOMMITTED_TO_BATCH_BYTES_RATIO * maxBatchBytes
                || context.data().replicas().isTailAbove(IMPORT_TAIL_FRACTION)
                || shard.getReplica().getCompactionBacklog() >= ShardStore.HIGH_COMPACTION_BACKLOG
                || !context.primary().hasFollowerWithTailSpace()
                || (oldest != null
                        && nowNanos - oldest.startNanos()
                                > 2 * context.primary().getCommitLatencyNanos() + MILLISECOND / 2);
    }

    private long appendBatch(long maxBytes) {
        long startNanos = context.getNanoTime();
        ShardReplica replica = shard.getReplica();
        int writeCount = 0;
        long byteCount = 0;
        long index;
        do {
            byte[] payload = queuedWrites.remove();
            index = context.primary().appendEntry(payload);
            // This member's checkpoint can be newer than the one at which the import began.
            if (ShardWrite.readSequence(payload) > replica.getAppendedSequence()) {
                replica.appendWrite(ShardWrite.decodePayload(payload), index);
            }
            context.node().space().recordAppend(payload.length);
            writeCount++;
            byteCount += payload.length;
        } while (byteCount < maxBytes && !queuedWrites.isEmpty());
        uncommittedBatches.add(
                new AppendedBatch(index, writeCount, byteCount, startNanos, context.getNanoTime() - startNanos));
        uncommittedBytes += byteCount;
        return byteCount;
    }
}
