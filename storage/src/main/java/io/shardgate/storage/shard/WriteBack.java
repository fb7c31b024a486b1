package io.shardgate.storage.shard;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.runtime.TickTimer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Writes one replica's applied writes to its store, in large batches on a worker thread, and tracks what a flush has made durable. */
final class WriteBack {
    /** The store combines the changes of a row within a batch, so a busy player costs it little. */
    private static final long MAX_BATCH_BYTES = 4 << 20;

    private static final long MAX_BATCH_DELAY_NANOS = 200 * MILLISECOND;
    /** A write that is not stored after this time counts as lag. */
    private static final long LAG_NANOS = MAX_BATCH_DELAY_NANOS + TickTimer.IDLE_INTERVAL_NANOS;

    private record Waiter(long sequence, Runnable callback) {}

    private final NodeContext context;
    private final TailUsage usage;
    private final ApplyScheduler scheduler;
    private final StoreHandle handle;
    private final ShardTail tail;
    private final StoreSnapshots snapshots;
    private final long batchBytes;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private boolean isWriting;
    /** The log index of the oldest stored write that no started flush covers. */
    private long unflushedIndex = ShardReplica.NO_INDEX;
    /** The log index of the oldest write that the running flush covers. */
    private long flushingIndex = ShardReplica.NO_INDEX;

    WriteBack(ReplicaContext shared, StoreHandle handle, ShardTail tail, StoreSnapshots snapshots) {
        this.context = shared.node();
        this.usage = shared.tailUsage();
        this.scheduler = shared.applyScheduler();
        this.handle = handle;
        this.tail = tail;
        this.snapshots = snapshots;
        batchBytes = Math.min(
                Math.min(MAX_BATCH_BYTES, context.settings().tailBytes() / 8),
                handle.getStore().getMaxBatchBytes());
    }

    /** Returns the first log index that a restart would need in order to rebuild the replica. */
    long getReplayIndex() {
        TailWrite first = tail.findFirstUnstored();
        return Math.min(
                first == null ? ShardReplica.NO_INDEX : first.logIndex, Math.min(unflushedIndex, flushingIndex));
    }

    /** Returns whether the unstored writes wait for more than the filling of their batch. */
    boolean isLagging() {
        return scheduler.getStoreDelayNanos() > 0 || getOldestAgeNanos() > LAG_NANOS;
    }

    /** Runs {@code action} when the store has exactly the writes up to the committed {@code sequence}, or is damaged. */
    void runWhenStored(long sequence, Runnable action) {
        handle.retainStore();
        waiters.add(new Waiter(sequence, () -> {
            action.run();
            handle.releaseStore();
        }));
        continueWriting();
    }

    void handleTick() {
        if (getOldestAgeNanos() >= MAX_BATCH_DELAY_NANOS) {
            startBatch();
        }
        continueWriting();
        if (!isWriting && handle.getDamage() == null && handle.getStore().needsNewSnapshot()) {
            renewSnapshot();
        }
    }

    /** Runs the waiters that are due, and starts a batch if one is full or needed. */
    void continueWriting() {
        while (!waiters.isEmpty()
                && (handle.getDamage() != null || waiters.element().sequence() <= snapshots.getNewest().sequence)) {
            waiters.remove().callback().run();
        }
        if (!waiters.isEmpty() || tail.getAppliedBytes() >= batchBytes || usage.isAbove(0.25)) {
            startBatch();
        }
    }

    /** Stores the applied writes on the calling thread, during recovery, if they fill a batch. */
    void writeBlocking() {
        while (tail.getAppliedBytes() >= batchBytes || (tail.getAppliedBytes() > 0 && usage.isAbove(0.25))) {
            List<TailWrite> batch = collectBatch();
            try {
                finishBatch(batch, writeBatch(handle.getStore(), batch, false));
            } catch (StoreDamageException e) {
                handle.reportDamage(e.getReason());
            }
        }
    }

    /** Flushes the stored writes, if there are any and no flush is running. */
    void startFlush(Runnable callback) {
        if (flushingIndex != ShardReplica.NO_INDEX) {
            return;
        } else if (unflushedIndex == ShardReplica.NO_INDEX) {
            startBatch();
            return;
        }
        flushingIndex = unflushedIndex;
        unflushedIndex = ShardReplica.NO_INDEX;
        handle.runAction(WorkerLane.MAINTENANCE, ShardStore::flushStore, () -> {
            flushingIndex = ShardReplica.NO_INDEX;
            callback.run();
        });
    }

    void handleDamage() {
        unflushedIndex = ShardReplica.NO_INDEX;
        continueWriting();
    }

    private void startBatch() {
        List<TailWrite> batch = isWriting || !scheduler.isStarted() ? List.of() : collectBatch();
        if (batch.isEmpty()) {
            return;
        }
        isWriting = true;
        tail.getIndex().sealSegment();
        boolean isUrgent = tail.getAppliedBytes() >= 2 * batchBytes;
        handle.runTask(WorkerLane.APPLY, store -> Optional.of(writeBatch(store, batch, isUrgent)), snapshot -> {
            isWriting = false;
            snapshot.ifPresent(rows -> finishBatch(batch, rows));
            continueWriting();
        });
    }

    private void renewSnapshot() {
        isWriting = true;
        handle.runTask(WorkerLane.APPLY, store -> Optional.of(store.openSnapshot()), snapshot -> {
            isWriting = false;
            snapshot.ifPresent(snapshots::replaceNewest);
            continueWriting();
        });
    }

    private List<TailWrite> collectBatch() {
        long lastSequence =
                waiters.isEmpty() ? Long.MAX_VALUE : waiters.element().sequence();
        long limitNanos = context.getNanoTime() - scheduler.getStoreDelayNanos();
        List<TailWrite> batch = new ArrayList<>();
        long byteCount = 0;
        for (TailWrite next : tail.listAppliedWrites()) {
            if (byteCount >= batchBytes || next.sequence > lastSequence || next.addedNanos > limitNanos) {
                break;
            }
            batch.add(next);
            byteCount += next.sizeBytes;
        }
        return batch;
    }

    private static StoreSnapshot writeBatch(ShardStore store, List<TailWrite> batch, boolean isUrgent) {
        List<RowChange> changes = new ArrayList<>();
        batch.forEach(write -> changes.addAll(write.storeChanges));
        if (isUrgent) {
            store.applyUrgentBatch(changes, batch.getLast().sequence);
        } else {
            store.applyBatch(changes, batch.getLast().sequence);
        }
        return store.openSnapshot();
    }

    private void finishBatch(List<TailWrite> batch, StoreSnapshot snapshot) {
        if (handle.getDamage() == null) {
            unflushedIndex = Math.min(unflushedIndex, batch.getFirst().logIndex);
        }
        tail.markStored(batch.getLast().sequence);
        snapshots.replaceNewest(snapshot);
    }

    private long getOldestAgeNanos() {
        TailWrite first = tail.findFirstUnstored();
        return first == null ? 0 : context.getNanoTime() - first.addedNanos;
    }
}
