package io.shardgate.storage.shard;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.row.LostHistory;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowVisitor;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a replica on the event loop, from memory only. It throws {@link RowsNotCached} instead of blocking. */
final class CachedReader implements RowReader {
    private static final int LOOKUP_COST_BYTES = 512;

    private final ShardReplica replica;
    private final long sequence;
    private final @Nullable PrefetchedRows prefetchedRows;
    private long remainingBytes;

    CachedReader(ShardReplica replica, long sequence, @Nullable PrefetchedRows prefetchedRows, long maxBytes) {
        this.replica = replica;
        this.sequence = sequence;
        this.prefetchedRows = prefetchedRows;
        this.remainingBytes = maxBytes;
    }

    @Override
    public LostHistory getLostHistory() {
        return replica.getLostHistory();
    }

    @Override
    public long getSequence() {
        return sequence;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public byte @Nullable [] getRow(byte[] key) {
        RowKey rowKey = new RowKey(key);
        byte[] value = replica.getTail().findRow(rowKey, sequence, prefetchedRows);
        if (value == ShardStore.NOT_CACHED) {
            value = replica.getCache().getRowIfCached(rowKey);
        }
        remainingBytes -= LOOKUP_COST_BYTES + (value == null ? 0 : value.length);
        if (value == ShardStore.NOT_CACHED || remainingBytes < 0) {
            throw new RowsNotCached(key, null, value == null ? 0 : value.length);
        }
        return value;
    }

    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        PrefetchedRows rows = prefetchedRows;
        byte[] nextKey = fromKey;
        while (Arrays.compareUnsigned(nextKey, toKey) < 0) {
            byte[] startKey = nextKey;
            byte[] endKey = rows == null ? startKey : rows.findFetchedEnd(startKey, toKey);
            if (rows == null || Arrays.equals(endKey, startKey)) {
                throw new RowsNotCached(startKey, toKey, 0);
            }
            Consumer<RowVisitor> baseScan = merger -> rows.scanRows(startKey, endKey, merger);
            if (!replica.getTail().scanRows(startKey, endKey, sequence, baseScan, visitor)) {
                return;
            }
            nextKey = endKey;
        }
    }
}
