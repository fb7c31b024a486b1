package io.shardgate.storage.cache;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowCodec;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import io.shardgate.storage.runtime.CacheBudget;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The most used rows of all replicas of a node, off the heap. A cached row has every change that was passed to the cache, in
 * either of its forms: one of {@link Records}, or for a <em>compressed</em> page its stored value, which each lookup decodes. Only
 * the event loop uses it.
 *
 * <p>Entries are appended to a ring. The {@link CachePolicy} decides whether the oldest is evicted or appended again.
 */
public final class RecordCache {
    /** Returned, and compared by identity, if the cache does not know the row. */
    public static final ByteBuffer NOT_CACHED = ByteBuffer.allocate(0);

    private static final byte[] NO_BYTES = {};

    /** Bounds the heap size of the index. */
    private static final int MIN_BYTES_PER_RECORD = 256;

    /** A compressed page is folded beyond this, which about doubles the size of a full one. */
    private static final int MAX_APPENDED_BYTES = 3 << 10;

    private static final int MAX_DECODED_PAGE_COUNT = 128;

    /** Eviction starts when only this part of the ring is free. */
    private static final int RESERVE_DIVISOR = 16;

    /** Each appended byte lets the eviction examine up to this many, which spreads its work evenly. */
    private static final int MAX_EVICTION_WORK_RATIO = 32;

    /** Runs the allocation of a segment on a worker thread. */
    public interface Worker {
        void allocateInBackground(Supplier<ByteBuffer> allocation, Consumer<ByteBuffer> callback);
    }

    private record DecodedPage(int replicaId, byte[] key, long keyHash, ByteBuffer record) {}

    private final SegmentRing segments;
    private final EntryRing ring;
    private final RecordIndex index;
    private final RecordIndex.Matcher matcher;
    private final CachePolicy policy;
    private final RowCodec codec;
    private final long partBytes;
    private final Consumer<Runnable> deferredExecutor;

    /** They replace their compressed entries before any other change. A lookup must not move the records of its command. */
    private final ArrayDeque<DecodedPage> decodedPages = new ArrayDeque<>();

    private long decodedBytes;
    private long lookupCount;

    /**
     * Starts with an equal part of {@code totalBytes}, which is the memory of all caches of {@code budget}.
     *
     * @param deferredExecutor runs a task on the event loop, after the current command
     */
    public RecordCache(
            long totalBytes,
            CacheBudget budget,
            RowCodec codec,
            IntFunction<ByteBuffer> allocator,
            Worker worker,
            Consumer<Runnable> deferredExecutor) {
        this.codec = codec;
        this.deferredExecutor = deferredExecutor;
        segments = new SegmentRing(totalBytes, budget, allocator, worker);
        partBytes = Math.max(segments.getMinBytes(), segments.getTotalBytes() / budget.getMemberCount());
        ring = new EntryRing(segments, partBytes);
        index = new RecordIndex(segments.getTotalBytes() / MIN_BYTES_PER_RECORD);
        matcher = (address, replicaId, key) -> segments.getEntry(address).hasKey(replicaId, key);
        policy = new CachePolicy(ring, Math.min(2 * partBytes, segments.getTotalBytes()), index::getRecordCount);
    }

    /** Returns the size that the cache can reach if it is busy. */
    public long getCapacityBytes() {
        return Math.max(partBytes, ring.getLimitBytes());
    }

    /** Returns the present limit, which follows the loads of the process's members. */
    public long getLimitBytes() {
        return ring.getLimitBytes();
    }

    SegmentRing getSegments() {
        return segments;
    }

    long getLookupCount() {
        return lookupCount;
    }

    /** Returns the limit at which the present content would be below the start of the eviction. */
    long getHeldBytes() {
        long contentBytes = Math.max(ring.getUsedBytes(), index.getRecordCount() * MIN_BYTES_PER_RECORD);
        return Math.ceilDiv(contentBytes * RESERVE_DIVISOR, RESERVE_DIVISOR - 1) + ring.getSlackBytes();
    }

    /** Raises the limit to {@code limitBytes}, or lowers it as far as an eviction that examines {@code maxWorkBytes} allows. */
    void approachLimit(long limitBytes, long maxWorkBytes) {
        if (limitBytes >= ring.getLimitBytes()) {
            ring.setLimitBytes(limitBytes);
            return;
        }
        for (long workBytes = 0; getHeldBytes() > limitBytes && workBytes < maxWorkBytes; ring.removeOldestEntry()) {
            CacheEntry oldest = ring.getOldestEntry();
            workBytes += oldest.getEntryBytes();
            if (!oldest.isFree()) {
                evictOrRelocate(oldest, ring.getUsedBytes() >= ring.getMaxUsedBytes());
            }
        }
        ring.setLimitBytes(Math.clamp(getHeldBytes(), limitBytes, ring.getLimitBytes()));
    }

    public long getUsedBytes() {
        return ring.getUsedBytes();
    }

    /** Returns the total size of the records that lookups have decoded from compressed pages. */
    public long getDecodedBytes() {
        return decodedBytes;
    }

    public CachePolicy getPolicy() {
        return policy;
    }

    /** Returns a prefetcher, which the caller can reuse. */
    public CpuCachePrefetcher createPrefetcher() {
        return new CpuCachePrefetcher(index, segments);
    }

    /** {@code keyHash} is {@link RowKey#computeHash} of {@code key}, here and in the other methods. */
    public boolean hasRow(int replicaId, byte[] key, long keyHash) {
        return findAddress(replicaId, key, keyHash) != RecordIndex.NO_ADDRESS;
    }

    /**
     * Returns the record, null if the row is absent, or {@link #NOT_CACHED}. The buffer is valid until the cache is changed.
     *
     * @param isUse whether the lookup raises the row's priority
     */
    public @Nullable ByteBuffer findRecord(int replicaId, byte[] key, long keyHash, boolean isUse) {
        long address = findAddress(replicaId, key, keyHash);
        if (address == RecordIndex.NO_ADDRESS) {
            return NOT_CACHED;
        }
        CacheEntry entry = segments.getEntry(address);
        if (isUse) {
            policy.recordHit(entry);
        }
        return entry.isCompressed() ? decodePage(address, key, keyHash) : entry.getValue();
    }

    /** Returns whether the row is a compressed page that is used too rarely to be cached decoded. That counts as a hit. */
    public boolean isColdPage(int replicaId, byte[] key, long keyHash) {
        CacheEntry page = findCompressedPage(replicaId, key, keyHash);
        if (page == null || policy.shouldDecodePage(page, key)) {
            return false;
        }
        policy.recordHit(page);
        return true;
    }

    /** Returns the stored value of a compressed page, and null for any other row. */
    public byte @Nullable [] copyCompressedPage(int replicaId, byte[] key, long keyHash) {
        CacheEntry page = findCompressedPage(replicaId, key, keyHash);
        return page == null ? null : page.copyValue(NO_BYTES);
    }

    private @Nullable CacheEntry findCompressedPage(int replicaId, byte[] key, long keyHash) {
        long address = findAddress(replicaId, key, keyHash);
        CacheEntry entry = address == RecordIndex.NO_ADDRESS ? null : segments.getEntry(address);
        return entry != null && entry.isCompressed() ? entry : null;
    }

    /** Adds or replaces a record, which must not be in the cache's memory. Null means that the row is absent. */
    public void putRecord(int replicaId, byte[] key, long keyHash, @Nullable ByteBuffer record) {
        installDecodedPages();
        replaceEntry(replicaId, key, keyHash, record, false, 0);
    }

    /** Adds or replaces a page in its compressed form. */
    public void putStoredPage(int replicaId, byte[] key, long keyHash, byte[] storedValue) {
        installDecodedPages();
        replaceEntry(replicaId, key, keyHash, ByteBuffer.wrap(storedValue), true, 0);
    }

    /** Returns whether the row was cached. */
    public boolean removeRecord(int replicaId, byte[] key, long keyHash) {
        installDecodedPages();
        long address = findAddress(replicaId, key, keyHash);
        if (address != RecordIndex.NO_ADDRESS) {
            policy.recordRemoval(replicaId, key, false);
            freeEntry(segments.getEntry(address));
        }
        return address != RecordIndex.NO_ADDRESS;
    }

    /**
     * Applies an {@code APPEND}, in place if the entry has the capacity. Returns null if the row is not cached, and otherwise the
     * change for the store: {@code change}, or the folded row once it has too many fragments.
     */
    public @Nullable RowChange appendToRow(int replicaId, RowChange change, long keyHash) {
        installDecodedPages();
        byte[] key = change.key();
        long address = findAddress(replicaId, key, keyHash);
        if (address == RecordIndex.NO_ADDRESS) {
            return null;
        }
        CacheEntry entry = segments.getEntry(address);
        policy.recordHit(entry);
        if (entry.isCompressed()) {
            return appendToCompressedPage(address, change, keyHash);
        }
        FieldRecord record = new FieldRecord(requireNonNull(Records.applyChange(entry.getValue(), true, change)));
        RowChange storeChange = record.isRewriteDue() ? record.createRewrite(key) : change;
        if (record.bytes().isDirect()) {
            entry.setValueBytes(record.bytes().limit());
        } else {
            replaceEntry(replicaId, key, keyHash, record.bytes(), false, FieldRecord.getMaxGrowthBytes(change.value()));
        }
        return storeChange;
    }

    /** Returns whether {@code storedValue} has so many uncompressed fragments that the page should be folded. */
    public boolean isRewriteDue(byte[] storedValue) {
        return codec.countAppendedBytes(storedValue) > MAX_APPENDED_BYTES;
    }

    private RowChange appendToCompressedPage(long address, RowChange change, long keyHash) {
        CacheEntry entry = segments.getEntry(address);
        byte[] key = change.key();
        byte[] suffix = codec.encodeValue(key, change.value());
        if (entry.tryAppendBytes(suffix)) {
            return change;
        }
        byte[] storedValue = entry.copyValue(suffix);
        RowChange storeChange = change;
        if (isRewriteDue(storedValue)) {
            storeChange = new FieldRecord(codec.decodeRecord(key, storedValue)).createRewrite(key);
            storedValue = codec.encodeValue(key, storeChange.value());
        }
        int spareBytes = Math.min(2 * suffix.length, MAX_APPENDED_BYTES);
        replaceEntry(entry.getReplicaId(), key, keyHash, ByteBuffer.wrap(storedValue), true, spareBytes);
        return storeChange;
    }

    private ByteBuffer decodePage(long address, byte[] key, long keyHash) {
        CacheEntry entry = segments.getEntry(address);
        ByteBuffer record = codec.decodeRecord(key, entry.copyValue(NO_BYTES));
        decodedBytes += record.limit();
        if (decodedPages.size() < MAX_DECODED_PAGE_COUNT && policy.shouldDecodePage(entry, key)) {
            if (decodedPages.isEmpty()) {
                deferredExecutor.accept(this::installDecodedPages);
            }
            decodedPages.add(new DecodedPage(entry.getReplicaId(), key, keyHash, record));
        }
        return record;
    }

    private void installDecodedPages() {
        while (!decodedPages.isEmpty()) {
            DecodedPage page = decodedPages.remove();
            long address = findAddress(page.replicaId, page.key, page.keyHash);
            if (address != RecordIndex.NO_ADDRESS && segments.getEntry(address).isCompressed()) {
                replaceEntry(page.replicaId, page.key, page.keyHash, page.record, false, 0);
            }
        }
    }

    private long findAddress(int replicaId, byte[] key, long keyHash) {
        lookupCount++;
        return index.findAddress(RowKey.mixHash(keyHash, replicaId), replicaId, key, matcher);
    }

    /** The new entry inherits the hits of the former one, if any. A value that exceeds a segment leaves the row uncached. */
    private void replaceEntry(
            int replicaId,
            byte[] key,
            long keyHash,
            @Nullable ByteBuffer value,
            boolean isCompressed,
            int minSpareBytes) {
        long useCounter = 0;
        int entryBytes = computeEntryBytes(key, value, minSpareBytes);
        long formerAddress = findAddress(replicaId, key, keyHash);
        if (formerAddress == RecordIndex.NO_ADDRESS) {
            policy.recordAddition(replicaId, key);
        } else {
            CacheEntry former = segments.getEntry(formerAddress);
            if (entryBytes <= former.getEntryBytes() && entryBytes >= former.getEntryBytes() / 4 * 3) {
                // A value of about the same size leaves no hole, which the ring would fill by moving other entries.
                former.writeContent(replicaId, key, former.getHash(), value, isCompressed);
                return;
            }
            useCounter = former.getUseCounter();
            freeEntry(former);
        }
        if (entryBytes > segments.getSegmentBytes()) {
            policy.recordRemoval(replicaId, key, false);
            return;
        }
        evictEntries(entryBytes);
        CacheEntry entry = ring.appendEntry(entryBytes);
        entry.writeContent(replicaId, key, RowKey.mixHash(keyHash, replicaId), value, isCompressed);
        entry.setUseCounter(useCounter);
        index.addAddress(entry.getHash(), entry.address());
    }

    private static int computeEntryBytes(byte[] key, @Nullable ByteBuffer value, int minSpareBytes) {
        int valueBytes = value == null ? 0 : value.limit();
        int spareBytes = minSpareBytes + (value != null && RowTables.hasFields(key) ? 96 + valueBytes / 32 : 0);
        return CacheEntry.computeEntryBytes(key, valueBytes + spareBytes);
    }

    /**
     * Works ahead of the need, and faster as the reserve shrinks, so that it can pass a long run of entries without evicting any
     * of them. Without a reserve, it evicts whatever is oldest.
     */
    private void evictEntries(int entryBytes) {
        for (long workBytes = 0; ring.getUsedBytes() > 0; ring.removeOldestEntry()) {
            double usedShare = Math.max(
                    (double) ring.getUsedBytes() / ring.getMaxUsedBytes(),
                    (double) index.getRecordCount() * MIN_BYTES_PER_RECORD / ring.getLimitBytes());
            double reserveShare = (1 - usedShare) * RESERVE_DIVISOR;
            if (reserveShare > 0 && workBytes >= (1 - reserveShare) * MAX_EVICTION_WORK_RATIO * entryBytes) {
                return;
            }
            CacheEntry oldest = ring.getOldestEntry();
            workBytes += oldest.getEntryBytes();
            if (!oldest.isFree()) {
                evictOrRelocate(oldest, reserveShare <= 0);
            }
        }
    }

    private void evictOrRelocate(CacheEntry entry, boolean mustEvict) {
        byte[] key = entry.copyKey();
        if (mustEvict || policy.shouldEvict(entry, key)) {
            policy.recordRemoval(entry.getReplicaId(), key, true);
        } else {
            CacheEntry copy = ring.appendEntry(entry.getEntryBytes());
            copy.segment().put(copy.offset(), entry.segment(), entry.offset(), entry.getEntryBytes());
            index.addAddress(entry.getHash(), copy.address());
        }
        freeEntry(entry);
    }

    private void freeEntry(CacheEntry entry) {
        index.removeAddress(entry.getHash(), entry.address());
        entry.markFree();
    }
}
