package io.shardgate.disk.store;

import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.RowVisitor;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.Snapshot;

/** A RocksDB snapshot. Its rows are read once, so they do not enter the block cache. */
final class RocksStoreSnapshot implements StoreSnapshot {
    private final StoreCalls calls;
    private final long sequence;
    private @Nullable Snapshot snapshot;

    /** RocksDB must hold exactly the batches up to {@code sequence} during this call. */
    RocksStoreSnapshot(StoreCalls calls, long sequence) {
        this.calls = calls;
        this.sequence = sequence;
        snapshot = calls.getDatabase().getSnapshot();
    }

    @Override
    public long getSequence() {
        return sequence;
    }

    @Override
    public synchronized byte @Nullable [] getRow(byte[] key) {
        return calls.callRead("read", () -> {
                    try (ReadOptions options = createReadOptions()) {
                        return Optional.ofNullable(calls.getDatabase().get(options, key));
                    }
                })
                .orElse(null);
    }

    @Override
    public synchronized void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        calls.runRead("scan", () -> {
            try (ReadOptions options = createReadOptions()) {
                StoreReader.iterateRows(
                        calls.getDatabase(),
                        options,
                        fromKey,
                        toKey,
                        (key, value) -> !Arrays.equals(key, SequenceRow.KEY) && visitor.visitRow(key, value));
            }
        });
    }

    @Override
    public synchronized void closeSnapshot() {
        if (snapshot != null && calls.getGuard().tryBeginCall()) {
            try {
                calls.getDatabase().releaseSnapshot(snapshot);
            } finally {
                calls.getGuard().endCall();
            }
        }
        snapshot = null;
    }

    private ReadOptions createReadOptions() {
        if (snapshot == null) {
            throw new IllegalStateException("the snapshot at sequence=" + sequence + " is closed");
        }
        return new ReadOptions().setSnapshot(snapshot).setFillCache(false);
    }
}
