package io.shardgate.storage.shard;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.row.LostHistory;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowVisitor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a replica on a worker thread, at a committed sequence that is pinned so that the store cannot pass it. */
final class BlockingReader implements RowReader {
    static final int MAX_CACHED_ROWS = 16;
    private static final int ROW_COST_BYTES = 64;

    private final TailIndex tail;
    private final ShardStore store;
    private final LostHistory lostHistory;
    private final long sequence;
    private final List<RowChange> storeRows = new ArrayList<>();
    private final long maxBytes;
    private long readBytes;

    /** The reader throws {@link ReadLimitExceeded} when it has read more than {@code maxBytes}. */
    BlockingReader(TailIndex tail, ShardStore store, LostHistory lostHistory, long sequence, long maxBytes) {
        this.lostHistory = lostHistory;
        this.maxBytes = maxBytes;
        this.tail = tail;
        this.store = store;
        this.sequence = sequence;
    }

    @Override
    public LostHistory getLostHistory() {
        return lostHistory;
    }

    @Override
    public long getSequence() {
        return sequence;
    }

    @Override
    public byte @Nullable [] getRow(byte[] key) {
        RowKey rowKey = new RowKey(key);
        TailIndex.Version version = tail.findVersion(rowKey, sequence);
        if (version != null) {
            countRow(version.value);
            return version.value;
        }
        byte[] value = store.getRow(key);
        if (value != null && storeRows.size() < MAX_CACHED_ROWS) {
            addCacheableRow(key, value);
        }
        countRow(value);
        return value;
    }

    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        tail.scanRows(fromKey, toKey, sequence, merger -> store.scanRows(fromKey, toKey, merger), (key, value) -> {
            countRow(value);
            return visitor.visitRow(key, value);
        });
    }

    long getReadBytes() {
        return readBytes;
    }

    void addCacheableRow(byte[] key, byte[] value) {
        storeRows.add(RowChange.createChange(key, value));
    }

    /** Returns rows at this reader's sequence. While the pin is held, each is the store's row or is hidden by the tail. */
    List<RowChange> listStoreRows() {
        return storeRows;
    }

    private void countRow(byte @Nullable [] value) {
        readBytes += ROW_COST_BYTES + (value == null ? 0 : value.length);
        if (readBytes > maxBytes) {
            throw new ReadLimitExceeded();
        }
    }
}
