package io.shardgate.disk.store;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.row.RowTables;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Runs the compactions of one store that RocksDB does not start by itself. Thread-safe. */
final class StoreCompactor {
    static final long MIN_GARBAGE_BYTES = 64 << 10;
    /** While space is low, this share of garbage is worth a compaction. */
    static final double LOW_SPACE_GARBAGE_RATIO = 1.0 / 32;

    static final long MAX_READ_SNAPSHOT_SECONDS = 2;
    private static final long MAX_FOLDED_RANGE_BYTES = 64 << 20;
    private static final long SNAPSHOT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** The kinds of garbage that exceed {@link #LOW_SPACE_GARBAGE_RATIO}. */
    record Garbage(boolean hasDeletedRows, boolean hasDeletedFields) {}

    private final RocksResources resources;
    private final StoreCalls calls;
    private final RocksDB database;
    private final StoreWriter writer;
    private final StoreSizes sizes;
    private final RowFolder folder;
    private final AtomicInteger manualCompactionCount = new AtomicInteger();
    private final AtomicLong cleanedSequence = new AtomicLong(-1);
    private volatile long estimatedSequence = -1;

    /** What an estimate has found and no pass has freed completely. A later estimate may miss it, once a part is compacted or folded. */
    private volatile Garbage pendingGarbage = new Garbage(false, false);

    /** The rows that are stored twice, because the compaction after their fold has not completed. */
    private volatile GarbageSampler.@Nullable KeyRange foldedRange;

    StoreCompactor(RocksResources resources, StoreCalls calls, StoreWriter writer, StoreSizes sizes, RowFolder folder) {
        this.resources = resources;
        this.calls = calls;
        this.writer = writer;
        this.sizes = sizes;
        this.folder = folder;
        database = calls.getDatabase();
    }

    /** Ends the running manual compactions of a store that refuses further calls. */
    void abortCompactions() {
        // Aborting also waits for queued compactions, which closing the database would just remove.
        if (manualCompactionCount.get() > 0) {
            database.abortAllCompactions();
        }
    }

    /**
     * Compacts the store if a third of its files is garbage. RocksDB would wait for enough further writes, which may never
     * come. An idle store is also flushed, and freed of overwritten rows. Returns false if another call must follow.
     */
    boolean reclaimSpace(Duration idleDelay) {
        if (cleanedSequence.get() != writer.getAppliedSequence()) {
            calls.runBackgroundOperation(this::compactGarbageRanges);
        }
        if (System.nanoTime() - writer.getLastWriteNanos() < idleDelay.toNanos()) {
            return false;
        }
        long sequence = writer.getAppliedSequence();
        if (cleanedSequence.getAndSet(sequence) != sequence) {
            calls.runBackgroundOperation(() -> {
                writer.flushRows();
                if (hasOldSnapshot()) {
                    cleanedSequence.set(-1);
                } else if (GarbageEstimator.estimateGarbageBytes(database, writer.getDiscardedRanges())
                        > Math.max(MIN_GARBAGE_BYTES, sizes.getSizeBytes() / 3)) {
                    compactAllFiles();
                }
            });
        }
        return cleanedSequence.get() >= 0;
    }

    /** Returns the garbage that remains to be freed, or none while a snapshot keeps it. */
    Garbage flushAndEstimateGarbage() {
        AtomicReference<Garbage> garbage = new AtomicReference<>(new Garbage(false, false));
        calls.runBackgroundOperation(() -> {
            long sequence = writer.getAppliedSequence();
            if (estimatedSequence != sequence || !pendingGarbage.equals(garbage.get())) {
                writer.flushRows();
                if (hasOldSnapshot()) {
                    folder.requestSnapshot();
                    return;
                }
                Garbage estimate = estimateGarbage();
                estimatedSequence = sequence;
                pendingGarbage = new Garbage(
                        pendingGarbage.hasDeletedRows() || estimate.hasDeletedRows(),
                        pendingGarbage.hasDeletedFields() || estimate.hasDeletedFields());
                garbage.set(pendingGarbage);
            }
        });
        return requireNonNull(garbage.get());
    }

    /** Frees the deleted fields of hashes, in key ranges whose rewrite fits the free space. Returns false if another call must follow. */
    boolean foldAndCompactRows() {
        calls.runBackgroundOperation(() -> {
            boolean isComplete = compactFoldedRange()
                    && foldTable(RowTables.PAGES)
                    && foldTable(RowTables.HEADS)
                    && foldTable(RowTables.DIRECTORIES);
            pendingGarbage = new Garbage(pendingGarbage.hasDeletedRows(), !isComplete);
        });
        return !pendingGarbage.hasDeletedFields();
    }

    /** Folds no further range until the compaction of the previous one has returned the space that its fold took. */
    private boolean foldTable(byte table) throws RocksDBException {
        byte[] fromKey = RowTables.createStartKey(table);
        while (fromKey != null && !calls.getGuard().isClosed()) {
            long formerSequenceNumber = database.getLatestSequenceNumber();
            byte[] toKey =
                    folder.foldRows(fromKey, Math.min(MAX_FOLDED_RANGE_BYTES, resources.getCompactionLimitBytes() / 4));
            if (database.getLatestSequenceNumber() != formerSequenceNumber) {
                foldedRange =
                        new GarbageSampler.KeyRange(fromKey, toKey == null ? RowTables.createEndKey(table) : toKey);
                writer.flushRows();
                if (!compactFoldedRange()) {
                    return false;
                }
            }
            fromKey = toKey;
        }
        return true;
    }

    private boolean compactFoldedRange() throws RocksDBException {
        GarbageSampler.KeyRange range = foldedRange;
        if (range != null && waitUntilGarbageIsUnused() && compactRange(range.fromKey(), range.toKey())) {
            foldedRange = null;
        }
        return foldedRange == null;
    }

    /** Compacts single files until the rest of level 0 fits into one compaction, and so does each other file. */
    void shrinkLevelZero() {
        calls.runBackgroundOperation(() -> {
            manualCompactionCount.incrementAndGet();
            try {
                while (!calls.getGuard().isClosed() && LevelZeroCompactor.compactNextFile(database, resources)) {
                    sizes.updateSizes();
                }
                LevelZeroCompactor.splitWideFiles(database, resources);
            } finally {
                manualCompactionCount.decrementAndGet();
            }
        });
    }

    /** Returns false if a step of the compaction lacked space, or a snapshot has kept garbage. */
    boolean compactStore() {
        calls.runBackgroundOperation(() -> {
            boolean isGarbageUnused = waitUntilGarbageIsUnused();
            pendingGarbage = new Garbage(!compactAllFiles() || !isGarbageUnused, pendingGarbage.hasDeletedFields());
        });
        return !pendingGarbage.hasDeletedRows();
    }

    /** Returns whether the table files are free of every deleted or overwritten row that was flushed before the call. */
    boolean removeAllGarbage() throws RocksDBException {
        return waitUntilGarbageIsUnused() && compactAllFiles();
    }

    /** Like {@link #removeAllGarbage}, for the rows of {@code table}. */
    boolean removeGarbage(byte table) throws RocksDBException {
        return waitUntilGarbageIsUnused()
                && compactRange(RowTables.createStartKey(table), RowTables.createEndKey(table));
    }

    /** Returns false if a snapshot still retains rows that were deleted before the call. */
    private boolean waitUntilGarbageIsUnused() throws RocksDBException {
        long sequenceNumber = database.getLatestSequenceNumber();
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(MAX_READ_SNAPSHOT_SECONDS);
        while (hasSnapshotBefore(sequenceNumber)) {
            if (System.nanoTime() - deadlineNanos > 0 || calls.getGuard().isClosed()) {
                return false;
            }
            LockSupport.parkNanos(SNAPSHOT_POLL_NANOS);
        }
        return true;
    }

    private Garbage estimateGarbage() throws RocksDBException {
        double minRatio = Math.max(LOW_SPACE_GARBAGE_RATIO, (double) MIN_GARBAGE_BYTES / sizes.getSizeBytes());
        Options options = resources.getInspectOptions();
        return new Garbage(
                GarbageEstimator.estimateGarbageBytes(database, writer.getDiscardedRanges())
                                > minRatio * sizes.getSizeBytes()
                        || new GarbageSampler(database, options).estimateGarbageRatio() > minRatio,
                new GarbageSampler(database, options, folder::measureFoldedBytes).estimateGarbageRatio() > minRatio);
    }

    private boolean hasSnapshotBefore(long sequenceNumber) throws RocksDBException {
        return database.getLongProperty("rocksdb.num-snapshots") > 0
                && database.getLongProperty("rocksdb.oldest-snapshot-sequence") < sequenceNumber;
    }

    private void compactGarbageRanges() throws RocksDBException {
        if (database.getLongProperty("rocksdb.live-sst-files-size") < 3 * MIN_GARBAGE_BYTES || hasOldSnapshot()) {
            return;
        }
        for (GarbageSampler.KeyRange range :
                new GarbageSampler(database, resources.getInspectOptions()).findGarbageRanges()) {
            writer.flushRows();
            compactRange(range.fromKey(), range.toKey());
        }
    }

    /** A lasting snapshot that precedes a write, such as the scrub's, may keep the garbage however often it is compacted. */
    private boolean hasOldSnapshot() throws RocksDBException {
        long creationSeconds = database.getLongProperty("rocksdb.oldest-snapshot-time");
        return creationSeconds != 0
                && Instant.now().getEpochSecond() - creationSeconds > MAX_READ_SNAPSHOT_SECONDS
                && hasSnapshotBefore(database.getLatestSequenceNumber());
    }

    private boolean compactAllFiles() throws RocksDBException {
        writer.getDiscardedRanges().clearRanges();
        return compactRange(null, null);
    }

    /** A null key leaves that end of the range open. Returns false if a step lacked space, or the store is closed. */
    private synchronized boolean compactRange(byte @Nullable [] fromKey, byte @Nullable [] toKey)
            throws RocksDBException {
        boolean isComplete = false;
        manualCompactionCount.incrementAndGet();
        try (CompactRangeOptions options = new CompactRangeOptions()
                .setExclusiveManualCompaction(false)
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)) {
            if (!calls.getGuard().isClosed()) {
                database.compactRange(database.getDefaultColumnFamily(), fromKey, toKey, options);
                isComplete = true;
            }
        } catch (RocksDBException e) {
            if (!RocksErrors.isCompactionTooLarge(e)) {
                throw e;
            }
            // Whichever pass this was, the store has garbage that no later write may reveal.
            estimatedSequence = -1;
        } finally {
            manualCompactionCount.decrementAndGet();
        }
        sizes.updateSizes();
        return isComplete;
    }
}
