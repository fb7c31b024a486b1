package io.shardgate.transport.metrics;

import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** The metrics that Micrometer's binders lack. The counters cover the whole life of the process. */
final class ProcessMetrics implements MeterBinder {
    private static final Path STATUS_FILE = Path.of("/proc/self/status");

    @Override
    public void bindTo(MeterRegistry registry) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        FunctionCounter.builder("process.cpu.seconds", system, bean -> bean.getProcessCpuTime() / 1e9)
                .description("User and system CPU time")
                .register(registry);
        Gauge.builder("process.resident.memory.bytes", ProcessMetrics::readResidentBytes)
                .description("Resident set size")
                .register(registry);
        Gauge.builder("shardgate.wall.clock.seconds", () -> System.currentTimeMillis() / 1e3)
                .description("The wall clock, as Unix time")
                .register(registry);
        Gauge.builder("netty.direct.memory.bytes", () -> Math.max(0, PlatformDependent.usedDirectMemory()))
                .description("Direct memory of the network buffers")
                .register(registry);
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            FunctionCounter.builder("jvm.gc.collection.seconds", collector, bean -> bean.getCollectionTime() / 1e3)
                    .description("Time in garbage collection pauses, or in cycles for a concurrent collector")
                    .tag("gc", collector.getName())
                    .register(registry);
        }
    }

    /** Returns NaN on a system without the proc file system. */
    private static double readResidentBytes() {
        try {
            return Files.readAllLines(STATUS_FILE, StandardCharsets.ISO_8859_1).stream()
                    .filter(line -> line.startsWith("VmRSS:"))
                    .mapToDouble(line -> 1024.0 * Long.parseLong(line.replaceAll("\\D", "")))
                    .findFirst()
                    .orElse(Double.NaN);
        } catch (IOException e) {
            return Double.NaN;
        }
    }
}
