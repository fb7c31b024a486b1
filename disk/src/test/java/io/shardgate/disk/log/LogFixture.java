package io.shardgate.disk.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.disk.DiskFixtures;
import io.shardgate.disk.file.FileDeleter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Opens logs with small segments. */
final class LogFixture implements AutoCloseable {
    static final SegmentSizes SIZES = new SegmentSizes(16 << 10, 64 << 10);

    /** A comparable summary of an entry. */
    record EntryDigest(long term, int length, int hash) {}

    private final Path directory;
    private final FileDeleter deleter;
    private SegmentedLog log;

    LogFixture(Path parent) throws IOException {
        directory = Files.createDirectories(parent.resolve("log"));
        deleter = new FileDeleter(parent.resolve("trash"));
    }

    Path getDirectory() {
        return directory;
    }

    /** Closes the previous log first. */
    SegmentedLog openLog() throws IOException {
        return openLog(SegmentIo.createForDirectory(directory));
    }

    SegmentedLog openLog(SegmentIo io) throws IOException {
        return openLog(io, SIZES);
    }

    SegmentedLog openLog(SegmentIo io, SegmentSizes sizes) throws IOException {
        closeLog();
        log = new SegmentedLog(directory, deleter, io, sizes);
        return log;
    }

    void closeLog() throws IOException {
        if (log != null) {
            log.close();
        }
    }

    List<Path> listSegments() throws IOException {
        return DiskFixtures.listFiles(directory, ".log");
    }

    /** Appends entries until {@code count} more segments have been prepared, and returns them. */
    List<LogEntry> fillSegments(int count) throws IOException {
        List<LogEntry> entries = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            Path newestSegment = listSegments().getLast();
            await().pollInSameThread().pollInterval(Duration.ofMillis(10)).until(() -> {
                List<LogEntry> batch = createEntries(log.getLastIndex() + 1, 33, 1000);
                log.appendEntries(batch);
                entries.addAll(batch);
                return !listSegments().getLast().equals(newestSegment);
            });
        }
        return entries;
    }

    static List<LogEntry> createEntries(long term, int count, int payloadBytes) {
        return IntStream.range(0, count)
                .mapToObj(i -> new LogEntry(term, DiskFixtures.createRandomBytes(term * 1000 + i, payloadBytes)))
                .toList();
    }

    static List<EntryDigest> computeDigests(List<LogEntry> entries) {
        return entries.stream()
                .map(entry -> new EntryDigest(entry.term(), entry.payload().length, Arrays.hashCode(entry.payload())))
                .toList();
    }

    static List<EntryDigest> readDigests(SegmentedLog log) {
        List<LogEntry> entries = log.readEntries(log.getFirstIndex(), Integer.MAX_VALUE);
        assertThat(entries).hasSize((int) (log.getLastIndex() - log.getFirstIndex() + 1));
        return computeDigests(entries);
    }

    @Override
    public void close() throws IOException {
        closeLog();
        deleter.close();
    }
}
