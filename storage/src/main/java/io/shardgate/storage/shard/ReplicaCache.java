package io.shardgate.storage.shard;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.SlotRange;
import io.shardgate.storage.cache.CpuCachePrefetcher;
import io.shardgate.storage.cache.HeadFilter;
import io.shardgate.storage.cache.PreloadScope;
import io.shardgate.storage.cache.RecordCache;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the event loop knows of one replica's rows as of its applied changes: its records in the node's cache, and its filters. */
final class ReplicaCache {
    private static final int MAX_DUE_REWRITES = 16;
    /** Covers the pages of a hash of about 1.5 MB. */
    private static final int REMOVED_NODE_LIMIT = 256;

    private static final int REMOVED_DIRECTORY_ROW_COUNT = 16;
    private static final int MAX_CACHED_REQUEST_RECORD_BYTES = 1 << 10;
    private static final int MISSED_WRITE_SLOT_COUNT = 256;

    private final RecordCache cache;
    private final int replicaId;
    private final CpuCachePrefetcher prefetcher;
    private final AbsenceFilters filters;
    private final ExpiryCursor expiryCursor;
    private final TransactionTable transactions;
    /** Learns the key of each head or page that a command or an applied write did not find in the cache. */
    private final Consumer<byte[]> missListener;
    /** The loaded rows that had too many fragments in the store. */
    private final List<byte[]> dueRewriteKeys = new ArrayList<>();

    /** By tag prefix, a key that a write has missed before its use was counted. A collision only delays a preload. */
    private final byte[] @Nullable [] missedWriteKeys = new byte[MISSED_WRITE_SLOT_COUNT][];

    // The write and the hash tag whose use was counted last.
    private long countedSequence;
    private int countedTagPrefix;

    private long lastPageDiscardSequence;
    private boolean mayHaveFormat1Rows;
    private @Nullable SlotRange cachedSlots;

    ReplicaCache(
            RecordCache cache,
            int replicaId,
            OpenedStore store,
            AbsenceFilters filters,
            TransactionTable transactions,
            Consumer<byte[]> missListener) {
        this.transactions = transactions;
        this.cache = cache;
        this.replicaId = replicaId;
        this.prefetcher = cache.createPrefetcher();
        this.filters = filters;
        this.expiryCursor = new ExpiryCursor(store.hasDeadlines());
        this.mayHaveFormat1Rows = store.hasFormat1Rows();
        this.missListener = missListener;
    }

    /** Keeps the rows of other slots out of the cache. Requires that no row is cached yet. */
    void limitSlots(SlotRange slots) {
        cachedSlots = slots;
    }

    private boolean isForeign(byte[] key) {
        return cachedSlots != null && RowTables.hasTagPrefix(key) && !cachedSlots.containsSlot(RowTables.getSlot(key));
    }

    int getReplicaId() {
        return replicaId;
    }

    ExpiryCursor getExpiryCursor() {
        return expiryCursor;
    }

    AbsenceFilters getFilters() {
        return filters;
    }

    TransactionTable getTransactions() {
        return transactions;
    }

    boolean mayHaveFormat1Rows() {
        return mayHaveFormat1Rows;
    }

    /** Returns the applied record, null if the row is absent, or {@link RecordCache#NOT_CACHED}. */
    @SuppressWarnings("ReferenceEquality")
    @Nullable
    ByteBuffer findRecord(byte[] key, long keyHash, boolean isUse) {
        if (key[0] == RowTables.TRANSACTIONS) {
            return transactions.findRecord(key, keyHash);
        }
        ByteBuffer record = cache.findRecord(replicaId, key, keyHash, isUse);
        if (record != RecordCache.NOT_CACHED || key[0] != RowTables.HEADS) {
            return record;
        }
        ByteBuffer filter = findPresentRecord(HeadFilter.createKey(RowTables.getTagPrefix(key)), isUse);
        return filter == null || HeadFilter.mayHaveHead(filter, key) ? RecordCache.NOT_CACHED : null;
    }

    /** Returns whether a lookup would decode the page of {@code key} without caching the result. That counts as a hit. */
    boolean isColdPage(byte[] key, long keyHash) {
        return cache.isColdPage(replicaId, key, keyHash);
    }

    /** Returns the stored value of an applied page, if the cache has it in that form. */
    byte @Nullable [] copyCompressedPage(byte[] key, long keyHash) {
        return cache.copyCompressedPage(replicaId, key, keyHash);
    }

    /**
     * Caches the request records of a committed write. They need no later update: the watermark or the row of an erased hash tag hides a
     * record that is discarded or rewritten.
     */
    void cacheRequestRecords(List<RowChange> changes) {
        for (RowChange change : changes) {
            if (change.kind() == RowChange.Kind.PUT_UNCACHED
                    && RowTables.isRequestRecord(change.key())
                    && change.value().length <= MAX_CACHED_REQUEST_RECORD_BYTES) {
                cache.putRecord(
                        replicaId, change.key(), RowKey.computeHash(change.key()), ByteBuffer.wrap(change.value()));
            }
        }
    }

    boolean isCached(byte[] key) {
        return cache.hasRow(replicaId, key, RowKey.computeHash(key));
    }

    /** Counts a read. Writes count when they are applied, so that they count equally on all members. */
    void recordRead(int tagPrefix) {
        cache.getPolicy().recordTagUse(replicaId, tagPrefix);
    }

    /** Handles a command's miss of the head or page of {@code key}. */
    void reportMiss(byte[] key, boolean isWrite) {
        int tagPrefix = RowTables.getTagPrefix(key);
        if (isWrite) {
            missedWriteKeys[getMissedWriteSlot(tagPrefix)] = key;
            return;
        } else if (key[0] == RowTables.HEADS) {
            recordRead(tagPrefix);
        }
        missListener.accept(key);
    }

    /** Updates the filters that also cover uncommitted writes. A discarded write only makes them less exact. */
    void addWrite(TailWrite write) {
        for (int i = 0; i < write.changes.size(); i++) {
            TailChange next = write.changes.get(i);
            byte table = next.key[0];
            filters.addChange(next);
            if (table == RowTables.DEADLINES && next.change.kind() == RowChange.Kind.PUT_UNCACHED) {
                expiryCursor.lowerBound(next.key);
            } else if (table == RowTables.FORMAT_1_HEADS || table == RowTables.FORMAT_1_FIELDS) {
                mayHaveFormat1Rows = true;
            } else if (table == RowTables.TRANSACTIONS) {
                transactions.recordChange(next.change, write.sequence);
            }
        }
    }

    /** Prefetches the records that the first few of {@code writes} change, and returns the sequence of the last of those. */
    long prefetchRecords(Iterable<TailWrite> writes, long lastSequence) {
        long sequence = 0;
        boolean hasCapacity = true;
        for (Iterator<TailWrite> iterator = writes.iterator();
                hasCapacity && sequence < lastSequence && iterator.hasNext(); ) {
            TailWrite write = iterator.next();
            sequence = write.sequence;
            for (int i = 0; i < write.changes.size() && hasCapacity; i++) {
                TailChange next = write.changes.get(i);
                hasCapacity = RowTables.isRequestRecord(next.key) || prefetcher.addRecord(replicaId, next.keyHash);
            }
        }
        prefetcher.prefetchRecords();
        return sequence;
    }

    /** Applies {@code next} to the cached records, and returns the change that the store gets for it, if any. */
    @Nullable
    RowChange applyChange(TailChange next) {
        RowChange change = next.change;
        byte[] key = next.key;
        if (isForeign(key)) {
            return HeadFilter.isFilterKey(key) ? null : change;
        }
        if (RowTables.hasFields(key)) {
            recordWrite(next.sequence, RowTables.getTagPrefix(key));
        }
        if (change.kind() == RowChange.Kind.DISCARD_RANGE) {
            applyDiscard(next);
        } else if (key[0] == RowTables.TRANSACTIONS) {
            transactions.applyChange(change);
        } else if (HeadFilter.isFilterKey(key)) {
            ByteBuffer filter = findPresentRecord(key, false);
            if (filter != null) {
                HeadFilter.addHead(filter, change.key());
            }
            return null;
        } else if (change.kind() == RowChange.Kind.APPEND) {
            RowChange storeChange = cache.appendToRow(replicaId, change, next.keyHash);
            if (storeChange != null) {
                return storeChange;
            }
            // The write may not have needed its page, and its head causes the preload of what it did need.
            if (key[0] != RowTables.PAGES) {
                missListener.accept(key);
            }
        } else if (change.kind() == RowChange.Kind.DELETE
                && (key[0] == RowTables.PAGES || key[0] == RowTables.CHUNKS)) {
            // No command looks for a page or a chunk that does not exist.
            cache.removeRecord(replicaId, key, next.keyHash);
        } else if (PreloadScope.classifyRow(key) == PreloadScope.PAGES
                && !cache.getPolicy().shouldCacheWrittenPage(replicaId, RowTables.getTagPrefix(key))) {
            cache.removeRecord(replicaId, key, next.keyHash);
        } else if (!RowTables.isRequestRecord(key) && key[0] != RowTables.DEADLINES && key[0] != RowTables.RECEIPTS) {
            cache.putRecord(replicaId, key, next.keyHash, Records.applyChange(null, false, change));
        }
        return change;
    }

    /** Returns a folded row for the store, if one that was loaded had too many fragments. */
    @Nullable
    RowChange pollDueRewrite() {
        while (!dueRewriteKeys.isEmpty()) {
            byte[] key = dueRewriteKeys.removeLast();
            ByteBuffer record = findPresentRecord(key, false);
            if (record != null) {
                return new FieldRecord(record).createRewrite(key);
            }
        }
        return null;
    }

    /** Caches a row that a worker has read from the store, unless the cache has it. Returns the size of what it has copied. */
    int installRow(RowKey key, LoadedRows loadedRows, TailIndex tail) {
        if (RowTables.isRequestRecord(key.bytes())
                || key.bytes()[0] == RowTables.RECEIPTS
                || isForeign(key.bytes())
                || cache.hasRow(replicaId, key.bytes(), key.hash())) {
            return 0;
        }
        List<TailChange> changes = tail.listAppliedChanges(key, loadedRows.getSequence());
        byte[] storedPage = loadedRows.getStoredPage(key);
        if (storedPage != null
                && changes.isEmpty()
                && !cache.isRewriteDue(storedPage)
                && !(loadedRows.isDecoded(key)
                        && cache.getPolicy().shouldDecodePages(replicaId, RowTables.getTagPrefix(key.bytes())))) {
            cache.putStoredPage(replicaId, key.bytes(), key.hash(), storedPage);
            return storedPage.length;
        }
        ByteBuffer storedRecord = loadedRows.getRecord(key);
        installRecord(key, storedRecord, loadedRows.getSequence(), changes);
        return storedRecord == null ? 0 : storedRecord.limit();
    }

    private void recordWrite(long sequence, int tagPrefix) {
        if (sequence != countedSequence || tagPrefix != countedTagPrefix) {
            countedSequence = sequence;
            countedTagPrefix = tagPrefix;
            cache.getPolicy().recordTagUse(replicaId, tagPrefix);
            byte[] missedKey = missedWriteKeys[getMissedWriteSlot(tagPrefix)];
            if (missedKey != null) {
                missedWriteKeys[getMissedWriteSlot(tagPrefix)] = null;
                missListener.accept(missedKey);
            }
        }
    }

    private static int getMissedWriteSlot(int tagPrefix) {
        return (int) RowKey.mixHash(tagPrefix, 0) & (MISSED_WRITE_SLOT_COUNT - 1);
    }

    /** {@code changes} were applied after {@code storedSequence}, and are newest first. */
    private void installRecord(
            RowKey key, @Nullable ByteBuffer storedRecord, long storedSequence, List<TailChange> changes) {
        if (HeadFilter.isFilterKey(key.bytes())) {
            changes.forEach(next -> HeadFilter.addHead(requireNonNull(storedRecord), next.change.key()));
            cache.putRecord(replicaId, key.bytes(), key.hash(), storedRecord);
            return;
        }
        ByteBuffer record = TailChange.applyChanges(storedRecord, changes);
        cache.putRecord(replicaId, key.bytes(), key.hash(), record);
        // Rewriting a page or head that was discarded meanwhile would restore it in this store only.
        if (record != null
                && RowTables.hasFields(key.bytes())
                && new FieldRecord(record).isRewriteDue()
                && lastPageDiscardSequence <= storedSequence
                && dueRewriteKeys.size() < MAX_DUE_REWRITES) {
            dueRewriteKeys.add(key.bytes());
        }
    }

    /** Nothing reads the range again, but an active player's hash tag would keep its records cached, so most are removed. */
    private void applyDiscard(TailChange discard) {
        if (RowTables.hasFields(discard.key)) {
            lastPageDiscardSequence = discard.sequence;
            dueRewriteKeys.clear();
        }
        if (discard.key[0] == RowTables.PAGES) {
            removePages(discard.key, 1);
        } else if (discard.key[0] == RowTables.DIRECTORIES) {
            for (int rowIndex = 0; rowIndex < REMOVED_DIRECTORY_ROW_COUNT; rowIndex++) {
                removeRecord(RowTables.extendKey(discard.key, rowIndex));
            }
        } else if (discard.key[0] == RowTables.CHUNKS) {
            int chunkIndex = 0;
            while (removeRecord(RowTables.extendKey(discard.key, chunkIndex))) {
                chunkIndex++;
            }
        } else if (Arrays.equals(discard.key, RowTables.createStartKey(RowTables.FORMAT_1_HEADS))) {
            mayHaveFormat1Rows = false;
        }
    }

    /** Removes the pages at or below {@code node} of a hash's trie. */
    private void removePages(byte[] keyPrefix, int node) {
        if (node < REMOVED_NODE_LIMIT && !removeRecord(RowTables.extendKey(keyPrefix, node))) {
            removePages(keyPrefix, 2 * node);
            removePages(keyPrefix, 2 * node + 1);
        }
    }

    private boolean removeRecord(byte[] key) {
        return cache.removeRecord(replicaId, key, RowKey.computeHash(key));
    }

    @SuppressWarnings("ReferenceEquality")
    private @Nullable ByteBuffer findPresentRecord(byte[] key, boolean isUse) {
        ByteBuffer record = cache.findRecord(replicaId, key, RowKey.computeHash(key), isUse);
        return record == RecordCache.NOT_CACHED ? null : record;
    }
}
