package io.shardgate.disk.store;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.MergingVisitor;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowVisitor;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Holder;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Reads the newest rows of one store. Thread-safe. */
final class StoreReader {
    /** Covers the pages of most players in one read. RocksDB trims it at the end of the scanned range. */
    private static final int READAHEAD_BYTES = 128 << 10;

    private final StoreCalls calls;
    private final StoreWriter writer;
    private final LargestKeys largestKeys;
    private final ValueCompressor compressor;
    private final Set<RocksStoreSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();
    private final CacheProbePolicy probePolicy = new CacheProbePolicy();

    StoreReader(StoreCalls calls, StoreWriter writer, LargestKeys largestKeys, ValueCompressor compressor) {
        this.compressor = compressor;
        this.calls = calls;
        this.writer = writer;
        this.largestKeys = largestKeys;
    }

    /** Sets the bounds of {@code options}, which the caller closes and does not use again. */
    static void iterateRows(RocksDB database, ReadOptions options, byte[] fromKey, byte[] toKey, RowVisitor visitor)
            throws RocksDBException {
        if (RowReader.hasCommonPrefix(fromKey, toKey)) {
            options.setReadaheadSize(READAHEAD_BYTES);
        } else {
            options.setTotalOrderSeek(true);
        }
        try (Slice upperBound = new Slice(toKey);
                RocksIterator iterator = database.newIterator(options.setIterateUpperBound(upperBound))) {
            iterator.seek(fromKey);
            while (iterator.isValid() && visitor.visitRow(iterator.key(), iterator.value())) {
                iterator.next();
            }
            iterator.status();
        }
    }

    /** RocksDB must hold exactly the batches up to {@code sequence} during this call. */
    StoreSnapshot openSnapshot(long sequence) {
        RocksStoreSnapshot snapshot = new RocksStoreSnapshot(calls, compressor, sequence, openSnapshots::remove);
        openSnapshots.add(snapshot);
        return snapshot;
    }

    /** Frees the snapshots that are still open when the store is closed. */
    void releaseSnapshots() {
        openSnapshots.forEach(RocksStoreSnapshot::releaseSnapshot);
    }

    /** The staged rows come first, because they are replaced only after RocksDB has them. */
    @SuppressWarnings("ReferenceEquality")
    byte @Nullable [] findRow(byte[] key, boolean isCachedOnly) {
        calls.getGuard().beginCall();
        try {
            byte[] value = writer.getStagedRows().getRow(key);
            if (value != StagedRows.NOT_STAGED) {
                return value;
            } else if (largestKeys.isAboveBound(key)) {
                return null;
            } else if (!isCachedOnly) {
                value = calls.readRow(key);
                return value == null ? null : compressor.decodeValue(key, value);
            } else if (!probePolicy.shouldProbe(key)) {
                return ShardStore.NOT_CACHED;
            }
            value = readCachedRow(key);
            probePolicy.recordProbe(key, value == ShardStore.NOT_CACHED);
            return value;
        } catch (RocksDBException e) {
            throw calls.getIntegrity().diagnoseFailure(e, "read");
        } finally {
            calls.getGuard().endCall();
        }
    }

    private byte @Nullable [] readCachedRow(byte[] key) {
        Holder<byte[]> holder = new Holder<>();
        if (!calls.getDatabase().keyMayExist(key, holder)) {
            return null;
        }
        // KeyMayExist reports an empty value, not a missing one, when an index block is not in the cache.
        byte[] value = holder.getValue();
        return value == null || value.length == 0 ? ShardStore.NOT_CACHED : compressor.decodeValue(key, value);
    }

    void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        // Copied first, because the staged rows are replaced only after RocksDB has them.
        MergingVisitor.mergeRows(
                new ArrayList<>(writer.getStagedRows().listChanges(fromKey, toKey)),
                merger -> scanDatabase(fromKey, toKey, merger),
                visitor);
    }

    private void scanDatabase(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        calls.runRead("scan", () -> {
            try (ReadOptions options = new ReadOptions()) {
                iterateRows(
                        calls.getDatabase(),
                        options,
                        fromKey,
                        toKey,
                        (key, value) -> visitor.visitRow(key, compressor.decodeValue(key, value)));
            }
        });
    }
}
