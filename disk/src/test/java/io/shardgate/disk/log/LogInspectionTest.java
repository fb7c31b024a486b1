package io.shardgate.disk.log;

import static io.shardgate.disk.log.LogFixture.createEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.disk.DiskFixtures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** An inspection and a start agree about a log, and neither takes the loss of synced batches for a torn tail. */
class LogInspectionTest extends LogTestBase {
    private static final int BATCH_COUNT = 6;
    private static final int PAYLOAD_BYTES = 9_000;

    @Test
    void truncatedSegmentIsRefusedOrHasEveryEntry() throws IOException {
        writeLog();
        for (Path segment : fixture.listSegments()) {
            byte[] content = Files.readAllBytes(segment);
            for (int length = 0; length < content.length; length += 2048) {
                Files.write(segment, Arrays.copyOf(content, length));
                try {
                    assertThat(inspectLog().lastIndex())
                            .as("%s with length=%d", segment, length)
                            .isEqualTo(BATCH_COUNT);
                } catch (CorruptionException e) {
                    assertThatThrownBy(fixture::openLog).hasMessage(e.getMessage());
                }
            }
            Files.write(segment, content);
        }
    }

    /** A copy program that preallocates its output leaves zeros. */
    @Test
    void zerosInPlaceOfSyncedBatchesAreRefused() throws IOException {
        Path segment = writeLog();
        byte[] content = Files.readAllBytes(segment);
        Arrays.fill(content, Segment.FIRST_RECORD_OFFSET + PAYLOAD_BYTES + 100, content.length, (byte) 0);
        Files.write(segment, content);

        assertRefused("synced");
    }

    /** A power loss can leave block copies of a released segment, so a start accepts these files. */
    @Test
    void copyWithoutItsLastSegmentsIsRefused() throws IOException {
        Path lastUsedSegment = writeLog();
        for (Path segment : fixture.listSegments()) {
            if (segment.compareTo(lastUsedSegment) >= 0) {
                Files.delete(segment);
            }
        }

        assertThatThrownBy(this::inspectLog).hasMessageContaining("are missing");
    }

    /** The same files remain if a node has released the segment of its second last batch, so a start accepts them. */
    @Test
    void copyOfTheOnlySegmentBeforeTheLastBatchIsRefused() throws IOException {
        Path keptSegment = writeLog();
        fixture.openLog().appendEntries(createEntries(BATCH_COUNT + 1, 3, PAYLOAD_BYTES));
        fixture.closeLog();
        for (Path segment : fixture.listSegments()) {
            if (!segment.equals(keptSegment)) {
                Files.delete(segment);
            }
        }

        assertThatThrownBy(this::inspectLog).hasMessageContaining("are missing");
    }

    @Test
    void damagedLastBlockIsRestoredFromItsCopyWithoutAChangeOfTheFile() throws IOException {
        SegmentedLog log = fixture.openLog();
        log.appendEntries(createEntries(1, 1, 16));
        log.appendEntries(createEntries(2, 1, 16));
        fixture.closeLog();
        Path segment = fixture.listSegments().getFirst();
        DiskFixtures.invertByte(segment, Segment.FIRST_RECORD_OFFSET);
        byte[] content = Files.readAllBytes(segment);

        assertThat(inspectLog().lastIndex()).isEqualTo(2);
        assertThat(Files.readAllBytes(segment)).isEqualTo(content);
        assertThat(fixture.openLog().getLastIndex()).isEqualTo(2);
    }

    /** Returns the last segment with records, which has all batches but the first. */
    private Path writeLog() throws IOException {
        SegmentedLog log = fixture.openLog();
        log.appendEntries(createEntries(1, 1, PAYLOAD_BYTES));
        await().until(() -> fixture.listSegments().size() == 2);
        log = fixture.openLog();
        for (int term = 2; term <= BATCH_COUNT; term++) {
            log.appendEntries(createEntries(term, 1, PAYLOAD_BYTES));
        }
        await().until(() -> fixture.listSegments().size() == 3);
        fixture.closeLog();
        return fixture.listSegments().get(1);
    }

    private LogRange inspectLog() throws IOException {
        return LogRange.inspectDirectory(fixture.getDirectory());
    }

    private void assertRefused(String expectedMessage) {
        assertThatThrownBy(this::inspectLog)
                .isInstanceOf(CorruptionException.class)
                .hasMessageContaining(expectedMessage);
        assertThatThrownBy(fixture::openLog)
                .isInstanceOf(CorruptionException.class)
                .hasMessageContaining(expectedMessage);
    }
}
