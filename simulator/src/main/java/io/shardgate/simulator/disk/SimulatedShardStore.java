package io.shardgate.simulator.disk;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.CheckpointFailedException;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.simulator.runtime.SeededRandom;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** An open shard store. A crash or a close keeps a random prefix of the batches since the last flush. */
final class SimulatedShardStore implements ShardStore {
    static final String DAMAGE_REASON = "injected checksum mismatch";
    private static final double DAMAGE_DETECTION_PROBABILITY = 0.05;

    private record Batch(List<RowChange> changes, long sequence) {}

    private final SimulatedDisk disk;
    private final StoreId storeId;
    private final SeededRandom random;
    private final Rows durableRows;
    private final Rows rows;
    private final ArrayDeque<Batch> unflushedBatches = new ArrayDeque<>();
    private long batchCount;
    private int snapshotCount;
    private boolean isDamageFound;
    private boolean isClosed;

    SimulatedShardStore(SimulatedDisk disk, StoreId storeId) {
        this.disk = disk;
        this.storeId = storeId;
        this.random = disk.context.random();
        this.durableRows = requireNonNull(disk.image.stores.get(storeId));
        this.rows = new Rows(durableRows);
        reportState();
    }

    @Override
    public long getAppliedSequence() {
        checkOpen();
        return rows.getSequence();
    }

    @Override
    public long getMaxBatchBytes() {
        return disk.host.getMaxBatchBytes();
    }

    @Override
    public void applyBatch(List<RowChange> changes, long sequence) {
        checkFiles(DAMAGE_DETECTION_PROBABILITY);
        disk.performWrite(DiskOperation.APPLY_BATCH, () -> addBatch(changes, sequence));
    }

    private void addBatch(List<RowChange> changes, long sequence) {
        checkOpen();
        if (sequence < rows.getSequence()) {
            disk.checkUsage(false, storeId + " got sequence=" + sequence + " after " + rows.getSequence());
        }
        rows.applyBatch(changes, sequence);
        rows.checkSummaries(changes);
        disk.host.recordBatch(changes);
        if (changes.stream().anyMatch(change -> change.key()[0] == RowTables.DIRECTORIES)) {
            disk.context.coverage().countEvent("store.directoryChange");
        }
        if (random.nextBoolean(0.1)) {
            rows.purgeDiscardedRows();
            durableRows.purgeDiscardedRows();
        }
        unflushedBatches.add(new Batch(List.copyOf(changes), sequence));
        batchCount++;
        reportState();
    }

    @Override
    public void flushStore() {
        checkFiles(DAMAGE_DETECTION_PROBABILITY);
        long flushedBatchCount = batchCount;
        disk.performWrite(DiskOperation.FLUSH_STORE, () -> {
            checkOpen();
            persistBatchesExcept(batchCount - flushedBatchCount);
        });
    }

    @Override
    public CheckpointLocation createCheckpoint() {
        checkFiles(DAMAGE_DETECTION_PROBABILITY);
        if (disk.host.checkpointFailureProbability > 0 && random.nextBoolean(disk.host.checkpointFailureProbability)) {
            throw new CheckpointFailedException("injected failure of a checkpoint on " + disk.host);
        }
        String checkpointId = Long.toHexString(random.nextLong());
        disk.performWrite(DiskOperation.CREATE_CHECKPOINT, () -> {
            checkOpen();
            disk.checkpoints.put(checkpointId, new Rows(rows));
            disk.storeIdsByCheckpointId.put(checkpointId, storeId);
            if (isDamaged()) {
                disk.damagedStoresByCheckpointId.put(checkpointId, this);
            }
        });
        Rows checkpoint = requireNonNull(disk.checkpoints.get(checkpointId));
        return new CheckpointLocation(
                disk.host.getAddress(),
                checkpointId,
                checkpoint.getSequence(),
                checkpoint.getSizeBytes() + disk.host.storePaddingBytes,
                disk.host.getNodeId());
    }

    @Override
    public @Nullable String findDamage() {
        checkOpen();
        return isDamageFound ? DAMAGE_REASON : null;
    }

    @Override
    public long verifyNextFiles(long maxBytes) {
        disk.beginRead();
        checkOpen();
        checkFiles(1);
        return random.nextInt(2);
    }

    @Override
    public StoreSnapshot openSnapshot() {
        disk.beginBlockingCall();
        checkOpen();
        checkFiles(DAMAGE_DETECTION_PROBABILITY);
        return new Snapshot();
    }

    @Override
    public long getSizeBytes() {
        checkOpen();
        return rows.getSizeBytes() + disk.host.storePaddingBytes;
    }

    @Override
    public void closeStore() {
        disk.beginBlockingCall();
        checkOpen();
        disk.checkUsage(snapshotCount == 0, storeId + " was closed with snapshotCount=" + snapshotCount);
        isClosed = true;
        disk.openStores.remove(storeId);
        keepBatchPrefix();
    }

    Rows getRows() {
        return rows;
    }

    void revealDamage() {
        isDamageFound = isDamaged();
    }

    void keepBatchPrefix() {
        if (random.nextBoolean()) {
            persistBatchesExcept(random.nextInt(unflushedBatches.size() + 1));
        }
        unflushedBatches.clear();
    }

    void persistBatchesExcept(long remainingCount) {
        while (unflushedBatches.size() > remainingCount) {
            Batch batch = unflushedBatches.remove();
            durableRows.applyBatch(batch.changes(), batch.sequence());
        }
    }

    private void reportState() {
        disk.context.writeTrace(() -> disk.host + " has " + storeId + " at sequence " + rows.getSequence());
        for (DiskObserver observer : disk.host.diskObservers) {
            observer.handleStoreState(disk.host, storeId.shardId(), rows.getSequence(), rows.getDigest());
        }
    }

    private void checkOpen() {
        if (isClosed) {
            disk.checkUsage(false, storeId + " was used after close");
        }
    }

    private boolean isDamaged() {
        return disk.image.damagedStoreIds.contains(storeId);
    }

    private void checkFiles(double detectionProbability) {
        if (isDamaged() && random.nextBoolean(detectionProbability)) {
            isDamageFound = true;
            throw new StoreDamageException(storeId, DAMAGE_REASON);
        }
    }

    private final class Snapshot implements StoreSnapshot {
        private final Rows snapshotRows = new Rows(rows);

        Snapshot() {
            snapshotRows.purgeDiscardedRows();
            snapshotCount++;
        }

        @Override
        public long getSequence() {
            return snapshotRows.getSequence();
        }

        @Override
        public byte @Nullable [] getRow(byte[] key) {
            beginRead();
            return snapshotRows.getRow(key);
        }

        @Override
        public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
            beginRead();
            snapshotRows.scanRows(fromKey, toKey, visitor);
        }

        @Override
        public byte @Nullable [] getStoredValue(byte[] key, IntConsumer sizeCheck) {
            return getRow(key);
        }

        @Override
        public void scanStoredValues(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
            scanRows(fromKey, toKey, visitor);
        }

        @Override
        public void closeSnapshot() {
            disk.beginBlockingCall();
            snapshotCount--;
        }

        private void beginRead() {
            disk.beginRead();
            checkOpen();
            checkFiles(DAMAGE_DETECTION_PROBABILITY);
        }
    }
}
