package io.shardgate.bench.driver;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class ItemsTest {
    private static final Dataset.Parameters PARAMETERS = new Dataset.Parameters("test", 1024, 1, 512, 300_000);
    private static final Dataset.Parameters RANDOM_PARAMETERS =
            new Dataset.Parameters("test", 1024, 1, new SizeRange(512, 5000), 1_000_000, new SizeRange(200, 800));
    private static final int PLAYER_ID = 3;
    private static final long PRICE = 700_021;

    private final Dataset dataset = new Dataset(PARAMETERS, 1);
    private final Items items = dataset.getItems();

    @Test
    void createsSkewedSizesWithTheRequestedMean() {
        long[] sizes = IntStream.range(0, 50_000)
                .mapToLong(items::estimatePlayerBytes)
                .sorted()
                .toArray();
        assertThat(Arrays.stream(sizes).average().orElseThrow()).isBetween(295_000.0, 305_000.0);
        assertThat(sizes[25_000]).isBetween(210_000L, 230_000L);
        assertThat(sizes[49_500]).isBetween(1_300_000L, 1_500_000L);
    }

    @Test
    void createsJsonItemsOfTheEstimatedSize() {
        JsonMapper mapper = new JsonMapper();
        double byteCount = PARAMETERS.profileBytes() + PARAMETERS.saveBytes();
        for (int position = 0; position < items.countItems(PLAYER_ID); position++) {
            byte[] value = items.createInitialValue(PLAYER_ID, Items.getInitialId(position));
            assertThat(mapper.readTree(value).at("/stats/attack").isInt()).isTrue();
            byteCount += value.length + Items.createName(Items.getInitialId(position)).length;
        }
        assertThat(byteCount / items.estimatePlayerBytes(PLAYER_ID)).isBetween(0.99, 1.01);
    }

    @ParameterizedTest
    @ValueSource(longs = {Items.ID_STEP + 4, Items.SAVE_ID})
    void detectsEveryChangedBit(long itemId) {
        byte[] value = items.createValue(PLAYER_ID, itemId, PRICE);
        assertThat(items.checkItem(PLAYER_ID, itemId, value).content())
                .isEqualTo(new ContentSummary(0, Items.computeChecksum(itemId, PRICE)));
        assertThat(items.checkItem(PLAYER_ID + 1, itemId, value).outcome()).isEqualTo(Outcome.CORRUPT);
        for (int bitIndex = 0; bitIndex < 8 * value.length; bitIndex++) {
            byte[] changed = value.clone();
            changed[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
            assertThat(items.checkItem(PLAYER_ID, itemId, changed).outcome())
                    .as("bitIndex=%d", bitIndex)
                    .isEqualTo(Outcome.CORRUPT);
        }
    }

    @Test
    void createsIncompressibleItemsOfTheEstimatedSize() throws IOException {
        Items randomItems = new Dataset(RANDOM_PARAMETERS, 1).getItems();
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        double byteCount = 0;
        try (DeflaterOutputStream output = new DeflaterOutputStream(compressed)) {
            for (int position = 0; position < randomItems.countItems(PLAYER_ID); position++) {
                byte[] value = randomItems.createInitialValue(PLAYER_ID, Items.getInitialId(position));
                assertThat(value).hasSizeBetween(200, 800);
                output.write(value);
                byteCount += value.length;
            }
        }
        assertThat(byteCount / randomItems.estimatePlayerBytes(PLAYER_ID)).isBetween(0.9, 1.05);
        assertThat(compressed.size() / byteCount).isGreaterThan(0.95);
    }

    @ParameterizedTest
    @ValueSource(longs = {Items.ID_STEP + 4, Items.SAVE_ID})
    void checksTheLengthAndTheLastByteOfValuesOfVaryingSize(long itemId) {
        Items randomItems = new Dataset(RANDOM_PARAMETERS, 1).getItems();
        Set<Integer> lengths = new HashSet<>();
        for (long price = PRICE; price < PRICE + 20; price++) {
            byte[] value = randomItems.createValue(PLAYER_ID, itemId, price);
            lengths.add(value.length);
            assertThat(randomItems.checkItem(PLAYER_ID, itemId, value).outcome())
                    .isEqualTo(Outcome.OK);
            assertThat(randomItems
                            .checkItem(PLAYER_ID, itemId, Arrays.copyOf(value, value.length - 1))
                            .outcome())
                    .isEqualTo(Outcome.CORRUPT);
            value[value.length - 1] ^= 1;
            assertThat(randomItems.checkItem(PLAYER_ID, itemId, value).outcome())
                    .isEqualTo(Outcome.CORRUPT);
        }
        assertThat(lengths).hasSizeGreaterThan(10);
    }

    @Test
    void requiresExactlyOneItemAtEachPosition() {
        int itemCount = items.countItems(PLAYER_ID);
        assertThat(checkPositions(IntStream.range(0, itemCount))).isEqualTo(Outcome.OK);
        assertThat(checkPositions(IntStream.range(1, itemCount))).isEqualTo(Outcome.CORRUPT);
        assertThat(checkPositions(IntStream.range(1, itemCount + 1))).isEqualTo(Outcome.CORRUPT);
        assertThat(checkPositions(IntStream.range(0, itemCount).map(position -> Math.max(1, position))))
                .isEqualTo(Outcome.CORRUPT);
    }

    private Outcome checkPositions(IntStream positions) {
        PlayerRecords records = new PlayerRecords(dataset);
        InventoryCheck check = new InventoryCheck(records, PLAYER_ID);
        check.addField("item:0".getBytes(US_ASCII), "0".getBytes(US_ASCII));
        positions
                .mapToLong(Items::getInitialId)
                .forEach(itemId ->
                        check.addField(Items.createName(itemId), items.createInitialValue(PLAYER_ID, itemId)));
        return check.createAnswer(records.createInitialAnswer(), items.createInitialValue(PLAYER_ID, Items.SAVE_ID))
                .finishCheck()
                .outcome();
    }
}
