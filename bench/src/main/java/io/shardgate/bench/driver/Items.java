package io.shardgate.bench.driver;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.bench.driver.Request.Answer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The items, of JSON or of random bytes, and the saved game of real players. Thread-safe.
 *
 * <p>An inventory has a fixed number of positions, each with exactly one item. A purchase overwrites the item at an
 * even position. A trade replaces the item at an odd position by one with another field name. The saved game is treated
 * as one more item.
 *
 * <p>A value contains a stamp, which names its writer and revision, and all its other bytes follow from the stamp, the
 * player and the item ID. A reader can therefore check every byte without knowing the history of the dataset.
 */
public final class Items {
    /** The item ID of an operation that names no item. */
    public static final long NO_ID = 0;

    /** The distance between the IDs of successive items at one position. Lower field numbers are counters. */
    public static final long ID_STEP = 1_000_000;

    public static final long SAVE_ID = 2 * ID_STEP - 1;

    /** The result of {@link #checkValue} for bytes that no generator wrote. */
    static final long INVALID_CHECKSUM = -1;

    static final int WRITER_ID_LIMIT = 1 << 24;

    static final int MIN_RANDOM_ITEM_BYTES = 24;

    private static final int REVISION_BITS = 24;
    private static final int STAMP_DIGIT_COUNT = 12;
    private static final int MIN_ITEM_COUNT = 16;

    /** Keeps the creation of the largest player below the request limit. */
    private static final int MAX_ITEM_COUNT = 50_000;

    /** The standard deviation of the logarithm of the size: the median is 0.73 times the mean, and p99 4.7 times. */
    private static final double SIZE_SIGMA = 0.8;

    private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);
    private static final byte[] PREFIX = "{\"uid\":\"".getBytes(US_ASCII);
    private static final int STAMP_END = PREFIX.length + STAMP_DIGIT_COUNT;
    private static final String[] MATERIALS = {"iron", "steel", "oak", "bone", "jade", "silver", "ember", "frost"};
    private static final String[] TYPES = {"sword", "shield", "helm", "boots", "ring", "bow", "staff", "cloak"};
    private static final String[] RARITIES = {"common", "common", "common", "common", "rare", "rare", "epic", "mythic"};

    /** An item has one variant of each segment. Their entropy sets the compression ratio; see docs/reference/bench.md. */
    private static final byte[][][] SEGMENTS = {
        createVariants(64, index -> "\",\"type\":\"" + MATERIALS[index / 8] + "_" + TYPES[index % 8]),
        createVariants(8, index -> "\",\"rarity\":\"" + RARITIES[index]),
        createVariants(64, index -> "\",\"level\":" + (index + 1)),
        createVariants(1024, index -> ",\"wear\":" + index),
        createVariants(4096, index -> ",\"gems\":[" + index / 64 + "," + index % 64 + "]"),
        createVariants(512, index -> ",\"stats\":{\"attack\":" + index),
        createVariants(256, index -> ",\"defense\":" + index),
        createVariants(4096, index -> "},\"acquired\":" + (172_000 + index)),
        createVariants(8192, index -> (1000 + index) + "}")
    };

    private static final int MAX_JSON_BYTES = 256;
    private static final double MEAN_JSON_BYTES = STAMP_END
            + Arrays.stream(SEGMENTS)
                    .mapToDouble(variants -> Arrays.stream(variants)
                            .mapToInt(variant -> variant.length)
                            .average()
                            .orElseThrow())
                    .sum();

    private final Dataset dataset;
    private final Dataset.Parameters parameters;
    private final int writerId;
    private final long seed;
    /** Of the name and the value. */
    private final double meanItemBytes;

    Items(Dataset dataset, Dataset.Parameters parameters, int writerId) {
        this.dataset = dataset;
        this.parameters = parameters;
        this.writerId = writerId;
        seed = mixBits(parameters.name().hashCode());
        meanItemBytes = createName(ID_STEP).length
                + (parameters.itemSizes().isEmpty()
                        ? MEAN_JSON_BYTES
                        : parameters.itemSizes().computeMeanBytes());
    }

    public static long getInitialId(int position) {
        return ID_STEP + position;
    }

    public static int getPosition(long itemId) {
        return (int) (itemId % ID_STEP);
    }

    /** Returns whether a write of {@code itemId} requires and deletes the item {@code itemId - ID_STEP}. */
    public static boolean isTrade(long itemId) {
        return itemId >= 2 * ID_STEP;
    }

    public static byte[] createName(long itemId) {
        return (PlayerRecords.ITEM_PREFIX + itemId).getBytes(US_ASCII);
    }

    /** Returns the positive checksum that its writer computes for the value of {@link #createValue}. */
    public static long computeChecksum(long itemId, long price) {
        return computeRevisionChecksum(itemId, computeRevision(price));
    }

    /** Returns the number of positions of the player's inventory, which has a log-normal distribution. */
    public int countItems(int playerId) {
        double normal = new SplittableRandom(mixBits(seed + playerId)).nextGaussian();
        double meanCount = (parameters.playerBytes() - getFixedBytes()) / meanItemBytes;
        double count = meanCount * StrictMath.exp(SIZE_SIGMA * normal - SIZE_SIGMA * SIZE_SIGMA / 2);
        return Math.clamp(Math.round(count), MIN_ITEM_COUNT, MAX_ITEM_COUNT);
    }

    /** Returns the size of the player's field names and values, from the mean size of an item. */
    public long estimatePlayerBytes(int playerId) {
        return getFixedBytes() + Math.round(countItems(playerId) * meanItemBytes);
    }

    public byte[] createInitialValue(int playerId, long itemId) {
        return createStampedValue(playerId, itemId, computeInitialStamp(playerId, itemId));
    }

    /** Returns the value that a purchase at {@code price} writes. */
    public byte[] createValue(int playerId, long itemId, long price) {
        return createStampedValue(playerId, itemId, (long) writerId << REVISION_BITS | computeRevision(price));
    }

    /** Checks the reply of a read of one item. {@code value} is null if the field is missing. */
    public Answer checkItem(int playerId, long itemId, byte @Nullable [] value) {
        long checksum = checkValue(playerId, itemId, value, createBuffer(itemId));
        return checksum == INVALID_CHECKSUM
                ? PlayerRecords.createCorruptAnswer("missing or unexpected value of itemId=" + itemId)
                : Answer.createState(0, Dataset.INITIAL_GOLD, Request.NO_ITEM_TOTAL)
                        .withContent(new ContentSummary(0, checksum));
    }

    /**
     * Returns the checksum of a value that this generator wrote, 0 for an initial value or one of another writer, and
     * otherwise {@link #INVALID_CHECKSUM}. Overwrites {@code buffer}, which is from {@link #createBuffer}.
     */
    long checkValue(int playerId, long itemId, byte @Nullable [] value, byte[] buffer) {
        if (value == null || value.length < STAMP_END) {
            return INVALID_CHECKSUM;
        }
        long stamp = 0;
        for (int index = PREFIX.length; index < STAMP_END; index++) {
            // A byte that is no hexadecimal digit fails the comparison below.
            stamp = stamp << 4 | (((value[index] & 0xF) + 9 * (value[index] >> 6)) & 0xF);
        }
        long valueWriterId = stamp >> REVISION_BITS;
        if (!Arrays.equals(value, 0, value.length, buffer, 0, encodeValue(playerId, itemId, stamp, buffer))
                || (valueWriterId == 0 && (isTrade(itemId) || stamp != computeInitialStamp(playerId, itemId)))) {
            return INVALID_CHECKSUM;
        }
        return valueWriterId == writerId ? computeRevisionChecksum(itemId, stamp & ((1 << REVISION_BITS) - 1)) : 0;
    }

    byte[] createBuffer(long itemId) {
        return itemId == SAVE_ID
                ? new byte[STAMP_END + parameters.saveSizes().maxBytes()]
                : new byte[Math.max(MAX_JSON_BYTES, parameters.itemSizes().maxBytes() + Long.BYTES)];
    }

    private int getFixedBytes() {
        return parameters.profileBytes() + parameters.saveBytes();
    }

    private long computeInitialStamp(int playerId, long itemId) {
        return computeRevision(computeItemSeed(playerId, itemId));
    }

    private long computeItemSeed(int playerId, long itemId) {
        return mixBits(seed + ((long) playerId << 32) + itemId);
    }

    private byte[] createStampedValue(int playerId, long itemId, long stamp) {
        byte[] buffer = createBuffer(itemId);
        return Arrays.copyOf(buffer, encodeValue(playerId, itemId, stamp, buffer));
    }

    /** Returns the length of the value. */
    private int encodeValue(int playerId, long itemId, long stamp, byte[] buffer) {
        System.arraycopy(PREFIX, 0, buffer, 0, PREFIX.length);
        for (int index = 0; index < STAMP_DIGIT_COUNT; index++) {
            buffer[STAMP_END - 1 - index] = HEX_DIGITS[(int) (stamp >> (4 * index)) & 0xF];
        }
        SplittableRandom random = new SplittableRandom(computeItemSeed(playerId, itemId) + stamp + 1);
        if (itemId == SAVE_ID) {
            boolean isInitial = stamp >> REVISION_BITS == 0;
            int saveBytes =
                    isInitial ? parameters.saveBytes() : parameters.saveSizes().drawBytes(random);
            int offset = dataset.computeContentOffset(playerId, stamp);
            System.arraycopy(dataset.getContent(), offset, buffer, STAMP_END, saveBytes);
            return STAMP_END + saveBytes;
        }
        return parameters.itemSizes().isEmpty() ? appendJson(random, buffer) : appendRandomBytes(random, buffer);
    }

    private int appendRandomBytes(SplittableRandom random, byte[] buffer) {
        int length = parameters.itemSizes().drawBytes(random);
        ByteBuffer output = ByteBuffer.wrap(buffer).position(STAMP_END);
        while (output.position() < length) {
            output.putLong(random.nextLong());
        }
        return length;
    }

    private static int appendJson(SplittableRandom random, byte[] buffer) {
        int length = STAMP_END;
        for (byte[][] variants : SEGMENTS) {
            byte[] variant = variants[random.nextInt(variants.length)];
            System.arraycopy(variant, 0, buffer, length, variant.length);
            length += variant.length;
        }
        return length;
    }

    private static long computeRevision(long source) {
        return mixBits(source) >>> (Long.SIZE - REVISION_BITS);
    }

    private static long computeRevisionChecksum(long itemId, long revision) {
        return (mixBits(itemId << REVISION_BITS | revision) >>> 32) + 1;
    }

    private static long mixBits(long value) {
        return new SplittableRandom(value).nextLong();
    }

    private static byte[][] createVariants(int variantCount, IntFunction<String> formatter) {
        return IntStream.range(0, variantCount)
                .mapToObj(index -> formatter.apply(index).getBytes(US_ASCII))
                .toArray(byte[][]::new);
    }
}
