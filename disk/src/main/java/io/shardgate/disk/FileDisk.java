package io.shardgate.disk;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.DescriptorUsage;
import io.shardgate.core.disk.Disk;
import io.shardgate.core.disk.LogStore;
import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.VolumeSpace;
import io.shardgate.core.file.ContinuityDirectory;
import io.shardgate.core.file.ContinuityFile;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.row.RowCodec;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.disk.file.CloseGuard;
import io.shardgate.disk.file.DataDirectory;
import io.shardgate.disk.file.FileDeleter;
import io.shardgate.disk.file.FileFunction;
import io.shardgate.disk.file.FileTask;
import io.shardgate.disk.file.Quarantines;
import io.shardgate.disk.file.StateFiles;
import io.shardgate.disk.log.SegmentSizes;
import io.shardgate.disk.log.SegmentedLog;
import io.shardgate.disk.store.Checkpoints;
import io.shardgate.disk.store.ReadHangs;
import io.shardgate.disk.store.StoreCatalog;
import io.shardgate.disk.store.StoreMerger;
import io.shardgate.disk.transfer.IncomingCopy;
import io.shardgate.disk.transfer.InterruptedCopies;
import io.shardgate.disk.transfer.TransferFiles;
import io.shardgate.disk.transfer.TransferService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The production {@link Disk}. docs/internals/storage-format.md describes its files. */
public final class FileDisk implements Disk, AutoCloseable {
    /** The distance from the port of a storage node to that of its transfer service. */
    public static final int TRANSFER_PORT_OFFSET = 2;

    private final DataDirectory dataDirectory;
    private final long directoryBirthTimeNanos;
    private final FileDeleter deleter;
    private final Path temporaryDirectory;
    private final InterruptedCopies interruptedCopies;
    private final StateFiles stateFiles;
    private final ContinuityDirectory continuityDirectory;
    private final Map<Long, ContinuityFile> continuityFilesByDiskId = new HashMap<>();
    private final StoreCatalog stores;
    private final Quarantines quarantines;
    private final CapacityMonitor capacity;
    private final Map<String, Checkpoints> checkpointsByNodeId;
    private final @Nullable SharedVolume ownVolume;
    private final CloseGuard guard = new CloseGuard("disk");
    private final AtomicLong operationCount = new AtomicLong();
    private volatile @Nullable SegmentedLog log;
    private volatile @Nullable TransferService transferService;

    private FileDisk(
            DiskSettings settings,
            DataDirectory dataDirectory,
            FileDeleter deleter,
            SharedVolume volume,
            boolean ownsVolume)
            throws IOException {
        ownVolume = ownsVolume ? volume : null;
        this.dataDirectory = dataDirectory;
        this.deleter = deleter;
        directoryBirthTimeNanos = dataDirectory.readBirthTimeNanos();
        continuityDirectory = settings.continuityDirectory();
        Path liveDirectory = dataDirectory.getLiveDirectory();
        deleter.getReserve().releaseForMetadata(0);
        quarantines = new Quarantines(dataDirectory.getRoot(), deleter);
        temporaryDirectory = liveDirectory.resolve("temporary");
        interruptedCopies = new InterruptedCopies(temporaryDirectory, deleter);
        deleter.waitForFreeSpace();
        DurableFiles.createDirectories(temporaryDirectory);
        Path stateDirectory = liveDirectory.resolve("state");
        stateFiles = new StateFiles(stateDirectory, deleter.getReserve()::releaseForMetadata);
        StoreCatalog.Settings storeSettings = new StoreCatalog.Settings(
                liveDirectory.resolve("stores"),
                temporaryDirectory,
                stateDirectory,
                settings.nodeId(),
                settings.transferAddress());
        stores = new StoreCatalog(storeSettings, deleter, volume.engine);
        capacity = volume.capacity;
        checkpointsByNodeId = volume.checkpointsByNodeId;
        checkpointsByNodeId.put(settings.nodeId(), stores.getCheckpoints());
    }

    /** Locks the data directory, and creates it if it is absent. It reads no content, so it finds no corruption. */
    public static FileDisk openDisk(DiskSettings settings) {
        SharedVolume volume = SharedVolume.openVolume(settings.dataDirectory(), settings.memoryBytes(), 1);
        try {
            return openDisk(settings, volume, true);
        } catch (RuntimeException e) {
            volume.close();
            throw e;
        }
    }

    /** Like {@link #openDisk(DiskSettings)}, with the memory of {@code volume}, which the caller closes after this disk. */
    public static FileDisk openDisk(DiskSettings settings, SharedVolume volume) {
        return openDisk(settings, volume, false);
    }

    private static FileDisk openDisk(DiskSettings settings, SharedVolume volume, boolean ownsVolume) {
        try {
            DataDirectory dataDirectory = DataDirectory.lockDirectory(settings.dataDirectory());
            FileDeleter deleter = null;
            try {
                dataDirectory.prepareDirectories();
                deleter = new FileDeleter(dataDirectory.getTrashDirectory(), volume.reserve);
                return new FileDisk(settings, dataDirectory, deleter, volume, ownsVolume);
            } catch (IOException | RuntimeException e) {
                try (dataDirectory;
                        FileDeleter _ = deleter) {
                    throw e;
                }
            }
        } catch (IOException e) {
            throw convertException("open dataDirectory=" + settings.dataDirectory(), e);
        }
    }

    /**
     * Returns the state machine that transfers checkpoints. The caller runs it on an environment of its own, which
     * listens on the transfer address, and closes that before this disk.
     *
     * @param executor runs tasks on the thread of {@code environment}
     */
    public StateMachine createTransferService(Environment environment, Executor executor) {
        TransferService service = new TransferService(
                environment,
                executor,
                new TransferFiles(
                        temporaryDirectory,
                        stores.getCheckpoints(),
                        deleter,
                        interruptedCopies,
                        capacity::getSpace,
                        capacity.getDescriptorBudget()));
        transferService = service;
        return service;
    }

    @Override
    public long getDirectoryBirthTimeNanos() {
        return directoryBirthTimeNanos;
    }

    @Override
    public VolumeSpace getVolumeSpace() {
        return capacity.getSpace();
    }

    @Override
    public DescriptorUsage getDescriptorUsage() {
        return capacity.getDescriptors();
    }

    StoreCatalog getStores() {
        return stores;
    }

    /** Returns a number that increases with each step of a recovery from this disk. Does not block. */
    public long getOperationCount() {
        return operationCount.get();
    }

    /** Returns what all flushes and compactions have written, or 0 once the disk is closed. Does not block. */
    public long getBackgroundWriteBytes() {
        if (!guard.tryBeginCall()) {
            return 0;
        }
        try {
            return stores.getBackgroundWriteBytes();
        } finally {
            guard.endCall();
        }
    }

    /** See {@link ReadHangs#recordHang}. */
    public void recordHang(Thread thread, Duration minCallDuration) {
        ReadHangs readHangs = stores.getReadHangs();
        runOperation("record a hang", () -> readHangs.recordHang(thread, minCallDuration));
    }

    @Override
    public byte @Nullable [] readStateFile(String name) {
        return callOperation("read state file=" + name, () -> Optional.ofNullable(stateFiles.readFile(name)))
                .orElse(null);
    }

    @Override
    public void writeStateFile(String name, byte[] content) {

        runOperation("write state file=" + name, () -> stateFiles.writeFile(name, content));
    }

    @Override
    public void duplicateStateFiles() {
        runOperation("duplicate the state files", stateFiles::duplicateFiles);
    }

    @Override
    public byte @Nullable [] readContinuityRecord(long diskId) {
        return callOperation(
                        "read the continuity record",
                        () -> Optional.ofNullable(openContinuityFile(diskId).readContent()))
                .orElse(null);
    }

    @Override
    public List<byte[]> readOtherContinuityRecords(long diskId) {
        return callOperation(
                "read the continuity records of other paths",
                () -> continuityDirectory.readOtherRecords(dataDirectory.getRoot(), diskId));
    }

    @Override
    public void writeContinuityRecord(long diskId, byte[] content) {
        runOperation(
                "write the continuity record", () -> openContinuityFile(diskId).writeContent(content));
    }

    private ContinuityFile openContinuityFile(long diskId) throws IOException {
        synchronized (continuityFilesByDiskId) {
            ContinuityFile file = continuityFilesByDiskId.get(diskId);
            if (file == null) {
                file = continuityDirectory.openFile(dataDirectory.getRoot(), diskId);
                continuityFilesByDiskId.put(diskId, file);
            }
            return file;
        }
    }

    @Override
    public LogStore openLog() {
        return openLog(SegmentSizes.DEFAULT);
    }

    /** Like {@link #openLog()}, with {@code sizes} for new segments. */
    public LogStore openLog(SegmentSizes sizes) {
        if (log != null) {
            throw new IllegalStateException("the log is already open");
        }
        return callOperation("open the log", () -> {
            SegmentedLog openedLog = SegmentedLog.openLog(
                    dataDirectory.getLiveDirectory().resolve("log"), deleter, sizes, operationCount::incrementAndGet);
            log = openedLog;
            return openedLog;
        });
    }

    @Override
    public void setFormatLevelSource(IntSupplier source) {
        stores.setFormatLevelSource(source);
    }

    @Override
    public RowCodec getRowCodec() {
        return stores.getRowCodec();
    }

    @Override
    public List<StoreId> listStores() {
        return stores.listStores();
    }

    @Override
    public ShardStore openStore(StoreId storeId) {
        return callOperation("open " + storeId, () -> stores.openStore(storeId));
    }

    @Override
    public void deleteStore(StoreId storeId) {
        runOperation("delete " + storeId, () -> stores.deleteStore(storeId));
    }

    @Override
    public void quarantineStore(StoreId storeId, String reason) {
        runOperation(
                "quarantine " + storeId,
                () -> stores.removeStore(storeId, path -> quarantines.quarantineDirectory(path, storeId, reason)));
    }

    @Override
    public List<Quarantine> listQuarantines() {
        return callOperation("list the quarantines", quarantines::listQuarantines);
    }

    @Override
    public void deleteQuarantine(String name) {
        runOperation("delete quarantine=" + name, () -> quarantines.deleteQuarantine(name));
    }

    @Override
    public CheckpointCopy startCopy(CheckpointLocation checkpoint, long bytesPerSecond) {
        return getTransferService().startCopy(checkpoint, bytesPerSecond, null);
    }

    @Override
    public CheckpointCopy startLink(CheckpointLocation checkpoint) {
        return getTransferService().startLink(checkpoint, checkpointsByNodeId.get(checkpoint.nodeId()));
    }

    private TransferService getTransferService() {
        TransferService service = transferService;
        if (service == null) {
            throw new IllegalStateException("createTransferService must precede startCopy");
        }
        return service;
    }

    @Override
    public String getTransferAddress(String memberAddress) {
        int portIndex = memberAddress.lastIndexOf(':') + 1;
        return memberAddress.substring(0, portIndex)
                + (Integer.parseInt(memberAddress.substring(portIndex)) + TRANSFER_PORT_OFFSET);
    }

    @Override
    public ShardStore installCopy(CheckpointCopy copy, StoreId storeId) {
        Path directory = ((IncomingCopy) copy).takeDirectory();
        return callOperation("install " + storeId, () -> stores.installStore(directory, storeId, true));
    }

    @Override
    public ShardStore installClone(CheckpointLocation checkpoint, StoreId storeId) {
        return installStore(
                callOperation(
                        "clone " + checkpoint,
                        () -> stores.getCheckpoints().cloneCheckpoint(checkpoint.checkpointId())),
                storeId);
    }

    /** Like {@link #installCopy}, for a complete store in {@code directory}, which is on this disk's volume. */
    public ShardStore installStore(Path directory, StoreId storeId) {
        return callOperation("install " + storeId, () -> stores.installStore(directory, storeId, false));
    }

    /** The caller closes the result before this disk. */
    public StoreMerger createMerger(List<Path> quarantinePaths) {
        return callOperation(
                "open " + quarantinePaths,
                () -> new StoreMerger(temporaryDirectory.resolve("merge"), deleter, quarantinePaths));
    }

    @Override
    public void deleteCheckpoint(CheckpointLocation checkpoint) {
        runOperation("delete " + checkpoint, () -> stores.getCheckpoints().deleteCheckpoint(checkpoint.checkpointId()));
    }

    /**
     * Closes this disk and quarantines all of its files with one rename, so that the next {@link #openDisk} finds an empty
     * node. Returns the new quarantine directory.
     */
    public Path quarantineFiles(String reason) {
        if (!guard.markClosed()) {
            throw new IllegalStateException("a closed disk cannot be quarantined, because it holds no lock");
        }
        try (dataDirectory) {
            closeFiles();
            return quarantines.quarantineDirectory(dataDirectory.getLiveDirectory(), null, reason);
        } catch (IOException e) {
            throw convertException("quarantine " + dataDirectory.getLiveDirectory(), e);
        }
    }

    /** Waits for running calls, closes the log and the open stores without a flush, and releases the lock. */
    @Override
    public void close() {
        if (guard.markClosed()) {
            try (dataDirectory) {
                closeFiles();
            } catch (IOException e) {
                throw convertException("close " + dataDirectory.getLiveDirectory(), e);
            }
        }
    }

    private void closeFiles() throws IOException {
        guard.waitForCalls();
        try (deleter;
                ownVolume;
                stores) {
            for (ContinuityFile file : continuityFilesByDiskId.values()) {
                file.close();
            }
            SegmentedLog openedLog = log;
            if (openedLog != null) {
                openedLog.close();
            }
        }
    }

    private <T> T callOperation(String description, FileFunction<T> function) {
        operationCount.incrementAndGet();
        guard.beginCall();
        try {
            return function.callTask();
        } catch (IOException e) {
            throw convertException(description, e);
        } finally {
            guard.endCall();
        }
    }

    private void runOperation(String description, FileTask task) {
        boolean _ = callOperation(description, () -> {
            task.runTask();
            return true;
        });
    }

    static UncheckedIOException convertException(String description, IOException cause) {
        // The message of a subclass, such as AccessDeniedException, is only a path.
        String reason = cause.getClass() == IOException.class ? cause.getMessage() : cause.toString();
        return new UncheckedIOException("cannot " + description + ": " + reason, cause);
    }
}
