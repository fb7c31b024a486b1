package io.shardgate.storage.shard;

import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.storage.runtime.NodeContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The snapshots of one store that readers share: the one after the last batch, and older ones that are still in use. The tail
 * keeps the writes that the oldest lacks, so a reader never delays a batch. A long command does without the later writes once
 * they take much memory, so it never fills the tail.
 */
final class StoreSnapshots {
    private static final double DETACHING_TAIL_FRACTION = 0.25;
    private static final double DELAYING_TAIL_FRACTION = 0.75;

    /** A snapshot and the number of its users. */
    static final class Shared {
        final StoreSnapshot rows;
        final long sequence;
        /** The tail is nearly full, and retains stored writes for the users of this snapshot. */
        volatile boolean isDelayingWrites;

        /** The users that {@link StoreView#detachFromTail} may be applied to. */
        final List<StoreView> detachableViews = new ArrayList<>();

        private int useCount = 1;
        /** The number of users for which the tail retains the later writes. */
        private int tailUseCount = 1;

        private Shared(StoreSnapshot rows) {
            this.rows = rows;
            sequence = rows.getSequence();
        }
    }

    private final NodeContext context;
    private final StoreHandle handle;
    private final ShardTail tail;
    /** Those that retain the tail, oldest first. This object is a user of the last. */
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

    /** The caller must also retain the store, until it has called {@link #releaseTail} and {@link #releaseSnapshot}. */
    Shared retainNewest() {
        getNewest().useCount++;
        getNewest().tailUseCount++;
        return getNewest();
    }

    void replaceNewest(StoreSnapshot rows) {
        Shared former = getNewest();
        snapshots.add(new Shared(rows));
        releaseTail(former);
        releaseSnapshot(former);
        if (snapshots.size() > 1 && tail.isUsageAbove(DETACHING_TAIL_FRACTION)) {
            snapshots.stream()
                    .flatMap(snapshot -> snapshot.detachableViews.stream())
                    .toList()
                    .forEach(StoreView::detachFromTail);
        }
        if (snapshots.size() > 1 && tail.isUsageAbove(DELAYING_TAIL_FRACTION)) {
            snapshots.getFirst().isDelayingWrites = true;
        }
    }

    void releaseTail(Shared snapshot) {
        if (--snapshot.tailUseCount == 0) {
            snapshots.remove(snapshot);
            tail.removeStoredWrites(snapshots.element().sequence);
        }
    }

    void releaseSnapshot(Shared snapshot) {
        if (--snapshot.useCount == 0) {
            handle.retainStore();
            context.runBlocking(WorkerLane.APPLY, snapshot.rows::closeSnapshot, handle::releaseStore);
        }
    }
}
