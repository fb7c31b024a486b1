package io.shardgate.storage.shard;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.row.LostHistory;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowVisitor;
import org.jspecify.annotations.Nullable;

/**
 * Reads a primary's appended rows on a worker thread: the tail index, then prefetched rows, then the store. It cancels the
 * command with {@link ReadLimitExceeded} once uncommitted writes are discarded, because its rows may be inconsistent then.
 */
public final class AppendedReader implements RowReader {
    private final ShardReplica replica;
    private final TailIndex tail;
    private final PrefetchedRows prefetchedRows;
    private final BlockingReader storeReader;
    private final long sequence;
    private final long discardCount;

    AppendedReader(ShardReplica replica, PrefetchedRows prefetchedRows, BlockingReader storeReader) {
        this.replica = replica;
        this.tail = replica.getTail();
        this.prefetchedRows = prefetchedRows;
        this.storeReader = storeReader;
        sequence = replica.getAppendedSequence();
        discardCount = replica.getDiscardCount();
    }

    /** Returns whether a command would read the same rows from {@code current} now. */
    public boolean isCurrent(ShardReplica current) {
        return current == replica
                && sequence == current.getAppendedSequence()
                && discardCount == current.getDiscardCount();
    }

    @Override
    public LostHistory getLostHistory() {
        return storeReader.getLostHistory();
    }

    @Override
    public long getSequence() {
        return sequence;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public byte @Nullable [] getRow(byte[] key) {
        byte[] value = tail.findRow(new RowKey(key), sequence, prefetchedRows);
        if (value == ShardStore.NOT_CACHED) {
            value = storeReader.getRow(key);
        }
        checkDiscardCount();
        return value;
    }

    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        tail.scanRows(fromKey, toKey, sequence, merger -> storeReader.scanRows(fromKey, toKey, merger), visitor);
        checkDiscardCount();
    }

    private void checkDiscardCount() {
        if (discardCount != replica.getDiscardCount()) {
            throw new ReadLimitExceeded();
        }
    }
}
