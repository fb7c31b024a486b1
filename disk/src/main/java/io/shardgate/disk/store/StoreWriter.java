package io.shardgate.disk.store;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/** Applies the batches of one store, and flushes them. Thread-safe. The caller keeps the database open. */
final class StoreWriter {
    /** A head or page is folded once for about this many appended bytes. */
    private static final int MEAN_APPENDED_BYTES = 64 << 10;

    /** Replaces that in an urgent batch. A fold waits for the disk, and 35 MB/s of appends would need 500 of them a second. */
    private static final int URGENT_MEAN_APPENDED_BYTES = 16 * MEAN_APPENDED_BYTES;

    private static final long WRITE_STOP_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final StoreContext context;
    private final RocksDB database;
    private final StoreSizes sizes;
    private final RowLoader loader;
    private final DiscardedRanges discardedRanges = new DiscardedRanges();
    private volatile long appliedSequence;
    private volatile long lastWriteNanos = System.nanoTime();

    StoreWriter(StoreContext context, RocksDB database, StoreSizes sizes, RowLoader loader) throws RocksDBException {
        this.context = context;
        this.database = database;
        this.sizes = sizes;
        this.loader = loader;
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

    synchronized void applyBatch(List<RowChange> changes, long sequence, boolean isUrgent) throws RocksDBException {
        StoreMaintenance maintenance = context.maintenance();
        byte[] encodedBatch = WriteBatchEncoder.encodeBatch(prepareChanges(changes, sequence, isUrgent));
        prepareWrite(encodedBatch.length);
        try (WriteBatch batch = new WriteBatch(encodedBatch)) {
            runWrite(() -> database.write(context.resources().getWriteOptions(), batch));
        }
        appliedSequence = sequence;
        lastWriteNanos = System.nanoTime();
        sizes.markStale();
        maintenance.recordWrite(encodedBatch.length);
        maintenance.scheduleCleanup();
        if (changes.stream().anyMatch(StorePurger::isPurgeRequest)) {
            maintenance.schedulePurge();
        }
    }

    /** Passes the applied sequence to {@code function}. RocksDB holds exactly the batches up to it during that call. */
    synchronized <T> T callBetweenBatches(LongFunction<T> function) {
        return function.apply(appliedSequence);
    }

    void flushRows() throws RocksDBException {
        database.flush(context.resources().getFlushOptions());
        sizes.updateSizes();
    }

    void startFlush() throws RocksDBException {
        try (FlushOptions options = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
            database.flush(options);
        } catch (RocksDBException e) {
            // RocksDB refuses this flush during a write stall. The next check of the memtables repeats it.
            if (!RocksErrors.hasCode(e, Status.Code.TryAgain)) {
                throw e;
            }
        }
    }

    private void prepareWrite(int byteCount) {
        context.maintenance().provideMemtableMemory();
        sizes.addUnflushedBytes(byteCount);
        context.maintenance().provideFlushSpace();
    }

    /** Waits while RocksDB has stopped writes. RocksDB does so itself only until a compaction has met ENOSPC, whose error stays set. */
    static void runWrite(StoreCalls.Operation write) throws RocksDBException {
        while (true) {
            try {
                write.runOperation();
                return;
            } catch (RocksDBException e) {
                if (!RocksErrors.isWriteStoppedAfterFullVolume(e)) {
                    throw e;
                }
                LockSupport.parkNanos(WRITE_STOP_POLL_NANOS);
            }
        }
    }

    private void writePart(byte[] key, byte[] value) throws RocksDBException {
        prepareWrite(key.length + value.length);
        runWrite(() -> database.put(context.resources().getWriteOptions(), key, value));
        sizes.markStale();
        context.maintenance().recordWrite(key.length + value.length);
    }

    /** Coalesces and folds the rows, compresses or splits their values, trims the ranges and appends the sequence. */
    private List<RowChange> prepareChanges(List<RowChange> changes, long sequence, boolean isUrgent)
            throws RocksDBException {
        List<RowChange> prepared = new ArrayList<>();
        for (RowKey key : loader.takeOversizedKeys()) {
            byte[] row = loadRow(key.bytes());
            if (row != null) {
                prepared.add(encodeChange(RowChange.createChange(key.bytes(), row)));
            }
        }
        RandomGenerator random = new SplittableRandom(sequence);
        for (RowChange change : RowCoalescer.coalesceChanges(changes)) {
            switch (change.kind()) {
                case DISCARD_RANGE -> discardedRanges.addRange(change).ifPresent(prepared::add);
                case DELETE -> {
                    prepared.add(change);
                    prepared.addAll(RecordSplitter.listPartDeletions(database, change.key()));
                }
                default ->
                    prepared.add(
                            context.splitter().shouldSplit(change)
                                    ? RecordSplitter.writeParts(change, sequence, this::writePart)
                                    : encodeChange(isFoldDue(change, random, isUrgent) ? foldChange(change) : change));
            }
        }
        prepared.add(SequenceRow.createChange(sequence));
        return prepared;
    }

    /**
     * The record cache folds the rows that it holds. This bounds all others without a counter for each row: one grows to n times
     * {@link #MEAN_APPENDED_BYTES} with a probability below exp(-n).
     */
    private static boolean isFoldDue(RowChange change, RandomGenerator random, boolean isUrgent) {
        return RowTables.hasFields(change.key())
                && change.value().length
                        > (change.kind() == RowChange.Kind.APPEND
                                ? random.nextInt(isUrgent ? URGENT_MEAN_APPENDED_BYTES : MEAN_APPENDED_BYTES)
                                : MEAN_APPENDED_BYTES);
    }

    private RowChange foldChange(RowChange change) throws RocksDBException {
        byte[] key = change.key();
        byte[] baseRow = change.kind() == RowChange.Kind.APPEND ? loadRow(key) : null;
        return RowChange.createChange(
                key, Records.normalizeRow(key, requireNonNull(Records.applyChangeToRow(baseRow, change))));
    }

    private RowChange encodeChange(RowChange change) {
        return new RowChange(
                change.kind(), change.key(), context.compressor().encodeValue(change.key(), change.value()));
    }

    private byte @Nullable [] loadRow(byte[] key) throws RocksDBException {
        try (ReadOptions options = new ReadOptions().setFillCache(false)) {
            return loader.loadRow(options, key);
        }
    }
}
