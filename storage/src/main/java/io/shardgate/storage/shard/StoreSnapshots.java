package io.shardgate.storage.shard;

import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.storage.runtime.NodeContext;
import java.util.ArrayDeque;

/**
 * The snapshots of one store that readers share: the one after the last batch, and older ones that are still in use. The tail
 * keeps the writes that the oldest lacks, so a reader never delays a batch.
 */
final class StoreSnapshots {
    /** A snapshot and the number of its users. */
    static final class Shared {
        final StoreSnapshot rows;
        final long sequence;
        /** The tail is nearly full, and retains stored writes for the users of this snapshot. */
        volatile boolean isDelayingWrites;

        private int useCount = 1;

        private Shared(StoreSnapshot rows) {
            this.rows = rows;
            sequence = rows.getSequence();
        }
    }

    private final NodeContext context;
    private final StoreHandle handle;
    private final ShardTail tail;
    /** Oldest first. This object is a user of the last. */
    private final ArrayDeque<Shared> snapshots = new ArrayDeque<>();

    StoreSnapshots(NodeContext context, StoreHandle handle, ShardTail tail, StoreSnapshot first) {
        this.context = context;
        this.handle = handle;
        this.tail = tail;
        snapshots.add(new Shared(first));
    }

    Shared getNewest() {
        return snapshots.getLast();
    }

    /** The caller must also retain the store, until it has called {@link #releaseSnapshot}. */
    Shared retainNewest() {
        getNewest().useCount++;
        return getNewest();
    }

    void replaceNewest(StoreSnapshot rows) {
        Shared former = getNewest();
        snapshots.add(new Shared(rows));
        releaseSnapshot(former);
        if (snapshots.size() > 1 && tail.isNearlyFull()) {
            snapshots.getFirst().isDelayingWrites = true;
        }
    }

    void releaseSnapshot(Shared snapshot) {
        if (--snapshot.useCount == 0) {
            snapshots.remove(snapshot);
            tail.removeStoredWrites(snapshots.element().sequence);
            handle.retainStore();
            context.runBlocking(WorkerLane.APPLY, snapshot.rows::closeSnapshot, handle::releaseStore);
        }
    }
}
