package io.shardgate.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.backend.ObjectStores;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.RetentionRule;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.message.BackupMessage.StoreDifference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The loss of one object neither adds a suspect point nor hides one. */
class SuspectPointsTest {
    private static final List<ShardChain> CHAINS = List.of(new ShardChain(0, 0, 0, List.of(), null, 0));
    private static final RetentionRule RULE = new RetentionRule(1, 1_000, 1_000);
    private static final long ORIGINAL_ID = 1;
    private static final long COPY_ID = 2;

    private final List<PointName> names = new ArrayList<>();

    @TempDir
    private Path directory;

    private ClusterArchive archive;

    @BeforeEach
    void createArchive() throws IOException {
        archive = ClusterArchive.createArchive(new ObjectStores(), "file://" + directory, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossOfTheNewestPointLeavesEarlierOnesRestorable(boolean isDeleted) throws IOException {
        addPoints(ORIGINAL_ID, 3);
        damagePoint(names.getLast(), isDeleted);

        assertThat(listReasons(names.getFirst())).isEmpty();
        assertThat(listGaps(names.getFirst(), names.getFirst().getTime().plusMillis(1)))
                .isEmpty();
    }

    @Test
    void deletedNewestPointIsNotReplacedByItsPredecessor() throws IOException {
        addPoints(ORIGINAL_ID, 2);
        damagePoint(names.getLast(), true);

        assertThat(listGaps(names.getFirst(), Instant.MAX))
                .singleElement()
                .asString()
                .contains("newest points");
        assertThat(listGaps(names.getFirst(), names.getFirst().getTime())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void differenceThatOnlyTheLostPointListsStillCounts(boolean isDeleted) throws IOException {
        addPoints(ORIGINAL_ID, 1);
        addRecordedPoint(ORIGINAL_ID, List.of(new StoreDifference(0, 0, 7)));
        damagePoint(names.getLast(), isDeleted);

        assertThat(listReasons(names.getFirst())).singleElement().asString().contains("wrong rows");
    }

    @Test
    void everyPointIsSuspectOnlyIfTheNewestAndItsRecordAreBothDamaged() throws IOException {
        addPoints(ORIGINAL_ID, 2);
        Files.write(directory.resolve("1/last-point"), new byte[1]);
        assertThat(listReasons(names.getFirst())).isEmpty();

        damagePoint(names.getLast(), false);
        assertThat(listReasons(names.getFirst())).singleElement().asString().contains("cannot tell");
    }

    @Test
    void damagedPointOfRelease030HidesNoDifference() throws IOException {
        addPoint(ORIGINAL_ID, null, List.of());
        addPoint(ORIGINAL_ID, null, List.of());
        damagePoint(names.getLast(), false);

        assertThat(listReasons(names.getFirst())).isEmpty();
    }

    @Test
    void conflictOutlastsTheDeletionOfAnyOneObject() throws IOException {
        addPoints(ORIGINAL_ID, 1);
        addPoints(COPY_ID, 1);
        WriterConflicts.resolveConflicts(archive, names.getLast(), SuspectPointsTest::isOfCopy);

        assertThat(DurableFiles.listDirectory(directory.resolve("1/conflicts")))
                .isNotEmpty()
                .allSatisfy(path -> {
                    byte[] content = Files.readAllBytes(path);
                    Files.delete(path);
                    assertThat(listReasons(names.getLast())).hasSize(1);
                    Files.write(path, content);
                });
    }

    @Test
    void pointsOfTheOriginalBetweenThoseOfTwoCopiesAreNotSuspect() throws IOException {
        addPoints(ORIGINAL_ID, 1);
        addPoints(COPY_ID, 4);
        WriterConflicts.resolveConflicts(archive, names.getLast(), SuspectPointsTest::isOfCopy);
        addPoints(ORIGINAL_ID, 1);
        addPoints(COPY_ID, 2);
        WriterConflicts.recordConflict(archive, names.getLast(), SuspectPointsTest::isOfCopy);
        WriterConflicts.resolveConflicts(archive, names.getLast(), SuspectPointsTest::isOfCopy);

        for (PointName name : names) {
            assertThat(listReasons(name)).as(name.formatName()).hasSize(isOfCopy(archive.readPoint(name)) ? 1 : 0);
        }
    }

    private static boolean isOfCopy(RestorePoint point) {
        return point.backupId() == COPY_ID;
    }

    private List<String> listReasons(PointName name) throws IOException {
        return SuspectPoints.listReasons(archive, name, CHAINS);
    }

    private List<String> listGaps(PointName name, Instant time) throws IOException {
        return MissingPoints.listGapsAfter(archive, archive.listPoints(), name, time);
    }

    private void damagePoint(PointName name, boolean isDeleted) throws IOException {
        Path path = directory.resolve("1/points").resolve(name.formatName());
        if (isDeleted) {
            Files.delete(path);
        } else {
            Files.write(path, new byte[1]);
        }
    }

    private void addPoints(long backupId, int pointCount) throws IOException {
        for (int index = 0; index < pointCount; index++) {
            addRecordedPoint(backupId, List.of());
        }
    }

    private void addRecordedPoint(long backupId, List<StoreDifference> differences) throws IOException {
        addPoint(backupId, RULE, differences);
        archive.recordLastPoint(names.getLast(), differences);
    }

    private void addPoint(long backupId, @Nullable RetentionRule rule, List<StoreDifference> differences)
            throws IOException {
        names.add(new PointName(names.size() + 1, (names.size() + 1) * 1_000L, PointName.Kind.CONSISTENT));
        archive.writePoint(
                names.getLast(),
                new RestorePoint(
                        backupId,
                        FormatLevels.MIN_RUNNING,
                        List.of(),
                        CHAINS,
                        List.of(),
                        0,
                        rule,
                        differences,
                        List.of()));
    }
}
