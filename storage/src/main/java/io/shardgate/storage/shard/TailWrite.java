package io.shardgate.storage.shard;

import io.shardgate.core.row.RowChange;
import java.util.ArrayList;
import java.util.List;

/** A write in a {@link ShardTail}. */
final class TailWrite {
    /** The approximate heap size of a change, besides its key and its value. */
    static final int CHANGE_OVERHEAD_BYTES = 160;

    final long sequence;
    final long logIndex;
    final long addedNanos;
    final List<TailChange> changes;
    /** What the store gets for the applied changes. It is complete, and no longer changes, once all are applied. */
    final List<RowChange> storeChanges;

    long sizeBytes = CHANGE_OVERHEAD_BYTES;
    int appliedChangeCount;

    TailWrite(long sequence, long logIndex, long addedNanos, int changeCount) {
        this.sequence = sequence;
        this.logIndex = logIndex;
        this.addedNanos = addedNanos;
        changes = new ArrayList<>(changeCount);
        storeChanges = new ArrayList<>(changeCount);
    }
}
