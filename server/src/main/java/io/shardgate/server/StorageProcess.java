package io.shardgate.server;

import io.shardgate.backup.backend.ObjectStores;
import io.shardgate.commands.EngineWarmUp;
import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.disk.DiskSettings;
import io.shardgate.disk.FileDisk;
import io.shardgate.disk.store.NativeLibrary;
import io.shardgate.storage.StorageNode;
import io.shardgate.storage.shard.StoreLineage;
import io.shardgate.transport.NettyEnvironment;
import io.shardgate.transport.Service;
import io.shardgate.transport.StallReporter;
import io.shardgate.transport.http.HttpServer;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A storage node and its checkpoint transfer service, each on its own event loop. After damaged data is detected, the
 * process quarantines its files and starts again as a blank member, which its group then restores.
 */
public final class StorageProcess extends ServerProcess {
    private record RunningNode(NettyEnvironment environment, StorageNode node) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(StorageProcess.class);
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(10);
    /** A volume that overflows again within this time continues a series of restarts. */
    private static final Duration MIN_REOPENING_INTERVAL = Duration.ofSeconds(5);

    /** A longer series of restarts stops the process. */
    private static final int MAXIMUM_REOPENING_COUNT = 3;

    /** A close that takes longer is a hang, as for the watchdog. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(60);

    /** Further corruption indicates failing hardware, so it stops the process. */
    private static final int MAXIMUM_QUARANTINE_COUNT = 3;

    private final StorageProcessSettings settings;
    private final DiskSettings diskSettings;
    private final AtomicReference<@Nullable Throwable> pendingCorruption = new AtomicReference<>();
    private final AtomicBoolean isReopening = new AtomicBoolean();
    private long nextReopeningNanos = System.nanoTime();
    private volatile @Nullable RunningNode runningNode;
    private int quarantineCount;
    private int reopeningCount;

    private StorageProcess(StorageProcessSettings settings) {
        super(
                settings.process(),
                LearnedCoordinators.locateInDataDirectory(settings.dataDirectory(), settings.process()));
        this.settings = settings;
        this.diskSettings = new DiskSettings(
                settings.dataDirectory(),
                settings.getDiskMemoryBytes(),
                settings.process().nodeId(),
                settings.process()
                        .advertisedAddress()
                        .addPortOffset(FileDisk.TRANSFER_PORT_OFFSET)
                        .toString(),
                settings.process().continuityDirectory());
    }

    public static StorageProcess startProcess(StorageProcessSettings settings) {
        StorageProcess process = new StorageProcess(settings);
        process.startOrQuarantine();
        return process;
    }

    private synchronized void startOrQuarantine() {
        try {
            startProcess();
        } catch (RuntimeException e) {
            if (isCorruption(e)) {
                pendingCorruption.compareAndSet(null, e);
            } else if (pendingCorruption.get() == null) {
                throw e;
            }
            quarantineAndRestart();
        }
    }

    @Override
    void startComponents(HttpServer httpServer) {
        Thread.ofPlatform().daemon().name("warm-up-engine").start(EngineWarmUp::executeSamples);
        StorageWatchdog watchdog = addResource(new StorageWatchdog(this::handleFailure));
        NativeLibrary.loadForNode(settings.dataDirectory());
        FileDisk disk = addResource(FileDisk.openDisk(diskSettings));
        watchdog.watchDisk(disk);
        disk.checkCapacity();
        NettyEnvironment transferEnvironment = createEnvironment("transfer", Service.TRANSFER);
        transferEnvironment.startStateMachine(
                () -> disk.createTransferService(transferEnvironment, transferEnvironment));
        transferEnvironment.startListener(
                settings.process().listenAddress().addPortOffset(FileDisk.TRANSFER_PORT_OFFSET));
        registerDiskGauges(transferEnvironment.getMetrics());
        NettyEnvironment environment = createEnvironment("storage", Service.STORAGE);
        environment.prioritizeThreads(WorkerLane.LOG);
        environment.startWorkers(
                WorkerLane.APPLY, WorkerLane.MAINTENANCE, WorkerLane.READ, WorkerLane.BULK_READ, WorkerLane.BACKGROUND);
        environment.execute(watchdog::beginRecovery);
        StorageNode node = environment.startStateMachine(
                () -> new StorageNode(environment, disk, settings.createStorageSettings(), new ObjectStores()));
        inheritIncarnations(environment.callAsync(node::getStatus).join().continuityId());
        environment.startListener(settings.process().listenAddress());
        new StallReporter(
                        transferEnvironment,
                        environment,
                        settings.process().nodeId(),
                        settings.process().coordinatorAddresses())
                .startReports();
        httpServer.setReadinessCheck(() -> environment.callAsync(node::isReady));
        watchdog.finishStartUp(List.of(environment, transferEnvironment));
        runningNode = new RunningNode(environment, node);
    }

    /** The gauges query the file system, so {@code metrics} must not be those of the storage event loop. */
    private void registerDiskGauges(Metrics metrics) {
        File directory = settings.dataDirectory().toFile();
        metrics.registerGauge(
                "shardgate_disk_free_bytes",
                "Usable space of the data directory's file system",
                directory::getUsableSpace);
        metrics.registerGauge(
                "shardgate_disk_size_bytes", "Size of the data directory's file system", directory::getTotalSpace);
    }

    @Override
    void handleFailure(Throwable cause) {
        if (isVolumeFull(cause) && runningNode != null) {
            if (isReopening.compareAndSet(false, true)) {
                Thread.ofPlatform()
                        .name("reopen")
                        .uncaughtExceptionHandler((_, restartFailure) -> super.handleFailure(restartFailure))
                        .start(() -> reopenFiles(cause));
            }
        } else if (!isCorruption(cause)) {
            super.handleFailure(cause);
        } else if (pendingCorruption.compareAndSet(null, cause)) {
            Thread.ofPlatform()
                    .name("quarantine")
                    .uncaughtExceptionHandler((_, restartFailure) -> super.handleFailure(restartFailure))
                    .start(this::quarantineAndRestart);
        }
    }

    /** Neither the JDK nor RocksDB's background errors expose the error number. */
    private static boolean isVolumeFull(Throwable failure) {
        return ProcessRunner.listCauses(failure).stream()
                .anyMatch(cause -> String.valueOf(cause.getMessage()).contains("No space left on device"));
    }

    /**
     * Recovers as after a crash, because neither the log nor RocksDB continues after a failed write. Another program can take
     * space between its release from the reserve and the write.
     */
    private synchronized void reopenFiles(Throwable cause) {
        reopeningCount = System.nanoTime() - nextReopeningNanos < 0 ? reopeningCount + 1 : 1;
        if (isClosed() || getFailure().isDone() || reopeningCount > MAXIMUM_REOPENING_COUNT) {
            super.handleFailure(cause);
            return;
        }
        LOGGER.error("The volume of dataDirectory={} is full; restarting the node", settings.dataDirectory(), cause);
        CompletableFuture<Void> closeTimeout = CompletableFuture.runAsync(
                () -> super.handleFailure(cause),
                CompletableFuture.delayedExecutor(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
        closeResources();
        closeTimeout.cancel(false);
        runningNode = null;
        isReopening.set(false);
        startOrQuarantine();
        nextReopeningNanos = System.nanoTime() + MIN_REOPENING_INTERVAL.toNanos();
    }

    private static boolean isCorruption(Throwable failure) {
        return ProcessRunner.listCauses(failure).stream().anyMatch(CorruptionException.class::isInstance);
    }

    private synchronized void quarantineAndRestart() {
        Throwable corruption = pendingCorruption.get();
        if (corruption == null || isClosed() || getFailure().isDone()) {
            return;
        }
        runningNode = null;
        closeResources();
        pendingCorruption.set(null);
        if (++quarantineCount > MAXIMUM_QUARANTINE_COUNT) {
            throw new IllegalStateException(
                    "dataDirectory=" + settings.dataDirectory() + " was damaged " + quarantineCount + " times",
                    corruption);
        }
        Path quarantineDirectory;
        try (FileDisk disk = FileDisk.openDisk(diskSettings)) {
            quarantineDirectory = disk.quarantineFiles(
                    StoreLineage.createNodeReason(disk::readStateFile, String.valueOf(corruption)));
        }
        LOGGER.error("Moved damaged data to {}; restarting as a blank member", quarantineDirectory, corruption);
        startOrQuarantine();
    }

    @Override
    void deleteClusterFiles() {
        runningNode = null;
        Path quarantineDirectory;
        try (FileDisk disk = FileDisk.openDisk(diskSettings)) {
            quarantineDirectory = disk.quarantineFiles("a restore has replaced this cluster, which had no writes");
        }
        try (FileDisk disk = FileDisk.openDisk(diskSettings)) {
            disk.deleteQuarantine(quarantineDirectory.getFileName().toString());
        }
    }

    @Override
    void drainComponents() {
        if (runningNode == null) {
            return;
        }
        NettyEnvironment environment = runningNode.environment();
        StorageNode node = runningNode.node();
        // The new primary's appointment may need this member's answer to the fence, so stepping down is not enough.
        AtomicBoolean wasPrimary = new AtomicBoolean();
        environment.execute(() -> {
            wasPrimary.set(node.isPrimary());
            node.beginShutdown();
        });
        BooleanSupplier hasHandedOver = () ->
                !node.isPrimary() && (!wasPrimary.get() || node.getStatus().route() != null);
        if (!pollEventLoop(environment, hasHandedOver, HANDOVER_TIMEOUT)) {
            LOGGER.warn("Stopping although no other member became primary within {} s", HANDOVER_TIMEOUT.toSeconds());
        }
        environment.execute(node::requestFlush);
        if (!pollEventLoop(environment, node::isFlushComplete, FLUSH_TIMEOUT)) {
            LOGGER.warn(
                    "The stores were not flushed within {} s, so the next start replays the log",
                    FLUSH_TIMEOUT.toSeconds());
        }
    }
}
