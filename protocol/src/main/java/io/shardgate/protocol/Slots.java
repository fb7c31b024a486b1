package io.shardgate.protocol;

import java.util.Arrays;

/** Maps keys to slots as Redis Cluster does, and slots to shards of nearly equal size. */
public final class Slots {
    public static final int SLOT_COUNT = 16_384;

    private static final int[] CRC16_TABLE = createCrc16Table();

    private Slots() {}

    public static int computeSlot(byte[] key) {
        int start = findByte(key, '{', 0) + 1;
        int end = findByte(key, '}', start);
        boolean hasHashTag = end > start && end < key.length;
        return hasHashTag ? computeRangeSlot(key, start, end) : computeRangeSlot(key, 0, key.length);
    }

    /** Returns the slot of a result of {@link #getHashTag}. */
    public static int computeTagSlot(byte[] hashTag) {
        return computeRangeSlot(hashTag, 0, hashTag.length);
    }

    /** The lookups for four bytes are independent, so they take little longer than that for one. */
    private static int computeRangeSlot(byte[] bytes, int start, int end) {
        int crc = 0;
        int index = start;
        for (; index + 4 <= end; index += 4) {
            crc = CRC16_TABLE[0x300 | (((crc >>> 8) ^ bytes[index]) & 0xFF)]
                    ^ CRC16_TABLE[0x200 | ((crc ^ bytes[index + 1]) & 0xFF)]
                    ^ CRC16_TABLE[0x100 | (bytes[index + 2] & 0xFF)]
                    ^ CRC16_TABLE[bytes[index + 3] & 0xFF];
        }
        for (; index < end; index++) {
            crc = ((crc << 8) ^ CRC16_TABLE[((crc >>> 8) ^ bytes[index]) & 0xFF]) & 0xFFFF;
        }
        return crc & (SLOT_COUNT - 1);
    }

    /** Returns the bytes between the first opening brace and the next closing one; if there are none, {@code key}. */
    public static byte[] getHashTag(byte[] key) {
        int start = findByte(key, '{', 0) + 1;
        int end = findByte(key, '}', start);
        return end > start && end < key.length ? Arrays.copyOfRange(key, start, end) : key;
    }

    public static int getShardId(int slot, int shardCount) {
        return ((slot + 1) * shardCount - 1) / SLOT_COUNT;
    }

    public static int getFirstSlot(int shardId, int shardCount) {
        return shardId * SLOT_COUNT / shardCount;
    }

    public static int getLastSlot(int shardId, int shardCount) {
        return getFirstSlot(shardId + 1, shardCount) - 1;
    }

    /** Returns the first index of {@code value} from {@code fromIndex} on, or else an index past the end. */
    public static int findByte(byte[] bytes, char value, int fromIndex) {
        int index = fromIndex;
        while (index < bytes.length && bytes[index] != value) {
            index++;
        }
        return index;
    }

    /** Element {@code 256 * n + b} is the CRC of the byte {@code b} and {@code n} zero bytes. */
    private static int[] createCrc16Table() {
        int[] table = new int[4 * 256];
        for (int i = 0; i < 256; i++) {
            int crc = i << 8;
            for (int bit = 0; bit < 8; bit++) {
                crc = (crc << 1) ^ ((crc & 0x8000) != 0 ? 0x1021 : 0);
            }
            table[i] = crc & 0xFFFF;
        }
        for (int i = 256; i < table.length; i++) {
            table[i] = ((table[i - 256] << 8) ^ table[table[i - 256] >>> 8]) & 0xFFFF;
        }
        return table;
    }
}
