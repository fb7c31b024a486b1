package io.shardgate.disk.log;

import static io.shardgate.disk.log.LogFixture.computeDigests;
import static io.shardgate.disk.log.LogFixture.createEntries;
import static io.shardgate.disk.log.LogFixture.readDigests;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.disk.DiskFixtures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** From format level 6, every other small batch is at first only in {@code last-blocks}. */
class SingleWriteSyncTest extends LogTestBase {
    private static final SegmentSizes SIZES = new SegmentSizes(8 << 20, 8 << 20);

    private final CountingIo io = new CountingIo();
    private final List<LogEntry> entries = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"5, 300, 2", "6, 300, 1", "6, 30000, 1", "6, 40000, 2"})
    void smallBatchTakesOneWriteAndOneSync(int formatLevel, int payloadBytes, int expectedWriteCount)
            throws IOException {
        SegmentedLog log = fixture.openLog(io, SIZES);
        log.raiseFormatLevel(formatLevel);
        appendBatches(log, 1, payloadBytes);
        io.writeCount = 0;
        io.syncCount = 0;

        appendBatches(log, 20, payloadBytes);

        assertThat(io.writeCount).isEqualTo(20 * expectedWriteCount);
        assertThat(io.syncCount).isEqualTo(20);
    }

    @Test
    void levelFiveKeepsTheFilesOfTheEarlierRelease() throws IOException {
        SegmentedLog log = fixture.openLog(io, SIZES);
        log.raiseFormatLevel(FormatLevels.SINGLE_WRITE_LOG_SYNCS - 1);
        appendBatches(log, 3, 300);
        fixture.closeLog();

        assertThat(getBackupPath()).hasSize(16 << 10);
        Files.delete(getBackupPath());
        assertThat(readDigests(fixture.openLog(io, SIZES))).isEqualTo(computeDigests(entries));
    }

    @Test
    void readsReturnEachBatchAtOnceAndAcrossSegments() throws IOException {
        SegmentedLog log = fixture.openLog();
        log.raiseFormatLevel(FormatLevels.SINGLE_WRITE_LOG_SYNCS);
        while (fixture.listSegments().size() < 6) {
            appendBatches(log, 1, 100 + entries.size() * 997 % 9_000);
            assertThat(readDigests(log)).isEqualTo(computeDigests(entries));
        }
        assertThat(readDigests(fixture.openLog())).isEqualTo(computeDigests(entries));
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 7})
    void inspectionAndSalvageSeeTheLastBatch(int batchCount) throws IOException {
        writeLog(batchCount);
        List<LogEntry> salvaged = new ArrayList<>();
        DamagedLog.visitEntries(fixture.getDirectory(), (entry, _) -> salvaged.add(entry));

        assertThat(computeDigests(salvaged)).isEqualTo(computeDigests(entries));
        assertThat(LogRange.inspectDirectory(fixture.getDirectory())).isEqualTo(new LogRange(1, batchCount, true));
    }

    /** As before level 6, only the last batch can be taken for a torn one. */
    @ParameterizedTest
    @ValueSource(ints = {6, 7})
    void zerosFromAnyOffsetAreRefusedOrCostOnlyTheLastBatch(int batchCount) throws IOException {
        writeLog(batchCount);
        Path segment = fixture.listSegments().getFirst();
        byte[] content = Files.readAllBytes(segment);
        int refusalCount = 0;
        for (int offset = Segment.FIRST_RECORD_OFFSET; offset < 80_000; offset += 3_000) {
            Files.write(segment, Arrays.copyOf(Arrays.copyOf(content, offset), content.length));
            try {
                assertThat(LogRange.inspectDirectory(fixture.getDirectory()).lastIndex())
                        .isGreaterThanOrEqualTo(batchCount - 1);
            } catch (CorruptionException e) {
                refusalCount++;
            }
        }
        assertThat(refusalCount).isPositive();
    }

    @Test
    void damagedHeaderOfTheCopiesHidesNoBatch() throws IOException {
        writeLog(7);
        DiskFixtures.invertByte(getBackupPath(), 5);

        assertThat(readDigests(fixture.openLog(io, SIZES))).isEqualTo(computeDigests(entries));
    }

    @ParameterizedTest
    @ValueSource(ints = {4 << 10, 16 << 10, 200 << 10})
    void truncatedCopiesAreRefused(int fileBytes) throws IOException {
        writeLog(7);
        Files.write(getBackupPath(), Arrays.copyOf(Files.readAllBytes(getBackupPath()), fileBytes));

        assertThatThrownBy(() -> fixture.openLog(io, SIZES))
                .isInstanceOf(CorruptionException.class)
                .hasMessageContaining("fileBytes=" + fileBytes);
    }

    private void writeLog(int batchCount) throws IOException {
        SegmentedLog log = fixture.openLog(io, SIZES);
        log.raiseFormatLevel(FormatLevels.SINGLE_WRITE_LOG_SYNCS);
        appendBatches(log, batchCount, 9_000);
        fixture.closeLog();
    }

    private void appendBatches(SegmentedLog log, int batchCount, int payloadBytes) {
        for (int i = 0; i < batchCount; i++) {
            List<LogEntry> batch = createEntries(entries.size() + 1, 1, payloadBytes);
            log.appendEntries(batch);
            entries.addAll(batch);
        }
    }

    private Path getBackupPath() {
        return fixture.getDirectory().resolve(BlockBackups.FILE_NAME);
    }

    private static final class CountingIo extends SegmentIo {
        int writeCount;
        int syncCount;

        CountingIo() {
            super(false);
        }

        @Override
        boolean isDirect() {
            return true;
        }

        @Override
        void writeBlocks(FileChannel channel, ByteBuffer blocks, long offset) throws IOException {
            writeCount++;
            super.writeBlocks(channel, blocks, offset);
        }

        @Override
        void syncFile(FileChannel channel) {
            syncCount++;
        }
    }
}
