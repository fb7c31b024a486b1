package io.shardgate.server;

import io.shardgate.storage.runtime.ScrubSettings;
import io.shardgate.storage.runtime.StorageSettings;
import java.nio.file.Path;
import java.time.Duration;

/** The configuration of a storage process, and the division of its memory (journal/native-memory.md). */
public record StorageProcessSettings(
        ProcessSettings process,
        Path dataDirectory,
        Duration requestIdRetention,
        boolean isFaultInjectionEnabled,
        ScrubSettings scrub,
        Duration thirdCopyInterval) {
    public static final Duration DEFAULT_REQUEST_ID_RETENTION = Duration.ofHours(1);

    private static final long MEBIBYTE = 1L << 20;
    private static final long GIBIBYTE = 1L << 30;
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
        process.requireClusterSecretUnlessLoopback();
        process.checkAdvertisedHost();
    }

    /** Uses the default schedule of the scrub, and no batching of the third copy. */
    public StorageProcessSettings(
            ProcessSettings process, Path dataDirectory, Duration requestIdRetention, boolean isFaultInjectionEnabled) {
        this(process, dataDirectory, requestIdRetention, isFaultInjectionEnabled, ScrubSettings.DEFAULT, Duration.ZERO);
    }

    /** Returns the heap that a storage node with {@code memoryBytes} plans for. Its records are cached off the heap. */
    public static long computeHeapBytes(long memoryBytes) {
        return Math.min(memoryBytes / 2, 288 * MEBIBYTE + memoryBytes / 8);
    }

    StorageSettings createStorageSettings() {
        long memoryBytes = process.memoryBytes();
        long tailBytes = Math.min(memoryBytes / 12, Math.min(48 * MEBIBYTE + memoryBytes / 64, GIBIBYTE));
        // The JVM's classes, code and threads, the buffers of compactions, malloc's free memory, and the socket
        // buffers of the largest write and reply.
        long overheadBytes = 368 * MEBIBYTE + memoryBytes / 32;
        long otherBytes = computeHeapBytes(memoryBytes) + getDiskMemoryBytes() + overheadBytes;
        long rowCacheBytes = Math.max(Math.min(memoryBytes / 8, MIN_ROW_CACHE_BYTES), memoryBytes - otherBytes);
        long logCacheBytes = Math.min(memoryBytes / 32, 256 * MEBIBYTE);
        long retainedLogBytes = Math.clamp(memoryBytes / 2, 64 * MEBIBYTE, 2 * GIBIBYTE);
        long pinnedLogBytes = Math.clamp(8 * memoryBytes, GIBIBYTE, 32 * GIBIBYTE);
        return new StorageSettings(
                process.nodeId(),
                process.advertisedAddress().toString(),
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
