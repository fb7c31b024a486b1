package io.shardgate.disk.store;

import io.shardgate.core.disk.CheckpointFailedException;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.disk.file.SpaceReserve;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** One shard in one RocksDB instance without a WAL. It opens and closes the instance, and passes each call to one part. */
final class RocksShardStore implements ShardStore {
    enum OpenMode {
        CREATE,
        OPEN,
        /** See {@link ShardStore#setCompactionDeferred}. */
        OPEN_DEFERRED
    }

    private final StoreContext context;
    private final Runnable closeListener;
    private final RocksDB database;
    private final StoreIntegrity integrity;
    private final StoreCalls calls;
    private final StoreSizes sizes;
    private final RowLoader loader;
    private final StoreWriter writer;
    private final RowFolder folder;
    private final StoreCompactor compactor;
    private final StorePurger purger;
    private final Set<RocksStoreSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();

    RocksShardStore(StoreId storeId, Path directory, OpenMode mode, StoreContext context, Runnable closeListener)
            throws RocksDBException {
        this.context = context;
        this.closeListener = closeListener;
        RocksResources resources = context.resources();
        database = RocksDB.open(
                switch (mode) {
                    case CREATE -> resources.getCreateOptions();
                    case OPEN -> resources.getOpenOptions();
                    case OPEN_DEFERRED -> resources.getDeferredOptions();
                },
                directory.toString());
        try {
            integrity = new StoreIntegrity(storeId, directory, database, context);
            calls = new StoreCalls(database, integrity, directory, context.readHangs());
            sizes = new StoreSizes(
                    database, context.maintenance(), new CompactionDeferral(database, mode == OpenMode.OPEN_DEFERRED));
            loader = new RowLoader(database, context.compressor());
            writer = new StoreWriter(context, database, sizes, loader);
            folder = new RowFolder(database, context.compressor(), loader, writer);
            compactor = new StoreCompactor(resources, calls, writer, sizes, folder);
            purger = new StorePurger(context, calls, writer, folder, compactor);
            sizes.updateSizes();
        } catch (RocksDBException | RuntimeException e) {
            RocksDatabaseCloser.closeDatabase(database);
            throw e;
        }
    }

    @Override
    public long getAppliedSequence() {
        return writer.getAppliedSequence();
    }

    @Override
    public int getCompactionBacklog() {
        return getSizes().getBacklog();
    }

    @Override
    public void setCompactionDeferred(boolean isDeferred) {
        sizes.setCompactionDeferred(isDeferred);
    }

    @Override
    public long getSizeBytes() {
        return sizes.getSizeBytes();
    }

    @Override
    public long getMaxBatchBytes() {
        return context.resources().getMaxBatchBytes();
    }

    @Override
    public void applyBatch(List<RowChange> changes, long sequence) {
        writeBatch(changes, sequence, false);
    }

    @Override
    public void applyUrgentBatch(List<RowChange> changes, long sequence) {
        writeBatch(changes, sequence, true);
    }

    private void writeBatch(List<RowChange> changes, long sequence, boolean isUrgent) {
        calls.runOperation("write", () -> {
            calls.throwBackgroundFailure();
            writer.applyBatch(changes, sequence, isUrgent);
        });
    }

    @Override
    public void flushStore() {
        calls.runOperation("flush", () -> {
            calls.throwBackgroundFailure();
            writer.flushRows();
        });
    }

    @Override
    public CheckpointLocation createCheckpoint() {
        return calls.callOperation("create a checkpoint of", () -> {
            integrity.throwIfDamaged();
            context.maintenance().getReserve().releaseForMetadata(SpaceReserve.STORE_METADATA_BYTES);
            sizes.markStale();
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
            folder.recordSnapshot();
            RocksStoreSnapshot snapshot = writer.callBetweenBatches(sequence ->
                    new RocksStoreSnapshot(calls, context.compressor(), loader, sequence, openSnapshots::remove));
            openSnapshots.add(snapshot);
            return snapshot;
        });
    }

    @Override
    public boolean needsNewSnapshot() {
        return folder.needsNewSnapshot();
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
        if (!calls.getGuard().markClosed()) {
            return;
        }
        compactor.abortCompactions();
        calls.getGuard().waitForCalls();
        openSnapshots.forEach(RocksStoreSnapshot::releaseSnapshot);
        RocksDatabaseCloser.closeDatabase(database);
        sizes.clearUnflushedBytes();
        closeListener.run();
    }

    StoreSizes getSizes() {
        return sizes;
    }

    StorePurger getPurger() {
        return purger;
    }

    StoreCompactor getCompactor() {
        return compactor;
    }

    void updateSizesIfStale() {
        calls.runBackgroundOperation(sizes::updateSizesIfStale);
    }

    void startFlush() {
        calls.runBackgroundOperation(writer::startFlush);
        sizes.recordFlushStart();
    }

    /** Waits for the flush. Its failure is left to the next write of this store. */
    void releaseMemtables() {
        calls.runBackgroundOperation(writer::flushRows);
    }

    /** Records the damage that a flush or a compaction met, without waiting for the next write to fail. */
    void diagnoseBackgroundError() {
        calls.runBackgroundOperation(() -> {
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
}
