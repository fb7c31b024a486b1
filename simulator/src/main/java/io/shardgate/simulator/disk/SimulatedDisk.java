package io.shardgate.simulator.disk;

import io.shardgate.commands.CommandEngine;
import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.disk.DescriptorUsage;
import io.shardgate.core.disk.Disk;
import io.shardgate.core.disk.LogStore;
import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.VolumeSpace;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowCodec;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SimulatedProcess;
import io.shardgate.simulator.runtime.SimulationContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The disk of one process. It shows the weakest behavior that Disk allows, and detects calls that Disk forbids. */
public final class SimulatedDisk implements Disk {
    final SimulationContext context;
    final DiskHost host;
    final SimulatedProcess process;
    final DiskImage image;
    final Map<StoreId, SimulatedShardStore> openStores = new TreeMap<>();
    final Map<String, Rows> checkpoints = new TreeMap<>();
    /** The checkpoints that share a damaged file with their store. */
    final Map<String, SimulatedShardStore> damagedStoresByCheckpointId = new TreeMap<>();

    final Map<String, StoreId> storeIdsByCheckpointId = new TreeMap<>();
    final List<SimulatedCopy> copies = new ArrayList<>();
    private @Nullable VolumeSpace measuredSpace;
    private long measuredNanos;
    private boolean isLogOpen;
    private boolean isStarted;
    private boolean hasInjectedFailure;

    SimulatedDisk(SimulationContext context, DiskHost host, SimulatedProcess process) {
        this.context = context;
        this.host = host;
        this.process = process;
        this.image = host.image;
        context.scheduler().scheduleAction(0, () -> isStarted = true);
    }

    @Override
    public long getDirectoryBirthTimeNanos() {
        return host.directoryBirthTimeNanos;
    }

    @Override
    public VolumeSpace getVolumeSpace() {
        if (measuredSpace == null || process.getNanoTime() - measuredNanos >= 50 * Durations.MILLISECOND) {
            long unflushedBytes = 0;
            for (Map.Entry<StoreId, SimulatedShardStore> store : openStores.entrySet()) {
                long flushedBytes =
                        Objects.requireNonNull(image.stores.get(store.getKey())).getSizeBytes();
                unflushedBytes += Math.max(0, store.getValue().getRows().getSizeBytes() - flushedBytes);
            }
            VolumeSpace space = host.getVolumeSpace();
            measuredSpace =
                    new VolumeSpace(space.freeBytes(), space.totalBytes(), space.reserveBytes() - unflushedBytes, 0, 0);
            measuredNanos = process.getNanoTime();
        }
        return measuredSpace;
    }

    /** Returns the result of the last {@link #getVolumeSpace}, which the next call may return again. */
    @Nullable
    VolumeSpace getLastMeasurement() {
        return measuredSpace;
    }

    @Override
    public DescriptorUsage getDescriptorUsage() {
        return host.getDescriptorUsage();
    }

    @Override
    public byte @Nullable [] readStateFile(String name) {
        beginRead();
        return image.stateFiles.get(name);
    }

    @Override
    public void writeStateFile(String name, byte[] content) {
        performWrite(DiskOperation.WRITE_STATE_FILE, () -> image.stateFiles.put(name, content));
    }

    @Override
    public byte @Nullable [] readContinuityRecord(long diskId) {
        beginBlockingCall();
        return host.continuityRecordsByDiskId.get(diskId);
    }

    @Override
    public List<byte[]> readOtherContinuityRecords(long diskId) {
        return host.recordsOfFormerPaths.stream()
                .flatMap(recordsByDiskId -> Stream.ofNullable(recordsByDiskId.get(diskId)))
                .toList();
    }

    @Override
    public void writeContinuityRecord(long diskId, byte[] content) {
        performWrite(DiskOperation.WRITE_CONTINUITY_RECORD, () -> host.continuityRecordsByDiskId.put(diskId, content));
    }

    @Override
    public LogStore openLog() {
        checkUsage(!isLogOpen, "openLog was called twice");
        isLogOpen = true;
        beginRead();
        return new SimulatedLog(this);
    }

    @Override
    public RowCodec getRowCodec() {
        return RowCodec.IDENTITY;
    }

    @Override
    public List<StoreId> listStores() {
        beginRead();
        List<StoreId> storeIds = image.listStores();
        Collections.shuffle(storeIds, context.random());
        return storeIds;
    }

    @Override
    public ShardStore openStore(StoreId storeId) {
        beginRead();
        if (!image.stores.containsKey(storeId)) {
            Rows rows = new Rows();
            rows.applyBatch(host.initialRows.apply(storeId.shardId()), 0);
            performWrite(DiskOperation.CREATE_STORE, () -> image.stores.put(storeId, rows));
        }
        checkClosed(storeId, "openStore");
        // RocksDB writes a new manifest.
        requireSpace("openStore");
        if (image.damagedStoreIds.contains(storeId) && context.random().nextBoolean()) {
            throw new StoreDamageException(storeId, SimulatedShardStore.DAMAGE_REASON);
        }
        SimulatedShardStore store = new SimulatedShardStore(this, storeId);
        openStores.put(storeId, store);
        return store;
    }

    @Override
    public void deleteStore(StoreId storeId) {
        performWrite(DiskOperation.DELETE_STORE, () -> {
            checkClosed(storeId, "deleteStore");
            image.damagedStoreIds.remove(storeId);
            image.stores.remove(storeId);
        });
    }

    @Override
    public void quarantineStore(StoreId storeId, String reason) {
        performWrite(DiskOperation.DELETE_STORE, () -> {
            checkClosed(storeId, "quarantineStore");
            boolean isDamaged = image.damagedStoreIds.remove(storeId);
            host.diskObservers.forEach(observer -> observer.handleQuarantine(host, storeId, reason, isDamaged));
            Rows rows = image.stores.remove(storeId);
            if (rows != null) {
                String name = "quarantine-" + Long.toHexString(context.random().nextLong());
                image.quarantines.add(new Quarantine(name, storeId, reason, rows.getSizeBytes()));
            }
        });
    }

    @Override
    public List<Quarantine> listQuarantines() {
        beginBlockingCall();
        return image.listQuarantines();
    }

    @Override
    public void deleteQuarantine(String name) {
        performWrite(DiskOperation.DELETE_STORE, () -> image.deleteQuarantine(name));
    }

    @Override
    public CheckpointCopy startCopy(CheckpointLocation checkpoint, long bytesPerSecond) {
        checkUsage(!process.isOnWorkerThread(), "startCopy was called on a worker thread");
        SimulatedCopy copy = new SimulatedCopy(this, checkpoint, bytesPerSecond);
        copies.add(copy);
        return copy;
    }

    @Override
    public CheckpointCopy startLink(CheckpointLocation checkpoint) {
        SimulatedCopy copy = SimulatedCopy.createLink(this, checkpoint);
        copies.add(copy);
        return copy;
    }

    @Override
    public String getTransferAddress(String memberAddress) {
        return memberAddress;
    }

    @Override
    public ShardStore installCopy(CheckpointCopy copy, StoreId storeId) {
        performWrite(DiskOperation.INSTALL_COPY, () -> {
            checkClosed(storeId, "installCopy");
            image.damagedStoreIds.remove(storeId);
            checkUsage(copies.remove(copy), "installCopy got a copy that is cancelled or already installed");
            image.copiedStoreIds.add(storeId);
            SimulatedCopy installed = (SimulatedCopy) copy;
            image.stores.put(storeId, installed.getCopiedRows());
            if (installed.hasLinkedDamage()) {
                image.damagedStoreIds.add(storeId);
            }
            host.diskObservers.forEach(
                    observer -> observer.handleInstallation(host, storeId, installed.getCheckpointId()));
        });
        return openStore(storeId);
    }

    @Override
    public ShardStore installClone(CheckpointLocation checkpoint, StoreId storeId) {
        performWrite(DiskOperation.INSTALL_COPY, () -> {
            checkClosed(storeId, "installClone");
            StoreId sourceId = Objects.requireNonNull(storeIdsByCheckpointId.get(checkpoint.checkpointId()));
            if (image.isCopy(sourceId)) {
                image.copiedStoreIds.add(storeId);
            }
            host.diskObservers.forEach(observer -> observer.handleClone(host, storeId, sourceId));
            image.damagedStoreIds.remove(storeId);
            if (damagedStoresByCheckpointId.containsKey(checkpoint.checkpointId())) {
                image.damagedStoreIds.add(storeId);
            }
            image.stores.put(storeId, new Rows(Objects.requireNonNull(checkpoints.get(checkpoint.checkpointId()))));
        });
        return openStore(storeId);
    }

    @Override
    public void deleteCheckpoint(CheckpointLocation checkpoint) {
        beginBlockingCall();
        checkpoints.remove(checkpoint.checkpointId());
    }

    /** Returns the applied sequence of each open store. */
    public Map<StoreId, Long> getAppliedSequences() {
        Map<StoreId, Long> sequences = new TreeMap<>();
        openStores.forEach((storeId, store) -> sequences.put(storeId, store.getAppliedSequence()));
        return sequences;
    }

    /** Returns whether an open store holds chunks of a value to which no key refers. */
    public boolean hasStagedValues() {
        CommandEngine engine = new CommandEngine(1);
        return openStores.values().stream()
                .anyMatch(store -> !engine.discardUnreferencedChunks(RecordReader.wrapRows(store.getRows()), List.of())
                        .isEmpty());
    }

    /** Returns the stored rows of {@code table} in all open stores, without the discarded ones. */
    public List<byte[]> listRows(byte table) {
        return listRowsWithKeys(table).stream().map(Map.Entry::getValue).toList();
    }

    public List<Map.Entry<byte[], byte[]>> listRowsWithKeys(byte table) {
        List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
        for (SimulatedShardStore store : openStores.values()) {
            Rows rows = new Rows(store.getRows());
            rows.purgeDiscardedRows();
            entries.addAll(rows.listRows(RowTables.createStartKey(table), RowTables.createEndKey(table)));
        }
        return entries;
    }

    public int getCheckpointCount() {
        return checkpoints.size();
    }

    /** Returns the number of copies that are neither installed nor cancelled. */
    public int getCopyCount() {
        return copies.size();
    }

    boolean hasInjectedFailure() {
        return hasInjectedFailure;
    }

    void handleProcessExit() {
        openStores.values().forEach(SimulatedShardStore::keepBatchPrefix);
    }

    void beginBlockingCall() {
        checkUsage(!isStarted || process.isOnWorkerThread(), "a blocking call ran on the state machine's thread");
        process.interleaveThreads();
    }

    void beginRead() {
        beginBlockingCall();
        if (host.isCorrupt && context.random().nextBoolean(0.3)) {
            hasInjectedFailure = true;
            throw new CorruptionException("injected corruption on " + host);
        }
    }

    void performWrite(DiskOperation operation, Runnable effect) {
        beginBlockingCall();
        context.coverage().countEvent(operation.coverageName);
        if (operation.needsSpace()) {
            requireSpace(operation.name());
        }
        reachFailurePoint(operation);
        effect.run();
        reachFailurePoint(operation);
    }

    /** A crash or an I/O failure can end the current call here. */
    void reachFailurePoint(DiskOperation operation) {
        for (DiskObserver observer : host.diskObservers) {
            observer.handleWrite(host, operation);
            process.unwindIfStopped();
        }
        if (context.random().nextBoolean(host.writeFailureProbability)) {
            hasInjectedFailure = true;
            context.recordEvent("disk.writeFailure", host);
            throw new UncheckedIOException(new IOException("injected failure of " + operation + " on " + host));
        }
    }

    void checkUsage(boolean isAllowed, String description) {
        if (!isAllowed) {
            throw new InvariantViolation("DiskContract", host + ": " + description);
        }
    }

    private void checkClosed(StoreId storeId, String methodName) {
        if (openStores.containsKey(storeId)) {
            checkUsage(false, methodName + " was called while " + storeId + " is open");
        }
    }

    private void requireSpace(String operationName) {
        if (host.getVolumeSpace().freeBytes() == 0) {
            // A write that needs the reserve starts a measurement.
            measuredSpace = null;
        }
        if (host.getVolumeSpace().getAvailableBytes() == 0) {
            hasInjectedFailure = true;
            context.recordEvent("disk.full", host);
            throw new UncheckedIOException(new IOException("no space left for " + operationName + " on " + host));
        }
    }
}
