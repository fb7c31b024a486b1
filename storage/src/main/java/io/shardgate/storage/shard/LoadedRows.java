package io.shardgate.storage.shard;

import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.RowCodec;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import io.shardgate.storage.cache.HeadFilter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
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
    /** A command takes what it reads beyond this from the {@link MemoryBudget}. */
    private static final int UNSHARED_BYTES = 128 << 10;

    /** A scan of a hash's pages costs about as much as this many lookups. */
    private static final int MAX_PAGE_LOOKUP_COUNT = 6;

    /** A row that is absent has neither form. Only a page has a stored value, and only a page may lack its record. */
    private record LoadedRow(@Nullable ByteBuffer record, byte @Nullable [] storedValue) {
        static final LoadedRow ABSENT = new LoadedRow(null, null);
    }

    private final StoreSnapshot snapshot;
    private final RowCodec codec;
    private final long maxBytes;
    private final @Nullable MemoryBudget sharedMemory;
    private final Map<RowKey, LoadedRow> rowsByKey = new LinkedHashMap<>();
    private final Set<RowKey> loadedPrefixes = new HashSet<>();
    private long readBytes;
    private long reservedBytes;

    /** The size of the stored values that are retained beside their records. */
    private long duplicateBytes;

    private boolean decodesScannedPages = true;

    /** The key prefix of the pages that the command has announced last. */
    private byte @Nullable [] announcedPrefix;

    private int pageLookupCount;

    LoadedRows(StoreSnapshot snapshot, RowCodec codec, long maxBytes, @Nullable MemoryBudget sharedMemory) {
        this.snapshot = snapshot;
        this.codec = codec;
        this.maxBytes = maxBytes;
        this.sharedMemory = sharedMemory;
    }

    long getSequence() {
        return snapshot.getSequence();
    }

    long getReadBytes() {
        return readBytes;
    }

    /** Without decoding, {@link #loadRange} retains only the stored values of pages. */
    void setDecodesScannedPages(boolean decodesScannedPages) {
        this.decodesScannedPages = decodesScannedPages;
    }

    boolean hasRow(RowKey key) {
        return rowsByKey.containsKey(key);
    }

    boolean isDecoded(RowKey key) {
        return getRow(key).record != null;
    }

    @Nullable
    ByteBuffer getRecord(RowKey key) {
        LoadedRow row = getRow(key);
        return row.record != null || row.storedValue == null
                ? row.record
                : codec.decodeRecord(key.bytes(), row.storedValue);
    }

    /** Decodes a page that is not from the snapshot, and so is not retained. */
    ByteBuffer decodePage(byte[] key, byte[] storedValue) {
        return codec.decodeRecord(key, storedValue);
    }

    byte @Nullable [] getStoredPage(RowKey key) {
        return getRow(key).storedValue;
    }

    /** Saves the lookup of a row that the snapshot is known to lack. */
    void addAbsentRow(RowKey key) {
        rowsByKey.put(key, LoadedRow.ABSENT);
    }

    Set<RowKey> listKeys() {
        return rowsByKey.keySet();
    }

    /** Makes one scan load the pages of {@code prefix} if the command looks up more than a few of them. */
    void announcePrefix(byte[] prefix) {
        if (!Arrays.equals(prefix, announcedPrefix)) {
            announcedPrefix = prefix;
            pageLookupCount = 0;
        }
    }

    @Nullable
    ByteBuffer loadRecord(RowKey key) {
        byte[] bytes = key.bytes();
        if (!hasRow(key)
                && announcedPrefix != null
                && Arrays.mismatch(announcedPrefix, bytes) == announcedPrefix.length
                && ++pageLookupCount > MAX_PAGE_LOOKUP_COUNT) {
            loadPrefix(announcedPrefix);
        }
        return hasRow(key)
                ? getRecord(key)
                : addRow(bytes, snapshot.getStoredValue(bytes, rowBytes -> reserveMemory(readBytes + rowBytes)), true);
    }

    /** Loads the heads of {@code tagPrefix} and their {@link HeadFilter}, and returns the keys of the heads. */
    List<byte[]> loadHeads(int tagPrefix) {
        byte[] prefix = HeadFilter.createKey(tagPrefix);
        List<byte[]> headKeys = new ArrayList<>();
        snapshot.scanStoredValues(prefix, RowTables.createPrefixEnd(prefix), (key, storedValue) -> {
            addRow(key, storedValue, true);
            headKeys.add(key);
            return headKeys.size() < MAX_HEADS_PER_TAG;
        });
        ByteBuffer filter = HeadFilter.createFilter(headKeys.size() == MAX_HEADS_PER_TAG);
        headKeys.forEach(key -> HeadFilter.addHead(filter, key));
        rowsByKey.put(new RowKey(prefix), new LoadedRow(filter, null));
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
        snapshot.scanStoredValues(fromKey, toKey, (key, storedValue) -> {
            addRow(key, storedValue, decodesScannedPages || key[0] != RowTables.PAGES);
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
        while (sharedMemory != null && totalBytes + duplicateBytes > UNSHARED_BYTES + reservedBytes) {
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

    private LoadedRow getRow(RowKey key) {
        return rowsByKey.getOrDefault(key, LoadedRow.ABSENT);
    }

    /** Returns the record, or null if the row is absent or {@code isDecoded} is false. */
    private @Nullable ByteBuffer addRow(byte[] key, byte @Nullable [] storedValue, boolean isDecoded) {
        ByteBuffer record = storedValue != null && isDecoded ? codec.decodeRecord(key, storedValue) : null;
        byte[] storedPage = key[0] == RowTables.PAGES ? storedValue : null;
        int storedBytes = storedPage == null ? 0 : storedPage.length;
        int rowBytes = record == null ? storedBytes : record.limit();
        if (readBytes < StoreView.MAX_PLAYER_BYTES
                || (rowBytes <= SMALL_RECORD_BYTES && rowsByKey.size() < MAX_RECORD_COUNT)) {
            // A stored value with many fragments can be far larger than its record.
            boolean isStoredPageRetained = storedBytes <= rowBytes;
            rowsByKey.put(new RowKey(key), new LoadedRow(record, isStoredPageRetained ? storedPage : null));
            duplicateBytes += isDecoded && isStoredPageRetained ? storedBytes : 0;
        }
        countRow(key.length + rowBytes);
        return record;
    }
}
