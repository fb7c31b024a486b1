package io.shardgate.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Measures how long one thread had work but no core, from the scheduler statistics of Linux. */
final class LostCpuMeter {
    private static final Path STATISTICS_PATH = Path.of("/proc/thread-self/schedstat");

    private long sampledNanos = System.nanoTime();
    private long runNanos;
    private long queuedNanos;

    /** Returns that fraction of the time since the last call, for the calling thread, or 0 if the statistics cannot be read. */
    double measureLostFraction(double utilization) {

        String[] fields;
        try {
            fields = Files.readString(STATISTICS_PATH).split(" ", -1);
        } catch (IOException unavailable) {
            return 0;
        }
        long elapsedNanos = Math.max(1, System.nanoTime() - sampledNanos);
        long newRunNanos = Long.parseLong(fields[0]) - runNanos;
        long newQueuedNanos = Long.parseLong(fields[1]) - queuedNanos;
        sampledNanos += elapsedNanos;
        runNanos += newRunNanos;
        queuedNanos += newQueuedNanos;
        // The run queue does not show time that a hypervisor or a quota takes. The thread is busy then, but does not
        // run.
        double lostNanos = Math.max((double) newQueuedNanos, utilization * elapsedNanos - newRunNanos);
        return Math.min(1, lostNanos / elapsedNanos);
    }
}
