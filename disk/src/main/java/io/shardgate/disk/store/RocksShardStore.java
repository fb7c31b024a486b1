package io.shardgate.disk.store;

import io.shardgate.core.disk.CheckpointFailedException;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.MergingVisitor;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.disk.file.CloseGuard;
import io.shardgate.disk.file.SpaceReserve;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Holder;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** One shard in one RocksDB instance without a WAL. */
final class RocksShardStore implements ShardStore {
    static final long MIN_GARBAGE_BYTES = 64 << 10;
    private static final long MIN_STAGING_BYTES = 128 << 10;

    private final StoreContext context;
    private final StoreIntegrity integrity;
    private final StoreCalls calls;
    private final Runnable closeListener;
    private final RocksDB database;
    private final CloseGuard guard;
    private final LargestKeys largestKeys;
    private final CacheProbePolicy probePolicy = new CacheProbePolicy();
    private final DiscardedRanges discardedRanges = new DiscardedRanges();
    private final ReentrantLock writeLock = new ReentrantLock();
    private final AtomicBoolean areSizesStale = new AtomicBoolean();
    private final AtomicBoolean isCleanupDue = new AtomicBoolean(true);
    private volatile StagedRows stagedRows = StagedRows.EMPTY;
    /** Twice what was staged before the last write to RocksDB; guarded by {@link #writeLock}. */
    private long nextStagingBytes;

    private volatile long appliedSequence;
    private volatile long lastWriteNanos = System.nanoTime();
    private volatile long memtableBytes;
    private volatile long sizeBytes;

    /** The rows in all memtables, which a flush will write. */
    private final AtomicLong unflushedBytes = new AtomicLong();

    private volatile int backlog;
    private volatile long estimatedSequence = -1;
    private final AtomicInteger manualCompactionCount = new AtomicInteger();

    /** An error that background work found. The next write or flush throws it. */
    private volatile @Nullable RocksDBException backgroundFailure;

    RocksShardStore(StoreId storeId, Path directory, boolean isNew, StoreContext context, Runnable closeListener)
            throws RocksDBException {
        this.context = context;
        this.closeListener = closeListener;
        guard = new CloseGuard("store=" + directory);
        RocksResources resources = context.resources();
        RocksDB opened = null;
        try {
            opened = RocksDB.open(
                    isNew ? resources.getCreateOptions() : resources.getOpenOptions(), directory.toString());
            database = opened;
            integrity = new StoreIntegrity(storeId, directory, opened, context);
            calls = new StoreCalls(opened, guard, integrity, directory, context.readHangs());
            appliedSequence = Databases.readSequence(opened);
            largestKeys = new LargestKeys(opened);
            updateSizes();
        } catch (RocksDBException | RuntimeException e) {
            if (opened != null) {
                Databases.closeDatabase(opened);
            }
            throw e;
        }
    }

    @Override
    public long getAppliedSequence() {
        return appliedSequence;
    }

    @Override
    public long getSizeBytes() {
        return sizeBytes + stagedRows.getUsedBytes();
    }

    @Override
    public byte @Nullable [] getRowIfCached(byte[] key) {
        return findRow(key, true);
    }

    @Override
    public byte @Nullable [] getRow(byte[] key) {
        return findRow(key, false);
    }

    /** The staged rows come first, because they are replaced only after RocksDB has them. */
    @SuppressWarnings("ReferenceEquality")
    private byte @Nullable [] findRow(byte[] key, boolean isCachedOnly) {
        guard.beginCall();
        try {
            byte[] value = stagedRows.getRow(key);
            if (value != StagedRows.NOT_STAGED) {
                return value;
            } else if (largestKeys.isAboveBound(key)) {
                return null;
            } else if (!isCachedOnly) {
                return calls.readRow(key);
            } else if (!probePolicy.shouldProbe(key)) {
                return NOT_CACHED;
            }
            value = readCachedRow(key);
            probePolicy.recordProbe(key, value == NOT_CACHED);
            return value;
        } catch (RocksDBException e) {
            throw integrity.diagnoseFailure(e, "read");
        } finally {
            guard.endCall();
        }
    }

    private byte @Nullable [] readCachedRow(byte[] key) {
        Holder<byte[]> holder = new Holder<>();
        if (!database.keyMayExist(key, holder)) {
            return null;
        }
        // KeyMayExist reports an empty value, not a missing one, when an index block is not in the cache.
        byte[] value = holder.getValue();
        return value == null || value.length == 0 ? NOT_CACHED : value;
    }

    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        // Copied first, because the staged rows are replaced only after RocksDB has them.
        MergingVisitor.mergeRows(
                stagedRows.listChanges(fromKey, toKey), merger -> scanDatabase(fromKey, toKey, merger), visitor);
    }

    private void scanDatabase(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        calls.runRead("scan", () -> {
            try (ReadOptions options = new ReadOptions()) {
                Databases.scanRows(database, options, fromKey, toKey, visitor);
            }
        });
    }

    @Override
    public void applyBatch(List<RowChange> changes, long sequence) {
        calls.runOperation("write", () -> {
            throwBackgroundFailure();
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
        });
    }

    @Override
    public boolean tryApplyBatch(List<RowChange> changes, long sequence) {
        if (guard.isClosed() || backgroundFailure != null || !writeLock.tryLock()) {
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

    private void recordBatch(long sequence) {
        appliedSequence = sequence;
        lastWriteNanos = System.nanoTime();
        isCleanupDue.set(true);
        context.maintenance().scheduleCleanup();
    }

    private void writeStagedRows() throws RocksDBException {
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
        unflushedBytes.addAndGet(encodedBatch.length);
        context.maintenance().addUnflushedBytes(encodedBatch.length);
        context.maintenance().provideFlushSpace();
        try (WriteBatch batch = new WriteBatch(encodedBatch)) {
            database.write(context.resources().getWriteOptions(), batch);
        }
        areSizesStale.set(true);
        context.maintenance().recordWrite(encodedBatch.length);
    }

    @Override
    public void flushStore() {
        calls.runOperation("flush", () -> {
            throwBackgroundFailure();
            flushRows();
        });
    }

    private void flushRows() throws RocksDBException {
        writeStagedRows();
        context.maintenance().provideFlushSpace();
        database.flush(context.resources().getFlushOptions());
        updateSizes();
    }

    @Override
    public CheckpointLocation createCheckpoint() {
        return calls.callOperation("create a checkpoint of", () -> {
            integrity.throwIfDamaged();
            writeStagedRows();
            context.maintenance().provideFlushSpace();
            context.maintenance().getReserve().releaseForMetadata(SpaceReserve.STORE_METADATA_BYTES);
            areSizesStale.set(true);
            try {
                return context.checkpoints().createCheckpoint(database, integrity::recordDamage);
            } catch (IOException e) {
                integrity.verifyFiles(
                        e.getCause() instanceof RocksDBException cause ? RocksErrors.listTableNames(cause) : List.of());
                // A checkpoint begins with a flush. If that failed, the store is not usable, and this one throws.
                database.flush(context.resources().getFlushOptions());
                throw new CheckpointFailedException("cannot create a checkpoint: " + e, e);
            }
        });
    }

    @Override
    public StoreSnapshot openSnapshot() {
        return calls.callOperation("open a snapshot of", () -> {
            writeLock.lock();
            try {
                writeStagedRows();
                return new RocksStoreSnapshot(calls, appliedSequence);
            } finally {
                writeLock.unlock();
            }
        });
    }

    @Override
    public @Nullable String findDamage() {
        return integrity.findDamage();
    }

    @Override
    public long verifyNextFiles(long maxBytes) {
        return calls.callRead("verify", () -> integrity.verifyNextFiles(maxBytes));
    }

    @Override
    public void closeStore() {
        if (guard.markClosed()) {
            // Aborting also waits for queued compactions, which closing the database would just remove.
            if (manualCompactionCount.get() > 0) {
                database.abortAllCompactions();
            }
            guard.waitForCalls();
            Databases.closeDatabase(database);
            context.maintenance().addUnflushedBytes(-unflushedBytes.getAndSet(0));
            closeListener.run();
        }
    }

    /** Returns the size of the active memtable at the last update, or 0 if it was empty. */
    long getMemtableBytes() {
        return memtableBytes;
    }

    long getUnflushedBytes() {
        return unflushedBytes.get() + stagedRows.getUsedBytes();
    }

    /** Returns {@link CompactionRate#computeBacklog} as of the last update. */
    int getBacklog() {
        return backlog;
    }

    void updateSizesIfStale() {
        if (areSizesStale.getAndSet(false) || backlog > 0) {
            runBackgroundOperation(this::updateSizes);
        }
    }

    /** Records the damage that a flush or a compaction met, without waiting for the next write to fail. */
    void diagnoseBackgroundError() {
        runBackgroundOperation(() -> {
            if (findDamage() == null && database.getLongProperty("rocksdb.background-errors") > 0) {
                // RocksDB returns the error to every write, including an empty one.
                try (WriteOptions options =
                                new WriteOptions().setDisableWAL(true).setNoSlowdown(true);
                        WriteBatch batch = new WriteBatch()) {
                    database.write(options, batch);
                } catch (RocksDBException e) {
                    RuntimeException _ = integrity.diagnoseFailure(e, "compact");
                }
            }
        });
    }

    void startFlush() {
        context.maintenance().provideFlushSpace();
        areSizesStale.set(true);
        runBackgroundOperation(() -> {
            try (FlushOptions options =
                    new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
                database.flush(options);
            } catch (RocksDBException e) {
                // RocksDB refuses this flush during a write stall. The next check of the memtables repeats it.
                if (!RocksErrors.hasCode(e, Status.Code.TryAgain)) {
                    throw e;
                }
                areSizesStale.set(true);
            }
        });
        memtableBytes = 0;
    }

    /**
     * Flushes an idle store, and compacts it if a third of its files is garbage: without writes, RocksDB starts neither.
     * Returns false if that must be tried again later.
     */
    boolean reclaimSpaceIfIdle(Duration idleDelay) {
        if (System.nanoTime() - lastWriteNanos < idleDelay.toNanos()) {
            return false;
        }
        if (isCleanupDue.getAndSet(false)) {
            runBackgroundOperation(() -> {
                flushRows();
                if (GarbageEstimator.estimateGarbageBytes(database, discardedRanges)
                        > Math.max(MIN_GARBAGE_BYTES, sizeBytes / 3)) {
                    compactAllFiles();
                }
            });
        }
        return true;
    }

    /** Returns 0, without a flush, if the store has not changed since the last call. */
    long flushAndEstimateGarbage() {
        AtomicLong garbageBytes = new AtomicLong();
        if (estimatedSequence != appliedSequence) {
            estimatedSequence = appliedSequence;
            runBackgroundOperation(() -> {
                flushRows();
                garbageBytes.set(GarbageEstimator.estimateGarbageBytes(database, discardedRanges));
            });
        }
        return garbageBytes.get();
    }

    /** Compacts single files until the rest of level 0 fits into one compaction. */
    void shrinkLevelZero() {
        runBackgroundOperation(() -> {
            manualCompactionCount.incrementAndGet();
            try {
                while (!guard.isClosed() && LevelZeroCompactor.compactNextFile(database, context.resources())) {
                    updateSizes();
                }
            } finally {
                manualCompactionCount.decrementAndGet();
            }
        });
    }

    /** Returns false if a step of the compaction lacked space. */
    boolean compactStore() {
        runBackgroundOperation(this::compactAllFiles);
        return estimatedSequence >= 0;
    }

    private synchronized void compactAllFiles() throws RocksDBException {
        discardedRanges.clearRanges();
        manualCompactionCount.incrementAndGet();
        try (CompactRangeOptions options = new CompactRangeOptions()
                .setExclusiveManualCompaction(false)
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)) {
            if (!guard.isClosed()) {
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
        updateSizes();
    }

    /** Trims the ranges and appends the sequence. Sorting the rows gains nothing (journal/shard-stores.md). */
    private List<RowChange> prepareChanges(List<RowChange> changes, long sequence) {
        List<RowChange> prepared = new ArrayList<>(changes.size() + 1);
        for (RowChange change : changes) {
            if (change.kind() != RowChange.Kind.DISCARD_RANGE) {
                largestKeys.addKey(change.key());
                prepared.add(change);
            } else {
                discardedRanges.addRange(change).ifPresent(prepared::add);
            }
        }
        byte[] sequenceValue = ByteBuffer.allocate(Long.BYTES).putLong(sequence).array();
        prepared.add(new RowChange(RowChange.Kind.PUT, Databases.SEQUENCE_KEY, sequenceValue));
        return prepared;
    }

    private void updateSizes() throws RocksDBException {
        boolean isMemtableEmpty = database.getLongProperty("rocksdb.num-entries-active-mem-table") == 0;
        memtableBytes = isMemtableEmpty ? 0 : database.getLongProperty("rocksdb.cur-size-active-mem-table");
        long allMemtableBytes = database.getLongProperty("rocksdb.cur-size-all-mem-tables");
        int immutableCount = (int) database.getLongProperty("rocksdb.num-immutable-mem-table");
        sizeBytes = database.getLongProperty("rocksdb.live-sst-files-size") + allMemtableBytes;
        context.maintenance().addUnflushedBytes(allMemtableBytes - unflushedBytes.getAndSet(allMemtableBytes));
        if (immutableCount > 0) {
            areSizesStale.set(true);
            context.maintenance().recordWrite(0);
        }
        backlog = CompactionRate.computeBacklog(
                Integer.parseInt(database.getProperty("rocksdb.num-files-at-level0")), immutableCount);
    }

    private void throwBackgroundFailure() throws RocksDBException {
        RocksDBException failure = backgroundFailure;
        if (failure != null) {
            throw failure;
        }
    }

    private void runBackgroundOperation(StoreCalls.Operation operation) {
        if (guard.tryBeginCall()) {
            try {
                operation.runOperation();
            } catch (RocksDBException e) {
                if (!guard.isClosed()) {
                    backgroundFailure = e;
                }
            } finally {
                guard.endCall();
            }
        }
    }
}
