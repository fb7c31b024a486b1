package io.shardgate.cli.local;

import static io.shardgate.cli.process.ProcessResources.LOW_PAUSE_MEMORY_BYTES;
import static io.shardgate.cli.text.Units.GIBIBYTE;
import static io.shardgate.cli.text.Units.MEBIBYTE;
import static io.shardgate.cli.text.Units.formatDistinctSize;
import static java.util.Objects.requireNonNullElse;

import io.shardgate.cli.process.Machine;
import io.shardgate.cli.process.ProcessResources;
import io.shardgate.cli.process.ResourceOptions;
import io.shardgate.cli.process.Role;
import io.shardgate.cli.text.CliException;
import org.jspecify.annotations.Nullable;

/**
 * Divides one machine among the processes of a local cluster.
 *
 * @param routerBytes the memory of a router, or null for one share
 * @param isOversubscribed there are too many processes for each to spend CPU time on the optimizing compiler
 */
public record ClusterSizing(
        long shareBytes,
        @Nullable Long routerBytes,
        int storageCoreCount,
        int routerCoreCount,
        boolean isOversubscribed) {
    private static final int SHARES_PER_STORAGE_NODE = 3;
    private static final long COORDINATOR_BYTES = 256 * MEBIBYTE;
    private static final long PREFERRED_SHARE_BYTES = 192 * MEBIBYTE;
    private static final long MAX_AUTOMATIC_SHARE_BYTES = GIBIBYTE;

    /** Beyond this, the optimizing compilers would not finish. Without them, the peak is less than half; see journal/cold-start.md. */
    private static final int OVERSUBSCRIBED_PROCESSES_PER_CORE = 6;

    private static final int MAX_PROCESSES_PER_CORE = 32;

    /**
     * Takes a quarter of the available memory, or up to three quarters if processes would otherwise be short of it.
     *
     * @param requestedBytes the memory of the whole cluster, which overrides that rule
     */
    static ClusterSizing computeSizing(ClusterLayout layout, Machine machine, @Nullable Long requestedBytes) {
        int storageCount = layout.countAllGroups() * ClusterLayout.MEMBER_COUNT
                + layout.placement().spareCount();
        int processCount = ClusterLayout.COORDINATOR_COUNT + storageCount + layout.routerCount();
        int storageShareCount = storageCount * countStorageShares(layout.membersPerProcess());
        int shareCount = storageShareCount + layout.routerCount();
        long fixedBytes = ClusterLayout.COORDINATOR_COUNT * COORDINATOR_BYTES;
        long minimumBytes = fixedBytes + shareCount * ResourceOptions.MIN_MEMORY_BYTES;
        long availableBytes = machine.availableMemoryBytes();
        if (minimumBytes > availableBytes || processCount > MAX_PROCESSES_PER_CORE * machine.coreCount()) {
            throw new CliException(("this machine is too small: %d processes need %s of memory and %d cores, but %s"
                            + " and %d cores are available; use fewer --groups or --routers")
                    .formatted(
                            processCount,
                            formatDistinctSize(minimumBytes, availableBytes),
                            Math.ceilDiv(processCount, MAX_PROCESSES_PER_CORE),
                            formatDistinctSize(availableBytes, minimumBytes),
                            machine.coreCount()));
        }
        if (requestedBytes != null && (requestedBytes < minimumBytes || requestedBytes > availableBytes)) {
            throw new CliException("--memory is %s, but %d processes need at least %s, and %s is available"
                    .formatted(
                            formatDistinctSize(requestedBytes, minimumBytes, availableBytes),
                            processCount,
                            formatDistinctSize(minimumBytes, requestedBytes),
                            formatDistinctSize(availableBytes, requestedBytes)));
        }
        long automaticBytes = Math.clamp(
                Math.clamp(fixedBytes + shareCount * PREFERRED_SHARE_BYTES, availableBytes / 4, availableBytes / 4 * 3),
                minimumBytes,
                fixedBytes + shareCount * MAX_AUTOMATIC_SHARE_BYTES);
        long sharedBytes = (requestedBytes != null ? requestedBytes : automaticBytes) - fixedBytes;
        long shareBytes = sharedBytes / shareCount;
        // The serial collector copies the requests that wait for a failover, which pauses those of all groups.
        long reducedShareBytes = (sharedBytes - layout.routerCount() * LOW_PAUSE_MEMORY_BYTES) / storageShareCount;
        boolean areRoutersEnlarged = shareBytes < LOW_PAUSE_MEMORY_BYTES
                && countStorageShares(layout.membersPerProcess()) * reducedShareBytes >= LOW_PAUSE_MEMORY_BYTES;
        return new ClusterSizing(
                areRoutersEnlarged ? reducedShareBytes : shareBytes,
                areRoutersEnlarged ? LOW_PAUSE_MEMORY_BYTES : null,
                Math.clamp(machine.coreCount() / storageCount, 1, 8 * layout.membersPerProcess()),
                Math.clamp(machine.coreCount() / 4 / layout.routerCount(), 1, 8),
                processCount > OVERSUBSCRIBED_PROCESSES_PER_CORE * machine.coreCount());
    }

    /** A further member shares the JVM, so it adds only one share. */
    private static int countStorageShares(int membersPerProcess) {
        return SHARES_PER_STORAGE_NODE + membersPerProcess - 1;
    }

    ProcessResources getResources(Role role, int membersPerProcess) {
        return switch (role) {
            case COORDINATOR -> new ProcessResources(COORDINATOR_BYTES, 2, true);
            case STORAGE ->
                new ProcessResources(
                        countStorageShares(membersPerProcess) * shareBytes, storageCoreCount, true, membersPerProcess);
            case ROUTER -> new ProcessResources(requireNonNullElse(routerBytes, shareBytes), routerCoreCount, true);
        };
    }
}
