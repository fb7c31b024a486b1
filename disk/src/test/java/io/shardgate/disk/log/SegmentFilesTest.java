package io.shardgate.disk.log;

import static io.shardgate.disk.DiskFixtures.invertByte;
import static io.shardgate.disk.log.LogFixture.computeDigests;
import static io.shardgate.disk.log.LogFixture.createEntries;
import static io.shardgate.disk.log.LogFixture.readDigests;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.disk.DiskFixtures;
import io.shardgate.disk.file.DirectIo;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The names, the spare and the size limit of segment files. */
class SegmentFilesTest extends LogTestBase {
    @ParameterizedTest
    @CsvSource({"10, 2", "100, 6"})
    void zerosPrecedeOnlySlowAppends(long batchMillis, int expectedFilledCount) throws IOException {
        AtomicLong nanoTime = new AtomicLong();
        AtomicLong zeroBytes = new AtomicLong();
        SegmentIo io = new SegmentIo(false) {
            @Override
            void writeBlocks(FileChannel channel, ByteBuffer blocks, long offset) throws IOException {
                zeroBytes.addAndGet(blocks.equals(ByteBuffer.allocate(blocks.remaining())) ? blocks.remaining() : 0);
                super.writeBlocks(channel, blocks, offset);
            }

            @Override
            void syncFile(FileChannel channel) {}

            @Override
            long getNanoTime() {
                return nanoTime.get();
            }
        };
        SegmentSizes sizes = new SegmentSizes(4 << 20, 4 << 20);
        SegmentedLog log = fixture.openLog(io, sizes);
        List<LogEntry> batch = createEntries(1, 1, 1_000_000);
        await().pollInSameThread()
                .pollInterval(Duration.ofMillis(50))
                .atMost(Duration.ofMinutes(1))
                .until(() -> {
                    boolean hasAllSegments = fixture.listSegments().size() >= 6;
                    if (!hasAllSegments) {
                        nanoTime.addAndGet(Duration.ofMillis(batchMillis).toNanos());
                        log.appendEntries(batch);
                    }
                    return hasAllSegments;
                });
        int entryCount = (int) log.getLastIndex();
        fixture.closeLog();

        // The rate is unknown until the first segment is full, when the second one is ready.
        assertThat(zeroBytes.get() / sizes.maxBytes()).isEqualTo(expectedFilledCount);
        assertThat(readDigests(fixture.openLog(io, sizes)))
                .hasSize(entryCount)
                .containsOnly(computeDigests(batch).getFirst());
    }

    @Test
    void keepsLogAfterChangeOfLocale() throws IOException {
        Locale originalLocale = Locale.getDefault();
        List<LogEntry> entries = new ArrayList<>();
        try {
            for (String languageTag : List.of("fa-IR", "en-US")) {
                Locale.setDefault(Locale.forLanguageTag(languageTag));
                fixture.openLog();
                entries.addAll(fixture.fillSegments(2));
            }
        } finally {
            Locale.setDefault(originalLocale);
        }
        assertThat(fixture.listSegments())
                .allMatch(path -> path.getFileName().toString().matches("[0-9]{12}\\.log"));
        assertLogHolds(entries);
    }

    /** Format 1 wrote the digits of the default locale, which sort after those of later segments. */
    @Test
    void ordersSegmentsByHeader() throws IOException {
        List<LogEntry> entries = fillAndCloseLog();
        Files.move(fixture.listSegments().getFirst(), fixture.getDirectory().resolve("zzz1.log"));
        assertLogHolds(entries);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replacesSpareWithoutValidHeader(boolean isEmptied) throws IOException {
        List<LogEntry> entries = fillAndCloseLog();
        Path spare = fixture.listSegments().getLast();
        if (isEmptied) {
            Files.write(spare, new byte[0]);
        } else {
            invertByte(spare, 10);
        }
        assertLogHolds(entries);
        entries.addAll(fixture.fillSegments(2));
        assertLogHolds(entries);
    }

    @Test
    void detectsInvalidHeaderOfLastSegmentThatHasRecords() throws IOException {
        fillAndCloseLog();
        Files.delete(fixture.listSegments().getLast());
        invertByte(fixture.listSegments().getLast(), 10);
        assertThatThrownBy(fixture::openLog).isInstanceOf(CorruptionException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, Segment.FIRST_RECORD_OFFSET})
    void detectsEmptiedSegmentThatHadOneRecord(int remainingBytes) throws IOException {
        SegmentedLog log = fixture.openLog();
        log.appendEntries(LogFixture.createEntries(1, 1, 20_000));
        await().until(() -> fixture.listSegments().size() == 2);
        fixture.openLog().appendEntries(LogFixture.createEntries(2, 1, 10));
        await().until(() -> fixture.listSegments().size() == 3);
        fixture.closeLog();
        Files.delete(fixture.getDirectory().resolve(BlockBackups.FILE_NAME));
        Path segment = fixture.listSegments().get(1);
        Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), remainingBytes));
        assertThatThrownBy(fixture::openLog).isInstanceOf(CorruptionException.class);
    }

    @Test
    void refusesBatchBeyond2GibibytesWhileNoSpareCanBeCreated() throws IOException {
        SparseIo io = new SparseIo();
        SegmentedLog log = fixture.openLog(io);
        io.isCreationRefused = true;
        List<LogEntry> batch = List.of(new LogEntry(1, new byte[16 << 20]));
        for (int i = 0; i < 127; i++) {
            log.appendEntries(batch);
        }
        assertThatThrownBy(() -> log.appendEntries(batch))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("quota exceeded");
        fixture.closeLog();
        writeUnfinishedBatch(io, batch.getFirst());
        io.isCreationRefused = false;
        SegmentedLog reopenedLog = fixture.openLog(io);
        assertThat(reopenedLog.getLastIndex()).isEqualTo(127);
        reopenedLog.appendEntries(batch);
        assertThat(reopenedLog.readEntries(127, 32 << 20)).hasSize(2);
    }

    /** Format 1 wrote the records of such a batch before it failed. */
    private void writeUnfinishedBatch(SegmentIo io, LogEntry entry) throws IOException {
        Path path = fixture.listSegments().getFirst();
        SegmentScan scan;
        try (InputStream input = Files.newInputStream(path)) {
            scan = SegmentScan.scanSegment(io, Segment.decodeHeader(input.readNBytes(Segment.HEADER_BYTES), path));
        }
        try (SegmentWriter writer = new SegmentWriter(io, scan.segment(), scan.endOffset(), scan.recordCount())) {
            writer.addRecord(LogRecord.Kind.ENTRY, 128, entry.term(), entry.payload());
            writer.addRecord(LogRecord.Kind.ENTRY, 129, entry.term(), entry.payload());
        }
    }

    /** Fills three segments, and waits for the spare after them. */
    private List<LogEntry> fillAndCloseLog() throws IOException {
        List<LogEntry> entries = new ArrayList<>();
        for (int segmentCount : List.of(2, 3, 4)) {
            List<LogEntry> batch = LogFixture.createEntries(segmentCount, 70, 1000);
            fixture.openLog().appendEntries(batch);
            entries.addAll(batch);
            await().until(() -> fixture.listSegments().size() == segmentCount);
        }
        fixture.closeLog();
        return entries;
    }

    private void assertLogHolds(List<LogEntry> entries) throws IOException {
        assertThat(LogFixture.readDigests(fixture.openLog())).isEqualTo(LogFixture.computeDigests(entries));
    }

    /** Leaves holes instead of blocks of zeros, so that a huge segment needs little space. */
    private static final class SparseIo extends SegmentIo {
        private static final ByteBuffer ZERO_BLOCK = ByteBuffer.allocate(DirectIo.BLOCK_BYTES);

        volatile boolean isCreationRefused;

        SparseIo() {
            super(false);
        }

        @Override
        FileChannel openFile(Path path, StandardOpenOption mode) throws IOException {
            if (isCreationRefused && path.endsWith("new.tmp")) {
                throw new IOException("Disk quota exceeded");
            }
            return super.openFile(path, mode);
        }

        @Override
        void writeBlocks(FileChannel channel, ByteBuffer blocks, long offset) throws IOException {
            for (int start = 0; start < blocks.limit(); start += DirectIo.BLOCK_BYTES) {
                ByteBuffer block = blocks.slice(start, DirectIo.BLOCK_BYTES);
                if (!block.equals(ZERO_BLOCK)
                        || (start + DirectIo.BLOCK_BYTES == blocks.limit() && blocks.limit() < blocks.capacity())) {
                    super.writeBlocks(channel, block, offset + start);
                }
            }
        }

        @Override
        void syncFile(FileChannel channel) {}
    }

    @Test
    void rotationDeletesTheFilesThatWaitForReuse() throws IOException {
        SegmentedLog log = fixture.openLog();
        fixture.fillSegments(6);
        log.discardBefore(log.getLastIndex());
        await().atMost(Duration.ofMinutes(2))
                .until(() ->
                        !DiskFixtures.listFiles(fixture.getDirectory(), ".free").isEmpty());

        log.rotateFiles();

        await().atMost(Duration.ofMinutes(2))
                .until(() ->
                        DiskFixtures.listFiles(fixture.getDirectory(), ".free").isEmpty());
    }
}
