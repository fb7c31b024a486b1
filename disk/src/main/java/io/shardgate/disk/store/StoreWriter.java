package io.shardgate.disk.store;

import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.RowChange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/** Applies the batches of one store, and flushes them. Thread-safe. The caller keeps the database open. */
final class StoreWriter {
    private static final long MIN_STAGING_BYTES = 128 << 10;

    private final StoreContext context;
    private final RocksDB database;
    private final StoreSizes sizes;
    private final LargestKeys largestKeys;
    private final DiscardedRanges discardedRanges = new DiscardedRanges();
    private final ReentrantLock writeLock = new ReentrantLock();
    private volatile StagedRows stagedRows = StagedRows.EMPTY;
    /** Twice what was staged before the last write to RocksDB; guarded by {@link #writeLock}. */
    private long nextStagingBytes;

    private volatile long appliedSequence;
    private volatile long lastWriteNanos = System.nanoTime();

    StoreWriter(StoreContext context, RocksDB database, StoreSizes sizes, LargestKeys largestKeys)
            throws RocksDBException {
        this.context = context;
        this.database = database;
        this.sizes = sizes;
        this.largestKeys = largestKeys;
        appliedSequence = SequenceRow.readSequence(database);
    }

    long getAppliedSequence() {
        return appliedSequence;
    }

    long getLastWriteNanos() {
        return lastWriteNanos;
    }

    StagedRows getStagedRows() {
        return stagedRows;
    }

    DiscardedRanges getDiscardedRanges() {
        return discardedRanges;
    }

    void applyBatch(List<RowChange> changes, long sequence) throws RocksDBException {
        writeLock.lock();
        try {
            if (!stagedRows.addChanges(changes)) {
                writeStagedRows();
                stagedRows = new StagedRows((int) Math.min(
                        Math.max(nextStagingBytes, MIN_STAGING_BYTES),
                        context.maintenance().getStagingLimitBytes()));
                if (!stagedRows.addChanges(changes)) {
                    writeChanges(changes, sequence);
                }
            }
            recordBatch(sequence);
        } finally {
            writeLock.unlock();
        }
    }

    /** Does not use the database. */
    boolean tryApplyBatch(List<RowChange> changes, long sequence) {
        if (!writeLock.tryLock()) {
            return false;
        }
        try {
            boolean isStaged = stagedRows.addChanges(changes);
            if (isStaged) {
                recordBatch(sequence);
            }
            return isStaged;
        } finally {
            writeLock.unlock();
        }
    }

    StoreSnapshot openSnapshot(StoreReader reader) throws RocksDBException {
        writeLock.lock();
        try {
            writeStagedRows();
            return reader.openSnapshot(appliedSequence);
        } finally {
            writeLock.unlock();
        }
    }

    void flushRows() throws RocksDBException {
        writeStagedRows();
        context.maintenance().provideFlushSpace();
        database.flush(context.resources().getFlushOptions());
        sizes.updateSizes();
    }

    void startFlush() throws RocksDBException {
        context.maintenance().provideFlushSpace();
        try (FlushOptions options = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
            database.flush(options);
        } catch (RocksDBException e) {
            // RocksDB refuses this flush during a write stall. The next check of the memtables repeats it.
            if (!RocksErrors.hasCode(e, Status.Code.TryAgain)) {
                throw e;
            }
        }
    }

    void writeStagedRows() throws RocksDBException {
        writeLock.lock();
        try {
            if (!stagedRows.isEmpty()) {
                writeChanges(stagedRows.listChanges(), appliedSequence);
                nextStagingBytes = 2L * stagedRows.getUsedBytes();
            }
            stagedRows = StagedRows.EMPTY;
        } finally {
            writeLock.unlock();
        }
    }

    private void writeChanges(List<RowChange> changes, long sequence) throws RocksDBException {
        byte[] encodedBatch = WriteBatchEncoder.encodeBatch(prepareChanges(changes, sequence));
        // Any write may make RocksDB start a flush.
        sizes.addUnflushedBytes(encodedBatch.length);
        context.maintenance().provideFlushSpace();
        try (WriteBatch batch = new WriteBatch(encodedBatch)) {
            database.write(context.resources().getWriteOptions(), batch);
        }
        sizes.markStale();
        context.maintenance().recordWrite(encodedBatch.length);
    }

    private void recordBatch(long sequence) {
        appliedSequence = sequence;
        lastWriteNanos = System.nanoTime();
        context.maintenance().scheduleCleanup();
    }

    /** Coalesces the rows, compresses their values, trims the ranges and appends the sequence. */
    private List<RowChange> prepareChanges(List<RowChange> changes, long sequence) {
        List<RowChange> prepared = new ArrayList<>();
        for (RowChange change : RowCoalescer.coalesceChanges(changes)) {
            switch (change.kind()) {
                case DISCARD_RANGE -> discardedRanges.addRange(change).ifPresent(prepared::add);
                case DELETE -> prepared.add(change);
                default -> {
                    largestKeys.addKey(change.key());
                    byte[] storedValue = context.compressor().encodeValue(change.key(), change.value());
                    prepared.add(new RowChange(change.kind(), change.key(), storedValue));
                }
            }
        }
        prepared.add(SequenceRow.createChange(sequence));
        return prepared;
    }
}
