package io.shardgate.disk;

import io.shardgate.core.file.DurableFiles;
import io.shardgate.disk.file.SpaceReserve;
import io.shardgate.disk.store.Checkpoints;
import io.shardgate.disk.store.StoreEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What the {@link FileDisk}s of a process share: the reserve, the measurements of space and descriptors, and RocksDB's memory and threads. */
public final class SharedVolume implements AutoCloseable {
    private static final Duration STORE_IDLE_DELAY = Duration.ofSeconds(20);

    final SpaceReserve reserve;
    final StoreEngine engine;
    final CapacityMonitor capacity;
    final Map<String, Checkpoints> checkpointsByNodeId = new ConcurrentHashMap<>();
    private final Path directory;

    private SharedVolume(Path directory, long memoryBytes, int memberCount) throws IOException {
        this.directory = DurableFiles.createDirectories(directory);
        reserve = new SpaceReserve(directory);
        engine = new StoreEngine(memoryBytes, memberCount, reserve, STORE_IDLE_DELAY);
        capacity = new CapacityMonitor(reserve, engine);
    }

    /**
     * The reserve is in {@code directory}, so the disk that locks that directory must be opened first.
     *
     * @param memoryBytes native memory for the block cache and the memtables of all stores together
     */
    public static SharedVolume openVolume(Path directory, long memoryBytes, int memberCount) {
        try {
            return new SharedVolume(directory, memoryBytes, memberCount);
        } catch (IOException e) {
            throw FileDisk.convertException("open dataDirectory=" + directory, e);
        }
    }

    /** Throws unless the disk space and the limit on file descriptors suffice to open every store of {@code disks}. */
    public void checkCapacity(List<FileDisk> disks) {
        try {
            capacity.checkStartUp(disks.stream().map(FileDisk::getStores).toList());
        } catch (IOException e) {
            throw FileDisk.convertException("use dataDirectory=" + directory, e);
        }
    }

    /** Requires that every disk is closed. */
    @Override
    public void close() {
        capacity.close();
        engine.close();
    }
}
