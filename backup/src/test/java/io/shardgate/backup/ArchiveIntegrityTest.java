package io.shardgate.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.shardgate.backup.backend.ObjectStores;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.CheckpointIndex;
import io.shardgate.backup.format.CheckpointName;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.DamagedArchiveException;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ArchivedCheckpoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.backup.store.ObjectStore;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.topology.BackupSettings;
import io.shardgate.protocol.ShardIds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive that is unmounted, full or damaged. A symbolic link models the mount. */
class ArchiveIntegrityTest {
    private static final BackupSettings SETTINGS = new BackupSettings(1, 1, 1, "", 1_000, 1_000, 0, 0, List.of());

    @TempDir
    private Path directory;

    private Path link;
    private Path fileSystem;
    private Path mountPoint;
    private ClusterArchive archive;
    private long pointNumber;

    /** Refuses each write until an object has been deleted. */
    private final class FullStore implements ObjectStore {
        private boolean hasSpace;

        @Override
        public void putObject(String name, byte[] content) throws IOException {
            if (!hasSpace) {
                throw new IOException("No space left on device");
            }
            archive.store().putObject(name, content);
        }

        @Override
        public byte @Nullable [] findObject(String name) throws IOException {
            return archive.store().findObject(name);
        }

        @Override
        public List<String> listObjects(String prefix, String afterName, String beforeName) throws IOException {
            return archive.store().listObjects(prefix, afterName, beforeName);
        }

        @Override
        public void deleteObject(String name) throws IOException {
            hasSpace = true;
            archive.store().deleteObject(name);
        }
    }

    @BeforeEach
    void createArchive() throws IOException {
        link = directory.resolve("archive");
        fileSystem = Files.createDirectory(directory.resolve("file-system"));
        mountPoint = Files.createDirectory(directory.resolve("mount-point"));
        setLinkTarget(fileSystem);
        archive = ClusterArchive.createArchive(new ObjectStores(), "file://" + link, 1);
    }

    @Test
    void openArchiveWritesNothingToAnEmptyMountPoint() throws IOException {
        writeSegment(0, 0, 1);
        setLinkTarget(mountPoint);
        assertThatIOException().isThrownBy(() -> writeSegment(0, 1, 2));
        assertThat(mountPoint).isEmptyDirectory();
        setLinkTarget(fileSystem);
        writeSegment(0, 1, 2);
        assertThat(archive.listSegments(0, 0)).hasSize(2);
    }

    @Test
    void objectsOfAnUnmountedArchiveAreNeitherAbsentNorDamaged() throws IOException {
        SegmentName segment = writeSegment(0, 0, 1);
        setLinkTarget(mountPoint);
        assertThatIOException().isThrownBy(() -> archive.listSegments(0, 0));
        assertThatIOException().isThrownBy(archive::listPoints);
        assertThatIOException()
                .isThrownBy(() -> archive.readSegment(segment))
                .isNotInstanceOf(DamagedArchiveException.class);
    }

    @Test
    void verifierFailsIfTheArchiveIsUnmountedDuringTheCheck() throws IOException {
        writePoint(writeChain(0, 0));
        assertThatIOException()
                .isThrownBy(() -> ArchiveVerifier.verifyArchive(archive, _ -> setLinkTarget(mountPoint)))
                .withMessageContaining("lacks object=clusters/1");
    }

    @Test
    void verifierAcceptsPointsThatExpireDuringTheCheck() throws IOException {
        for (int index = 0; index < 4; index++) {
            writeSegment(0, index, index + 1);
            writePoint(writeChain(index, index + 1));
        }
        ArchiveVerifier.Result result = ArchiveVerifier.verifyArchive(archive, objectCount -> {
            try {
                if (objectCount == 5) {
                    assertThat(Retention.deleteExpiredObjects(archive, SETTINGS))
                            .hasSize(2);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        assertThat(result.problems()).isEmpty();
    }

    @Test
    void verifierChecksBothChildrenOfASplit() throws IOException {
        List<Integer> childIds = ShardIds.listChildIds(0);
        ShardChain parent = writeChain(0, 2);
        writeSegment(0, 0, 2);
        List<SegmentName> segments = List.of(writeSegment(childIds.get(0), 3, 4), writeSegment(childIds.get(1), 3, 9));
        writePoint(segments.stream()
                .map(segment -> new ShardChain(
                        segment.shardId(),
                        0,
                        segment.lastSequence(),
                        List.of(SequenceRange.createSplitRange(2)),
                        parent.passToDescendant(segment.shardId()).checkpoint(),
                        0))
                .toArray(ShardChain[]::new));
        assertThat(ArchiveVerifier.verifyArchive(archive, _ -> {}).objectCount())
                .as("a point, an index and three segments")
                .isEqualTo(5);
        deleteSegment(segments.getFirst());
        assertThat(listProblems())
                .singleElement()
                .asString()
                .contains(segments.getFirst().formatPath());
    }

    @Test
    void verifierChecksEachHistoryOfACheckpoint() throws IOException {
        ShardChain former = writeChain(0, 4);
        writeSegment(0, 0, 2);
        SegmentName undone = writeSegment(0, 2, 4);
        writeSegment(0, 100, 101);
        writePoint(former);
        writePoint(
                new ShardChain(0, 0, 101, List.of(SequenceRange.createRestartRange(2, 100)), former.checkpoint(), 0));
        deleteSegment(undone);
        assertThat(listProblems()).singleElement().asString().contains(undone.formatPath());
    }

    @Test
    void verifierNamesEachMissingSegmentBetweenAndWithinChains() throws IOException {
        for (int index = 0; index < 6; index++) {
            writeSegment(0, index, index + 1);
        }
        writePoint(writeChain(0, 1));
        writePoint(writeChain(2, 6));
        List<SegmentName> deleted =
                List.of(new SegmentName(0, 1, 2), new SegmentName(0, 3, 4), new SegmentName(0, 5, 6));
        for (SegmentName segment : deleted) {
            deleteSegment(segment);
        }
        assertThat(listProblems())
                .containsExactlyInAnyOrderElementsOf(deleted.stream()
                        .map(segment -> "the archive lacks object=1/" + segment.formatPath())
                        .toList());
    }

    @Test
    void verifierReadsIncompletePointsAndTheirSegments() throws IOException {
        SegmentName segment = writeSegment(0, 0, 1);
        writePoint(PointName.Kind.INCOMPLETE, new ShardChain(0, 0, 0, List.of(), null, 0));
        writePoint(PointName.Kind.INCOMPLETE, new ShardChain(0, 0, 1, List.of(), null, 0));
        writePoint(writeChain(1, 1));
        String pointPath = "points/" + archive.listPoints().getFirst().formatName();
        Files.write(fileSystem.resolve("1").resolve(pointPath), new byte[1]);
        deleteSegment(segment);
        assertThat(listProblems())
                .satisfiesExactly(
                        problem -> assertThat(problem).contains(pointPath),
                        problem -> assertThat(problem).contains(segment.formatPath()));
    }

    @Test
    void verifierSaysThatItHasStoppedAtItsLimit() throws IOException {
        for (int index = 0; index < 110; index++) {
            Files.write(
                    Files.createDirectories(fileSystem.resolve("1/points"))
                            .resolve(new PointName(index + 1, 1, PointName.Kind.CONSISTENT).formatName()),
                    new byte[1]);
        }
        assertThat(listProblems()).hasSize(101).last().asString().contains("stopped after 100 problems");
    }

    @Test
    void fullArchiveOpensAndExpires() throws IOException {
        for (int index = 0; index < 4; index++) {
            writePoint(writeChain(1, 1));
        }
        ClusterArchive full = ClusterArchive.createArchive(_ -> new FullStore(), "full", 1);
        assertThat(Retention.deleteExpiredObjects(full, SETTINGS)).hasSize(2);
        assertThat(archive.listPoints()).hasSize(2);
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void nextPassRecordsAnExpirationThatCouldNotBeWritten() throws IOException {
        for (int index = 0; index < 4; index++) {
            writePoint(writeChain(1, 1));
        }
        archive.deletePointsBefore(3);

        assertThat(Retention.deleteExpiredObjects(archive, SETTINGS)).hasSize(2);
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void objectsOfASplitThatAForcedRecoveryHasUndoneExpire() throws IOException {
        int childId = ShardIds.getChildId(0, 1);
        int grandchildId = ShardIds.getChildId(childId, 0);
        writeSegment(childId, 3, 4);
        writeSegment(grandchildId, 5, 6);
        SegmentName ofRepeatedSplit = writeSegment(childId, 101, 102);
        ShardChain recovered = new ShardChain(
                0,
                100,
                100,
                List.of(new SequenceRange(2, 2, 99)),
                writeChain(100, 100).checkpoint(),
                0);
        for (int index = 0; index < 4; index++) {
            writePoint(recovered);
        }

        assertThat(Retention.deleteExpiredObjects(archive, SETTINGS)).hasSize(2);

        assertThat(archive.listSegments(childId, 0)).containsExactly(ofRepeatedSplit);
        assertThat(archive.listSegments(grandchildId, 0)).isEmpty();
    }

    private void setLinkTarget(Path target) {
        try {
            Files.deleteIfExists(link);
            Files.createSymbolicLink(link, target);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<String> listProblems() throws IOException {
        return ArchiveVerifier.verifyArchive(archive, _ -> {}).problems();
    }

    private void deleteSegment(SegmentName name) throws IOException {
        Files.delete(fileSystem.resolve("1").resolve(name.formatPath()));
    }

    private SegmentName writeSegment(int shardId, long previousSequence, long lastSequence) throws IOException {
        SegmentName name = new SegmentName(shardId, previousSequence, lastSequence);
        archive.writeSegment(
                name,
                LongStream.rangeClosed(previousSequence + 1, lastSequence)
                        .mapToObj(sequence -> new ArchivedWrite(sequence, 0, new byte[10]))
                        .toList());
        return name;
    }

    private ShardChain writeChain(long firstSequence, long sequence) throws IOException {
        archive.writeIndex(new CheckpointName(0, firstSequence, 1), new CheckpointIndex(List.of()));
        return new ShardChain(0, firstSequence, sequence, List.of(), new ArchivedCheckpoint(1, 0, 0), 0);
    }

    private void writePoint(ShardChain... chains) throws IOException {
        writePoint(PointName.Kind.CONSISTENT, chains);
    }

    private void writePoint(PointName.Kind kind, ShardChain... chains) throws IOException {
        pointNumber++;
        archive.writePoint(
                new PointName(pointNumber, pointNumber * 1_000, kind),
                new RestorePoint(
                        1,
                        FormatLevels.MIN_RUNNING,
                        List.of(),
                        List.of(chains),
                        List.of(),
                        0,
                        RestorePoint.RetentionRule.fromSettings(SETTINGS),
                        List.of(),
                        List.of()));
    }
}
