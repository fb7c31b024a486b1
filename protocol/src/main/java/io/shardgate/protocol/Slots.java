package io.shardgate.protocol;

import java.util.Arrays;

/** Maps keys to slots as Redis Cluster does, and slots to shards of nearly equal size. */
public final class Slots {
    public static final int SLOT_COUNT = 16_384;

    private static final int[] CRC16_TABLE = createCrc16Table();

    private Slots() {}

    public static int computeSlot(byte[] key) {
        int crc = 0;
        for (byte next : getHashTag(key)) {
            crc = ((crc << 8) ^ CRC16_TABLE[((crc >>> 8) ^ next) & 0xFF]) & 0xFFFF;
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

    private static int[] createCrc16Table() {
        int[] table = new int[256];
        for (int i = 0; i < table.length; i++) {
            int crc = i << 8;
            for (int bit = 0; bit < 8; bit++) {
                crc = (crc << 1) ^ ((crc & 0x8000) != 0 ? 0x1021 : 0);
            }
            table[i] = crc & 0xFFFF;
        }
        return table;
    }
}
