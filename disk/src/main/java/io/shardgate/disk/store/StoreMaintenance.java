package io.shardgate.disk.store;

import io.shardgate.core.disk.VolumeSpace;
import io.shardgate.disk.file.BackgroundThread;
import io.shardgate.disk.file.SpaceReserve;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** The background work that RocksDB does not start by itself. No timer runs while every store is clean. */
final class StoreMaintenance implements AutoCloseable {
    private static final Duration SIZE_UPDATE_DELAY = Duration.ofSeconds(1);
    /** An import waits for the end of a backlog. */
    private static final Duration BACKLOG_UPDATE_DELAY = Duration.ofMillis(50);

    /** Purges take at most a tenth of the time, however many erasures there are. */
    private static final int PURGE_PAUSE_FACTOR = 9;

    private static final int CHECKS_PER_BUDGET = 16;
    private static final Duration BACKLOG_CHECK_DELAY = Duration.ofMillis(500);
    private static final Duration LOW_SPACE_CLEANUP_DELAY = Duration.ofSeconds(2);
    /** RocksDB delays writes, and so deletions, from this backlog. */
    private static final int WRITE_DELAY_BACKLOG = 8;
    /** With less free space after a release, another program is taking all of it. */
    private static final long MIN_UNTAKEN_BYTES = 1 << 20;

    private final Collection<RocksShardStore> openStores;
    private final RocksResources resources;
    private final SpaceReserve reserve;
    private final long memtableBudgetBytes;
    private final Duration idleDelay;
    private final AtomicLong uncheckedBytes = new AtomicLong();
    private final AtomicLong unflushedBytes = new AtomicLong();
    private final AtomicInteger blockedWriterCount = new AtomicInteger();
    private final BackgroundThread memoryThread = new BackgroundThread("store-memory", this::enforceLimits);
    private final BackgroundThread pollThread = new BackgroundThread("store-poll", memoryThread::requestRun);
    private final BackgroundThread cleanupThread = new BackgroundThread("store-cleanup", this::cleanStores);
    private final BackgroundThread diagnosisThread = new BackgroundThread("store-diagnosis", this::diagnoseStores);
    private final BackgroundThread reclaimThread = new BackgroundThread("store-reclaim", this::reclaimSpace);
    private final BackgroundThread backlogThread = new BackgroundThread("store-backlog", this::shrinkBacklogs);
    private final BackgroundThread purgeThread = new BackgroundThread("store-purge", this::purgeStores);
    /** The other threads may be waiting for the flush that a clock step has stopped. */
    private final BackgroundThread clockThread = new BackgroundThread("store-clock", this::updateWriteRate);

    /** The part of the reserve that compactions and batches leave for the log and the flushes of deletions. Another program may take whatever is released. */
    private volatile long deletionReserveBytes;

    /** {@code openStores} is a thread-safe view. A store is idle after {@code idleDelay} without a write. */
    StoreMaintenance(
            Collection<RocksShardStore> openStores,
            RocksResources resources,
            SpaceReserve reserve,
            Duration idleDelay) {
        this.reserve = reserve;
        this.openStores = openStores;
        this.resources = resources;
        this.memtableBudgetBytes = resources.getMemtableBudgetBytes();
        this.idleDelay = idleDelay;
        resources.setErrorListener(diagnosisThread::requestRun);
        resources.getEventListener().setFlushListener(this::handleFlushBegin);
    }

    void recordWrite(long byteCount) {
        if (uncheckedBytes.addAndGet(byteCount) > memtableBudgetBytes / CHECKS_PER_BUDGET) {
            memoryThread.requestRun();
        }
        memoryThread.requestDelayedRun(SIZE_UPDATE_DELAY);
    }

    void requestUpdate() {
        memoryThread.requestRun();
    }

    void scheduleCleanup() {
        cleanupThread.requestDelayedRun(idleDelay);
    }

    void schedulePurge() {
        purgeThread.requestDelayedRun(idleDelay);
    }

    SpaceReserve getReserve() {
        return reserve;
    }

    void addUnflushedBytes(long byteCount) {
        unflushedBytes.addAndGet(byteCount);
    }

    /** Waits for flushes while the memtables exceed all of RocksDB's memory. RocksDB limits the immutable ones only for each store. */
    void provideMemtableMemory() {
        if (unflushedBytes.get() <= resources.getMemoryBytes()) {
            return;
        }
        openStores.forEach(RocksShardStore::updateSizesIfStale);
        blockedWriterCount.incrementAndGet();
        try {
            memoryThread.requestRun();
            List<RocksShardStore> stores = new ArrayList<>(openStores);
            while (unflushedBytes.get() > resources.getMemoryBytes() && !stores.isEmpty()) {
                RocksShardStore largest = Collections.max(
                        stores,
                        Comparator.comparingLong(store -> store.getSizes().getUnflushedBytes()));
                stores.remove(largest);
                largest.releaseMemtables();
            }
        } finally {
            blockedWriterCount.decrementAndGet();
        }
    }

    /** Covers the memtables of all stores, because the log may have taken the space of a running flush. */
    void provideFlushSpace() {
        reserve.releaseUpTo(unflushedBytes.get(), deletionReserveBytes);
    }

    /** Only a flush that is about to write its file may use the part for deletions, and only if that makes it fit. */
    private void handleFlushBegin(long memtableBytes) throws IOException {
        if (!reserve.releaseIfSufficient(memtableBytes)) {
            provideFlushSpace();
        }
    }

    void adaptToSpace(VolumeSpace space) {
        deletionReserveBytes = 2 * space.getMinAvailableBytes();
        boolean isSpaceLow = space.freeBytes() < space.getMinFreeBytes() / 4 * 5;
        limitCompactions(space.freeBytes());
        if (resources.getRates().hasClockSteppedBack()) {
            clockThread.requestRun();
        }
        if (space.backlog() > 0) {
            backlogThread.requestDelayedRun(BACKLOG_CHECK_DELAY);
        }
        if (isSpaceLow) {
            reclaimThread.requestDelayedRun(LOW_SPACE_CLEANUP_DELAY);
            // The unflushed bytes count against the space, so a finished flush must be noticed at once.
            memoryThread.requestRun();
        }
    }

    @Override
    public void close() {
        purgeThread.close();
        clockThread.close();
        backlogThread.close();
        reclaimThread.close();
        pollThread.close();
        memoryThread.close();
        cleanupThread.close();
        diagnosisThread.close();
    }

    /** The rest is for the log and for flushes. */
    private void limitCompactions(long freeBytes) {
        resources.setCompactionLimit(freeBytes / 3 * 2);
    }

    /** Compacts the stores with garbage, one at a time, without waiting until they are idle. */
    private void reclaimSpace() throws IOException {
        for (RocksShardStore store : openStores) {
            StoreCompactor.Garbage garbage = store.getCompactor().flushAndEstimateGarbage();
            if (garbage.hasDeletedRows()) {
                runWithReserve(store, store.getCompactor()::compactStore);
            } else if (store.getSizes().getBacklog() > 0) {
                // A compaction of level 0 may be waiting for space, and would finally stall the deletions.
                releaseHalfOfReserve(store.getSizes().getBacklog() >= WRITE_DELAY_BACKLOG ? 0 : deletionReserveBytes);
            }
            if (garbage.hasDeletedFields()) {
                runWithReserve(store, store.getCompactor()::foldAndCompactRows);
            }
        }
    }

    /** Runs {@code pass} with a part of the reserve. If that returns false, its next attempt gets more. */
    private void runWithReserve(RocksShardStore store, BooleanSupplier pass) throws IOException {
        reserve.releaseUpTo(Math.min(2 * store.getSizeBytes(), reserve.getSizeBytes() / 2), deletionReserveBytes);
        limitCompactions(reserve.getFileStore().getUsableSpace());
        store.getCompactor().shrinkLevelZero();
        if (!pass.getAsBoolean()) {
            boolean isReleasedSpaceFree = reserve.getFileStore().getUsableSpace() >= MIN_UNTAKEN_BYTES;
            releaseHalfOfReserve(isReleasedSpaceFree ? 0 : deletionReserveBytes);
        }
    }

    private void purgeStores() {
        for (RocksShardStore store : openStores) {
            long startNanos = System.nanoTime();
            store.getPurger().purgeIfRequested();
            purgeThread.pauseThread(Duration.ofNanos(PURGE_PAUSE_FACTOR * (System.nanoTime() - startNanos)));
        }
    }

    private void shrinkBacklogs() {
        openStores.stream()
                .filter(store -> store.getSizes().getBacklog() > 0)
                .forEach(store -> store.getCompactor().shrinkLevelZero());
    }

    private void releaseHalfOfReserve(long keptBytes) throws IOException {
        reserve.releaseUpTo(reserve.getFileStore().getUsableSpace() + reserve.getSizeBytes() / 2, keptBytes);
    }

    private void diagnoseStores() {
        openStores.forEach(RocksShardStore::diagnoseBackgroundError);
    }

    private void enforceLimits() throws IOException {
        uncheckedBytes.set(0);
        openStores.forEach(RocksShardStore::updateSizesIfStale);
        enforceMemtableBudget();
        updateWriteRate();
    }

    private void updateWriteRate() throws IOException {
        int backlog = openStores.stream()
                .mapToInt(store -> store.getSizes().getBacklog())
                .max()
                .orElse(0);
        backlog += blockedWriterCount.get() * WRITE_DELAY_BACKLOG;
        resources.getRates().setWriteRate(CompactionRate.computeBytesPerSecond(backlog));
        if (backlog > 0) {
            pollThread.requestDelayedRun(BACKLOG_UPDATE_DELAY);
        }
    }

    /**
     * Flushes the largest memtables. At its own limit, the WriteBufferManager flushes the instance that is being
     * written, however small its memtable is, while the others keep their memory.
     */
    private void enforceMemtableBudget() {
        long totalBytes = 0;
        for (RocksShardStore store : openStores) {
            totalBytes += store.getSizes().getMemtableBytes();
        }
        while (totalBytes > memtableBudgetBytes) {
            RocksShardStore largest = openStores.stream()
                    .max(Comparator.comparingLong(store -> store.getSizes().getMemtableBytes()))
                    .orElse(null);
            long freedBytes = largest == null ? 0 : largest.getSizes().getMemtableBytes();
            if (largest == null || freedBytes == 0) {
                return;
            }
            largest.startFlush();
            totalBytes -= freedBytes;
        }
    }

    private void cleanStores() {
        for (RocksShardStore store : openStores) {
            if (!store.getCompactor().reclaimSpace(idleDelay)) {
                cleanupThread.requestDelayedRun(idleDelay);
            }
        }
    }
}
