package io.shardgate.storage.shard;

import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change in the {@link TailIndex}. Any thread may read its final fields; the others belong to the event loop. */
final class TailChange {
    /** The key of {@link #change}, or that of the {@link HeadFilter} to which the change adds a head. */
    final byte[] key;

    final long keyHash;
    final long sequence;
    final RowChange change;
    final @Nullable TailChange olderInBucket;
    final @Nullable TailChange olderInSegment;

    boolean isApplied;
    /** The record after this change, if a command has read it before the change was applied. */
    @Nullable
    ByteBuffer record;

    TailChange(
            byte[] key,
            long keyHash,
            long sequence,
            RowChange change,
            @Nullable TailChange olderInBucket,
            @Nullable TailChange olderInSegment) {
        this.key = key;
        this.keyHash = keyHash;
        this.sequence = sequence;
        this.change = change;
        this.olderInBucket = olderInBucket;
        this.olderInSegment = olderInSegment;
    }

    /** Returns whether the row after this change depends on the row before it. */
    boolean needsBase() {
        return change.kind() == RowChange.Kind.APPEND;
    }

    /** Returns {@code base}, which is not modified, after {@code changes}, which are newest first. */
    static @Nullable ByteBuffer applyChanges(@Nullable ByteBuffer base, List<TailChange> changes) {
        ByteBuffer record = base;
        for (int i = changes.size() - 1; i >= 0; i--) {
            record = Records.applyChange(record, i < changes.size() - 1, changes.get(i).change);
        }
        return record;
    }
}
