package io.shardgate.disk.store;

import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.disk.file.CloseGuard;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** A RocksDB snapshot, which any number of threads may read at once. */
final class RocksStoreSnapshot implements StoreSnapshot {
    /** Covers the pages of most players in one read. RocksDB trims it at the end of the scanned range. */
    private static final int READAHEAD_BYTES = 128 << 10;

    private final StoreCalls calls;
    private final ValueCompressor compressor;
    private final RowLoader loader;
    private final long sequence;
    private final Consumer<RocksStoreSnapshot> releaseListener;
    private final Snapshot snapshot;
    private final ReadOptions lookupOptions;
    private final CloseGuard guard = new CloseGuard("the snapshot");

    /** RocksDB must hold exactly the batches up to {@code sequence} during this call. */
    RocksStoreSnapshot(
            StoreCalls calls,
            ValueCompressor compressor,
            RowLoader loader,
            long sequence,
            Consumer<RocksStoreSnapshot> releaseListener) {
        this.calls = calls;
        this.compressor = compressor;
        this.loader = loader;
        this.sequence = sequence;
        this.releaseListener = releaseListener;
        snapshot = calls.getDatabase().getSnapshot();
        lookupOptions = new ReadOptions().setSnapshot(snapshot);
    }

    @Override
    public long getSequence() {
        return sequence;
    }

    @Override
    public byte @Nullable [] getRow(byte[] key) {
        byte[] storedValue = getStoredValue(key, _ -> {});
        return storedValue == null ? null : compressor.decodeValue(key, storedValue);
    }

    @Override
    public byte @Nullable [] getStoredValue(byte[] key, IntConsumer sizeCheck) {
        guard.beginCall();
        try {
            return calls.callRead(
                            "read", () -> Optional.ofNullable(loader.loadStoredValue(lookupOptions, key, sizeCheck)))
                    .orElse(null);
        } finally {
            guard.endCall();
        }
    }

    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        scanStoredValues(
                fromKey, toKey, (key, storedValue) -> visitor.visitRow(key, compressor.decodeValue(key, storedValue)));
    }

    @Override
    public void scanStoredValues(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        guard.beginCall();
        try {
            calls.runRead("scan", () -> iterateRows(fromKey, toKey, visitor));
        } finally {
            guard.endCall();
        }
    }

    @Override
    public void closeSnapshot() {
        if (guard.markClosed()) {
            guard.waitForCalls();
            calls.runBackgroundOperation(this::releaseSnapshot);
        }
    }

    /** The caller keeps the database open, and no read is running or follows. */
    void releaseSnapshot() {
        lookupOptions.close();
        calls.getDatabase().releaseSnapshot(snapshot);
        releaseListener.accept(this);
    }

    private void iterateRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) throws RocksDBException {
        boolean isPrefixScan = RowReader.hasCommonPrefix(fromKey, toKey);
        try (Slice upperBound = new Slice(toKey);
                ReadOptions options = new ReadOptions()
                        .setSnapshot(snapshot)
                        .setIterateUpperBound(upperBound)
                        .setTotalOrderSeek(!isPrefixScan)
                        .setFillCache(isPrefixScan)
                        .setReadaheadSize(isPrefixScan && fromKey[0] != RowTables.HEADS ? READAHEAD_BYTES : 0);
                RocksIterator iterator = calls.getDatabase().newIterator(options)) {
            for (iterator.seek(fromKey); iterator.isValid(); iterator.next()) {
                byte[] key = iterator.key();
                if (RecordSplitter.isPartKey(key)) {
                    continue;
                }
                if (Arrays.equals(key, SequenceRow.KEY)
                        || !calls.callVisitor(visitor, key, loader.loadStoredValue(options, iterator, key))) {
                    return;
                }
            }
            iterator.status();
        }
    }
}
