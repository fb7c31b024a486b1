package io.shardgate.disk.store;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Runs the compactions of one store that RocksDB does not start by itself. Thread-safe. */
final class StoreCompactor {
    static final long MIN_GARBAGE_BYTES = 64 << 10;
    static final long MAX_READ_SNAPSHOT_SECONDS = 2;

    private final RocksResources resources;
    private final StoreCalls calls;
    private final RocksDB database;
    private final StoreWriter writer;
    private final StoreSizes sizes;
    private final AtomicInteger manualCompactionCount = new AtomicInteger();
    private final AtomicLong cleanedSequence = new AtomicLong(-1);
    private volatile long estimatedSequence = -1;

    StoreCompactor(RocksResources resources, StoreCalls calls, StoreWriter writer, StoreSizes sizes) {
        this.resources = resources;
        this.calls = calls;
        this.writer = writer;
        this.sizes = sizes;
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

    /** Returns 0, without a flush, if the store has not changed since the last call. */
    long flushAndEstimateGarbage() {
        AtomicLong garbageBytes = new AtomicLong();
        if (estimatedSequence != writer.getAppliedSequence()) {
            estimatedSequence = writer.getAppliedSequence();
            calls.runBackgroundOperation(() -> {
                writer.flushRows();
                garbageBytes.set(GarbageEstimator.estimateGarbageBytes(database, writer.getDiscardedRanges()));
            });
        }
        return garbageBytes.get();
    }

    /** Compacts single files until the rest of level 0 fits into one compaction. */
    void shrinkLevelZero() {
        calls.runBackgroundOperation(() -> {
            manualCompactionCount.incrementAndGet();
            try {
                while (!calls.getGuard().isClosed() && LevelZeroCompactor.compactNextFile(database, resources)) {
                    sizes.updateSizes();
                }
            } finally {
                manualCompactionCount.decrementAndGet();
            }
        });
    }

    /** Returns false if a step of the compaction lacked space. */
    boolean compactStore() {
        calls.runBackgroundOperation(this::compactAllFiles);
        return estimatedSequence >= 0;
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
                && database.getLongProperty("rocksdb.oldest-snapshot-sequence") < database.getLatestSequenceNumber();
    }

    private void compactAllFiles() throws RocksDBException {
        writer.getDiscardedRanges().clearRanges();
        compactRange(null, null);
    }

    /** A null key leaves that end of the range open. */
    private synchronized void compactRange(byte @Nullable [] fromKey, byte @Nullable [] toKey) throws RocksDBException {
        manualCompactionCount.incrementAndGet();
        try (CompactRangeOptions options = new CompactRangeOptions()
                .setExclusiveManualCompaction(false)
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)) {
            if (!calls.getGuard().isClosed()) {
                database.compactRange(database.getDefaultColumnFamily(), fromKey, toKey, options);
            }
        } catch (RocksDBException e) {
            if (!RocksErrors.isCompactionTooLarge(e)) {
                throw e;
            }
            estimatedSequence = -1;
        } finally {
            manualCompactionCount.decrementAndGet();
        }
        sizes.updateSizes();
    }
}
