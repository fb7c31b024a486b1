package io.shardgate.commands;

import static io.shardgate.commands.InMemoryShard.encodeArguments;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.commands.execution.ScanPage;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.commands.keyspace.SipHash;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.InternalCommands;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScanTest {
    private final InMemoryShard shard = new InMemoryShard();

    @Test
    void oneCallListsAllKeysOfALongHashTag() {
        for (int tagLength : new int[] {71, 3_000}) {
            String prefix = "{" + "t".repeat(tagLength) + "}:";
            for (int index = 0; index < 1_500; index++) {
                shard.runCommand("SET", prefix + index + ":item", "1");
            }
            for (String suffix : List.of("*", "*:item")) {
                assertThat(shard.runCommand("SCAN", "0", "MATCH", prefix + suffix, "COUNT", "2000")
                                .substring(0, 40))
                        .startsWith("*2 $1 0 *1500 ");
            }
        }
    }

    /** Cursors and stored rows depend on these values, which come from CPython's SipHash-1-3. */
    @ParameterizedTest
    @CsvSource({
        "gold, -4448991317255163432",
        "12345678, 3785724242978802311",
        "{p1}:inventory-of-items, 6868042784489519121"
    })
    void hashMatchesReferenceImplementation(String text, long expectedHash) {
        assertThat(SipHash.computeHash(text.getBytes(ISO_8859_1))).isEqualTo(expectedHash);
    }

    @Test
    void scanVisitsEachKeyOfEachShardOnce() {
        List<InMemoryShard> shards =
                Stream.generate(InMemoryShard::new).limit(5).toList();
        List<String> keys = createNames("key", 500);
        for (String key : keys) {
            shards.get(Slots.getShardId(Slots.computeSlot(key.getBytes(ISO_8859_1)), 5))
                    .runLine("SET " + key + " 1");
        }
        List<String> scannedKeys = scanAllPages(cursor -> {
            DataCommand scan = CommandTable.parseCommand(encodeArguments("SCAN", cursor, "COUNT", "7"));
            int shardId = Slots.getShardId(InternalCommands.getScanSlot(scan), 5);
            return shards.get(shardId)
                    .runCommand(InternalCommands.createScan(scan, Slots.getLastSlot(shardId, 5))
                            .arguments());
        });
        assertThat(scannedKeys).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void patternWithHashTagVisitsOneSlot() {
        createNames("other", 500).forEach(key -> shard.runLine("SET " + key + " 1"));
        shard.runLine("SET {p1}:name bob");
        shard.runLine("HSET {p1}:profile gold 1");
        assertThat(shard.runLine("SCAN 0 MATCH {p1}:* TYPE hash")).isEqualTo("*2 $1 0 *1 $12 {p1}:profile");
        assertThat(scanAllPages(cursor -> shard.runLine("SCAN " + cursor + " MATCH {p1}:* COUNT 1")))
                .containsExactlyInAnyOrder("{p1}:name", "{p1}:profile");
        assertThat(shard.runLine("SCAN " + ((1L << 47) - 1) + " MATCH {p1}:*")).isEqualTo("*2 $1 0 *0");
        assertThatThrownBy(() -> shard.runLine("SCAN " + (1L << 53) + " MATCH {p1}:*"))
                .hasMessage("ERR invalid cursor");
    }

    @Test
    void oneCallListsAPlayersKeysHoweverManyShareTheSlot() {
        byte[] hashTag = "p1".getBytes(ISO_8859_1);
        IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "q" + index)
                .filter(tag -> Slots.computeSlot(tag.getBytes(ISO_8859_1)) == Slots.computeSlot(hashTag))
                .limit(100)
                .forEach(tag -> shard.runLine("SET {" + tag + "}:name 1"));
        List<String> keys = createNames("{p1}:key", 10);
        keys.forEach(key -> shard.runLine("SET " + key + " 1"));

        assertThat(shard.runLine("SCAN 0 MATCH {p1}:*"))
                .startsWith("*2 $1 0 *10 ")
                .contains(keys);
    }

    @Test
    void collidingFieldsAreNeitherSkippedNorRepeated() {
        assertThat(RowKeys.computeFieldPosition("f65143".getBytes(ISO_8859_1)))
                .isEqualTo(RowKeys.computeFieldPosition("f103251".getBytes(ISO_8859_1)));
        List<String> fields = new ArrayList<>(createNames("item", 100));
        fields.addAll(List.of("f65143", "f103251"));
        fields.forEach(field -> shard.runLine("HSET k " + field + " 1"));
        assertThat(scanAllPages(cursor -> shard.runLine("HSCAN k " + cursor + " COUNT 1 NOVALUES")))
                .containsExactlyInAnyOrderElementsOf(fields);
        assertThat(shard.runLine("HSCAN k 18446744073709551615")).isEqualTo("*2 $1 0 *0");
    }

    @Test
    void fieldScanReturnsStableFieldsWhileOthersChange() {
        List<String> stableFields = createNames("stable", 200);
        stableFields.forEach(field -> shard.runLine("HSET k " + field + " 1"));
        List<String> scannedFields = scanAllPages(cursor -> {
            shard.runTxn("HSET k new" + shard.sequence + " 1", "HDEL k new" + (shard.sequence - 3));
            return shard.runLine("HSCAN k " + cursor + " MATCH stable* NOVALUES");
        });
        assertThat(scannedFields).containsExactlyInAnyOrderElementsOf(stableFields);
    }

    @Test
    void pageIsBoundedInRowsAndBytes() {
        createNames("item", ScanPage.MAX_EXAMINED_ROWS + 1)
                .forEach(field -> shard.runLine("HSET many " + field + " 1"));
        assertThat(shard.runLine("HSCAN many 0 COUNT 9223372036854775807 MATCH none"))
                .doesNotStartWith("*2 $1 0 ")
                .endsWith("*0");
        createNames("save", 5).forEach(field -> shard.runCommand("HSET", "large", field, "x".repeat(4 << 20)));
        assertThat(shard.runLine("HSCAN large 0 NOVALUES")).contains(" *2 ");
    }

    private static List<String> createNames(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    }

    private static List<String> scanAllPages(UnaryOperator<String> pageReader) {
        List<String> elements = new ArrayList<>();
        String cursor = "0";
        do {
            List<String> tokens = List.of(pageReader.apply(cursor).split(" "));
            for (int i = 5; i < tokens.size(); i += 2) {
                elements.add(tokens.get(i));
            }
            if (!tokens.get(2).equals("0")) {
                assertThat(new BigInteger(tokens.get(2)))
                        .isGreaterThan(new BigInteger(cursor))
                        .isLessThan(BigInteger.TWO.pow(53));
            }
            cursor = tokens.get(2);
        } while (!cursor.equals("0"));
        return elements;
    }
}
