package io.shardgate.server.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.backup.backend.ObjectStores;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.commands.transaction.TransactionRows;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.row.RowChange;
import io.shardgate.protocol.ClusterIds;
import io.shardgate.protocol.command.CommitDecision;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.storage.log.ShardWrite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive of overlapping trades between random shards, some of which span two points. */
class PointMergerTest {
    private static final int SHARD_COUNT = 4;
    private static final long CLUSTER_ID = ClusterIds.createClusterId(SHARD_COUNT, false, 1);
    private static final int TRADE_COUNT = 30;

    private record WriteId(int shardId, long sequence) {
        static WriteId fromPosition(FeedPosition position) {
            return new WriteId(position.shardId(), position.sequence());
        }
    }

    private final long[] sequences = new long[SHARD_COUNT];
    private final Map<WriteId, WriteId> homesByParticipant = new HashMap<>();
    private final long[] firstSequences = new long[SHARD_COUNT];
    private final long[] archivedSequences = new long[SHARD_COUNT];

    @TempDir
    private Path directory;

    private ClusterArchive archive;
    private int pointCount;
    private boolean expectsGaps;

    private final class PositionList implements HistoryReader.Listener {
        final List<FeedPosition> positions = new ArrayList<>();
        int failingIndex = -1;

        @Override
        public void handleEntry(
                FeedPosition position, ArchivedWrite entry, WriteTime time, @Nullable DecodedWrite write)
                throws IOException {
            if (positions.size() == failingIndex) {
                failingIndex = -1;
                throw new IOException("the archive is unavailable");
            }
            positions.add(position);
        }

        @Override
        public void handleGap(PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost) {
            assertThat(expectsGaps).as("a gap of shardId=" + shardId).isTrue();
        }
    }

    private void createArchive() throws IOException {
        archive = ClusterArchive.createArchive(new ObjectStores(), "file://" + directory, CLUSTER_ID);
        writePoint();
    }

    /** With {@code hasOutages}, most points lack the last writes of some shards. */
    private void writeArchive(long seed, boolean hasOutages) throws IOException {
        createArchive();
        Random random = new Random(seed);
        List<WriteId> unresolvedHomes = new ArrayList<>();
        for (int stepCount = 1; homesByParticipant.size() < TRADE_COUNT; stepCount++) {
            int shardId = random.nextInt(SHARD_COUNT);
            if (unresolvedHomes.isEmpty() || random.nextBoolean()) {
                unresolvedHomes.add(logHome(shardId));
            } else {
                logParticipant(shardId, unresolvedHomes.remove(random.nextInt(unresolvedHomes.size())));
            }
            if (stepCount % 25 == 0) {
                writePoint();
            } else if (hasOutages && stepCount % 4 == 0) {
                random.ints(3, 0, SHARD_COUNT).forEach(cutId -> archivedSequences[cutId] = sequences[cutId]);
                writePoint(PointName.Kind.INCONSISTENT);
            }
        }
        writePoint();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, true", "3, true", "4, true"})
    void participantFollowsItsHomeAndEachShardIsInOrder(long seed, boolean hasOutages) throws IOException {
        writeArchive(seed, hasOutages);
        List<WriteId> writes = readAll().stream().map(WriteId::fromPosition).toList();

        homesByParticipant.forEach((participant, home) -> assertThat(writes).containsSubsequence(home, participant));
        for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
            int selectedId = shardId;
            assertThat(writes.stream()
                            .filter(write -> write.shardId() == selectedId)
                            .map(WriteId::sequence))
                    .isSorted()
                    .doesNotHaveDuplicates()
                    .hasSize((int) sequences[shardId]);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, true", "3, true", "4, true"})
    void readerThatResumesOrFailsAnywhereHasTheSameLines(long seed, boolean hasOutages) throws IOException {
        writeArchive(seed, hasOutages);
        assertSameLinesAfterEachInterruption();
    }

    /** Shards 0 and 1 wait for shard 2, whose own turn then releases them. */
    @Test
    void repeatedReadOfAPointGivesAWaitingShardNoSecondTurn() throws IOException {
        createArchive();
        WriteId earlierHome = logHome(2);
        writePoint();
        logParticipant(1, earlierHome);
        logParticipant(0, logHome(1));
        logParticipant(2, logHome(1));
        logHome(3);
        System.arraycopy(sequences, 0, archivedSequences, 0, SHARD_COUNT);
        writePoint(PointName.Kind.INCONSISTENT);
        writePoint();

        assertSameLinesAfterEachInterruption();
    }

    private void assertSameLinesAfterEachInterruption() throws IOException {
        List<FeedPosition> positions = readAll();
        for (int index = 0; index < positions.size(); index++) {
            assertThat(resumeAfter(positions.get(index))).isEqualTo(positions.subList(index + 1, positions.size()));

            PositionList retried = new PositionList();
            retried.failingIndex = index;
            HistoryReader reader = startReader(retried);
            assertThatThrownBy(reader::readNewPoints).hasMessageContaining("unavailable");
            reader.readNewPoints();
            assertThat(retried.positions).isEqualTo(positions);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void readerThatResumesAfterAReusedPointNumberKeepsTheOrderOfAllOthers(long seed) throws IOException {
        writeArchive(seed, true);
        PointName reused = archive.listPoints().get(4);
        archive.writePoint(
                new PointName(reused.number(), reused.timeMillis() + 1, reused.kind()), archive.readPoint(reused));
        List<FeedPosition> positions = readAll();

        for (int index = 0; index < positions.size(); index++) {
            List<FeedPosition> resumedPositions = resumeAfter(positions.get(index));
            assertThat(resumedPositions).containsAll(positions.subList(index + 1, positions.size()));
            assertThat(positions.stream().filter(resumedPositions::contains)).isEqualTo(resumedPositions);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ":m"})
    void positionOfAnEarlierReleaseRepeatsOnlyOtherShardsOfItsPoint(String suffix) throws IOException {
        writeArchive(1, false);
        List<FeedPosition> positions = readAll();

        for (FeedPosition position : positions) {
            String text = position.formatText().replaceFirst(":\\w+$", suffix);
            assertThat(resumeAfter(FeedPosition.parsePosition(text).orElseThrow()))
                    .isEqualTo(positions.stream()
                            .filter(other -> other.pointNumber() >= position.pointNumber())
                            .filter(other ->
                                    other.shardId() != position.shardId() || other.sequence() > position.sequence())
                            .toList());
        }
    }

    /** Without the first write of shard 0, its chain has a gap. With it, shard 0 waits for shard 1, or lets it go first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void segmentThatFillsAGapMakesAResumedReaderSkipNothing(boolean isHomeArchived) throws IOException {
        createArchive();
        WriteId home = logHome(1);
        logParticipant(0, home);
        logHome(0);
        logHome(2);
        archivedSequences[0] = sequences[0];
        archivedSequences[1] = isHomeArchived ? sequences[1] : 0;
        archivedSequences[2] = sequences[2];
        firstSequences[0] = 1;
        writePoint(PointName.Kind.INCONSISTENT);
        writePoint();

        assertNoOmissionAfterChange(new SegmentName(0, 0, 1), true);
    }

    /** The first reader delivers the home early because of a participant, which the resumed one lacks, and conversely. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changedOrderMakesAResumedReaderSkipNothing(boolean isSegmentLate) throws IOException {
        createArchive();
        logParticipant(0, logHome(2));
        logHome(0);
        logHome(1);
        firstSequences[0] = 1;
        writePoint();

        assertNoOmissionAfterChange(new SegmentName(0, 0, 1), isSegmentLate);
    }

    /** The segment is either added or deleted between the first read and the resumptions. */
    private void assertNoOmissionAfterChange(SegmentName segment, boolean isSegmentLate) throws IOException {
        Path path = directory.resolve(Long.toHexString(CLUSTER_ID)).resolve(segment.formatPath());
        Path hiddenPath = directory.resolve("hidden");
        expectsGaps = true;
        if (isSegmentLate) {
            Files.move(path, hiddenPath);
        }
        List<FeedPosition> positions = readAll();
        Files.move(isSegmentLate ? hiddenPath : path, isSegmentLate ? path : hiddenPath);

        for (int index = 0; index < positions.size(); index++) {
            List<WriteId> resumedWrites = resumeAfter(positions.get(index)).stream()
                    .map(WriteId::fromPosition)
                    .toList();
            assertThat(positions.subList(index + 1, positions.size()))
                    .map(WriteId::fromPosition)
                    .filteredOn(write -> !write.equals(new WriteId(segment.shardId(), segment.lastSequence())))
                    .isSubsetOf(resumedWrites);
        }
    }

    @Test
    void latePointWithTheSameNumberMakesAResumedReaderSkipNothing() throws IOException {
        writeArchive(1, false);
        List<FeedPosition> positions = readAll();
        RestorePoint point = archive.readPoint(new PointName(3, 3, PointName.Kind.CONSISTENT));
        archive.writePoint(new PointName(3, 2, PointName.Kind.CONSISTENT), point);

        for (int index = 0; index < positions.size(); index++) {
            List<WriteId> resumedWrites = resumeAfter(positions.get(index)).stream()
                    .map(WriteId::fromPosition)
                    .toList();
            assertThat(positions.subList(index + 1, positions.size()))
                    .map(WriteId::fromPosition)
                    .isSubsetOf(resumedWrites);
        }
    }

    @Test
    void resumedReaderFailsIfThePointOfItsPositionExpires() throws IOException {
        writeArchive(1, false);
        HistoryReader reader = requireNonNull(HistoryReader.resumeAfterWrite(
                archive, archive.listPoints(), readAll().getFirst(), null, new PositionList()));
        archive.recordExpiration(3);
        archive.deletePointsBefore(3);

        assertThatThrownBy(reader::readNewPoints).hasMessageContaining("have expired");
    }

    @Test
    void positionThatThePointLacksIsRefused() throws IOException {
        writeArchive(1, false);
        assertThatThrownBy(() -> resumeAfter(new FeedPosition(2, 2, 0, 1_000, 0)))
                .hasMessageContaining("no write at position=2-2:0:1000:");
    }

    private List<FeedPosition> readAll() throws IOException {
        PositionList list = new PositionList();
        startReader(list).readNewPoints();
        return list.positions;
    }

    private HistoryReader startReader(PositionList list) throws IOException {
        List<PointName> names = archive.listPoints();
        return HistoryReader.startAfterPoint(archive, names, names.getFirst(), null, list);
    }

    private List<FeedPosition> resumeAfter(FeedPosition position) throws IOException {
        PositionList list = new PositionList();
        FeedPosition parsed = FeedPosition.parsePosition(position.formatText()).orElseThrow();
        requireNonNull(HistoryReader.resumeAfterWrite(archive, archive.listPoints(), parsed, null, list))
                .readNewPoints();
        return list.positions;
    }

    private WriteId logHome(int shardId) throws IOException {
        byte[] attemptId = encodeAttemptId(new WriteId(shardId, sequences[shardId] + 1));
        byte[] decision = new CommitDecision(findKey(shardId), List.of(new CommitDecision.Participant(findKey(0), 1)))
                .encodeValue();
        return logWrite(
                shardId, new RowChange(RowChange.Kind.PUT, TransactionRows.createDecisionKey(0, attemptId), decision));
    }

    private void logParticipant(int shardId, WriteId home) throws IOException {
        byte[] intentKey = TransactionRows.createIntentKey(0, encodeAttemptId(home));
        homesByParticipant.put(
                logWrite(shardId, new RowChange(RowChange.Kind.DELETE, intentKey, findKey(home.shardId()))), home);
    }

    private WriteId logWrite(int shardId, RowChange change) throws IOException {
        long sequence = ++sequences[shardId];
        byte[] payload = new ShardWrite(shardId, sequence, List.of(change)).encodePayload();
        archive.writeSegment(
                new SegmentName(shardId, sequence - 1, sequence), List.of(new ArchivedWrite(sequence, 0, payload)));
        return new WriteId(shardId, sequence);
    }

    private void writePoint() throws IOException {
        System.arraycopy(sequences, 0, archivedSequences, 0, SHARD_COUNT);
        writePoint(PointName.Kind.CONSISTENT);
    }

    private void writePoint(PointName.Kind kind) throws IOException {
        List<ShardChain> chains = IntStream.range(0, SHARD_COUNT)
                .mapToObj(shardId -> new ShardChain(
                        shardId, firstSequences[shardId], archivedSequences[shardId], List.of(), null, 0))
                .toList();
        pointCount++;
        archive.writePoint(
                new PointName(pointCount, pointCount, kind),
                new RestorePoint(1, FormatLevels.MIN_RUNNING, List.of(), chains, List.of(), 0));
    }

    private static byte[] encodeAttemptId(WriteId home) {
        return home.toString().getBytes(UTF_8);
    }

    private static byte[] findKey(int shardId) {
        PoolTable pools = PoolTable.createInitial(CLUSTER_ID, SHARD_COUNT);
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> ("p" + index).getBytes(UTF_8))
                .filter(key -> pools.computeShardId(key) == shardId)
                .findFirst()
                .orElseThrow();
    }
}
