package io.shardgate.disk.store;

import io.shardgate.disk.file.FileDeleter;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.RateLimiter;
import org.rocksdb.SstFileManager;

/**
 * Sets the rates of RocksDB's background writes and deletions. RocksDB paces both by waiting until a wall-clock time, so a clock
 * that steps back would stop them for the length of the step. Thread-safe.
 */
final class BackgroundRates {
    private static final long MIN_STEP_MILLIS = 100;
    /** One refill at this rate grants the requests of all background threads. */
    private static final long RELEASE_BYTES_PER_SECOND = 8 * CompactionRate.MAX_BYTES_PER_SECOND;

    private final RateLimiter rateLimiter;
    private final SstFileManager fileManager;
    /** The highest result of {@link #readClockOffsetMillis} since the last step was handled. */
    private final AtomicLong maxClockOffsetMillis = new AtomicLong(readClockOffsetMillis());
    /** The wall-clock time until which RocksDB's deletion thread may be waiting. */
    private long deletionResumeMillis;
    /** The wall-clock time from which the clock last stepped back. */
    private long timeBeforeStepMillis;

    BackgroundRates(RateLimiter rateLimiter, SstFileManager fileManager) {
        this.rateLimiter = rateLimiter;
        this.fileManager = fileManager;
    }

    /** Returns whether the wall clock has stepped back since the last {@link #setWriteRate}. Does not block. */
    boolean hasClockSteppedBack() {
        return measureStepMillis() >= MIN_STEP_MILLIS;
    }

    /** Sets the limit on the writes of all flushes and compactions. Deletion must outpace them, or the disk fills. */
    synchronized void setWriteRate(long bytesPerSecond) throws IOException {
        long stepMillis = measureStepMillis();
        if (stepMillis >= MIN_STEP_MILLIS) {
            timeBeforeStepMillis = Math.max(timeBeforeStepMillis, System.currentTimeMillis() + stepMillis);
            // Refills follow the monotonic clock, and any new request performs one that is due.
            rateLimiter.setBytesPerSecond(RELEASE_BYTES_PER_SECOND);
            InMemoryInstance.requestBytes(rateLimiter);
            maxClockOffsetMillis.addAndGet(-stepMillis);
            deletionResumeMillis = timeBeforeStepMillis;
        }
        if (deletionResumeMillis != 0
                && fileManager.getTrackedFiles().keySet().stream().noneMatch(name -> name.endsWith(".trash"))) {
            deletionResumeMillis = 0;
        }
        rateLimiter.setBytesPerSecond(bytesPerSecond);
        // With a rate of 0, a compaction deletes its input itself.
        fileManager.setDeleteRateBytesPerSecond(
                System.currentTimeMillis() < deletionResumeMillis
                        ? 0
                        : Math.max(FileDeleter.BYTES_PER_SECOND, 2 * bytesPerSecond));
    }

    private long measureStepMillis() {
        long offsetMillis = readClockOffsetMillis();
        return maxClockOffsetMillis.accumulateAndGet(offsetMillis, Math::max) - offsetMillis;
    }

    private static long readClockOffsetMillis() {
        return System.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
