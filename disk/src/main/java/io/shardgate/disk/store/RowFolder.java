package io.shardgate.disk.store;

import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Rewrites heads and pages without their deleted fields. A compaction only concatenates the fragments that delete them. */
final class RowFolder {
    /** Batches wait while this much is read. */
    private static final int STEP_BYTES = 256 << 10;

    private final RocksDB database;
    private final ValueCompressor compressor;
    private final RowLoader loader;
    private final StoreWriter writer;
    private volatile boolean needsNewSnapshot;

    RowFolder(RocksDB database, ValueCompressor compressor, RowLoader loader, StoreWriter writer) {
        this.database = database;
        this.compressor = compressor;
        this.loader = loader;
        this.writer = writer;
    }

    /** Returns whether {@link #requestSnapshot} ran after the last {@link #recordSnapshot}. */
    boolean needsNewSnapshot() {
        return needsNewSnapshot;
    }

    /** Asks the store's user to replace the snapshot that it shares between its readers. */
    void requestSnapshot() {
        needsNewSnapshot = true;
    }

    /** Runs before a snapshot is opened. */
    void recordSnapshot() {
        needsNewSnapshot = false;
    }

    /** Implements {@link GarbageSampler.RowSizer} for the store as it would be after {@link #foldRows}. */
    int measureFoldedBytes(ReadOptions options, byte[] key) throws RocksDBException {
        if (!RowTables.hasFields(key)) {
            return Integer.MAX_VALUE;
        }
        byte[] row = loader.loadRow(options, key);
        byte[] foldedRow = row == null ? null : foldIfSmaller(key, row);
        return foldedRow == null ? Integer.MAX_VALUE : compressor.encodeValue(key, foldedRow).length;
    }

    /** Folds about {@code maxBytes} of rows from {@code fromKey}. Returns the next key, or null at the end of its table. */
    byte @Nullable [] foldRows(byte[] fromKey, long maxBytes) throws RocksDBException {
        byte[] nextKey = fromKey;
        for (long byteCount = 0; nextKey != null && byteCount <= maxBytes; byteCount += STEP_BYTES) {
            // The lock of the batches keeps a row from changing between its read and its rewrite.
            synchronized (writer) {
                nextKey = foldNextRows(nextKey);
            }
        }
        return nextKey;
    }

    private byte @Nullable [] foldNextRows(byte[] fromKey) throws RocksDBException {
        List<RowChange> changes = new ArrayList<>();
        try (Slice upperBound = new Slice(RowTables.createEndKey(fromKey[0]));
                ReadOptions options = new ReadOptions()
                        .setIterateUpperBound(upperBound)
                        .setTotalOrderSeek(true)
                        .setFillCache(false);
                RocksIterator iterator = database.newIterator(options)) {
            int byteCount = 0;
            for (iterator.seek(fromKey); iterator.isValid() && byteCount < STEP_BYTES; iterator.next()) {
                byte[] key = iterator.key();
                byte[] row = compressor.decodeValue(key, loader.loadStoredValue(options, iterator, key));
                byte[] foldedRow = foldIfSmaller(key, row);
                if (foldedRow != null) {
                    changes.add(RowChange.createChange(key, foldedRow));
                }
                byteCount += key.length + row.length;
            }
            iterator.status();
            if (!changes.isEmpty()) {
                writer.applyBatch(changes, writer.getAppliedSequence(), false);
                requestSnapshot();
            }
            return iterator.isValid() ? iterator.key() : null;
        }
    }

    private static byte @Nullable [] foldIfSmaller(byte[] key, byte[] row) {
        byte[] foldedRow = Records.normalizeRow(key, row);
        return foldedRow.length < row.length * (1 - StoreCompactor.LOW_SPACE_GARBAGE_RATIO) ? foldedRow : null;
    }
}
