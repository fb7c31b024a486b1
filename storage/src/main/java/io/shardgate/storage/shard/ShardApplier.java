package io.shardgate.storage.shard;

import io.shardgate.core.row.RowChange;
import org.jspecify.annotations.Nullable;

/** Applies one replica's committed writes to its cached records, in order. */
final class ShardApplier {
    /** Looking for the cached pages of a deleted hash takes as long as copying this many bytes. */
    private static final int DISCARD_COST_BYTES = 32 << 10;

    private final ShardTail tail;
    private final ReplicaCache cache;
    private final ApplyScheduler scheduler;
    private final Runnable progressListener;
    private long appliedSequence;
    private long committedSequence;
    private long prefetchedSequence;
    private boolean isScheduled;

    ShardApplier(
            ShardTail tail, ReplicaCache cache, ApplyScheduler scheduler, long sequence, Runnable progressListener) {
        this.tail = tail;
        this.cache = cache;
        this.scheduler = scheduler;
        this.progressListener = progressListener;
        appliedSequence = sequence;
    }

    /** Some changes of the next write may be applied too. */
    long getAppliedSequence() {
        return appliedSequence;
    }

    void requestApply(long newCommittedSequence) {
        committedSequence = newCommittedSequence;
        if (!isScheduled) {
            isScheduled = true;
            scheduler.addApplier(this);
        }
    }

    /** Returns the bytes that it has applied. */
    long runScheduledStep(long maxBytes) {
        isScheduled = false;
        long byteCount = applyWrites(maxBytes);
        if (findNextWrite() != null) {
            requestApply(committedSequence);
        }
        progressListener.run();
        return byteCount;
    }

    /** Applies about {@code maxBytes}, and may stop within a write. Returns the bytes that it has applied. */
    long applyWrites(long maxBytes) {
        long byteCount = 0;
        for (TailWrite write = findNextWrite(); write != null && byteCount < maxBytes; write = findNextWrite()) {
            if (write.sequence > prefetchedSequence) {
                prefetchedSequence = cache.prefetchRecords(tail.listUnappliedWrites(), committedSequence);
            }
            RowChange rewrite = cache.pollDueRewrite();
            if (rewrite != null) {
                write.storeChanges.add(rewrite);
                tail.addRewrittenBytes(rewrite.value().length);
                byteCount += rewrite.value().length;
            }
            while (write.appliedChangeCount < write.changes.size() && byteCount < maxBytes) {
                byteCount += applyNextChange(write);
            }
            if (write.appliedChangeCount == write.changes.size()) {
                appliedSequence = write.sequence;
                tail.markFirstApplied();
            }
        }
        return byteCount;
    }

    private int applyNextChange(TailWrite write) {
        TailChange next = write.changes.get(write.appliedChangeCount++);
        RowChange storeChange = cache.applyChange(next);
        next.isApplied = true;
        next.record = null;
        if (storeChange == null) {
            return TailWrite.CHANGE_OVERHEAD_BYTES;
        } else if (storeChange.kind() != next.change.kind()) {
            tail.addRewrittenBytes(storeChange.value().length);
        }
        write.storeChanges.add(storeChange);
        return storeChange.kind() == RowChange.Kind.DISCARD_RANGE
                ? DISCARD_COST_BYTES
                : TailWrite.CHANGE_OVERHEAD_BYTES + next.key.length + storeChange.value().length;
    }

    private @Nullable TailWrite findNextWrite() {
        TailWrite write = tail.findFirstUnapplied();
        return write != null && write.sequence <= committedSequence ? write : null;
    }
}
