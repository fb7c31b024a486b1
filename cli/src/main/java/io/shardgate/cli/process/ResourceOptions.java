package io.shardgate.cli.process;

import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Units;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that size one server process. */
public final class ResourceOptions {
    public static final long MIN_MEMORY_BYTES = 96 * Units.MEBIBYTE;

    private static final int MAX_DEFAULT_CORE_COUNT = 8;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = Units.SizeConverter.class,
            description = "Memory reserved for this process; it sizes the heap and caches. Default: 1/8 of the machine,"
                    + " at most 4GiB for each member of a storage node, and 1GiB otherwise.")
    private @Nullable Long memoryBytes;

    @Option(
            names = "--cores",
            paramLabel = "N",
            description = "Cores that size the thread pools. Default: those of the machine, at most 8 for each member.")
    private @Nullable Integer coreCount;

    public ProcessResources resolveResources(Role role, int memberCount) {
        return resolveResources(role, memberCount, Machine.detectMachine());
    }

    ProcessResources resolveResources(Role role, int memberCount, Machine machine) {
        if (memoryBytes != null && memoryBytes < MIN_MEMORY_BYTES) {
            throw new CliException("--memory is %s, but must be at least %s"
                    .formatted(
                            Units.formatDistinctSize(memoryBytes, MIN_MEMORY_BYTES),
                            Units.formatDistinctSize(MIN_MEMORY_BYTES, memoryBytes)));
        }
        long limitBytes = machine.totalMemoryBytes();
        if (memoryBytes != null && memoryBytes > limitBytes) {
            throw new CliException("--memory is %s, but the memory limit of this machine or container is %s"
                    .formatted(
                            Units.formatDistinctSize(memoryBytes, limitBytes),
                            Units.formatDistinctSize(limitBytes, memoryBytes)));
        }
        if (coreCount != null && coreCount < 1) {
            throw new CliException("--cores is " + coreCount + ", but must be at least 1");
        }
        return new ProcessResources(
                memoryBytes != null ? memoryBytes : ProcessResources.getDefaultMemoryBytes(role, machine, memberCount),
                coreCount != null
                        ? coreCount
                        : Math.min(Runtime.getRuntime().availableProcessors(), MAX_DEFAULT_CORE_COUNT * memberCount),
                memoryBytes != null,
                memberCount);
    }
}
