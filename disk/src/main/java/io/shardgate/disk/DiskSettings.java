package io.shardgate.disk;

import io.shardgate.core.file.ContinuityDirectory;
import java.nio.file.Path;

/**
 * The configuration of a {@link FileDisk}.
 *
 * @param memoryBytes native memory for the block cache and the memtables of all stores together
 * @param transferAddress the advertised {@code host:port} of the transfer service
 */
public record DiskSettings(
        Path dataDirectory,
        long memoryBytes,
        String nodeId,
        String transferAddress,
        ContinuityDirectory continuityDirectory) {
    public static final long MIN_MEMORY_BYTES = 4 << 20;

    public DiskSettings {
        if (memoryBytes < MIN_MEMORY_BYTES) {
            throw new IllegalArgumentException("memoryBytes=" + memoryBytes + " must be at least " + MIN_MEMORY_BYTES);
        }
    }

    /** Uses the default continuity directory. */
    public DiskSettings(Path dataDirectory, long memoryBytes, String nodeId, String transferAddress) {
        this(dataDirectory, memoryBytes, nodeId, transferAddress, ContinuityDirectory.DEFAULT);
    }
}
