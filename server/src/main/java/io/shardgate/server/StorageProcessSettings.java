package io.shardgate.server;

import io.shardgate.core.topology.MemberIds;
import io.shardgate.disk.DiskSettings;
import io.shardgate.disk.FileDisk;
import io.shardgate.storage.runtime.ScrubSettings;
import io.shardgate.storage.runtime.StorageSettings;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.Ports;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The configuration of a storage process, and the division of its memory (journal/native-memory.md). */
public record StorageProcessSettings(
        ProcessSettings process,
        Path dataDirectory,
        Duration requestIdRetention,
        boolean isFaultInjectionEnabled,
        ScrubSettings scrub,
        Duration thirdCopyInterval,
        int memberCount) {
    public static final int MAX_MEMBER_COUNT = 64;

    /** Member i starts at the port {@code 3 * i} after the first one. Only the first member uses its second port, for HTTP. */
    public static final int PORTS_PER_MEMBER = 3;

    public static final Duration DEFAULT_REQUEST_ID_RETENTION = Duration.ofHours(1);

    private static final long MEBIBYTE = 1L << 20;
    private static final long GIBIBYTE = 1L << 30;
    private static final long MEMBER_HEAP_BYTES = 288 * MEBIBYTE;
    private static final long MIN_ROW_CACHE_BYTES = 48 * MEBIBYTE;

    /** Well below the lag at which routers avoid a follower. */
    private static final Duration MAX_THIRD_COPY_INTERVAL = Duration.ofMillis(30);

    public StorageProcessSettings {
        if (requestIdRetention.toMillis() <= 0) {
            throw new IllegalArgumentException(
                    "requestIdRetention=" + requestIdRetention.toMillis() + " ms must be at least 1 ms");
        }
        if (thirdCopyInterval.isNegative() || thirdCopyInterval.compareTo(MAX_THIRD_COPY_INTERVAL) > 0) {
            throw new IllegalArgumentException("thirdCopyInterval=" + thirdCopyInterval.toMillis()
                    + " ms must be from 0 to " + MAX_THIRD_COPY_INTERVAL.toMillis() + " ms");
        }
        checkMemberCount(memberCount);
        if (process.memoryBytes() / memberCount < ProcessSettings.MINIMUM_MEMORY_BYTES) {
            throw new IllegalArgumentException("--members is " + memberCount + ", which needs a --memory of at least "
                    + memberCount * ProcessSettings.MINIMUM_MEMORY_BYTES / MEBIBYTE + "MiB");
        }
        for (HostPort address : List.of(process.listenAddress(), process.advertisedAddress())) {
            if (address.port() + PORTS_PER_MEMBER * memberCount - 1 > Ports.MAX_PORT) {
                throw new IllegalArgumentException("--members is " + memberCount + ", which needs "
                        + PORTS_PER_MEMBER * memberCount + " consecutive ports from address=" + address);
            }
        }
        process.requireClusterSecretUnlessLoopback();
        process.checkAdvertisedHost();
    }

    /** Uses one member, the default schedule of the scrub, and no batching of the third copy. */
    public StorageProcessSettings(
            ProcessSettings process, Path dataDirectory, Duration requestIdRetention, boolean isFaultInjectionEnabled) {
        this(
                process,
                dataDirectory,
                requestIdRetention,
                isFaultInjectionEnabled,
                ScrubSettings.DEFAULT,
                Duration.ZERO,
                1);
    }

    public static void checkMemberCount(int memberCount) {
        if (memberCount < 1 || memberCount > MAX_MEMBER_COUNT) {
            throw new IllegalArgumentException(
                    "--members is " + memberCount + ", but must be between 1 and " + MAX_MEMBER_COUNT);
        }
    }

    /** Returns the heap that a storage node with {@code memoryBytes} plans for. Its records are cached off the heap. */
    public static long computeHeapBytes(long memoryBytes) {
        return Math.min(memoryBytes / 2, MEMBER_HEAP_BYTES + memoryBytes / 8);
    }

    /** Returns the heap that the further members need only while all of them handle their largest requests at once. */
    public static long computeExtraHeapBytes(int memberCount) {
        return (memberCount - 1) * MEMBER_HEAP_BYTES;
    }

    String getNodeId(int memberIndex) {
        return MemberIds.formatNodeId(process.nodeId(), memberIndex);
    }

    HostPort getListenAddress(int memberIndex) {
        return process.listenAddress().addPortOffset(PORTS_PER_MEMBER * memberIndex);
    }

    HostPort getAdvertisedAddress(int memberIndex) {
        return process.advertisedAddress().addPortOffset(PORTS_PER_MEMBER * memberIndex);
    }

    DiskSettings createDiskSettings(int memberIndex) {
        return new DiskSettings(
                MemberDirectories.getDirectory(dataDirectory, memberIndex),
                getDiskMemoryBytes(),
                getNodeId(memberIndex),
                getAdvertisedAddress(memberIndex)
                        .addPortOffset(FileDisk.TRANSFER_PORT_OFFSET)
                        .toString(),
                process.continuityDirectory());
    }

    /** The members lend each other the record cache. Each has the heap limits of a process with an equal part of the memory. */
    StorageSettings createStorageSettings(int memberIndex) {
        long memoryBytes = process.memoryBytes();
        long partBytes = memoryBytes / memberCount;
        long tailBytes = Math.min(partBytes / 12, Math.min(48 * MEBIBYTE + partBytes / 64, GIBIBYTE));
        // The JVM's classes, code and threads, the buffers of compactions, malloc's free memory, and the socket
        // buffers of the largest write and reply.
        long overheadBytes = 368 * MEBIBYTE + memoryBytes / 32;
        long otherBytes = computeHeapBytes(memoryBytes) + getDiskMemoryBytes() + overheadBytes;
        long rowCacheBytes = Math.max(Math.min(memoryBytes / 8, MIN_ROW_CACHE_BYTES), memoryBytes - otherBytes);
        long logCacheBytes = Math.min(partBytes / 32, 256 * MEBIBYTE);
        long retainedLogBytes = Math.clamp(partBytes / 2, 64 * MEBIBYTE, 2 * GIBIBYTE);
        long pinnedLogBytes = Math.clamp(8 * memoryBytes, GIBIBYTE, 32 * GIBIBYTE);
        return new StorageSettings(
                getNodeId(memberIndex),
                getAdvertisedAddress(memberIndex).toString(),
                process.coordinatorAddresses(),
                requestIdRetention.toMillis(),
                isFaultInjectionEnabled,
                tailBytes,
                rowCacheBytes,
                logCacheBytes,
                retainedLogBytes,
                pinnedLogBytes,
                scrub,
                thirdCopyInterval.toNanos());
    }

    /** Returns the native memory of RocksDB's block cache and memtables. */
    long getDiskMemoryBytes() {
        return Math.min(process.memoryBytes() / 4, 32 * MEBIBYTE + process.memoryBytes() / 20);
    }
}
