package io.shardgate.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowTables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** {@link InMemoryShard} also compares each changed page with its summary. */
class PageDirectoryTest {
    private static final int LEVEL_WITHOUT_DIRECTORIES = FormatLevels.PAGE_DIRECTORIES - 1;
    private static final String ITEM = "x".repeat(150);
    private static final int ITEM_COUNT = 2_000;

    private final InMemoryShard shard = new InMemoryShard();

    @Test
    void writesToNumberedFieldsReadNoPage() {
        createInventory(shard, index -> "item:" + index, ITEM_COUNT);
        shard.runLine("HSET bag potions 7");
        shard.lookedUpTables.clear();

        assertThat(shard.runTxn(
                        "HSET bag item:1 y" + ITEM + " item:new " + ITEM,
                        "HINCRBY bag potions 3",
                        "HINCRBY bag arrows 1",
                        "REQUIRE bag potions GE 10",
                        "REQUIRE bag item:2 EXISTS",
                        "REQUIRE bag item:2000 MISSING",
                        "HSETNX bag item:3 z",
                        "HDEL bag item:2 item:2000",
                        "HLEN bag"))
                .isEqualTo("*2 :1 *9 :1 :10 :1 +OK +OK +OK :0 :1 :2002");

        assertThat(shard.lookedUpTables).contains(RowTables.DIRECTORIES).doesNotContain(RowTables.PAGES);
        assertThat(shard.runLine("HMGET bag item:1 item:2 potions")).isEqualTo("*3 $151 y" + ITEM + " _ $2 10");
    }

    @Test
    void writesToAHugeHashReadNeitherPagesNorMarkers() {
        createInventory(shard, index -> "item:" + index, 100_000);
        shard.lookedUpTables.clear();

        for (int index = 0; index < 100; index++) {
            assertThat(shard.runLine("HSET bag item:" + index + " " + ITEM)).isEqualTo(":0");
        }

        assertThat(shard.lookedUpTables).doesNotContain(RowTables.PAGES);
    }

    @Test
    void insertionOfARandomNameReadsNoPage() {
        createInventory(shard, PageDirectoryTest::createUuid, ITEM_COUNT);
        shard.lookedUpTables.clear();

        assertThat(shard.runLine("HSET bag " + createUuid(-1) + " " + ITEM)).isEqualTo(":1");
        assertThat(shard.lookedUpTables).doesNotContain(RowTables.PAGES);
        assertThat(shard.runLine("HSET bag " + createUuid(0) + " " + ITEM)).isEqualTo(":0");
    }

    /** About one of these names in a thousand has the fingerprint of another field in its page. */
    @Test
    void equalFingerprintsDoNotChangeReplies() {
        createInventory(shard, PageDirectoryTest::createUuid, ITEM_COUNT);

        for (int index = ITEM_COUNT; index < 10 * ITEM_COUNT; index++) {
            assertThat(shard.runTxn(
                            "HSET bag " + createUuid(index) + " " + ITEM, "HDEL bag " + createUuid(index - ITEM_COUNT)))
                    .isEqualTo("*2 :1 *2 :1 :1");
        }
    }

    @Test
    void counterAmongRandomNamesIsIncrementedWithoutItsPage() {
        createInventory(shard, PageDirectoryTest::createUuid, ITEM_COUNT);
        shard.runLine("HSET bag potions 7");
        shard.lookedUpTables.clear();

        assertThat(shard.runLine("HINCRBY bag potions 3")).isEqualTo(":10");
        assertThat(shard.lookedUpTables).doesNotContain(RowTables.PAGES);
    }

    @Test
    void largeValueReplacesItsOwnRowWithoutAnyRead() {
        createInventory(shard, index -> "item:" + index, ITEM_COUNT);
        shard.runLine("HSET bag item:1 " + "a".repeat(4_000));
        shard.lookedUpTables.clear();

        assertThat(shard.runLine("HSET bag item:1 " + "b".repeat(4_000))).isEqualTo(":0");

        assertThat(shard.lookedUpTables).doesNotContain(RowTables.PAGES, RowTables.CHUNKS);
        assertThat(shard.countRows("J")).isOne();
        assertThat(shard.runLine("HGETALL bag")).startsWith("%2000 ").contains(" item:1 $4000 " + "b".repeat(4_000));
        assertThat(shard.runLine("HSET bag item:1 small")).isEqualTo(":0");
        assertThat(shard.countRows("J")).isZero();
    }

    @Test
    void readsIgnoreTheDirectory() {
        createInventory(shard, index -> "item:" + index, ITEM_COUNT);
        shard.lookedUpTables.clear();

        assertThat(shard.runLine("HGET bag item:1")).endsWith(ITEM);
        assertThat(shard.runLine("HGETALL bag")).startsWith("%2000 ");

        assertThat(shard.lookedUpTables).doesNotContain(RowTables.DIRECTORIES);
    }

    @Test
    void directoryStaysSmallWhenRandomNamesReplaceNumberedOnes() {
        createInventory(shard, index -> "item:" + index, ITEM_COUNT);
        assertThat(countFoldedBytes(RowTables.DIRECTORIES)).isBetween(1L, countFoldedBytes(RowTables.PAGES) / 40);

        for (int index = 0; index < ITEM_COUNT; index++) {
            shard.runTxn("HSET bag " + createUuid(index) + " " + ITEM, "HDEL bag item:" + index);
        }

        assertThat(countFoldedBytes(RowTables.DIRECTORIES)).isBetween(1L, countFoldedBytes(RowTables.PAGES) / 20);
    }

    @Test
    void hashOfTinyFieldsHasNoDirectory() {
        for (int index = 0; index < ITEM_COUNT; index++) {
            shard.runLine("HSET flags flag:" + index + " 1");
        }

        assertThat(shard.countRows("I")).isZero();
        assertThat(shard.lookedUpTables).doesNotContain(RowTables.DIRECTORIES);
    }

    @Test
    void pageGetsItsSummaryWithItsFirstWriteAfterTheUpgrade() {
        shard.formatLevel = LEVEL_WITHOUT_DIRECTORIES;
        createInventory(shard, index -> "item:" + index, ITEM_COUNT);
        shard.runLine("HSET bag item:1 " + ITEM);
        assertThat(shard.countRows("I")).isZero();

        shard.formatLevel = FormatLevels.PAGE_DIRECTORIES;
        shard.runLine("HSET bag item:1 " + ITEM);
        shard.lookedUpTables.clear();

        assertThat(shard.runLine("HDEL bag item:1")).isEqualTo(":1");
        assertThat(shard.lookedUpTables).doesNotContain(RowTables.PAGES);
    }

    @Test
    void deletionOfAHashFreesItsDirectory() {
        for (int itemCount : new int[] {100, ITEM_COUNT, 100_000}) {
            createInventory(shard, index -> "item:" + index, itemCount);
            assertThat(shard.countRows("I")).isPositive();

            shard.runLine("DEL bag");

            assertThat(shard.countRows("@HI")).isZero();
        }
    }

    @Test
    void writeWithoutSpaceForASummaryDeletesIt() {
        createInventory(shard, index -> "item:" + index, ITEM_COUNT);
        long directoryBytes = countFoldedBytes(RowTables.DIRECTORIES);
        List<String> steps = new ArrayList<>();
        IntStream.range(0, 4).forEach(index -> steps.add("SET {bag}" + index + " " + "v".repeat(8_376_000)));
        IntStream.range(0, 50).forEach(index -> steps.add("HDEL bag item:" + index));

        assertThat(shard.runTxn(steps.toArray(String[]::new))).startsWith("*2 :1");

        assertThat(countFoldedBytes(RowTables.DIRECTORIES)).isLessThan(directoryBytes * 9 / 10);
        assertThat(shard.runLine("HDEL bag item:0 item:49 item:50")).isEqualTo(":1");
    }

    /** A group that is still at the earlier level can receive a shard that has directories, so the level also falls. */
    @Property(tries = 150, seed = "1")
    void repliesEqualThoseWithoutADirectory(@ForAll long seed) {
        Random random = new Random(seed);
        int pageBytes = List.of(200, 1_000, 4_000, 16 << 10).get(random.nextInt(4));
        InMemoryShard tested = new InMemoryShard(true, new Random(seed)).useLimits(pageBytes, 512);
        InMemoryShard reference = new InMemoryShard().useLimits(pageBytes, 512);
        reference.formatLevel = LEVEL_WITHOUT_DIRECTORIES;
        int nameCount = List.of(20, 200, 2_000).get(random.nextInt(3));
        double randomNameShare = List.of(0.0, 0.05, 1.0).get(random.nextInt(3));
        IntFunction<String> names = index -> index < randomNameShare * nameCount ? createUuid(index) : "f" + index;
        for (int index = 0; index < 300; index++) {
            if (index % 50 == 0) {
                tested.formatLevel = random.nextInt(4) == 0 ? LEVEL_WITHOUT_DIRECTORIES : FormatLevels.PAGE_DIRECTORIES;
            }
            String[] steps = random.ints(1 + random.nextInt(4))
                    .mapToObj(_ -> createStep(random, names, nameCount))
                    .toArray(String[]::new);
            assertThat(tested.runTxn(steps)).isEqualTo(reference.runTxn(steps));
        }
        assertThat(readFields(tested)).isEqualTo(readFields(reference));
        tested.runLine("DEL bag");
        tested.discardedRanges.forEach(
                range -> tested.rows.subMap(range.key(), range.value()).clear());
        assertThat(tested.countRows("@HIJ")).isZero();
    }

    private static String createStep(Random random, IntFunction<String> names, int nameCount) {
        String name = names.apply(random.nextInt(nameCount));
        int choice = random.nextInt(100);
        if (choice < 12) {
            StringBuilder step = new StringBuilder(choice < 7 ? "HSET bag" : "HDEL bag");
            random.ints(1 + random.nextInt(nameCount), 0, nameCount)
                    .forEach(index ->
                            step.append(" " + names.apply(index) + (choice < 7 ? " " + createValue(random) : "")));
            return step.toString();
        }
        return switch (choice % 11) {
            case 0, 1 -> "HSET bag " + name + " " + createValue(random);
            case 2 -> "HDEL bag " + name;
            case 3 -> "HINCRBY bag " + name + " " + random.nextInt(1_000);
            case 4 -> "HSETNX bag " + name + " " + createValue(random);
            case 5 -> "REQUIRE bag " + name + (random.nextBoolean() ? " EXISTS" : " MISSING");
            case 6 -> "HGET bag " + name;
            case 7 -> "HGETDEL bag FIELDS 1 " + name;
            case 8 -> "HDEL bag " + name + " " + name;
            case 9 -> random.nextInt(20) == 0 ? "DEL bag" : "HLEN bag";
            default -> "HEXISTS bag " + name;
        };
    }

    private static String createValue(Random random) {
        return switch (random.nextInt(40) / 13) {
            case 0 -> Long.toString(random.nextLong() >> random.nextInt(64));
            case 1 -> "v".repeat(1 + random.nextInt(30));
            case 2 -> "w".repeat(1 + random.nextInt(400));
            default -> "z".repeat(List.of(600, 600, 600, 2_000, 2_000, 9_000).get(random.nextInt(6)));
        };
    }

    private static Map<String, String> readFields(InMemoryShard source) {
        String[] tokens = source.runLine("HGETALL bag").split(" ", -1);
        Map<String, String> fields = new HashMap<>();
        for (int index = 1; index < tokens.length; index += 4) {
            assertThat(fields.put(tokens[index + 1], tokens[index + 3])).isNull();
        }
        assertThat(tokens[0]).isEqualTo("%" + fields.size());
        return fields;
    }

    private static void createInventory(InMemoryShard target, IntFunction<String> names, int itemCount) {
        List<String> command = new ArrayList<>(List.of("HSET", "bag"));
        IntStream.range(0, itemCount).forEach(index -> command.addAll(List.of(names.apply(index), ITEM)));
        assertThat(target.runCommand(command.toArray(String[]::new))).isEqualTo(":" + itemCount);
    }

    private static String createUuid(int index) {
        return UUID.nameUUIDFromBytes(Integer.toString(index).getBytes(ISO_8859_1))
                .toString();
    }

    private long countFoldedBytes(byte table) {
        return shard.rows.subMap(RowTables.createStartKey(table), RowTables.createEndKey(table)).entrySet().stream()
                .mapToLong(row -> Records.normalizeRow(row.getKey(), row.getValue()).length)
                .sum();
    }
}
