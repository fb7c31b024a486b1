package io.shardgate.transport;

import com.sun.management.OperatingSystemMXBean;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** Measures how long other processes or a hypervisor kept one thread from running, from the statistics of Linux. */
final class LostCpuMeter {
    private static final Path THREAD_STATISTICS_PATH = Path.of("/proc/thread-self/schedstat");
    private static final Path HOST_STATISTICS_PATH = Path.of("/proc/stat");
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

    /** Cumulative counters. */
    private record Sample(
            long timeNanos,
            long runNanos,
            long queuedNanos,
            long processNanos,
            long hostBusyTicks,
            long hostStolenTicks) {}

    private Path threadStatisticsPath = THREAD_STATISTICS_PATH;
    private Sample previous = new Sample(System.nanoTime(), 0, 0, 0, 0, 0);

    /** Makes the calling thread the measured one. */
    void selectCurrentThread() {
        try {
            threadStatisticsPath = THREAD_STATISTICS_PATH.toRealPath();
        } catch (IOException unavailable) {
            // Each measurement then fails in the same way.
        }
    }

    /** Returns that fraction of the time since the last call, or 0 if the statistics cannot be read. */
    double measureLostFraction(double utilization) {
        Sample start = previous;
        Sample end;
        try {
            end = readSample();
        } catch (IOException unavailable) {
            return 0;
        }
        previous = end;
        double elapsedNanos = (double) Math.max(1, end.timeNanos - start.timeNanos);
        if ((end.processNanos - start.processNanos) / elapsedNanos > Math.max(1, CORE_COUNT / 2.0)) {
            // The process's own threads can explain any wait, and would compete for the cores of another host too.
            long stolenTicks = end.hostStolenTicks - start.hostStolenTicks;
            return utilization * stolenTicks / Math.max(1, stolenTicks + end.hostBusyTicks - start.hostBusyTicks);
        }
        // The run queue does not show time that a hypervisor or a quota takes. The thread is busy then, but does not
        // run.
        return Math.min(
                1,
                Math.max(
                        (end.queuedNanos - start.queuedNanos) / elapsedNanos,
                        utilization - (end.runNanos - start.runNanos) / elapsedNanos));
    }

    private Sample readSample() throws IOException {
        String[] thread = readFields(threadStatisticsPath);
        // The fields are: cpu, user, nice, system, idle, iowait, irq, softirq, steal.
        String[] host = readFields(HOST_STATISTICS_PATH);
        return new Sample(
                System.nanoTime(),
                Long.parseLong(thread[0]),
                Long.parseLong(thread[1]),
                SystemBeanHolder.SYSTEM.getProcessCpuTime(),
                Long.parseLong(host[1]) + Long.parseLong(host[2]) + Long.parseLong(host[3]),
                Long.parseLong(host[8]));
    }

    private static String[] readFields(Path path) throws IOException {
        try (BufferedReader reader = Files.newBufferedReader(path)) {
            return reader.readLine().split(" +", -1);
        }
    }

    /** Looks the bean up once, at its first use. A lookup costs a quarter of a sample. */
    private static final class SystemBeanHolder {
        static final OperatingSystemMXBean SYSTEM =
                (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    }
}
