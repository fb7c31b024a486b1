package io.shardgate.disk.store;

import io.shardgate.core.disk.VolumeSpace;
import io.shardgate.disk.file.SpaceReserve;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** RocksDB's memory and threads, and the background work, for the stores of any number of catalogs on one volume. Thread-safe. */
public final class StoreEngine implements AutoCloseable {
    /** The open stores together. {@code sizeBytes} includes {@code unflushedBytes}. */
    public record Usage(int storeCount, long sizeBytes, long unflushedBytes, int backlog) {}

    final Set<RocksShardStore> openStores = ConcurrentHashMap.newKeySet();
    final RocksResources resources;
    final StoreMaintenance maintenance;

    /**
     * @param memoryBytes native memory for the block cache and the memtables of all stores together
     * @param idleDelay a store without a write for this long is flushed, and compacted if that frees enough space
     */
    public StoreEngine(long memoryBytes, int memberCount, SpaceReserve reserve, Duration idleDelay) throws IOException {
        resources = new RocksResources(memoryBytes, reserve.getVolumeBytes(), memberCount);
        maintenance = new StoreMaintenance(openStores, resources, reserve, idleDelay);
    }

    public Usage measureUsage() {
        int storeCount = 0;
        long sizeBytes = 0;
        long unflushedBytes = 0;
        int backlog = 0;
        for (RocksShardStore store : openStores) {
            storeCount++;
            sizeBytes += store.getSizeBytes();
            unflushedBytes += store.getSizes().getUnflushedBytes();
            backlog = Math.max(backlog, store.getSizes().getBacklog());
        }
        return new Usage(storeCount, sizeBytes, unflushedBytes, backlog);
    }

    /** Limits compactions to the free space, and frees deleted rows promptly while that is low. */
    public void adaptToSpace(VolumeSpace space) {
        maintenance.adaptToSpace(space);
    }

    /** Requires that every catalog is closed. */
    @Override
    public void close() {
        maintenance.close();
        resources.close();
    }
}
