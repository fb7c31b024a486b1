package io.shardgate.cli.process;

import static io.shardgate.cli.text.Units.GIBIBYTE;
import static io.shardgate.cli.text.Units.MEBIBYTE;

import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Units;
import io.shardgate.server.StorageProcessSettings;

/**
 * The memory and cores of one server process, from which its JVM options, caches and threads derive.
 *
 * @param isMemoryReserved no other process needs this memory, so the heap may be committed at startup
 * @param memberCount the members of a storage process; 1 for the other roles
 */
public record ProcessResources(long memoryBytes, int coreCount, boolean isMemoryReserved, int memberCount) {
    /** A concurrent collector needs free heap, and its idle threads are too costly for hundreds of processes. */
    public static final long LOW_PAUSE_MEMORY_BYTES = 768 * MEBIBYTE;
    /** Enough for a request and a reply of the maximum size. A small process commits it only on demand. */
    private static final long MIN_HEAP_LIMIT_BYTES = 320 * MEBIBYTE;

    public ProcessResources(long memoryBytes, int coreCount, boolean isMemoryReserved) {
        this(memoryBytes, coreCount, isMemoryReserved, 1);
    }

    /** Returns a share that is safe when several processes run on {@code machine} without {@code --memory}. */
    static long getDefaultMemoryBytes(Role role, Machine machine, int memberCount) {
        long limitBytes = role == Role.STORAGE ? 4 * GIBIBYTE * memberCount : GIBIBYTE;
        return Math.clamp(
                machine.totalMemoryBytes() / 8,
                Math.max(256 * MEBIBYTE, memberCount * ResourceOptions.MIN_MEMORY_BYTES),
                limitBytes);
    }

    /** Throws if the largest requests could make the process exceed the memory of {@code machine}, whose kernel would then kill it. */
    static void checkPeakFits(Role role, Machine machine) {
        // A smaller memoryBytes shrinks the caches, but not the heap limit, the JVM or the buffers of the largest
        // request and reply.
        long peakBytes = switch (role) {
            case STORAGE -> GIBIBYTE;
            case ROUTER -> 768 * MEBIBYTE;
            case COORDINATOR -> 512 * MEBIBYTE;
        };
        long limitBytes = machine.totalMemoryBytes();
        if (peakBytes > limitBytes) {
            throw new CliException(
                    "a %s process can use %s with any --memory, but the memory limit of this machine or container is %s"
                            .formatted(
                                    role.getCommandName(),
                                    Units.formatDistinctSize(peakBytes, limitBytes),
                                    Units.formatDistinctSize(limitBytes, peakBytes)));
        }
    }

    public boolean usesLowPauseCollector() {
        return memoryBytes >= LOW_PAUSE_MEMORY_BYTES;
    }

    public long getHeapLimitBytes(Role role) {
        return Math.max(
                MIN_HEAP_LIMIT_BYTES,
                role == Role.STORAGE ? StorageProcessSettings.computeHeapBytes(memoryBytes) : memoryBytes / 2);
    }
}
