package io.shardgate.server;

import io.shardgate.core.runtime.ClusterDiscardedException;
import io.shardgate.disk.DiskSettings;
import io.shardgate.disk.FileDisk;
import io.shardgate.storage.shard.StoreLineage;
import io.shardgate.transport.ProcessIdentity;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The identity and the directory of a member, which outlast the restarts of the process's components. */
final class MemberSlot {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemberSlot.class);

    /** Further corruption indicates failing hardware, so it stops the process. */
    private static final int MAXIMUM_QUARANTINE_COUNT = 3;

    final int index;
    final String nodeId;
    final DiskSettings diskSettings;
    final ProcessIdentity identity;
    private final LearnedCoordinators learned;
    private final Executor addressWriter;
    private final AtomicReference<@Nullable Throwable> pendingCorruption = new AtomicReference<>();
    private final AtomicBoolean isDiscardPending = new AtomicBoolean();
    private int quarantineCount;

    /** All members use the coordinators of {@code processIdentity}, which is also the first member's. */
    MemberSlot(StorageProcessSettings settings, int index, ProcessIdentity processIdentity, Executor addressWriter) {
        this.index = index;
        this.addressWriter = addressWriter;
        nodeId = settings.getNodeId(index);
        diskSettings = settings.createDiskSettings(index);
        identity = index == 0 ? processIdentity : new ProcessIdentity(nodeId, processIdentity.getDirectory());
        learned = LearnedCoordinators.locateInDataDirectory(diskSettings.dataDirectory(), settings.process());
    }

    /** Keeps the clients that know only the coordinator processes which an earlier process with {@code continuityId} has reached. */
    void inheritIncarnations(long continuityId) {
        identity.inheritIncarnations(
                learned.readIncarnations(continuityId),
                incarnations -> addressWriter.execute(() -> learned.storeIncarnations(continuityId, incarnations)));
    }

    /** Remembers what {@code cause} requires of this member's files, and of no other member's. Callable from any thread. */
    void recordFailure(Throwable cause) {
        if (StorageProcess.isCorruption(cause)) {
            pendingCorruption.compareAndSet(null, cause);
        } else if (cause instanceof ClusterDiscardedException) {
            isDiscardPending.set(true);
        }
    }

    boolean isCorrupt() {
        return pendingCorruption.get() != null;
    }

    /** Requires that the member's disk is closed. */
    void quarantineIfCorrupt() {
        Throwable corruption = pendingCorruption.getAndSet(null);
        if (corruption == null) {
            return;
        }
        if (++quarantineCount > MAXIMUM_QUARANTINE_COUNT) {
            throw new IllegalStateException(
                    "dataDirectory=" + diskSettings.dataDirectory() + " was damaged " + quarantineCount + " times",
                    corruption);
        }
        Path quarantineDirectory;
        try (FileDisk disk = FileDisk.openDisk(diskSettings)) {
            quarantineDirectory = disk.quarantineFiles(
                    StoreLineage.createNodeReason(disk::readStateFile, String.valueOf(corruption)));
        }
        LOGGER.error("Moved damaged data to {}; restarting as a blank member", quarantineDirectory, corruption);
    }

    /** Requires that the member's disk is closed. */
    void deleteFilesIfDiscarded() {
        if (!isDiscardPending.getAndSet(false)) {
            return;
        }
        Path quarantineDirectory;
        try (FileDisk disk = FileDisk.openDisk(diskSettings)) {
            quarantineDirectory = disk.quarantineFiles("a restore has replaced this cluster, which had no writes");
        }
        try (FileDisk disk = FileDisk.openDisk(diskSettings)) {
            disk.deleteQuarantine(quarantineDirectory.getFileName().toString());
        }
        identity.forgetClusterId();
    }
}
