package io.shardgate.disk.store;

import io.shardgate.core.row.RowChange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/** Applies the batches of one store, and flushes them. Thread-safe. The caller keeps the database open. */
final class StoreWriter {
    private final StoreContext context;
    private final RocksDB database;
    private final StoreSizes sizes;
    private final DiscardedRanges discardedRanges = new DiscardedRanges();
    private volatile long appliedSequence;
    private volatile long lastWriteNanos = System.nanoTime();

    StoreWriter(StoreContext context, RocksDB database, StoreSizes sizes) throws RocksDBException {
        this.context = context;
        this.database = database;
        this.sizes = sizes;
        appliedSequence = SequenceRow.readSequence(database);
    }

    long getAppliedSequence() {
        return appliedSequence;
    }

    long getLastWriteNanos() {
        return lastWriteNanos;
    }

    DiscardedRanges getDiscardedRanges() {
        return discardedRanges;
    }

    synchronized void applyBatch(List<RowChange> changes, long sequence) throws RocksDBException {
        StoreMaintenance maintenance = context.maintenance();
        byte[] encodedBatch = WriteBatchEncoder.encodeBatch(prepareChanges(changes, sequence));
        // Any write may make RocksDB start a flush.
        sizes.addUnflushedBytes(encodedBatch.length);
        maintenance.provideFlushSpace();
        try (WriteBatch batch = new WriteBatch(encodedBatch)) {
            database.write(context.resources().getWriteOptions(), batch);
        }
        appliedSequence = sequence;
        lastWriteNanos = System.nanoTime();
        sizes.markStale();
        maintenance.recordWrite(encodedBatch.length);
        maintenance.scheduleCleanup();
    }

    /** Passes the applied sequence to {@code function}. RocksDB holds exactly the batches up to it during that call. */
    synchronized <T> T callBetweenBatches(LongFunction<T> function) {
        return function.apply(appliedSequence);
    }

    void flushRows() throws RocksDBException {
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

    /** Coalesces the rows, compresses their values, trims the ranges and appends the sequence. */
    private List<RowChange> prepareChanges(List<RowChange> changes, long sequence) {
        List<RowChange> prepared = new ArrayList<>();
        for (RowChange change : RowCoalescer.coalesceChanges(changes)) {
            switch (change.kind()) {
                case DISCARD_RANGE -> discardedRanges.addRange(change).ifPresent(prepared::add);
                case DELETE -> prepared.add(change);
                default -> {
                    byte[] storedValue = context.compressor().encodeValue(change.key(), change.value());
                    prepared.add(new RowChange(change.kind(), change.key(), storedValue));
                }
            }
        }
        prepared.add(SequenceRow.createChange(sequence));
        return prepared;
    }
}
