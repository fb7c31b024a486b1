package io.shardgate.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.keyspace.LayoutLimits;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.FieldRows;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowNumbers;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the lookups and logged bytes that the row layout exists for. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class RowLayoutTest {
    private static final String PROFILE = "{p1234567}:profile";
    private static final String INVENTORY = "{p1234567}:inventory";

    private final InMemoryShard shard = new InMemoryShard();

    @Parameter
    boolean hasDirectories;

    @BeforeEach
    void createPlayer() {
        shard.formatLevel = FormatLevels.PAGE_DIRECTORIES - (hasDirectories ? 0 : 1);
        shard.sequence = 1_000_000_000;
        shard.runLine("HSET " + PROFILE + " gold 1000000");
        for (int i = 0; i < 15; i++) {
            shard.runCommand("HSET", PROFILE, "field" + i, "x".repeat(60));
        }
        for (int i = 0; i < 3_000; i++) {
            shard.runCommand("HSET", INVENTORY, "item" + i, i % 2 == 0 ? "1" : "x".repeat(190));
        }
    }

    @Test
    void purchaseLogsFewBytesWithoutScanning() {
        int loggedBytes = 0;
        for (int i = 0; i < 1_000; i++) {
            assertThat(shard.runTxn(
                            "REQUIRE " + PROFILE + " gold GE 100",
                            "HINCRBY " + PROFILE + " gold -100",
                            "HINCRBY " + INVENTORY + " item" + 2 * i + " 1"))
                    .startsWith("*2 :1");
            loggedBytes += shard.lastEntryBytes;
        }
        assertThat(loggedBytes / 1_000).isLessThan(hasDirectories ? 275 : 240);
        assertThat(shard.scanCount).isZero();
    }

    @Test
    void profileReadIsOneLookupAndKeepsInsertionOrder() {
        shard.runLine("HINCRBY " + PROFILE + " gold -1");
        shard.lookupCount = 0;
        assertThat(shard.runLine("HGETALL " + PROFILE)).startsWith("%16 $4 gold $6 999999 $6 field0 ");
        assertThat(shard.lookupCount).isEqualTo(1);
        assertThat(shard.scanCount).isZero();
    }

    @Test
    void transactionRepliesLargeHashesBetweenItsOtherSteps() {
        String readInventory = "HGETALL " + INVENTORY;
        String readProfile = "HGETALL " + PROFILE;
        // A write copies the pages immediately, and a read when it ends.
        String writeReply =
                shard.runTxn(readProfile, readInventory, readInventory, readProfile, "HDEL " + PROFILE + " absent");

        assertThat(shard.runTxn(
                        readProfile, readInventory, readInventory, readProfile, "HEXISTS " + PROFILE + " absent"))
                .hasSizeGreaterThan(600_000)
                .isEqualTo(writeReply);
    }

    @Test
    void failedGuardDiscardsTheRepliesOfLargeHashes() {
        assertThat(shard.runTxn("HGETALL " + INVENTORY, "HGETALL " + INVENTORY, "REQUIRE " + PROFILE + " gold LT 0"))
                .isEqualTo("*2 :0 :2");
    }

    @Test
    void fieldThatChangedOnceIsNotLoggedForever() {
        shard.runCommand("HSET", PROFILE, "field3", "y".repeat(100));
        for (int i = 0; i < 20; i++) {
            shard.runLine("HINCRBY " + PROFILE + " gold 1");
        }
        assertThat(shard.lastEntryBytes).isLessThan(120);
    }

    @Test
    void largeProfileStaysPackedUnderCounterUpdatesAndFullRewrites() {
        writeLargeProfile("a");
        for (int i = 0; i < 2_000; i++) {
            shard.runTxn("HINCRBY " + PROFILE + " gold 1", "HINCRBY " + PROFILE + " purchases 1000000000000");
        }
        writeLargeProfile("b");
        assertThat(shard.runLine("HGETALL " + PROFILE)).contains("$4 gold $7 1002000 ", "b".repeat(800));
        assertThat(shard.scanCount).isZero();
    }

    @Test
    void largeProfileLogsOnlyItsChangedField() {
        writeLargeProfile("a");
        shard.runCommand("HSET", PROFILE, "field3", "b".repeat(800));
        shard.runCommand("HSET", PROFILE, "field4", "c".repeat(800));

        assertThat(shard.lastEntryBytes).isLessThan(1_000);
        assertThat(shard.runLine("HGETALL " + PROFILE))
                .startsWith("%16 ")
                .contains("field2 $800 " + "a".repeat(800), "field3 $800 b", "field4 $800 c", "gold $7 1000000");
    }

    @Test
    void transactionThatChangesTheLayoutReadsTheNewFieldOrder() {
        writeLargeProfile("a");
        String reply = shard.runTxn("HSET " + PROFILE + " field3 " + "b".repeat(8000), "HKEYS " + PROFILE);
        assertThat(reply).endsWith(shard.runLine("HKEYS " + PROFILE));
    }

    private void writeLargeProfile(String character) {
        StringBuilder line = new StringBuilder("HSET " + PROFILE);
        for (int i = 0; i < 15; i++) {
            line.append(" field").append(i).append(' ').append(character.repeat(800));
        }
        shard.runLine(line.toString());
    }

    @Test
    void deletingLargeHashIsOneRangeDeletion() {
        assertThat(shard.runLine("DEL " + INVENTORY)).isEqualTo(":1");
        assertThat(shard.lastEntryBytes).isLessThan(hasDirectories ? 170 : 140);
        assertThat(shard.discardedRanges).hasSize(1);
        assertThat(shard.countRows("@I")).isZero();
        assertThat(shard.scanCount).isZero();
    }

    @Test
    void churnLeavesNothingToSkip() {
        for (int i = 0; i < 20_000; i++) {
            shard.runTxn(
                    "HSET " + INVENTORY + " item" + (3_000 + i) + " " + "x".repeat(100),
                    "HDEL " + INVENTORY + " item" + i);
        }
        for (int i = 20_000; i < 22_900; i++) {
            shard.runLine("HDEL " + INVENTORY + " item" + i);
        }
        shard.lookupCount = 0;

        assertThat(shard.runLine("HGETALL " + INVENTORY)).startsWith("%100 ");
        assertThat(shard.countRows("@")).isLessThanOrEqualTo(8);
        assertThat(shard.lookupCount).isEqualTo(1 + shard.countRows("@"));
        assertThat(shard.scanCount).isZero();
    }

    /** Copying a hash with {@code HSCAN} inserts in this order, which concentrates the fields in few positions. */
    @Test
    void pagesStayBoundedWhenFieldsArriveInScanOrder() {
        IntStream.range(0, 200_000)
                .mapToObj(index -> "f" + index)
                .filter(name -> RowKeys.computeFieldPosition(name.getBytes(ISO_8859_1)) >>> 24 == 0)
                .forEach(name -> shard.runCommand("HSET", "copy", name, "x".repeat(500)));
        // A summary rounds the sizes of its fields down.
        int maxPageBytes = LayoutLimits.DEFAULT.pageBytes() / 4 * (hasDirectories ? 5 : 4);

        assertThat(shard.runLine("HGETALL copy").length()).isGreaterThan(300_000);
        assertThat(shard.rows
                        .subMap(RowTables.createStartKey(RowTables.PAGES), RowTables.createEndKey(RowTables.PAGES))
                        .values())
                .allMatch(row -> FieldRecord.foldRow(row).getBodyBytes() <= maxPageBytes);
    }

    @Test
    void entryTellsExactlyTheChangedFieldsEvenIfItSplitsOrMergesPages() {
        for (int i = 0; i < 4_000; i++) {
            String name = "item" + i % 2_000;
            shard.runLine(i < 2_000 ? "HSET bag " + name + " " + "x".repeat(100) : "HDEL bag " + name);
            if (i < 3_999) {
                assertThat(listLoggedFields()).containsExactly(name + (i < 2_000 ? " VALUE" : " DELETION"));
            }
        }
    }

    private List<String> listLoggedFields() {
        List<String> fields = new ArrayList<>();
        for (RowChange change : shard.lastEntry) {
            if (change.key()[0] == RowTables.HEADS || change.key()[0] == RowTables.PAGES) {
                FieldRows.listFragments(change.value()).stream()
                        .skip(change.kind() == RowChange.Kind.PUT ? 1 : 0)
                        .flatMap(fragment -> Field.decodeEntries(
                                ByteBuffer.wrap(change.value()), fragment.bodyStart(), fragment.bodyEnd())
                                .stream())
                        .forEach(field -> fields.add(new String(field.name(), ISO_8859_1) + " " + field.kind()));
            }
        }
        return fields;
    }

    @Property(seed = "1")
    void numbersRoundTripAndSortInUnsignedOrder(@ForAll long first, @ForAll long second) {
        assertThat(RowNumbers.readNumber(ByteBuffer.wrap(encodeNumber(first)))).isEqualTo(first);
        assertThat(Integer.signum(Arrays.compareUnsigned(encodeNumber(first), encodeNumber(second))))
                .isEqualTo(Integer.signum(Long.compareUnsigned(first, second)));
    }

    private static byte[] encodeNumber(long value) {
        ByteBuffer output = ByteBuffer.allocate(RowNumbers.MAX_BYTES);
        RowNumbers.writeNumber(output, value);
        return RowNumbers.copyWrittenBytes(output);
    }
}
