package io.shardgate.simulator.disk;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.disk.DescriptorUsage;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.VolumeSpace;
import io.shardgate.core.row.RowChange;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.Network;
import io.shardgate.simulator.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A host with a disk, and the faults of that disk. */
public abstract class DiskHost extends Host {
    private static final VolumeSpace UNLIMITED_SPACE = new VolumeSpace(1L << 40, 1L << 40);

    final DiskSettings diskSettings;
    final List<DiskObserver> diskObservers;
    final Map<Long, byte[]> continuityRecordsByDiskId = new HashMap<>();
    final List<Map<Long, byte[]>> recordsOfFormerPaths = new ArrayList<>();
    DiskImage image = new DiskImage();
    double writeFailureProbability;
    double copyFailureProbability;
    double checkpointFailureProbability;
    boolean areCopiesStalled;
    long sendDelayNanos;
    long sentCheckpointBytes;
    long storePaddingBytes;
    long directoryBirthTimeNanos;

    boolean isCorrupt;
    IntFunction<List<RowChange>> initialRows = _ -> List.of();
    private @Nullable SimulatedDisk disk;

    private int imageVersion;
    private long volumeBytes;
    private long maxBatchBytes = Long.MAX_VALUE;
    private long largestBatchBytes;
    private int volumeLimitCount;
    private long foreignBytes;
    private long reserveBytes;
    private long descriptorLimit = 1 << 20;

    protected DiskHost(Network network, String nodeId, DiskSettings diskSettings, List<DiskObserver> diskObservers) {
        super(network, nodeId);
        this.diskSettings = diskSettings;
        this.diskObservers = diskObservers;
        this.directoryBirthTimeNanos = (long) nodeId.hashCode() << 32;
    }

    /** Makes the first store of each shard, by its ID, start with rows, as if an earlier release had written them. */
    public void setInitialRows(IntFunction<List<RowChange>> initialRows) {
        this.initialRows = initialRows;
    }

    protected abstract RecordLifetime getRecordLifetime();

    /** Stops the process, and erases the continuity records as a reboot does with those on tmpfs. */
    public final void eraseContinuityRecords() {
        killProcess();
        clearRecords();
    }

    /** Stops the process. The next one finds the data directory at a path that the host has never used. */
    public final void moveDataDirectory() {
        killProcess();
        recordsOfFormerPaths.add(Map.copyOf(continuityRecordsByDiskId));
        continuityRecordsByDiskId.clear();
    }

    /** Stops the process. The next one finds its files in a directory that was created later, as after {@code cp -a}. */
    public final void recreateDataDirectory() {
        killProcess();
        directoryBirthTimeNanos++;
    }

    /** Stops the process, and undoes the last {@link #recreateDataDirectory}. */
    public final void returnToFormerDataDirectory() {
        killProcess();
        directoryBirthTimeNanos--;
    }

    private void clearRecords() {
        continuityRecordsByDiskId.clear();
        recordsOfFormerPaths.clear();
    }

    @Override
    protected void handlePowerLoss() {
        if (getRecordLifetime() != RecordLifetime.PERMANENT) {
            clearRecords();
        }
    }

    protected final SimulatedDisk openDisk(SimulatedProcess process) {
        if (getRecordLifetime() == RecordLifetime.PROCESS) {
            clearRecords();
        }
        disk = new SimulatedDisk(context, this, process);
        return disk;
    }

    @Override
    protected void handleExit(@Nullable RuntimeException failure) {
        SimulatedDisk closedDisk = disk;
        disk = null;
        if (closedDisk != null) {
            closedDisk.handleProcessExit();
            if (failure != null && !closedDisk.hasInjectedFailure()) {
                throw new InvariantViolation("NoUnexpectedException", this + " threw " + failure, failure);
            }
        }
        if (failure instanceof CorruptionException) {
            context.recordEvent("disk.corruptionDetected", this);
            replaceImage(new DiskImage());
        }
    }

    /** Returns the disk of the running process, if any. */
    public final @Nullable SimulatedDisk getDisk() {
        return disk;
    }

    public final DiskImage getImage() {
        return image;
    }

    /** Returns the number of times that the disk's content was replaced. */
    public final int getImageVersion() {
        return imageVersion;
    }

    /** Stops the process, and gives the host an old or empty disk. */
    public final void replaceImage(DiskImage newImage) {
        killProcess();
        image = newImage;
        imageVersion++;
        isCorrupt = false;
    }

    /** Limits the size of the volume; 0 removes the limit. Once it is full, every write that needs space throws. */
    public final void setVolumeBytes(long byteCount) {
        for (DiskHost member : listVolumeUsers()) {
            member.volumeBytes = byteCount;
            member.volumeLimitCount += byteCount > 0 ? 1 : 0;
        }
    }

    /** Returns the size of the files of all members of the process. */
    public final long getVolumeUsedBytes() {
        return listVolumeUsers().stream()
                .mapToLong(member -> member.image.getUsedBytes())
                .sum();
    }

    private List<DiskHost> listVolumeUsers() {
        return listProcessMembers().stream().map(DiskHost.class::cast).toList();
    }

    public final boolean hasVolumeLimit() {
        return volumeBytes > 0;
    }

    /** Returns whether the running process last measured its volume under a limit. */
    public final boolean hasLimitedMeasurement() {
        VolumeSpace measurement = disk == null ? null : disk.getLastMeasurement();
        return measurement != null && measurement.totalBytes() != UNLIMITED_SPACE.totalBytes();
    }

    /** Returns how often a limit has been set. */
    public final int getVolumeLimitCount() {
        return volumeLimitCount;
    }

    /** Sets the space that the files of other programs take on a limited volume. */
    public final void setForeignBytes(long byteCount) {
        listVolumeUsers().forEach(member -> member.foreignBytes = byteCount);
    }

    /** Sets the space that only the node can use, in addition to that of a limited volume. */
    public final void setReserveBytes(long byteCount) {
        listVolumeUsers().forEach(member -> member.reserveBytes = byteCount);
    }

    /** Adds {@code byteCount} to the reported size of each store and checkpoint, but not to the used space. */
    public final void setStorePaddingBytes(long byteCount) {
        storePaddingBytes = byteCount;
    }

    /** Applies to the stores that are opened later. */
    public final void setMaxBatchBytes(long byteCount) {
        maxBatchBytes = byteCount;
    }

    final long getMaxBatchBytes() {
        return maxBatchBytes;
    }

    final void recordBatch(List<RowChange> changes) {
        long byteCount =
                changes.stream().mapToLong(change -> change.value().length).sum();
        largestBatchBytes = Math.max(largestBatchBytes, byteCount);
    }

    /** Returns the most bytes of values that any store has got in one batch. */
    public final long getLargestBatchBytes() {
        return largestBatchBytes;
    }

    public final VolumeSpace getVolumeSpace() {
        if (volumeBytes == 0) {
            return UNLIMITED_SPACE;
        }
        long freeBytes = volumeBytes - foreignBytes - getVolumeUsedBytes();
        return new VolumeSpace(
                Math.max(0, freeBytes), volumeBytes, Math.clamp(reserveBytes + freeBytes, 0, reserveBytes), 0, 0);
    }

    public final void setDescriptorLimit(long limit) {
        descriptorLimit = limit;
    }

    /** Counts what a real process with small stores holds. */
    public final DescriptorUsage getDescriptorUsage() {
        return new DescriptorUsage(64 + (disk == null ? 0 : 6L * disk.openStores.size()), descriptorLimit, 0);
    }

    /** Sets the probability that a write throws, as after a failed fsync; 1 is a full disk. */
    public final void setWriteFailureProbability(double probability) {
        writeFailureProbability = probability;
    }

    public final void setCopyFailureProbability(double probability) {
        copyFailureProbability = probability;
    }

    /** Lets no copy to this host advance until the fault ends, as if the stores were large. */
    public final Fault stallCopies() {
        areCopiesStalled = true;
        return () -> areCopiesStalled = false;
    }

    /** Delays each step of the copies that this host sends or relays. */
    public final void setSendDelayNanos(long delayNanos) {
        sendDelayNanos = delayNanos;
    }

    public final long getSentCheckpointBytes() {
        return sentCheckpointBytes;
    }

    public final void setCheckpointFailureProbability(double probability) {
        checkpointFailureProbability = probability;
    }

    /** Damages one file of a store. Its verification and its copies always fail, and other calls do at random. */
    public final void damageStore(StoreId storeId) {
        image.damagedStoreIds.add(storeId);
    }

    /** Lets background work of an open store, such as a compaction, meet its damage now. */
    public final void revealDamage(StoreId storeId) {
        requireNonNull(requireNonNull(disk).openStores.get(storeId)).revealDamage();
    }

    /** Changes the content of a store, and leaves its checksums valid. Each {@code variant} gives another content. */
    public final void alterStore(StoreId storeId, int variant) {
        diskObservers.forEach(observer -> observer.handleAlteration(storeId));
        requireNonNull(image.stores.get(storeId)).putExtraRow((byte) variant);
        SimulatedShardStore store = disk == null ? null : disk.openStores.get(storeId);
        if (store != null) {
            store.getRows().putExtraRow((byte) variant);
        }
    }

    /** Makes a later read throw CorruptionException. The host then restarts with an empty disk. */
    public final void setCorrupt(boolean isNowCorrupt) {
        isCorrupt = isNowCorrupt;
    }

    public final boolean isCorrupt() {
        return isCorrupt;
    }
}
