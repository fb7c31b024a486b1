package io.shardgate.disk.log;

import static io.shardgate.disk.log.LogFixture.computeDigests;
import static io.shardgate.disk.log.LogFixture.readDigests;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.disk.DiskFixtures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Recovery from the summaries of full segments, and the space that a log reports and frees. */
class SegmentSummaryTest extends LogTestBase {
    private static final SegmentSizes SIZES = new SegmentSizes(256 << 10, 256 << 10, 0);

    @Test
    void summariesGiveTheSameLogAsAScan() throws IOException {
        SegmentedLog log = openLog();
        List<LogEntry> entries = fixture.fillSegments(4);
        entries.subList(entries.size() / 2, entries.size()).clear();
        log.truncateAfter(entries.size());
        entries.addAll(fixture.fillSegments(3));
        openLog();
        entries.addAll(fixture.fillSegments(4));

        log = openLog();

        assertThat(readDigests(log)).isEqualTo(computeDigests(entries));
        for (int index = 1; index <= entries.size(); index += 37) {
            assertThat(log.readEntries(index, 1).getFirst().payload())
                    .isEqualTo(entries.get(index - 1).payload());
        }
    }

    @Test
    void damageInASegmentThatRecoverySkipsIsFoundByItsRead() throws IOException {
        openLog();
        List<LogEntry> entries = fixture.fillSegments(5);
        fixture.closeLog();
        invertByte(fixture.listSegments().get(1), 100_000);

        SegmentedLog log = openLog();

        assertThat(log.getLastIndex()).isEqualTo(entries.size());
        assertThatThrownBy(() -> readDigests(log)).isInstanceOf(CorruptionException.class);
    }

    @Test
    void damagedSummaryIsReplacedByAScan() throws IOException {
        openLog();
        List<LogEntry> entries = fixture.fillSegments(5);
        fixture.closeLog();
        invertByte(fixture.listSegments().get(3), SegmentSummary.OFFSET + 23);

        assertThat(readDigests(openLog())).isEqualTo(computeDigests(entries));
    }

    @Test
    void measuredBytesMatchTheEntries() throws IOException {
        openLog();
        int entryCount = fixture.fillSegments(8).size();

        SegmentedLog log = openLog();

        long totalBytes = log.measureBytes(1, entryCount + 1);
        assertThat(totalBytes).isBetween(1_000L * entryCount, 1_300L * entryCount);
        assertThat(log.measureBytes(1, 700) + log.measureBytes(700, entryCount + 1))
                .isEqualTo(totalBytes);
    }

    @Test
    void reclaimedSegmentsAreDeletedWhenTheCallReturns() throws IOException {
        SegmentedLog log = openLog();
        List<LogEntry> entries = fixture.fillSegments(6);

        log.discardBefore(entries.size());
        log.reclaimSpace();

        assertThat(fixture.listSegments()).hasSizeLessThanOrEqualTo(2);
        assertThat(DiskFixtures.listFiles(fixture.getDirectory(), ".free")).isEmpty();
        assertThat(readDigests(openLog()).getLast())
                .isEqualTo(computeDigests(entries).getLast());
    }

    private SegmentedLog openLog() throws IOException {
        return fixture.openLog(SegmentIo.createForDirectory(fixture.getDirectory()), SIZES);
    }

    private static void invertByte(Path path, int offset) throws IOException {
        byte[] content = Files.readAllBytes(path);
        content[offset] = (byte) ~content[offset];
        Files.write(path, content);
    }
}
