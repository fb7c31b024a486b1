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
    /** A head or directory is folded once for about this many appended bytes. The record cache usually folds it earlier. */
    private static final int MEAN_APPENDED_BYTES = 16 << 10;

    /** Replaces that for a page, which writes neither read nor cache. It keeps the fragments near the size of the compressed page. */
    private static final int MEAN_PAGE_APPENDED_BYTES = 4 << 10;

    /** Large fragments cause a fold only once in about this many appends. */
    private static final int MIN_APPENDS_PER_FOLD = 8;

    /** A row or a batch's appends to it are always folded above this size. */
    private static final int MAX_UNFOLDED_BYTES = 64 << 10;

    /** Replaces those in an urgent batch. A fold waits for the disk, and 35 MB/s of appends would need 500 of them a second. */
    private static final int URGENT_MEAN_APPENDED_BYTES = 1 << 20;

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
     * The record cache folds the rows that it holds. This bounds all others without a counter for each row: one grows to n times its
     * mean with a probability below exp(-n).
     */
    private static boolean isFoldDue(RowChange change, RandomGenerator random, boolean isUrgent) {
        int byteCount = change.value().length;
        if (!RowTables.hasFields(change.key()) || change.kind() != RowChange.Kind.APPEND) {
            return RowTables.hasFields(change.key()) && byteCount > MAX_UNFOLDED_BYTES;
        }
        int meanBytes = change.key()[0] == RowTables.PAGES ? MEAN_PAGE_APPENDED_BYTES : MEAN_APPENDED_BYTES;
        meanBytes = Math.clamp((long) MIN_APPENDS_PER_FOLD * byteCount, meanBytes, MAX_UNFOLDED_BYTES);
        return byteCount > random.nextInt(isUrgent ? URGENT_MEAN_APPENDED_BYTES : meanBytes);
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
