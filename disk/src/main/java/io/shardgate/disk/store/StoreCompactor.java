package io.shardgate.disk.store;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Runs the compactions of one store that RocksDB does not start by itself. Thread-safe. */
final class StoreCompactor {
    static final long MIN_GARBAGE_BYTES = 64 << 10;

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
     * Flushes an idle store, and compacts it if a third of its files is garbage: without writes, RocksDB starts neither.
     * Returns false if that must be tried again later.
     */
    boolean reclaimSpaceIfIdle(Duration idleDelay) {
        if (System.nanoTime() - writer.getLastWriteNanos() < idleDelay.toNanos()) {
            return false;
        }
        long sequence = writer.getAppliedSequence();
        if (cleanedSequence.getAndSet(sequence) != sequence) {
            calls.runBackgroundOperation(() -> {
                writer.flushRows();
                if (GarbageEstimator.estimateGarbageBytes(database, writer.getDiscardedRanges())
                        > Math.max(MIN_GARBAGE_BYTES, sizes.getSizeBytes() / 3)) {
                    compactAllFiles();
                }
            });
        }
        return true;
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

    private synchronized void compactAllFiles() throws RocksDBException {
        writer.getDiscardedRanges().clearRanges();
        manualCompactionCount.incrementAndGet();
        try (CompactRangeOptions options = new CompactRangeOptions()
                .setExclusiveManualCompaction(false)
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)) {
            if (!calls.getGuard().isClosed()) {
                database.compactRange(database.getDefaultColumnFamily(), null, null, options);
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
