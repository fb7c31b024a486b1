package io.shardgate.bench.driver;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.protocol.Slots;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * The keys and initial content of a benchmark's players. A profile holds {@code gold}, {@code purchases} and 14
 * constant attributes. A purchase subtracts a random price, adds 1 to {@code purchases} and adds 1 to one item of the
 * inventory, so the pair {@code (purchases, gold)} identifies the purchases that a read includes.
 */
public final class Dataset {
    public static final long INITIAL_GOLD = 1_000_000_000_000_000_000L;
    public static final int ATTRIBUTE_COUNT = 14;

    /** A prime above every item index. A price leaves its item's index as the remainder, so gold and items must agree. */
    public static final long PRICE_MODULUS = 100_003;

    /** The names and values of the two counters, and the names of the attributes. */
    private static final int FIXED_PROFILE_BYTES = 72;

    private static final int CONTENT_OFFSET_COUNT = 1 << 18;
    private static final int MAX_VALUE_BYTES = 8 << 20;
    private static final int MAX_PLAYER_BYTES = 2 << 20;
    private static final int MAX_ITEM_BYTES = 64 << 10;

    private final Parameters parameters;
    private final KnownShards knownShards = new KnownShards();
    private final int attributeBytes;
    private final int writerId;
    private final Items items;

    /** Random printable bytes, of which every attribute and saved game is a range. */
    private final byte[] content;

    /**
     * Everything that determines the keys and their content.
     *
     * @param name part of every key, so that runs do not share players by accident. It may start with {@code @POOL:}
     * @param itemCount the number of counters in each inventory
     * @param saveSizes the size of the saved game that each purchase also writes; 0 for none. Real players
     *     write it only in saves, and only theirs can vary
     * @param playerBytes the mean size of real players, whose inventories also hold {@link Items}; 0 for small players
     * @param itemSizes the sizes of items of random bytes; empty for JSON items
     */
    public record Parameters(
            String name, int profileBytes, int itemCount, SizeRange saveSizes, int playerBytes, SizeRange itemSizes) {
        /** With JSON items, and a saved game of a fixed size. */
        public Parameters(String name, int profileBytes, int itemCount, int saveBytes, int playerBytes) {
            this(name, profileBytes, itemCount, SizeRange.createFixed(saveBytes), playerBytes, SizeRange.NONE);
        }

        public Parameters {
            if (!name.matches("(@[A-Za-z0-9_.-]+:)?[A-Za-z0-9_.-]{1,40}")) {
                throw new IllegalArgumentException("dataset='" + name + "' must be 1 to 40 letters, digits or _.-");
            }
            checkRange("profile size", profileBytes, 128, MAX_VALUE_BYTES);
            checkRange("inventory item count", itemCount, 1, 100_000);
            checkRange("value size", saveSizes.maxBytes(), 0, MAX_VALUE_BYTES);
            if (playerBytes != 0) {
                checkRange("player size", playerBytes, profileBytes + saveSizes.minBytes(), MAX_PLAYER_BYTES);
            } else if (!itemSizes.isEmpty() || saveSizes.minBytes() < saveSizes.maxBytes()) {
                throw new IllegalArgumentException("--item-size and a range in --value-size need --player-size");
            }
            if (!itemSizes.isEmpty()) {
                checkRange("item size", itemSizes.minBytes(), Items.MIN_RANDOM_ITEM_BYTES, MAX_ITEM_BYTES);
                checkRange("item size", itemSizes.maxBytes(), Items.MIN_RANDOM_ITEM_BYTES, MAX_ITEM_BYTES);
            }
        }

        /** Returns the size of a small player's saved game, and of a real player's first one. */
        public int saveBytes() {
            return saveSizes.minBytes();
        }

        /** Returns an empty string for the default pool. */
        public String extractPoolName() {
            return name.startsWith("@") ? name.substring(1, name.indexOf(':')) : "";
        }

        private static void checkRange(String name, int value, int min, int max) {
            if (value < min || value > max) {
                throw new IllegalArgumentException(name + "=" + value + " must be between " + min + " and " + max);
            }
        }
    }

    public Dataset(Parameters parameters) {
        this(parameters, new SecureRandom().nextInt(1, Items.WRITER_ID_LIMIT));
    }

    /** {@code writerId} distinguishes the items that one generator writes in one run from all others. */
    public Dataset(Parameters parameters, int writerId) {
        this.parameters = parameters;
        this.writerId = writerId;
        attributeBytes = (parameters.profileBytes - FIXED_PROFILE_BYTES) / ATTRIBUTE_COUNT;
        content = new byte[CONTENT_OFFSET_COUNT + Math.max(attributeBytes, parameters.saveSizes.maxBytes())];
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < content.length; index++) {
            content[index] = (byte) random.nextInt('!', '~' + 1);
        }
        items = new Items(this, parameters, writerId);
    }

    public boolean hasRealPlayers() {
        return parameters.playerBytes > 0;
    }

    public Items getItems() {
        return items;
    }

    public int getWriterId() {
        return writerId;
    }

    /** Returns the approximate size of a new player's field names and values. */
    public long estimatePlayerBytes(int playerId) {
        return hasRealPlayers() ? items.estimatePlayerBytes(playerId) : parameters.profileBytes;
    }

    public Parameters getParameters() {
        return parameters;
    }

    /** Returns a key in the player's slot, such as <code>{name:17}:profile</code>. */
    public byte[] createKey(int playerId, String suffix) {
        return ("{" + parameters.name + ":" + playerId + "}:" + suffix).getBytes(US_ASCII);
    }

    public int computeShardId(int playerId, int shardCount) {
        return Slots.getShardId(Slots.computeSlot(encodeHashTag(playerId)), shardCount);
    }

    byte[] encodeHashTag(int playerId) {
        return (parameters.name + ":" + playerId).getBytes(US_ASCII);
    }

    public KnownShards getKnownShards() {
        return knownShards;
    }

    /** Returns the shared array of which attributes and saved games are ranges. Do not change it. */
    public byte[] getContent() {
        return content;
    }

    public int getAttributeBytes() {
        return attributeBytes;
    }

    /** Returns the checksum of the saved game that a purchase at {@code price} writes. */
    public long computeSaveChecksum(int playerId, long price) {
        return computeChecksum(ByteBuffer.wrap(content, computeContentOffset(playerId, price), parameters.saveBytes()));
    }

    static long computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return checksum.getValue();
    }

    /** Returns the offset in {@link #getContent} of a player's attribute, or of a saved game with any other index. */
    public int computeContentOffset(int playerId, long index) {
        return (int) (((playerId * 31L + index) * 0x9E3779B97F4A7C15L) >>> 40) & (CONTENT_OFFSET_COUNT - 1);
    }
}
