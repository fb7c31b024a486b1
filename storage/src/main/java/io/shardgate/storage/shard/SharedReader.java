package io.shardgate.storage.shard;

import io.shardgate.core.row.LostHistory;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.storage.cache.RecordCache;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the appended records of a replica from memory, for one write. Unlike {@link CachedReader} it changes only use counters, which need not be exact, so several threads may
 * each use one while the event loop waits for them. It throws {@link CacheMissException} instead of blocking.
 */
public final class SharedReader implements RecordReader {
    /** The event loop waits for the slowest write of a group, so a larger one runs on a worker thread. */
    private static final int MAX_READ_BYTES = 512 << 10;

    private final ShardReplica replica;
    private final ReplicaCache cache;
    private final TailIndex tail;
    private final LostHistory lostHistory;
    private final long appliedSequence;
    private final long sequence;
    private final long discardCount;
    private final int readerNumber;
    private final ReadSet readSet = new ReadSet();
    private final List<byte[]> absentKeys = new ArrayList<>();
    private final List<byte[]> cachedKeys = new ArrayList<>();
    private long readBytes;

    SharedReader(ShardReplica replica, int readerNumber) {
        this.replica = replica;
        this.readerNumber = readerNumber;
        cache = replica.getRows().cache();
        tail = replica.getRows().tail().getIndex();
        lostHistory = replica.getLostHistory();
        appliedSequence = replica.getRows().applier().getAppliedSequence();
        sequence = replica.getAppendedSequence();
        discardCount = replica.getDiscardCount();
    }

    /** Returns whether {@code current} still has the records that the write has read. No write may have been stored since. */
    @SuppressWarnings("ReferenceEquality")
    public boolean isUnchangedIn(ShardReplica current) {
        return current == replica
                && discardCount == current.getDiscardCount()
                && lostHistory == current.getLostHistory()
                && !readSet.isChangedIn(tail, sequence);
    }

    @Override
    public long getSequence() {
        return sequence;
    }

    @Override
    public int getReaderNumber() {
        return readerNumber;
    }

    @Override
    public LostHistory getLostHistory() {
        return lostHistory;
    }

    @Override
    public boolean mayHaveFormat1Rows() {
        return cache.mayHaveFormat1Rows();
    }

    @Override
    public @Nullable ByteBuffer findRecord(byte[] key) {
        RowKey rowKey = new RowKey(key);
        readSet.addRow(rowKey);
        if (cache.getFilters().isAbsent(key, rowKey.hash())) {
            absentKeys.add(key);
            return null;
        }
        List<TailChange> changes = tail.listUnfoldedChanges(key, rowKey.hash(), appliedSequence, sequence);
        TailChange oldest = changes.isEmpty() ? null : changes.getLast();
        ByteBuffer record = oldest == null ? null : oldest.record;
        int unfoldedCount = changes.size() - (oldest != null && (record != null || oldest.isApplied) ? 1 : 0);
        if (record == null && (oldest == null || oldest.isApplied || oldest.needsBase())) {
            record = findAppliedRecord(rowKey);
        }
        record = TailChange.applyChanges(record, changes.subList(0, unfoldedCount));
        readBytes += CachedReader.LOOKUP_COST_BYTES + (record == null ? 0 : record.limit());
        checkUsage(readBytes);
        if (cachedKeys.size() < CachedReader.MAX_CACHED_KEY_COUNT) {
            cachedKeys.add(key);
        }
        return record;
    }

    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        throw new CacheMissException(null, absentKeys, cachedKeys);
    }

    @Override
    public void checkUsage(long usedBytes) {
        if (usedBytes > MAX_READ_BYTES) {
            throw new CacheMissException(null, absentKeys, cachedKeys);
        }
    }

    /** A lookup of a compressed page in the cache may replace it, so this decodes a copy. */
    @SuppressWarnings("ReferenceEquality")
    private @Nullable ByteBuffer findAppliedRecord(RowKey key) {
        byte[] storedPage =
                key.bytes()[0] == RowTables.PAGES ? cache.copyCompressedPage(key.bytes(), key.hash()) : null;
        ByteBuffer record = storedPage != null
                ? replica.getContext().node().disk().getRowCodec().decodeRecord(key.bytes(), storedPage)
                : cache.findRecord(key.bytes(), key.hash(), true);
        if (record == RecordCache.NOT_CACHED) {
            throw new CacheMissException(key.bytes(), absentKeys, cachedKeys);
        }
        return record;
    }
}
