package io.shardgate.coordinator.zookeeper;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures how long the coordinator's disk takes to sync, also while ZooKeeper writes nothing. Thread-safe. */
final class DiskWatchdog implements AutoCloseable {
    /** A member with this delay leaves the ensemble, if the others are a quorum without it. */
    static final long BLOCKED_MILLIS = 2_000;

    /** No member relies on one with this delay. It is lower, so that nobody leaves when a shared disk stalls. */
    static final long SLOW_MILLIS = 1_000;

    /** The delay of a disk that cannot write a new file, such as a full one. Its member stays, but nobody relies on it. */
    static final long FAILED_MILLIS = Integer.MAX_VALUE;

    private static final Logger LOGGER = LoggerFactory.getLogger(DiskWatchdog.class);
    private static final long CHECK_INTERVAL_MILLIS = 500;
    private static final long HYSTERESIS_NANOS = SECONDS.toNanos(3);

    private final Thread thread;
    private @Nullable Long checkStartNanos;
    private long slowCheckEndNanos;
    private long slowCheckMillis;
    private volatile boolean hasFailed;

    /** {@code writeBarrier} returns once ZooKeeper's current write, if any, has ended. */
    DiskWatchdog(Path directory, Runnable writeBarrier) {
        thread = Thread.ofPlatform()
                .daemon()
                .name("disk-watchdog")
                .unstarted(() -> runChecks(directory.resolve("disk-check"), writeBarrier));
    }

    void startChecks() {
        thread.start();
    }

    /** Returns the duration of the running check, or of a slow one that ended in the last 3 s. */
    synchronized long getDelayMillis() {
        return hasFailed ? FAILED_MILLIS : measureDelayMillis();
    }

    private long measureDelayMillis() {
        long nowNanos = System.nanoTime();
        return Math.max(
                checkStartNanos == null ? 0 : NANOSECONDS.toMillis(nowNanos - checkStartNanos),
                nowNanos - slowCheckEndNanos < HYSTERESIS_NANOS ? slowCheckMillis : 0);
    }

    @Override
    public void close() {
        thread.interrupt();
        try {
            thread.join(SLOW_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void runChecks(Path file, Runnable writeBarrier) {
        try {
            while (true) {
                long startNanos = beginCheck();
                try {
                    DurableFiles.syncFile(Files.write(file, new byte[1], StandardOpenOption.CREATE));
                    // Overwriting the file would need no space.
                    Files.delete(file);
                    hasFailed = false;
                } catch (IOException e) {
                    // The directory is absent while the database moves to a quarantine.
                    hasFailed = !(e instanceof NoSuchFileException);
                    LOGGER.debug("cannot write file={}", file, e);
                }
                writeBarrier.run();
                endCheck(startNanos);
                Thread.sleep(CHECK_INTERVAL_MILLIS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized long beginCheck() {
        checkStartNanos = System.nanoTime();
        return checkStartNanos;
    }

    private synchronized void endCheck(long startNanos) {
        long nowNanos = System.nanoTime();
        if (NANOSECONDS.toMillis(nowNanos - startNanos) >= SLOW_MILLIS) {
            slowCheckMillis = measureDelayMillis();
            slowCheckEndNanos = nowNanos;
        }
        checkStartNanos = null;
    }
}
