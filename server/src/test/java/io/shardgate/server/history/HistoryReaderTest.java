package io.shardgate.server.history;

import static io.shardgate.storage.log.ShardWrite.NO_TIME;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.DamagedArchiveException;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.commands.CommandEngine;
import io.shardgate.commands.WriteResult;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.CommitDecision;
import io.shardgate.protocol.command.DataCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryReaderTest implements HistoryReader.Listener {
    private final List<DecodedWrite> writes = new ArrayList<>();
    private final List<FeedPosition> positions = new ArrayList<>();
    private final List<String> gaps = new ArrayList<>();

    @TempDir
    private Path directory;

    private ArchivedShard shard;
    private HistoryReader reader;
    private boolean expectsGaps;

    @BeforeEach
    void startReader() throws IOException {
        shard = new ArchivedShard(directory.resolve("archive"));
        PointName baseName = shard.writePoint(10_000);
        reader = HistoryReader.startAfterPoint(shard.archive, List.of(baseName), baseName, null, this);
    }

    @Test
    void writeWithoutATimeMayBeSinceAnyTimeBeforeItsPoint() throws IOException {
        shard.runWrite(NO_TIME, "SET {ann} sword");
        shard.runWrite(15_000, "SET {ann} axe");
        shard.writePoint(20_000);
        reader.readNewPoints();

        assertThat(writes).extracting(write -> write.time().mayBeSince(15_000)).containsExactly(true, true);
        assertThat(writes).extracting(write -> write.time().mayBeSince(19_999)).containsExactly(true, false);
        assertThat(writes).extracting(write -> write.time().mayBeSince(20_000)).containsExactly(false, false);
    }

    @Test
    void erasureHasOnlyItsOwnRequestId() throws IOException {
        shard.runWrite(11_000, "SET {ann} sword");
        shard.runWrite(12_000, "ERASETAG ann");
        shard.writePoint(20_000);
        reader.readNewPoints();

        assertThat(writes.getLast().requestIds()).containsExactly("order-2".getBytes(UTF_8));
    }

    @Test
    void homeThatChangesNoKeyHasTheRequestId() throws IOException {
        byte[] homeKey = "{shop}".getBytes(UTF_8);
        DataCommand decide = CommitCommands.createDecide(
                new CommitCommands.Attempt(RequestIds.generateUuidV7(1, new SplittableRandom(1)), homeKey, 1, 250),
                parseCommand("TXN 3 REQUIREVERSION {shop} 0 2 INCR {ann}"),
                parseCommand("TXN 3 REQUIREVERSION {shop} 0"),
                new byte[] {0, 1},
                new CommitDecision(homeKey, List.of(new CommitDecision.Participant("{ann}".getBytes(UTF_8), 1))),
                List.of("*2\r\n:1\r\n*1\r\n:1\r\n".getBytes(UTF_8)));
        shard.runWrite(11_000, decide.arguments());
        shard.writePoint(20_000);
        reader.readNewPoints();

        assertThat(writes).singleElement().satisfies(write -> {
            assertThat(write.requestIds()).containsExactly("order-1".getBytes(UTF_8));
            assertThat(write.changes()).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"2-30000:0:1", "2-30000:0:1:m"})
    void resumedReaderContinuesInAPointWhoseNumberWasUsedTwice(String position) throws IOException {
        shard.runWrite(11_000, "SET {ann} 1");
        shard.runWrite(12_000, "SET {ann} 2");
        shard.writePoint(2, 20_000);
        shard.runWrite(21_000, "SET {ann} 3");
        shard.writePoint(2, 30_000);

        resumeReader(FeedPosition.parsePosition(position).orElseThrow()).readNewPoints();

        assertThat(writes).extracting(DecodedWrite::sequence).containsExactly(2L, 3L);
    }

    @Test
    void resumedReaderContinuesInTheFirstPointAfterMissingPoints() throws IOException {
        shard.runWrite(11_000, "SET {ann} 1");
        shard.writePoint(2, 20_000);
        shard.runWrite(21_000, "SET {ann} 2");
        shard.runWrite(22_000, "SET {ann} 3");
        shard.writePoint(7, 70_000);
        shard.runWrite(71_000, "SET {ann} 4");
        shard.writePoint(8, 80_000);

        HistoryReader resumed = HistoryReader.resumeAfterWrite(
                shard.archive, shard.archive.listPoints(), new FeedPosition(7, 70_000, 0, 2, 0), null, this);
        assertThat(resumed).as("the resumed reader").isNotNull();
        requireNonNull(resumed).readNewPoints();

        assertThat(writes).extracting(DecodedWrite::sequence).containsExactly(3L, 4L);
    }

    @Test
    void readerDoesNotResumeFromAnExpiredPointBeforeMissingPoints() throws IOException {
        shard.runWrite(11_000, "SET {ann} 1");
        shard.writePoint(7, 70_000);
        shard.archive.recordExpiration(7);

        assertThat(HistoryReader.resumeAfterWrite(
                        shard.archive, shard.archive.listPoints(), new FeedPosition(7, 70_000, 0, 1, 0), null, this))
                .isNull();
    }

    @Test
    void lossOfOneChildNamesNoWriteOfTheParentThatItsSiblingHasKept() throws IOException {
        // The key "b" is in the lower half of the slots, and "a" in the upper one.
        for (String key : List.of("a", "b", "b", "a", "b")) {
            shard.runWrite(11_000, "SET " + key + " 1");
        }
        shard.writePoint(20_000);
        List<ShardChain> children = List.of(
                new ShardChain(16_384, 100, 100, List.of(new SequenceRange(1, 1, 99)), null, 0),
                new ShardChain(32_768, 0, 5, List.of(), null, 0));
        shard.writeChains(30_000, children.getFirst(), children.getLast());
        expectsGaps = true;

        reader.readNewPoints();

        assertThat(gaps).containsExactly("lost 0:2..2", "lost 0:3..3", "lost 0:5..5", "lost 16384:1..99");
    }

    @Test
    void readerContinuesWithTheOriginalAfterThePointsOfACopy() throws IOException {
        shard.runWrite(11_000, "SET {ann} 1");
        shard.writePoint(20_000);
        ShardChain copyChain = new ShardChain(0, 100, 100, List.of(new SequenceRange(2, 2, 99)), null, 0);
        shard.writeChains(30_000, copyChain);
        shard.backupId++;
        shard.writePoint(4, 40_000);
        shard.runWrite(41_000, "SET {ann} 2");
        shard.writePoint(50_000);
        expectsGaps = true;

        reader.readNewPoints();

        assertThat(writes).extracting(DecodedWrite::sequence).containsExactly(1L, 2L);
        assertThat(gaps).endsWith("lost 0:2..100");
    }

    @Test
    void writesAfterARepeatedLossOfACopyAreRepeatedToo() throws IOException {
        shard.runWrite(11_000, "SET {ann} 1");
        shard.writePoint(20_000);
        shard.writeChains(30_000, new ShardChain(0, 100, 100, List.of(new SequenceRange(2, 2, 99)), null, 0));
        shard.backupId++;
        shard.writePoint(4, 40_000);
        shard.runWrite(41_000, "SET {ann} 2");
        shard.writePoint(4, 50_000);
        expectsGaps = true;
        reader.readNewPoints();
        FeedPosition position = positions.getLast();
        writes.clear();
        gaps.clear();

        resumeReader(position).readNewPoints();

        assertThat(gaps).isEmpty();
        assertThat(writes).isEmpty();

        // Without its digest, the position makes the reader repeat the point.
        resumeReader(new FeedPosition(4, position.pointMillis(), 0, position.sequence(), 0))
                .readNewPoints();

        assertThat(gaps).endsWith("lost 0:2..100");
        assertThat(writes).extracting(DecodedWrite::sequence).containsExactly(2L);
    }

    @Test
    void resumedReaderHasTheSameLinesAfterALossOfDeliveredWrites() throws IOException {
        shard.runWrite(11_000, "SET {ann} 1");
        shard.runWrite(12_000, "SET {ann} 2");
        shard.writePoint(20_000);
        shard.loseWrites();
        shard.runWrite(21_000, "SET {ann} 3");
        shard.isArchiving = false;
        shard.runWrite(22_000, "SET {ann} 4");
        shard.isArchiving = true;
        shard.runWrite(23_000, "SET {ann} 5");
        // The recovery has lost sequence 2, and of the writes before the new chain, only 103 is archived.
        shard.writeChains(30_000, new ShardChain(0, 104, 105, List.of(new SequenceRange(2, 2, 101)), null, 0));
        expectsGaps = true;
        reader.readNewPoints();
        List<FeedPosition> expectedPositions = List.copyOf(positions);
        assertThat(expectedPositions).extracting(FeedPosition::sequence).contains(1L, 2L, 105L);

        for (int index = 0; index < expectedPositions.size(); index++) {
            positions.clear();
            resumeReader(expectedPositions.get(index)).readNewPoints();
            assertThat(positions).isEqualTo(expectedPositions.subList(index + 1, expectedPositions.size()));
        }
    }

    @Test
    void rebasedErasureHasOnlyItsOwnRequestId() throws IOException {
        shard.runWrite(11_000, "SET {ann} sword");
        WriteResult erasure = new CommandEngine(60_000)
                .executeWrite(shard, "erasure".getBytes(UTF_8), ArchivedShard.encodeArguments("ERASETAG ann"), 1);
        shard.runWrite(12_000, "SET {bob} shield");
        shard.logChanges(13_000, erasure.rebaseResult(3).changes());
        shard.writePoint(20_000);
        reader.readNewPoints();

        assertThat(writes.getLast().requestIds()).containsExactly("erasure".getBytes(UTF_8));
    }

    @Test
    void resumedReaderPassesAPointThatArrivesLateBeforeItsPosition() throws IOException {
        shard.runWrite(11_000, "SET {ann} 1");
        shard.runWrite(12_000, "SET {ann} 2");
        PointName lateName = shard.writePoint(2, 20_000);
        RestorePoint latePoint = shard.archive.readPoint(lateName);
        Files.delete(directory.resolve(
                "archive/" + Long.toHexString(shard.archive.clusterId()) + "/points/" + lateName.formatName()));
        shard.runWrite(22_000, "SET {ann} 3");
        shard.writePoint(2, 30_000);
        HistoryReader resumed = resumeReader(new FeedPosition(2, 30_000, 0, 2, 0));

        shard.archive.writePoint(lateName, latePoint);
        resumed.readNewPoints();

        assertThat(writes).extracting(DecodedWrite::sequence).containsExactly(3L);
    }

    @Test
    void resumedReaderFailsIfItsWritesExpireBeforeItReadsThem() throws IOException {
        shard.runWrite(11_000, "SET {ann} 1");
        shard.runWrite(12_000, "SET {ann} 2");
        shard.writeCheckpoint();
        shard.runWrite(13_000, "SET {ann} 3");
        shard.writePoint(20_000);
        HistoryReader resumed = requireNonNull(HistoryReader.resumeAfterWrite(
                shard.archive, shard.archive.listPoints(), new FeedPosition(2, 20_000, 0, 3, 0), null, this));

        shard.archive.recordExpiration(2);
        shard.archive.deletePointsBefore(2);
        shard.archive.deleteShardObjectsBefore(0, 2);

        // With a further shard, the expired writes could follow the position.
        assertThatThrownBy(resumed::readNewPoints)
                .isInstanceOf(DamagedArchiveException.class)
                .hasMessageContaining("have expired");
    }

    @Test
    void readerFailsInAnArchiveThatWasStartedAgain() throws IOException {
        shard.writePoint(20_000);
        reader.readNewPoints();
        Files.move(directory.resolve("archive"), directory.resolve("lost"));
        new ArchivedShard(directory.resolve("archive")).writePoint(30_000);

        assertThatThrownBy(reader::readNewPoints)
                .isInstanceOf(DamagedArchiveException.class)
                .hasMessageContaining("2-20000");
    }

    @Test
    void readerContinuesAfterAnUnmount() throws IOException {
        shard.runWrite(11_000, "SET {ann} 1");
        shard.writePoint(20_000);
        Files.move(directory.resolve("archive"), directory.resolve("unmounted"));
        assertThatThrownBy(reader::readNewPoints)
                .isInstanceOf(IOException.class)
                .isNotInstanceOf(DamagedArchiveException.class);

        Files.move(directory.resolve("unmounted"), directory.resolve("archive"));
        reader.readNewPoints();

        assertThat(writes).extracting(DecodedWrite::sequence).containsExactly(1L);
    }

    @Override
    public void handleEntry(FeedPosition position, ArchivedWrite entry, WriteTime time, @Nullable DecodedWrite write) {
        positions.add(position);
        if (write != null) {
            writes.add(write);
        }
    }

    @Override
    public void handleGap(PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost) {
        assertThat(expectsGaps)
                .as("a gap after previousSequence=" + previousSequence)
                .isTrue();
        gaps.add((isLost ? "lost " : "gap ") + shardId + ":" + (previousSequence + 1) + ".." + lastSequence);
    }

    private HistoryReader resumeReader(FeedPosition position) throws IOException {
        return requireNonNull(
                HistoryReader.resumeAfterWrite(shard.archive, shard.archive.listPoints(), position, null, this));
    }

    private static DataCommand parseCommand(String commandLine) {
        return CommandTable.parseCommand(ArchivedShard.encodeArguments(commandLine));
    }
}
