package io.shardgate.server;

import io.shardgate.commands.EngineWarmUp;
import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.disk.FileDisk;
import io.shardgate.disk.SharedVolume;
import io.shardgate.disk.store.NativeLibrary;
import io.shardgate.storage.runtime.ProcessShare;
import io.shardgate.transport.Deadline;
import io.shardgate.transport.NettyEnvironment;
import io.shardgate.transport.Service;
import io.shardgate.transport.SharedWorkers;
import io.shardgate.transport.http.HttpServer;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hosts the members of a storage process, which start, stop and fail together. After damaged data is detected, the process
 * quarantines the files of that member and restarts its components. The member is then blank, and its group restores it.
 */
public final class StorageProcess extends ServerProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageProcess.class);
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    /** A volume that overflows again within this time continues a series of restarts. */
    private static final Duration MIN_REOPENING_INTERVAL = Duration.ofSeconds(5);

    /** A longer series of restarts stops the process. */
    private static final int MAXIMUM_REOPENING_COUNT = 3;

    /** A close that takes longer is a hang, as for the watchdog. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(60);

    private final StorageProcessSettings settings;
    private final List<MemberSlot> slots;
    private final AtomicBoolean isReopening = new AtomicBoolean();
    private long nextReopeningNanos = System.nanoTime();

    /** Empty unless all members have started. */
    private volatile List<StorageMember> members = List.of();

    private int reopeningCount;

    private StorageProcess(StorageProcessSettings settings) {
        super(
                settings.process(),
                LearnedCoordinators.locateInDataDirectory(settings.dataDirectory(), settings.process()));
        this.settings = settings;
        slots = IntStream.range(0, settings.memberCount())
                .mapToObj(index -> new MemberSlot(settings, index, getIdentity(), getAddressWriter()))
                .toList();
    }

    public static StorageProcess startProcess(StorageProcessSettings settings) {
        try {
            MemberDirectories.checkDirectories(settings.dataDirectory(), settings.memberCount());
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot read the members in dataDirectory=" + settings.dataDirectory() + ": " + e, e);
        }
        StorageProcess process = new StorageProcess(settings);
        process.startOrQuarantine();
        return process;
    }

    private synchronized void startOrQuarantine() {
        try {
            startProcess();
        } catch (RuntimeException e) {
            if (!hasCorruptMember()) {
                throw e;
            }
            quarantineAndRestart();
        }
    }

    /** Resources close in reverse order: the event loops, the shared workers, the disks, and then the volume. */
    @Override
    void startComponents(HttpServer httpServer) {
        Thread.ofPlatform().daemon().name("warm-up-engine").start(EngineWarmUp::executeSamples);
        StorageWatchdog watchdog = addResource(new StorageWatchdog(this::handleFailure));
        NativeLibrary.loadForNode(settings.dataDirectory());
        SharedVolume volume = addResource(
                SharedVolume.openVolume(settings.dataDirectory(), settings.getDiskMemoryBytes(), slots.size()));
        List<FileDisk> disks =
                slots.stream().map(slot -> openDisk(slot, volume, watchdog)).toList();
        volume.checkCapacity(disks);
        NodeResources resources = new NodeResources(
                addResource(new SharedWorkers("storage", slots.size())),
                watchdog,
                ProcessShare.createShares(settings.process().nodeId(), slots.size()));
        watchdog.watchWorkers(resources.workers());
        List<StorageMember> created = slots.stream()
                .map(slot -> createMember(slot, disks.get(slot.index)))
                .toList();
        watchdog.finishOpening();
        startMembers(created, resources);
        httpServer.setReadinessCheck(() -> created.stream()
                .map(StorageMember::checkReadiness)
                .reduce(
                        CompletableFuture.completedFuture(true),
                        (left, right) -> left.thenCombine(right, Boolean::logicalAnd)));
        members = created;
    }

    private FileDisk openDisk(MemberSlot slot, SharedVolume volume, StorageWatchdog watchdog) {
        try {
            FileDisk disk = addResource(FileDisk.openDisk(slot.diskSettings, volume));
            watchdog.watchDisk(disk);
            return disk;
        } catch (RuntimeException e) {
            slot.recordFailure(e);
            throw e;
        }
    }

    private StorageMember createMember(MemberSlot slot, FileDisk disk) {
        String suffix = slot.index == 0 ? "" : "-" + slot.index;
        String[] labels = slots.size() == 1 ? new String[0] : new String[] {"member", slot.nodeId};
        Consumer<Throwable> failureHandler = cause -> handleMemberFailure(slot, cause);
        NettyEnvironment transferEnvironment =
                createEnvironment("transfer" + suffix, slot.identity, Service.TRANSFER, failureHandler, labels);
        if (slot.index == 0) {
            registerDiskGauges(createMetrics(transferEnvironment));
        } else {
            startLinkFaultAgent(slot.identity);
        }
        return new StorageMember(
                settings,
                slot,
                disk,
                transferEnvironment,
                createEnvironment("storage" + suffix, slot.identity, Service.STORAGE, failureHandler, labels));
    }

    /** Each member serves as soon as it has recovered. Waits for all of them, and then throws the first failure. */
    private static void startMembers(List<StorageMember> created, NodeResources resources) {
        AtomicReference<@Nullable RuntimeException> firstFailure = new AtomicReference<>();
        List<CompletableFuture<Void>> starts = new ArrayList<>();
        for (StorageMember member : created) {
            Runnable start = () -> {
                try {
                    member.startMember(resources);
                } catch (RuntimeException e) {
                    firstFailure.compareAndSet(null, e);
                }
            };
            starts.add(CompletableFuture.runAsync(
                    start, Thread.ofPlatform().daemon().name("start-member")::start));
        }
        starts.forEach(CompletableFuture::join);
        RuntimeException failure = firstFailure.get();
        if (failure != null) {
            throw failure;
        }
    }

    /** The gauges query the file system, so {@code metrics} must not be those of a storage event loop. */
    private void registerDiskGauges(Metrics metrics) {
        File directory = settings.dataDirectory().toFile();
        metrics.registerGauge(
                "shardgate_disk_free_bytes",
                "Usable space of the data directory's file system",
                directory::getUsableSpace);
        metrics.registerGauge(
                "shardgate_disk_size_bytes", "Size of the data directory's file system", directory::getTotalSpace);
    }

    /** A failure that no member has reported justifies a restart only if there is one member. */
    @Override
    void handleFailure(Throwable cause) {
        if (slots.size() == 1) {
            handleMemberFailure(slots.getFirst(), cause);
        } else {
            super.handleFailure(cause);
        }
    }

    private void handleMemberFailure(MemberSlot slot, Throwable cause) {
        slot.recordFailure(cause);
        if (isVolumeFull(cause) && !members.isEmpty()) {
            if (isReopening.compareAndSet(false, true)) {
                startRestartThread("reopen", () -> reopenFiles(cause));
            }
        } else if (isCorruption(cause)) {
            startRestartThread("quarantine", this::quarantineAndRestart);
        } else {
            super.handleFailure(cause);
        }
    }

    private void startRestartThread(String name, Runnable restart) {
        Thread.ofPlatform()
                .name(name)
                .uncaughtExceptionHandler((_, restartFailure) -> super.handleFailure(restartFailure))
                .start(restart);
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
        members = List.of();
        isReopening.set(false);
        startOrQuarantine();
        nextReopeningNanos = System.nanoTime() + MIN_REOPENING_INTERVAL.toNanos();
    }

    static boolean isCorruption(Throwable failure) {
        return ProcessRunner.listCauses(failure).stream().anyMatch(CorruptionException.class::isInstance);
    }

    private boolean hasCorruptMember() {
        return slots.stream().anyMatch(MemberSlot::isCorrupt);
    }

    private synchronized void quarantineAndRestart() {
        if (!hasCorruptMember() || isClosed() || getFailure().isDone()) {
            return;
        }
        members = List.of();
        closeResources();
        slots.forEach(MemberSlot::quarantineIfCorrupt);
        startOrQuarantine();
    }

    @Override
    void deleteClusterFiles() {
        members = List.of();
        slots.forEach(MemberSlot::deleteFilesIfDiscarded);
    }

    /** All primaries switch over at once. */
    @Override
    void drainComponents() {
        members.forEach(StorageMember::beginShutdown);
        Deadline handoverDeadline = new Deadline(HANDOVER_TIMEOUT, POLL_INTERVAL);
        for (StorageMember member : members) {
            if (!member.waitForHandover(handoverDeadline)) {
                LOGGER.warn(
                        "Stopping {} although no other member became primary within {} s",
                        member.getNodeId(),
                        HANDOVER_TIMEOUT.toSeconds());
            }
        }
        members.forEach(StorageMember::requestFlush);
        Deadline flushDeadline = new Deadline(FLUSH_TIMEOUT, POLL_INTERVAL);
        for (StorageMember member : members) {
            if (!member.waitForFlush(flushDeadline)) {
                LOGGER.warn(
                        "The stores of {} were not flushed within {} s, so the next start replays the log",
                        member.getNodeId(),
                        FLUSH_TIMEOUT.toSeconds());
            }
        }
    }
}
