package io.shardgate.disk;

import static io.shardgate.core.runtime.ByteSizes.formatSize;

import io.shardgate.core.disk.DescriptorUsage;
import io.shardgate.core.disk.VolumeSpace;
import io.shardgate.disk.file.BackgroundThread;
import io.shardgate.disk.file.SpaceReserve;
import io.shardgate.disk.store.StoreCatalog;
import io.shardgate.disk.store.StoreEngine;
import io.shardgate.disk.transfer.DescriptorBudget;
import java.io.IOException;
import java.nio.file.FileStore;
import java.time.Duration;
import java.util.List;

/**
 * Measures the volume's space and the process's file descriptors on a background thread, because statfs can block. It adapts
 * the reserve and the compactions to each measurement. Thread-safe.
 */
final class CapacityMonitor implements AutoCloseable {
    private static final Duration MEASUREMENT_DELAY = Duration.ofMillis(50);

    /** Counting lists every descriptor, so it is repeated earlier only after a store was opened or closed. */
    private static final Duration DESCRIPTOR_COUNT_INTERVAL = Duration.ofSeconds(5);

    private static final long MIN_RESERVE_BYTES = 8 << 20;
    private static final long MAX_COMPACTION_RESERVE_BYTES = 512 << 20;

    private final SpaceReserve reserve;
    private final StoreEngine stores;
    private final DescriptorBudget descriptorBudget = new DescriptorBudget();
    private final BackgroundThread thread = new BackgroundThread("capacity-monitor", this::updateMeasurements);
    private volatile VolumeSpace space;
    private volatile DescriptorUsage descriptors;
    private long nextDescriptorCountNanos = System.nanoTime();
    private int countedStoreCount;

    CapacityMonitor(SpaceReserve reserve, StoreEngine stores) throws IOException {
        this.reserve = reserve;
        this.stores = stores;
        space = measureSpace(stores.measureUsage());
        descriptors = descriptorBudget.countDescriptors();
        stores.adaptToSpace(space);
        reserve.setReleaseListener(thread::requestRun);
    }

    /** Returns the last measurement, and schedules the next one. */
    VolumeSpace getSpace() {
        thread.requestDelayedRun(MEASUREMENT_DELAY);
        return space;
    }

    DescriptorBudget getDescriptorBudget() {
        return descriptorBudget;
    }

    DescriptorUsage getDescriptors() {
        return descriptors;
    }

    /** Throws unless the space and the descriptors suffice to open every store of {@code catalogs}. */
    void checkStartUp(List<StoreCatalog> catalogs) throws IOException {
        space = measureSpace(stores.measureUsage());
        descriptors = descriptorBudget.countDescriptors();
        int storeCount = 0;
        long requiredCount = descriptors.openCount();
        for (StoreCatalog catalog : catalogs) {
            storeCount += catalog.listStores().size();
            requiredCount += DescriptorBudget.START_UP_DESCRIPTOR_COUNT + catalog.countRequiredDescriptors();
        }
        if (requiredCount > descriptors.limit()) {
            throw new IOException(storeCount + " shards need " + requiredCount + " file descriptors, but the limit is "
                    + descriptors.limit() + "; raise it with 'ulimit -n' or LimitNOFILE");
        }
        long availableBytes = reserve.getFileStore().getUsableSpace() + reserve.getSizeBytes();
        // Each store deletes its former metadata before the next one is opened.
        long requiredBytes = 8 * SpaceReserve.STORE_METADATA_BYTES;
        if (availableBytes < requiredBytes) {
            throw new IOException("a start needs " + formatSize(requiredBytes) + " of disk space, but "
                    + formatSize(availableBytes) + " is free; delete other files or enlarge the volume");
        }
    }

    @Override
    public void close() {
        thread.close();
    }

    private void updateMeasurements() throws IOException {
        StoreEngine.Usage usage = stores.measureUsage();
        space = measureSpace(usage);
        stores.adaptToSpace(space);
        if (usage.storeCount() != countedStoreCount
                || descriptorBudget.getPendingCount() != descriptors.pendingCount()
                || System.nanoTime() - nextDescriptorCountNanos >= 0) {
            countedStoreCount = usage.storeCount();
            nextDescriptorCountNanos = System.nanoTime() + DESCRIPTOR_COUNT_INTERVAL.toNanos();
            descriptors = descriptorBudget.countDescriptors();
        }
        reserve.resizeReserve(computeReserveBytes(usage, space.totalBytes()), space.getMinAvailableBytes() * 4);
    }

    private static long computeReserveBytes(StoreEngine.Usage usage, long totalBytes) {
        long targetBytes = MIN_RESERVE_BYTES
                + usage.storeCount() * SpaceReserve.STORE_METADATA_BYTES
                + usage.unflushedBytes()
                + Math.min(usage.sizeBytes() / 4, MAX_COMPACTION_RESERVE_BYTES);
        return Math.min(targetBytes, totalBytes / 16);
    }

    /** The reserve is read first, so that a concurrent release cannot make the sum too small. */
    private VolumeSpace measureSpace(StoreEngine.Usage usage) throws IOException {
        long reserveBytes = reserve.getSizeBytes() - usage.unflushedBytes();
        FileStore fileStore = reserve.getFileStore();
        long freeBytes = fileStore.getUsableSpace();
        long totalBytes = fileStore.getTotalSpace();
        return new VolumeSpace(
                freeBytes,
                totalBytes,
                reserveBytes,
                usage.sizeBytes(),
                usage.backlog(),
                reserve.computeMissingBytes(computeReserveBytes(usage, totalBytes)));
    }
}
