package io.shardgate.cli.process;

import static io.shardgate.cli.text.Units.GIBIBYTE;
import static io.shardgate.cli.text.Units.MEBIBYTE;

import io.shardgate.server.StorageProcessSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Chooses the JVM options of every long-running process, for the launcher and for local clusters alike. */
public final class JvmOptions {
    private static final String EXTRA_OPTIONS_VARIABLE = "SHARDGATE_JVM_OPTIONS";
    private static final List<String> JVM_VARIABLES = List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");
    private static final Pattern COLLECTOR_OPTION =
            Pattern.compile("-XX:\\+Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC");
    private static final long SMALL_HEAP_BYTES = 64 * MEBIBYTE;

    private JvmOptions() {}

    public static Path getApplicationJar() {
        return Path.of(System.getProperty("java.class.path")).toAbsolutePath();
    }

    public static List<String> listServerOptions(Role role, ProcessResources resources) {
        long heapLimitBytes = resources.getHeapLimitBytes(role);
        long extraHeapBytes = StorageProcessSettings.computeExtraHeapBytes(resources.memberCount());
        List<String> options = new ArrayList<>(List.of(
                "-Xmx" + formatMebibytes(heapLimitBytes + extraHeapBytes),
                "-XX:ActiveProcessorCount=" + Math.max(2, resources.coreCount()),
                "-XX:+ExitOnOutOfMemoryError",
                // Otherwise reflection uses method handles, and a codec's first uses generate a class for each
                // component.
                "-Djdk.reflect.useNativeAccessorOnly=true"));
        if (role == Role.COORDINATOR && !resources.usesLowPauseCollector()) {
            // Only a large fleet repays the optimizing compiler's CPU time (journal/coordinator-load.md).
            options.add("-XX:TieredStopAtLevel=1");
        }
        if (role == Role.STORAGE) {
            // The record cache is in direct buffers, whose default limit is that of the heap.
            options.add("-XX:MaxDirectMemorySize="
                    + formatMebibytes(heapLimitBytes + extraHeapBytes + resources.memoryBytes()));
            // Returns the free memory of malloc's arenas, each of which would keep its peak (journal/native-memory.md).
            options.add("-XX:TrimNativeHeapInterval=2000");
        }
        List<String> extraOptions = Stream.of(EXTRA_OPTIONS_VARIABLE, "SHARDGATE_" + role + "_JVM_OPTIONS")
                .flatMap(variable -> readOptions(variable).stream())
                .toList();
        String collector = "ZGC";
        if (!resources.usesLowPauseCollector()) {
            collector = "SerialGC";
            // The size of the young generation bounds the usual pause.
            Collections.addAll(options, "-Xms" + formatMebibytes(SMALL_HEAP_BYTES), "-Xmn24m");
            // Relocating the class archive would give each process a private copy of it.
            Collections.addAll(options, "-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0");
            // Removes most of an idle JVM's own wake-ups.
            options.add("-XX:AsyncDeflationInterval=5000");
        } else if (resources.isMemoryReserved()) {
            Collections.addAll(options, "-Xms" + formatMebibytes(heapLimitBytes), "-XX:+AlwaysPreTouch");
        } else {
            options.add("-Xms" + formatMebibytes(2 * SMALL_HEAP_BYTES));
        }
        if (resources.usesLowPauseCollector() && extraHeapBytes > 0) {
            // The collector then takes the extra heap only where it would otherwise stall.
            options.add("-XX:SoftMaxHeapSize=" + formatMebibytes(heapLimitBytes));
        }
        if (resources.usesLowPauseCollector()) {
            // Compiles branches that have not run yet, so that a first move or a new role does not return to the
            // interpreter.
            Collections.addAll(options, "-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0");
            // Takes 4% less CPU time per operation than the adaptive allocator (journal/throughput.md).
            options.add("-Dio.netty.allocator.type=pooled");
        }
        return completeOptions(options, collector, extraOptions);
    }

    /**
     * Returns the options of a load generator, whose pauses would count as server latency. Growing the heap stalls its
     * threads, so a timer limits the growth, and with {@code isMeasuring} a large machine commits it at startup.
     */
    public static List<String> listBenchOptions(boolean isMeasuring) {
        List<String> options = new ArrayList<>(List.of("-XX:ZCollectionIntervalMinor=2"));
        if (isMeasuring && Machine.detectMachine().availableMemoryBytes() >= 16 * GIBIBYTE) {
            Collections.addAll(options, "-Xms1g", "-XX:+AlwaysPreTouch");
        } else {
            options.add("-Xms256m");
        }
        return completeOptions(options, "ZGC", readOptions("SHARDGATE_BENCH_JVM_OPTIONS"));
    }

    private static List<String> completeOptions(List<String> specificOptions, String collector, List<String> extras) {
        List<String> options = new ArrayList<>(specificOptions);
        // The JVM refuses to start with two collectors.
        if (Stream.concat(extras.stream(), JVM_VARIABLES.stream().flatMap(variable -> readOptions(variable).stream()))
                .noneMatch(COLLECTOR_OPTION.asPredicate())) {
            options.add("-XX:+Use" + collector);
            options.add("-XX:SharedArchiveFile=" + getArchiveDirectory().resolve(collector + ".jsa"));
        }
        Collections.addAll(
                options,
                "-XX:+UseCompactObjectHeaders",
                // With ZGC, they can read a relocated object's former memory, and so a wrong file descriptor.
                "-XX:-UseFastJNIAccessors",
                // The launcher reports a missing class archive.
                "-Xlog:cds*=off,aot*=off",
                // Writeback of the memory-mapped counter file can stall a safepoint while the disk is busy.
                "-XX:+PerfDisableSharedMem",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dio.netty.leakDetection.level=disabled");
        options.addAll(extras);
        return options;
    }

    /** Returns the directory in which the launcher has found valid class archives. */
    private static Path getArchiveDirectory() {
        String directory = System.getenv("SHARDGATE_ARCHIVE_DIRECTORY");
        return directory == null
                ? getApplicationJar().resolveSibling("")
                : Path.of(directory).toAbsolutePath();
    }

    private static List<String> readOptions(String variable) {
        String text = Objects.requireNonNullElse(System.getenv(variable), "").strip();
        return text.isEmpty() ? List.of() : List.of(text.split("\\s+"));
    }

    private static String formatMebibytes(long byteCount) {
        return byteCount / MEBIBYTE + "m";
    }
}
