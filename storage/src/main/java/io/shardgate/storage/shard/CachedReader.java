package io.shardgate.storage.shard;

import io.shardgate.core.row.LostHistory;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.storage.cache.RecordCache;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a replica on the event loop, from memory only. It throws {@link CacheMissException} instead of blocking. */
final class CachedReader implements RecordReader {
    private static final int LOOKUP_COST_BYTES = 2048;

    /** Decoding this much of compressed pages takes about a millisecond. */
    private static final int MAX_DECODED_BYTES = 512 << 10;

    private static final int MAX_CACHED_KEY_COUNT = 8;

    /** What a reader's lookups count as in the cache's priorities. */
    enum Purpose {
        /** A hit of each row, and a use of each hash tag whose first head is cached. */
        READ,
        /** A hit of each row. */
        WRITE,
        /** The same. A worker thread decodes the cold pages. */
        WRITE_WITHOUT_DECODING,
        /** Nothing. */
        COPY
    }

    private final RecordCache nodeCache;
    private final Purpose purpose;
    private final ReplicaCache cache;
    private final TailIndex tail;
    private final LostHistory lostHistory;
    private final long appliedSequence;
    private final long sequence;
    private final @Nullable LoadedRows loadedRows;
    private final List<byte[]> absentRequestKeys = new ArrayList<>();
    private final List<byte[]> cachedKeys = new ArrayList<>(MAX_CACHED_KEY_COUNT);
    private final long maxBytes;
    private final long decodedBytesLimit;
    private long remainingBytes;
    private long countedTagPrefix = Long.MIN_VALUE;

    /** {@code loadedRows} stand in for the records that the cache lacks. */
    CachedReader(ShardReplica replica, Purpose purpose, long sequence, @Nullable LoadedRows loadedRows, long maxBytes) {
        this.nodeCache = replica.getContext().cache();
        this.purpose = purpose;
        this.decodedBytesLimit = nodeCache.getDecodedBytes() + MAX_DECODED_BYTES;
        this.cache = replica.getRows().cache();
        this.tail = replica.getRows().tail().getIndex();
        this.lostHistory = replica.getLostHistory();
        this.appliedSequence = replica.getRows().applier().getAppliedSequence();
        this.sequence = sequence;
        this.loadedRows = loadedRows;
        this.maxBytes = maxBytes;
        this.remainingBytes = maxBytes;
    }

    @Override
    public long getSequence() {
        return sequence;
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
        long keyHash = RowKey.computeHash(key);
        if (cache.getFilters().isAbsent(key, keyHash)) {
            absentRequestKeys.add(key);
            return null;
        }
        List<TailChange> changes = sequence == appliedSequence
                ? List.of()
                : tail.listChanges(
                        key,
                        keyHash,
                        appliedSequence,
                        sequence,
                        next -> next.isApplied || next.record != null || !next.needsBase());
        ByteBuffer record = changes.isEmpty() ? findAppliedRecord(key, keyHash) : foldChanges(changes);
        remainingBytes -= LOOKUP_COST_BYTES + (record == null ? 0 : record.limit());
        if (remainingBytes < 0 || nodeCache.getDecodedBytes() > decodedBytesLimit) {
            throw createMiss(null);
        }
        if (cachedKeys.size() < MAX_CACHED_KEY_COUNT) {
            cachedKeys.add(key);
        }
        if (purpose == Purpose.READ && key[0] == RowTables.HEADS && RowTables.getTagPrefix(key) != countedTagPrefix) {
            countedTagPrefix = RowTables.getTagPrefix(key);
            cache.recordRead(RowTables.getTagPrefix(key));
        }
        return record;
    }

    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        throw createMiss(null);
    }

    @Override
    public void checkUsage(long usedBytes) {
        if (usedBytes > maxBytes) {
            throw createMiss(null);
        }
    }

    private CacheMissException createMiss(byte @Nullable [] key) {
        return new CacheMissException(key, absentRequestKeys, cachedKeys);
    }

    /** Passes one copy of the record on from change to change, so a busy player's writes do not each copy it. */
    private @Nullable ByteBuffer foldChanges(List<TailChange> changes) {
        TailChange oldest = changes.getLast();
        ByteBuffer record = oldest.record;
        boolean isOwned = record != null;
        int unfoldedCount = changes.size() - (isOwned || oldest.isApplied ? 1 : 0);
        if (!isOwned && (oldest.isApplied || oldest.needsBase())) {
            record = findAppliedRecord(oldest.key, oldest.keyHash);
        }
        oldest.record = null;
        for (int i = unfoldedCount - 1; i >= 0; i--) {
            record = Records.applyChange(record, isOwned, changes.get(i).change);
            isOwned = true;
        }
        changes.getFirst().record = isOwned ? record : null;
        return record;
    }

    @SuppressWarnings("ReferenceEquality")
    private @Nullable ByteBuffer findAppliedRecord(byte[] key, long keyHash) {
        if (purpose == Purpose.WRITE_WITHOUT_DECODING && key[0] == RowTables.PAGES && cache.isColdPage(key, keyHash)) {
            cachedKeys.add(key);
            throw createMiss(null);
        }
        ByteBuffer record = cache.findRecord(key, keyHash, purpose != Purpose.COPY);
        if (record != RecordCache.NOT_CACHED) {
            return record;
        }
        RowKey rowKey = new RowKey(key, keyHash);
        if (loadedRows == null || !loadedRows.hasRow(rowKey)) {
            throw createMiss(key);
        }
        return TailChange.applyChanges(
                loadedRows.getRecord(rowKey), tail.listAppliedChanges(rowKey, loadedRows.getSequence()));
    }
}
