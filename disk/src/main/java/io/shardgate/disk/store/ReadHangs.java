package io.shardgate.disk.store;

import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Knows which store each thread is opening or reading, so that a hang can be attributed. A hanging call cannot be
 * cancelled, so the process exits. If the same store hangs again within a day, the next start treats it as damaged.
 * Thread-safe.
 */
public final class ReadHangs {
    /** Its presence in a store's directory makes the store damaged. */
    static final String REPEATED_HANG_FILE_NAME = "HUNG-AGAIN";

    private static final String FIRST_HANG_FILE_NAME = "HUNG";
    private static final Duration REPETITION_PERIOD = Duration.ofDays(1);

    private record Read(Path directory, long startNanos) {}

    private final Map<Thread, Read> readsByThread = new ConcurrentHashMap<>();

    void beginRead(Path storeDirectory) {
        readsByThread.put(Thread.currentThread(), new Read(storeDirectory, System.nanoTime()));
    }

    void endRead() {
        readsByThread.remove(Thread.currentThread());
    }

    /**
     * Marks the store that {@code thread} is reading, if that one call has lasted {@code minCallDuration}. A task of many
     * shorter calls is slow, which says nothing about the store. It marks none if a read of another store has lasted half as
     * long, because the device is then the likely cause. It blocks.
     */
    public void recordHang(Thread thread, Duration minCallDuration) throws IOException {
        Read read = readsByThread.get(thread);
        long nowNanos = System.nanoTime();
        if (read == null
                || nowNanos - read.startNanos() < minCallDuration.toNanos()
                || readsByThread.values().stream()
                        .anyMatch(other -> !other.directory().equals(read.directory())
                                && nowNanos - other.startNanos() > (nowNanos - read.startNanos()) / 2)) {
            return;
        }
        Path firstMarker = read.directory().resolve(FIRST_HANG_FILE_NAME);
        boolean isRepeated = DurableFiles.isPresent(firstMarker)
                && Files.getLastModifiedTime(firstMarker)
                        .toInstant()
                        .isAfter(Instant.now().minus(REPETITION_PERIOD));
        DurableFiles.replaceFile(
                isRepeated ? read.directory().resolve(REPEATED_HANG_FILE_NAME) : firstMarker, new byte[0]);
    }
}
