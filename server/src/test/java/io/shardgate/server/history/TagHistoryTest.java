package io.shardgate.server.history;

import static io.shardgate.storage.log.ShardWrite.NO_TIME;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.shardgate.backup.format.ConflictName;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.commands.transaction.TransactionRows;
import io.shardgate.core.message.BackupMessage.StoreDifference;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.row.RowChange;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.Slots;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TagHistoryTest {
    private final List<DecodedWrite> laterWrites = new ArrayList<>();
    private ArchivedShard shard;

    @BeforeEach
    void createShard(@TempDir Path directory) throws IOException {
        shard = new ArchivedShard(directory);
        shard.runWrite(5_000, "SET {ann} gold");
        shard.writePoint(10_000);
    }

    @Test
    void timeInTheLogDecidesEachWrite() throws IOException {
        shard.runWrite(12_000, "SET {ann} sword");
        shard.runWrite(15_000, "SET {bob} shield");
        shard.runWrite(14_000, "SET {ann} axe");
        shard.runWrite(16_000, "DEL {ann}");
        shard.writePoint(20_000);

        assertThat(readValues(11_999)).containsExactly("gold");
        assertThat(laterWrites).hasSize(3);
        assertThat(readValues(12_000)).containsExactly("sword");
        assertThat(readValues(14_500)).containsExactly("axe");
        assertThat(laterWrites).extracting(DecodedWrite::time).containsExactly(new WriteTime(16_000, 16_000));
        assertThat(readValues(16_000)).isEmpty();
    }

    @Test
    void writeWithoutATimeIsDecidedOnlyByThePointsAroundIt() throws IOException {
        shard.runWrite(NO_TIME, "SET {bob} shield");
        shard.writePoint(20_000);
        shard.runWrite(NO_TIME, "SET {ann} sword");
        shard.writePoint(30_000);

        assertThat(readValues(15_000)).containsExactly("gold");
        assertThat(readValues(20_000)).containsExactly("gold");
        assertThat(laterWrites).extracting(DecodedWrite::time).containsExactly(new WriteTime(20_000, 30_000));
        assertThatThrownBy(() -> readValues(25_000))
                .hasMessageContaining("use 1970-01-01T00:00:20Z to undo it, or 1970-01-01T00:00:30Z to keep it");
        assertThat(readValues(30_000)).containsExactly("sword");
    }

    @Test
    void writeInAnInconsistentPointIsDecidedByItsOwnTime() throws IOException {
        shard.runWrite(20_005, "SET {ann} sword");
        shard.runWrite(20_030, "SET {ann} axe");
        shard.writeInconsistentPoint(20_000);
        shard.writePoint(30_000);

        assertThat(readValues(20_000)).containsExactly("gold");
        assertThat(readValues(20_010)).containsExactly("sword");
        assertThat(laterWrites).hasSize(1);
        assertThat(readValues(25_000)).containsExactly("axe");
    }

    @Test
    void writeWithoutATimeInAnInconsistentPointIsUndecidedJustAfterThatPoint() throws IOException {
        shard.runWrite(NO_TIME, "SET {ann} sword");
        shard.writeInconsistentPoint(20_000);
        shard.writePoint(30_000);

        assertThat(catchThrowable(() -> readValues(20_010)))
                .as("a write that may follow the time")
                .isInstanceOf(IOException.class);
    }

    @Test
    void keysFromBeforeAScrubsDifferenceAreSuspect() throws IOException {
        shard.writePoint(20_000);
        assertThat(readHistory(15_000).listSuspectReasons()).isEmpty();
        shard.differences.add(new StoreDifference(0, 0, 9));
        shard.writeCheckpoint();
        shard.writePoint(30_000);

        assertThat(readHistory(15_000).listSuspectReasons())
                .singleElement()
                .asString()
                .contains("wrong rows");
        assertThat(readHistory(30_000).listSuspectReasons()).isEmpty();
    }

    @Test
    void pointOfAnotherCopyMakesTheKeysSuspectOrTheLaterHistoryIncomplete() throws IOException {
        shard.writePoint(20_000);
        long foreignNumber = shard.writePoint(30_000).number();
        shard.writePoint(40_000);
        shard.archive.writeConflict(new ConflictName(foreignNumber, foreignNumber));

        assertThat(readHistory(15_000).listSuspectReasons()).isEmpty();
        assertThat(readHistory(15_000).findLaterGap()).get().asString().contains("another copy");
        assertThat(readHistory(25_000).listSuspectReasons())
                .singleElement()
                .asString()
                .contains("another copy");
        assertThat(readHistory(35_000).listSuspectReasons()).hasSize(1);
        assertThat(readHistory(40_000).listSuspectReasons()).isEmpty();
        assertThat(readHistory(40_000).findLaterGap()).isEmpty();
    }

    @Test
    void laterWriteThatAForcedRecoveryHasUndoneIsKnownAsLost() throws IOException {
        shard.runWrite(12_000, "SET {ann} sword");
        shard.runWrite(13_000, "SET {ann} axe");
        shard.writePoint(20_000);
        ShardChain recovered = new ShardChain(0, 100, 100, List.of(new SequenceRange(3, 3, 99)), null, 0);
        shard.writeChains(30_000, recovered);

        TagHistory history = readHistory(11_000);

        assertThat(laterWrites)
                .extracting(write -> history.isLost(write.sequence()))
                .containsExactly(false, true);
    }

    @Test
    void stateWithAWriteThatAForcedRecoveryHasUndoneIsReported() throws IOException {
        shard.runWrite(12_000, "SET {ann} sword");
        shard.runWrite(13_000, "SET {ann} axe");
        shard.writePoint(20_000);
        shard.writeChains(30_000, new ShardChain(0, 100, 100, List.of(new SequenceRange(3, 3, 99)), null, 0));

        assertThat(readHistory(12_500).findRestoredLoss()).isEmpty();
        assertThat(readHistory(13_000).findRestoredLoss()).get().asString().contains("from sequence=3");
        assertThat(readHistory(20_000).findRestoredLoss()).isPresent();
    }

    @Test
    void laterGapDoesNotHideARestoredLoss() throws IOException {
        shard.runWrite(12_000, "SET {ann} sword");
        shard.writePoint(20_000);
        shard.writeChains(30_000, new ShardChain(0, 105, 105, List.of(new SequenceRange(2, 2, 99)), null, 0));

        assertThat(readHistory(15_000).listMissingHistory())
                .satisfiesExactly(
                        cause -> assertThat(cause).contains("has since lost"),
                        cause -> assertThat(cause).contains("lacks the writes"));
    }

    @Test
    void writeAfterAForcedRecoveryMayRepairAnUnarchivedTrade() throws IOException {
        shard.writePoint(20_000);
        SequenceRange loss = shard.loseWrites();
        shard.writePoint(30_000);
        assertThat(readHistory(15_000).findPossibleRepair()).isEmpty();

        shard.runWrite(31_000, "DEL {ann}");
        shard.writePoint(40_000);

        assertThat(readHistory(15_000).findPossibleRepair()).get().asString().contains("from sequence=" + loss.first());
        assertThat(readHistory(30_000).findPossibleRepair()).isEmpty();
    }

    @Test
    void writeAfterAForcedRecoveryOfAnotherShardMayUndoThisSideOfATrade() throws IOException {
        SequenceRange restart = SequenceRange.createRestartRange(4, 10);
        shard.otherChains = List.of(new ShardChain(1, 10, 10, List.of(restart), null, 0));
        shard.runWrite(16_000, "SET {ann} sword");
        shard.writePoint(20_000);
        assertThat(readHistory(15_000).findPossibleRepair()).isEmpty();
        shard.otherChains =
                List.of(new ShardChain(1, 100, 100, List.of(restart, new SequenceRange(11, 11, 99)), null, 0));
        shard.writePoint(30_000);
        assertThat(readHistory(20_000).findPossibleRepair()).isEmpty();

        shard.runWrite(31_000, "DEL {ann}");
        shard.writePoint(40_000);

        assertThat(readHistory(20_000).findPossibleRepair()).get().asString().contains("shardId=1", "from sequence=11");
        assertThat(readHistory(30_000).findPossibleRepair()).isEmpty();
    }

    @Test
    void onlyAConsistentPointShowsTheLossesOfOtherShardsBeforeALaterWrite() throws IOException {
        shard.writePoint(20_000);
        shard.runWrite(21_000, "DEL {ann}");
        shard.writeInconsistentPoint(30_000);
        TagHistory history = readHistory(15_000);
        assertThat(history.hasConsistentEnd()).isFalse();

        shard.writePoint(40_000);
        shard.writeInconsistentPoint(50_000);
        history.readNewPoints();

        assertThat(history.hasConsistentEnd()).isTrue();
    }

    @Test
    void forcedRecoveryOfTheOtherChildOfASplitCountsAsAnotherShards() throws IOException {
        shard.runWrite(16_000, "DEL {ann}");
        shard.writePoint(20_000);
        int tagChildIndex = Slots.computeSlot("{ann}".getBytes(UTF_8)) * 2 / Slots.SLOT_COUNT;
        int siblingId = ShardIds.getChildId(0, 1 - tagChildIndex);
        shard.writeChains(
                30_000,
                new ShardChain(ShardIds.getChildId(0, tagChildIndex), 2, 2, List.of(), null, 0),
                new ShardChain(siblingId, 100, 100, List.of(new SequenceRange(11, 11, 99)), null, 0));

        assertThat(readHistory(15_000).findPossibleRepair())
                .get()
                .asString()
                .contains("shardId=" + siblingId, "from sequence=11");
    }

    @Test
    void liveWriteInTheLostRangeOfACopyIsNotLost() throws IOException {
        shard.writePoint(20_000);
        shard.writeChains(30_000, new ShardChain(0, 100, 100, List.of(new SequenceRange(2, 2, 99)), null, 0));
        shard.backupId++;
        shard.writePoint(40_000);
        shard.runWrite(41_000, "SET {ann} sword");
        shard.writePoint(50_000);

        TagHistory history = readHistory(15_000);

        assertThat(laterWrites)
                .extracting(write -> history.isLost(write.sequence()))
                .containsExactly(false);
    }

    @Test
    void timeThatAWrongClockHasMadeAmbiguousIsRefused() throws IOException {
        shard.writePoint(20_000);
        shard.runWrite(NO_TIME, "DEL {ann}");
        shard.writePoint(11_000);
        shard.writePoint(21_000);

        assertThatThrownBy(() -> readValues(15_000))
                .hasMessageContaining("a wrong clock has dated point=3 before point=2");
        assertThat(readValues(10_000)).containsExactly("gold");
    }

    @Test
    void writeToAnotherTagOfTheSameSlotIsATrade() throws IOException {
        int slot = Slots.computeSlot("ann".getBytes(UTF_8));
        String otherKey = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "p" + index)
                .filter(key -> Slots.computeSlot(key.getBytes(UTF_8)) == slot)
                .findFirst()
                .orElseThrow();
        shard.runWrite(12_000, "TXN 2 DEL {ann} 3 SET " + otherKey + " gold");
        shard.runWrite(13_000, "TXN 3 SET {ann}:a 1 3 SET {ann}:b 1");
        shard.writePoint(20_000);

        assertThat(readValues(11_000)).containsExactly("gold");
        assertThat(laterWrites).extracting(DecodedWrite::isTrade).containsExactly(true, false);
        assertThat(laterWrites.getFirst().otherKeys()).containsExactly(otherKey.getBytes(UTF_8));
    }

    @Test
    void tradeWhoseOtherSideTheArchiveLacksIsReported() throws IOException {
        byte[] intentKey = TransactionRows.createIntentKey(Slots.computeSlot("ann".getBytes(UTF_8)), new byte[1]);
        shard.logChanges(
                12_000,
                List.of(
                        new RowChange(RowChange.Kind.DELETE, intentKey, "{bob}".getBytes(UTF_8)),
                        new RowChange(
                                RowChange.Kind.DELETE, RowKeys.createHeadKey("{ann}".getBytes(UTF_8)), new byte[0])));
        shard.writePoint(20_000);

        assertThat(readHistory(11_000).listMissingHistory())
                .singleElement()
                .asString()
                .contains("{bob}");
    }

    @Test
    void tradeInTheSecondPointOfANumberHasItsOtherSide() throws IOException {
        shard.writePoint(2, 20_000);
        byte[] sideKey = TransactionRows.createIntentKey(Slots.computeSlot("bob".getBytes(UTF_8)), new byte[1]);
        byte[] intentKey = TransactionRows.createIntentKey(Slots.computeSlot("ann".getBytes(UTF_8)), new byte[1]);
        shard.logChanges(21_000, List.of(new RowChange(RowChange.Kind.PUT, sideKey, new byte[1])));
        shard.logChanges(
                22_000,
                List.of(
                        new RowChange(RowChange.Kind.DELETE, intentKey, "{bob}".getBytes(UTF_8)),
                        new RowChange(
                                RowChange.Kind.DELETE, RowKeys.createHeadKey("{ann}".getBytes(UTF_8)), new byte[0])));
        shard.writePoint(2, 30_000);

        assertThat(readHistory(11_000).listMissingHistory()).isEmpty();
        assertThat(laterWrites).extracting(DecodedWrite::isTrade).containsExactly(true);
    }

    @Test
    void earlierConsistentPointOfTheSameNumberDoesNotHaveALaterWrite() throws IOException {
        shard.writePoint(2, 20_000);
        shard.runWrite(21_000, "DEL {ann}");
        shard.writePoint(2, 30_000, PointName.Kind.INCONSISTENT);

        assertThat(readHistory(15_000).hasConsistentEnd()).isFalse();
    }

    @Test
    void hashHasItsInsertionOrder() throws IOException {
        shard.runWrite(11_000, "HSET {ann}:inventory sword 1 bow 1 shield 1");
        shard.writePoint(20_000);

        assertThat(readHistory(20_000).readKeys())
                .filteredOn(KeyChange.HashFields.class::isInstance)
                .flatMap(change -> ((KeyChange.HashFields) change).fields())
                .map(field -> new String(field.name(), UTF_8))
                .containsExactly("sword", "bow", "shield");
    }

    @Test
    void laterGapAndUnarchivedWritesAreKnown() throws IOException {
        shard.writePoint(20_000);
        shard.isArchiving = false;
        shard.runWrite(22_000, "DEL {ann}");
        TagHistory history = readHistory(15_000);
        assertThat(history.hasReached(0, shard.getSequence())).isFalse();
        assertThat(history.findLaterGap()).isEmpty();

        shard.writeCheckpoint();
        shard.writePoint(30_000);
        history.readNewPoints();

        assertThat(history.hasReached(0, shard.getSequence())).isTrue();
        assertThat(history.findLaterGap()).get().asString().contains("from sequence=2 to sequence=2");
    }

    @Test
    void onlyTheBytesThatTheTagStillHasCountTowardItsLimit() throws IOException {
        String value = "x".repeat(8 << 20);
        long valueCount = TagHistory.MAX_TAG_BYTES / value.length() + 1;
        for (int index = 0; index < valueCount; index++) {
            shard.runWrite(11_000, "SET {ann} " + value);
        }
        shard.writePoint(20_000);
        for (int index = 0; index < valueCount; index++) {
            shard.runWrite(21_000, "SET {ann}:" + index + " " + value);
        }
        shard.writePoint(30_000);

        assertThat(readValues(20_000)).hasSize(1);
        assertThatThrownBy(() -> readValues(30_000)).hasMessageContaining("exceed maxBytes=");
    }

    private TagHistory readHistory(long timeMillis) throws IOException {
        laterWrites.clear();
        TagHistory history = new TagHistory(
                shard.archive, HashTag.parseTag("ann"), Instant.ofEpochMilli(timeMillis), laterWrites::add);
        history.readNewPoints();
        return history;
    }

    private List<String> readValues(long timeMillis) throws IOException {
        return readHistory(timeMillis).readKeys().stream()
                .map(change -> new String(((KeyChange.StringValue) change).value(), UTF_8))
                .toList();
    }
}
