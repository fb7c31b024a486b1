package io.shardgate.storage.shard;

import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowTables;
import io.shardgate.storage.cache.HeadFilter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the records of one command from a snapshot of the store, on a worker thread, and retains them for the cache. */
final class LoadedRows {
    /** A tag prefix with more heads than this is not a player's, and its keys are loaded singly. */
    private static final int MAX_HEADS_PER_TAG = 64;
    /** A command beyond {@link StoreView#MAX_PLAYER_BYTES} still retains rows up to this size, such as the markers of a hash. */
    private static final int SMALL_RECORD_BYTES = 64;

    private static final int MAX_RECORD_COUNT = 32_768;
    /** A command takes what it reads beyond this from the {@link ViewMemory}. */
    private static final int UNSHARED_BYTES = 128 << 10;

    private final RowReader snapshot;
    private final long maxBytes;
    private final @Nullable ViewMemory sharedMemory;
    /** A null value is an absent row. */
    private final Map<RowKey, @Nullable ByteBuffer> recordsByKey = new LinkedHashMap<>();

    private final Set<RowKey> loadedPrefixes = new HashSet<>();
    private long readBytes;
    private long reservedBytes;

    LoadedRows(RowReader snapshot, long maxBytes, @Nullable ViewMemory sharedMemory) {
        this.snapshot = snapshot;
        this.maxBytes = maxBytes;
        this.sharedMemory = sharedMemory;
    }

    long getSequence() {
        return snapshot.getSequence();
    }

    long getReadBytes() {
        return readBytes;
    }

    boolean hasRow(RowKey key) {
        return recordsByKey.containsKey(key);
    }

    @Nullable
    ByteBuffer getRecord(RowKey key) {
        return recordsByKey.get(key);
    }

    /** Saves the lookup of a row that the snapshot is known to lack. */
    void addAbsentRow(RowKey key) {
        recordsByKey.put(key, null);
    }

    Set<RowKey> listKeys() {
        return recordsByKey.keySet();
    }

    @Nullable
    ByteBuffer loadRecord(RowKey key) {
        if (hasRow(key)) {
            return getRecord(key);
        }
        byte[] bytes = key.bytes();
        ByteBuffer filter = bytes[0] == RowTables.HEADS
                ? getRecord(new RowKey(HeadFilter.createKey(RowTables.getTagPrefix(bytes))))
                : null;
        byte[] row = filter == null || HeadFilter.mayHaveHead(filter, bytes)
                ? snapshot.getRow(bytes, rowBytes -> reserveMemory(readBytes + rowBytes))
                : null;
        return addRecord(bytes, Records.decodeRow(bytes, row));
    }

    /** Loads the heads of {@code tagPrefix} and their {@link HeadFilter}, and returns the keys of the heads. */
    List<byte[]> loadHeads(int tagPrefix) {
        byte[] prefix = HeadFilter.createKey(tagPrefix);
        List<byte[]> headKeys = new ArrayList<>();
        snapshot.scanRecords(prefix, RowTables.createPrefixEnd(prefix), (key, record) -> {
            addRecord(key, record);
            headKeys.add(key);
            return headKeys.size() < MAX_HEADS_PER_TAG;
        });
        ByteBuffer filter = HeadFilter.createFilter(headKeys.size() == MAX_HEADS_PER_TAG);
        headKeys.forEach(key -> HeadFilter.addHead(filter, key));
        recordsByKey.put(new RowKey(prefix), filter);
        return headKeys;
    }

    void loadPrefix(byte[] prefix) {
        if (readBytes < StoreView.MAX_PLAYER_BYTES && loadedPrefixes.add(new RowKey(prefix))) {
            loadRange(prefix, RowTables.createPrefixEnd(prefix), StoreView.MAX_PLAYER_BYTES);
        }
    }

    /** Loads rows until the command has read {@code endBytes}. Returns the key at which to continue, or null at the end. */
    byte @Nullable [] loadRange(byte[] fromKey, byte[] toKey, long endBytes) {
        List<byte[]> lastKeys = new ArrayList<>(1);
        snapshot.scanRecords(fromKey, toKey, (key, record) -> {
            addRecord(key, record);
            return readBytes < endBytes || !lastKeys.add(key);
        });
        return lastKeys.isEmpty() ? null : RowTables.createSuccessor(lastKeys.getFirst());
    }

    /** Throws {@link ReadLimitExceededException} if the command may not read {@code byteCount} more. */
    void countRow(int byteCount) {
        readBytes += TailWrite.CHANGE_OVERHEAD_BYTES + byteCount;
        reserveMemory(readBytes);
    }

    /** Throws {@link ReadLimitExceededException} if the command may not use {@code totalBytes}. */
    void reserveMemory(long totalBytes) {
        if (totalBytes > maxBytes) {
            throw new ReadLimitExceededException();
        }
        while (sharedMemory != null && totalBytes > UNSHARED_BYTES + reservedBytes) {
            if (!sharedMemory.tryReserveBytes(UNSHARED_BYTES)) {
                throw new ReadLimitExceededException();
            }
            reservedBytes += UNSHARED_BYTES;
        }
    }

    void releaseMemory() {
        if (sharedMemory != null) {
            sharedMemory.releaseBytes(reservedBytes);
        }
    }

    private @Nullable ByteBuffer addRecord(byte[] key, @Nullable ByteBuffer record) {
        int recordBytes = record == null ? 0 : record.limit();
        if (readBytes < StoreView.MAX_PLAYER_BYTES
                || (recordBytes <= SMALL_RECORD_BYTES && recordsByKey.size() < MAX_RECORD_COUNT)) {
            recordsByKey.put(new RowKey(key), record);
        }
        countRow(key.length + recordBytes);
        return record;
    }
}
