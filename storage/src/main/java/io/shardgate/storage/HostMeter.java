package io.shardgate.storage;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.runtime.Environment;

/** The figures of the operating system. Reading them takes too long for the event loop, so a worker thread does it. */
final class HostMeter {
    /** A sync still waits for buffered writes some time after they were counted. */
    private static final double DISK_RATE_PERIOD_NANOS = SECOND;

    private final Environment environment;
    private long sampleNanos;
    private long diskBytes;
    private volatile int lostCpuPercent;
    private volatile long diskBytesPerSecond;

    HostMeter(Environment environment) {
        this.environment = environment;
        this.sampleNanos = environment.getNanoTime();
    }

    /** Runs on one worker thread at a time. */
    void takeSample() {
        lostCpuPercent = (int) (100 * environment.measureLostCpuFraction());
        long elapsedNanos = Math.max(1, environment.getNanoTime() - sampleNanos);
        long newDiskBytes = environment.measureDiskBytes();
        double rate = (double) (newDiskBytes - diskBytes) * SECOND / elapsedNanos;
        double weight = Math.min(1, elapsedNanos / DISK_RATE_PERIOD_NANOS);
        double formerRate = (double) diskBytesPerSecond;
        diskBytesPerSecond = (long) (formerRate + weight * (rate - formerRate));
        diskBytes = newDiskBytes;
        sampleNanos += elapsedNanos;
    }

    int getLostCpuPercent() {
        return lostCpuPercent;
    }

    long getDiskBytesPerSecond() {
        return diskBytesPerSecond;
    }
}
