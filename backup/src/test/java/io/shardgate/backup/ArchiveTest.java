package io.shardgate.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.backend.ObjectStores;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.CheckpointIndex;
import io.shardgate.backup.format.CheckpointName;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ArchivedCheckpoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.topology.BackupSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveTest {
    private static final BackupSettings SETTINGS = new BackupSettings(1, 1, 1, "", 1_000, 60_000, 0, 0, List.of());

    @TempDir
    private Path directory;

    private ClusterArchive archive;
    private long pointNumber;
    private long regressionNumber;

    @BeforeEach
    void createArchive() throws IOException {
        archive = ClusterArchive.createArchive(new ObjectStores(), "file://" + directory, 1);
    }

    @Test
    void eachHistoryReadsOnlyItsOwnWritesFromOverlappingSegments() throws IOException {
        writeSegment(0, 3);
        writeSegment(2, 6);
        writeSegment(6, 7);
        writeSegment(100, 102);
        assertThat(readSequences(writeChain(1, 7))).containsExactly(2L, 3L, 4L, 5L, 6L, 7L);
        assertThat(readSequences(writeChain(1, 102, SequenceRange.createRestartRange(4, 100))))
                .containsExactly(2L, 3L, 4L, 101L, 102L);
    }

    @Test
    void verifierNamesEachMissingTruncatedAlteredOrReplacedObject() throws IOException {
        writeSegment(0, 2);
        writeSegment(2, 4);
        writeSegment(4, 6);
        writePoint(1_000, writeChain(0, 6));
        assertThat(listProblems()).isEmpty();
        List<Path> paths = listShardObjects();
        assertThat(paths).hasSize(5);
        for (Path path : paths) {
            byte[] content = Files.readAllBytes(path);
            byte[] altered = content.clone();
            altered[content.length / 2] ^= 1;
            byte[] other = Files.readAllBytes(paths.get((paths.indexOf(path) + 1) % paths.size()));
            for (byte[] damaged : List.of(altered, other, Arrays.copyOf(content, content.length - 1), new byte[0])) {
                Files.write(path, damaged);
                assertThat(listProblems())
                        .singleElement()
                        .asString()
                        .contains(directory.relativize(path).toString());
            }
            Files.delete(path);
            assertThat(listProblems())
                    .singleElement()
                    .asString()
                    .contains(directory.relativize(path).toString());
            Files.write(path, content);
        }
    }

    @Test
    void retentionKeepsExactlyWhatTheRemainingPointsNeed() throws IOException {
        for (int index = 0; index < 8; index++) {
            writeSegment(index, index + 1);
            writePoint(20_000L * (index + 1), writeChain(index / 3 * 3L, index + 1));
        }
        assertThat(Retention.deleteExpiredObjects(archive, SETTINGS))
                .extracting(PointName::number)
                .containsExactly(5L, 6L, 7L, 8L);
        assertThat(listProblems()).isEmpty();
        assertThat(listShardObjects())
                .as("two checkpoints of two objects, and five segments")
                .hasSize(9);
    }

    @Test
    void feedAnnouncesUnarchivedAndUndoneWrites() throws IOException {
        writeSegment(0, 2);
        writeSegment(5, 7);
        writeSegment(100, 101);
        for (ShardChain chain : List.of(
                writeChain(0, 0),
                writeChain(1, 2),
                writeChain(5, 7),
                writeChain(100, 101, SequenceRange.createRestartRange(6, 100)))) {
            writePoint(1_000, chain);
        }
        List<String> events = new ArrayList<>();
        WriteFeed feed =
                new WriteFeed(archive, archive.readPoint(archive.listPoints().getFirst()), new WriteFeed.Listener() {
                    @Override
                    public void handleWrite(PointName point, ShardChain chain, ArchivedWrite write) {
                        events.add(Long.toString(write.sequence()));
                    }

                    @Override
                    public void handleGap(
                            PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost) {
                        events.add((isLost ? "lost " : "gap ") + (previousSequence + 1) + ".." + lastSequence);
                    }
                });
        for (PointName name : archive.listPoints()) {
            feed.readChain(name, archive.readPoint(name).shards().getFirst());
        }
        assertThat(events).containsExactly("1", "2", "gap 3..5", "6", "7", "lost 7..7", "101");
    }

    @Test
    void clockStepExpiresNothing() throws IOException {
        writePoint(1_000, writeChain(1, 1));
        writePoint(2_000, writeChain(2, 2));
        writePoint(1_000_000_000, writeChain(3, 3));
        assertThat(Retention.deleteExpiredObjects(archive, SETTINGS)).hasSize(3);
    }

    @Test
    void retentionKeepsTheEarlierCheckpointOfAChainAfterARollback() throws IOException {
        for (int index = 1; index <= 6; index++) {
            writePoint(20_000L * index, writeChain(10, 10));
        }
        regressionNumber = 7;
        writePoint(140_000, writeChain(4, 4));
        assertThat(Retention.deleteExpiredObjects(archive, SETTINGS)).hasSize(4);
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void verifierNamesTheNeighborsOfMissingPoints() throws IOException {
        writePoint(1_000, writeChain(1, 1));
        pointNumber++;
        writePoint(3_000, writeChain(1, 1));

        assertThat(listProblems()).singleElement().asString().contains("1-1000.consistent", "3-3000.consistent");
    }

    @Test
    void verifierDistinguishesDeletedOldestPointsFromExpiredOnes() throws IOException {
        for (int index = 1; index <= 8; index++) {
            writePoint(20_000L * index, writeChain(1, 1));
        }
        deleteOldestPoint();
        assertThat(listProblems()).singleElement().asString().contains("number=1 ", "2-40000.consistent");

        assertThat(Retention.deleteExpiredObjects(archive, SETTINGS)).hasSize(4);
        assertThat(listProblems()).isEmpty();

        deleteOldestPoint();
        assertThat(listProblems()).singleElement().asString().contains("number=5 ", "6-120000.consistent");
    }

    private void deleteOldestPoint() throws IOException {
        Files.delete(directory
                .resolve("1/points")
                .resolve(archive.listPoints().getFirst().formatName()));
    }

    private List<String> listProblems() throws IOException {
        return ArchiveVerifier.verifyArchive(archive, _ -> {}).problems();
    }

    private List<Path> listShardObjects() throws IOException {
        try (Stream<Path> paths = Files.walk(directory.resolve("1/shards"))) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }

    private List<Long> readSequences(ShardChain chain) throws IOException {
        ChainReader reader = new ChainReader(archive, chain);
        List<Long> sequences = new ArrayList<>();
        for (ChainReader.SegmentSlice slice : reader.listSlices(chain.firstSequence())) {
            reader.readSlice(slice).forEach(write -> sequences.add(write.sequence()));
        }
        return sequences;
    }

    private void writeSegment(long previousSequence, long lastSequence) throws IOException {
        archive.writeSegment(
                new SegmentName(0, previousSequence, lastSequence),
                LongStream.rangeClosed(previousSequence + 1, lastSequence)
                        .mapToObj(sequence -> new ArchivedWrite(sequence, 0, new byte[10]))
                        .toList());
    }

    private ShardChain writeChain(long firstSequence, long sequence, SequenceRange... lostRanges) throws IOException {
        CheckpointName name = new CheckpointName(0, firstSequence, 1);
        archive.writePart(name, 0, List.of(RowChange.createChange(new byte[] {'H'}, new byte[10])));
        archive.writeIndex(name, new CheckpointIndex(List.of(new byte[] {'H'})));
        return new ShardChain(0, firstSequence, sequence, List.of(lostRanges), new ArchivedCheckpoint(1, 11, 0), 0);
    }

    private void writePoint(long timeMillis, ShardChain chain) throws IOException {
        archive.writePoint(
                new PointName(++pointNumber, timeMillis, PointName.Kind.CONSISTENT),
                new RestorePoint(1, FormatLevels.MIN_RUNNING, List.of(), List.of(chain), List.of(), regressionNumber));
    }
}
