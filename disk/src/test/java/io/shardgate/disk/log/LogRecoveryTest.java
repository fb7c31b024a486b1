package io.shardgate.disk.log;

import static io.shardgate.disk.DiskFixtures.invertByte;
import static io.shardgate.disk.log.LogFixture.computeDigests;
import static io.shardgate.disk.log.LogFixture.createEntries;
import static io.shardgate.disk.log.LogFixture.readDigests;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.disk.log.LogFixture.EntryDigest;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogRecoveryTest extends LogTestBase {
    private static final int SECTOR_BYTES = 512;

    /** These tests construct their crash images, so they need no real syncs. */
    private static final SegmentIo UNSYNCED_IO = new SegmentIo(false) {
        @Override
        void syncFile(FileChannel channel) {}
    };

    /** Each round crashes during a batch and continues on the repaired log, so that torn batches overlap. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void keepsPrefixOfBatchWithAnySubsetOfSectorsWritten(int seed) throws IOException {
        Random random = new Random(seed);
        SegmentedLog log = fixture.openLog(UNSYNCED_IO);
        List<EntryDigest> durable = new ArrayList<>();
        int tornBatchCount = 0;
        for (int term = 1; term <= 150; term++) {
            Map<Path, byte[]> before = readImage();
            // Equal lengths put the records of successive batches at the same offsets.
            List<LogEntry> batch = createEntries(term, 1 + random.nextInt(12), 600);
            log.appendEntries(batch);
            fixture.closeLog();
            Map<Path, byte[]> image = readImage();
            before.forEach((path, oldContent) -> image.put(path, tearWrite(oldContent, image.get(path), random)));
            // A segment is prepared only after the batch that requested it is durable.
            image.keySet().retainAll(before.keySet());
            writeImage(image);

            log = fixture.openLog(UNSYNCED_IO);
            int keptCount = (int) log.getLastIndex() - durable.size();
            assertThat(keptCount).isBetween(0, batch.size());
            tornBatchCount += keptCount < batch.size() ? 1 : 0;
            durable.addAll(computeDigests(batch.subList(0, keptCount)));
            if (random.nextBoolean()) {
                List<LogEntry> syncedBatch = createEntries(term + 1000L, 1, 600);
                log.appendEntries(syncedBatch);
                durable.addAll(computeDigests(syncedBatch));
                log = fixture.openLog(UNSYNCED_IO);
            }
            assertThat(readDigests(log)).isEqualTo(durable);
        }
        assertThat(tornBatchCount).isGreaterThan(50);
    }

    /** Reverts or garbles some of the sectors that changed. A sector that also holds durable bytes is never garbled. */
    private static byte[] tearWrite(byte[] before, byte[] after, Random random) {
        byte[] torn = after.clone();
        byte[] paddedBefore = Arrays.copyOf(before, after.length);
        int firstChangedOffset = Arrays.mismatch(paddedBefore, after);
        for (int offset = 0; offset < torn.length; offset += SECTOR_BYTES) {
            int end = Math.min(offset + SECTOR_BYTES, torn.length);
            if (!Arrays.equals(paddedBefore, offset, end, after, offset, end) && random.nextInt(4) == 0) {
                System.arraycopy(paddedBefore, offset, torn, offset, end - offset);
                if (offset >= firstChangedOffset && random.nextInt(4) == 0) {
                    garbleBytes(torn, offset, end, random);
                }
            }
        }
        return random.nextBoolean() ? torn : Arrays.copyOf(torn, before.length);
    }

    @Test
    void detectsDamageToEveryByteOfSyncedRecord() throws IOException {
        SegmentedLog log = fixture.openLog();
        log.appendEntries(createEntries(1, 1, 16));
        log.appendEntries(createEntries(2, 1, 16));
        fixture.closeLog();
        Files.delete(fixture.getDirectory().resolve(BlockBackups.FILE_NAME));
        Path segment = fixture.listSegments().getFirst();
        for (int i = 0; i < LogRecord.getEncodedBytes(16); i++) {
            invertByte(segment, Segment.FIRST_RECORD_OFFSET + i);
            assertThatThrownBy(fixture::openLog).isInstanceOf(CorruptionException.class);
            invertByte(segment, Segment.FIRST_RECORD_OFFSET + i);
        }
        assertThat(fixture.openLog().getLastIndex()).isEqualTo(2);
    }

    @Test
    void detectsMissingSegment() throws IOException {
        fixture.openLog();
        fixture.fillSegments(4);
        fixture.closeLog();
        Files.delete(fixture.listSegments().get(1));
        assertThatThrownBy(fixture::openLog).isInstanceOf(CorruptionException.class);
    }

    @Test
    void detectsDamageWhileOpen() throws IOException {
        SegmentedLog log = fixture.openLog();
        log.appendEntries(createEntries(1, 3, 100));
        invertByte(fixture.listSegments().getFirst(), Segment.FIRST_RECORD_OFFSET + 200);
        assertThatThrownBy(() -> log.readEntries(1, 1000)).isInstanceOf(CorruptionException.class);
    }

    /** Damage before the last written segment must be reported, or be harmless. */
    @Test
    @Timeout(120)
    void neverReturnsWrongEntriesFromFuzzedFiles() throws IOException {
        SegmentedLog log = fixture.openLog(UNSYNCED_IO);
        List<LogEntry> entries = new ArrayList<>(fixture.fillSegments(2));
        log.truncateAfter(50);
        entries.subList(50, entries.size()).clear();
        entries.addAll(fixture.fillSegments(4));
        fixture.closeLog();
        List<EntryDigest> expected = computeDigests(entries);
        Map<Path, byte[]> original = readImage();
        List<Path> paths = List.copyOf(original.keySet());
        Random random = new Random(Long.getLong("shardgate.fuzzSeed", 1));
        int corruptionCount = 0;
        for (int round = 0; round < Integer.getInteger("shardgate.fuzzIterations", 1000); round++) {
            Map<Path, byte[]> image = new LinkedHashMap<>(original);
            int segmentPosition = random.nextInt(paths.size());
            image.compute(paths.get(segmentPosition), (_, content) -> damageContent(content, random));
            writeImage(image);
            try {
                List<EntryDigest> recovered = readDigests(fixture.openLog(UNSYNCED_IO));
                // Losing the whole end of the log is equivalent to an old disk, which the replication protocol handles.
                int expectedCount = segmentPosition >= paths.size() - 2 ? recovered.size() : expected.size();
                assertThat(recovered).isEqualTo(expected.subList(0, expectedCount));
                fixture.closeLog();
            } catch (CorruptionException e) {
                corruptionCount++;
            }
        }
        assertThat(corruptionCount).isPositive();
    }

    private static byte[] damageContent(byte[] original, Random random) {
        byte[] content = original.clone();
        int offset = random.nextInt(random.nextInt(10) == 0 ? Segment.HEADER_BYTES : content.length);
        int end = Math.min(content.length, offset + (1 << random.nextInt(15)));
        switch (random.nextInt(5)) {
            case 0 -> content = Arrays.copyOf(content, offset);
            case 1 -> Arrays.fill(content, offset, end, (byte) 0);
            case 2 -> Arrays.fill(content, offset, end, (byte) 0x7F);
            case 3 ->
                System.arraycopy(
                        original, random.nextInt(original.length - (end - offset) + 1), content, offset, end - offset);
            default -> garbleBytes(content, offset, end, random);
        }
        return content;
    }

    private static void garbleBytes(byte[] content, int fromOffset, int toOffset, Random random) {
        for (int i = fromOffset; i < toOffset; i++) {
            content[i] = (byte) random.nextInt();
        }
    }

    private Map<Path, byte[]> readImage() throws IOException {
        Map<Path, byte[]> image = new LinkedHashMap<>();
        for (Path path : fixture.listSegments()) {
            image.put(path, Files.readAllBytes(path));
        }
        return image;
    }

    private void writeImage(Map<Path, byte[]> image) throws IOException {
        for (Path path : fixture.listSegments()) {
            Files.delete(path);
        }
        for (Map.Entry<Path, byte[]> file : image.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }
    }
}
