package io.shardgate.storage.cache;

import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A cached record, without a row, that proves most absent keys of one tag prefix absent. So an active player's new key needs no
 * read of the store. It has a bit for each value of 8 bits of a key's hash, which is set if a head may have that value.
 */
public final class HeadFilter {
    private static final int FILTER_BYTES = 32;
    private static final int KEY_HASH_OFFSET = RowReader.SCAN_PREFIX_BYTES + 2;

    private HeadFilter() {}

    /** Returns the filter's key, which is also the common prefix of the heads that it covers. */
    public static byte[] createKey(int tagPrefix) {
        return ByteBuffer.allocate(RowReader.SCAN_PREFIX_BYTES)
                .put(RowTables.HEADS)
                .putInt(tagPrefix)
                .array();
    }

    public static boolean isFilterKey(byte[] key) {
        return key[0] == RowTables.HEADS && key.length == RowReader.SCAN_PREFIX_BYTES;
    }

    /** With {@code isFull}, the filter proves nothing. */
    public static ByteBuffer createFilter(boolean isFull) {
        byte[] bits = new byte[FILTER_BYTES];
        Arrays.fill(bits, (byte) (isFull ? -1 : 0));
        return ByteBuffer.wrap(bits);
    }

    public static void addHead(ByteBuffer filter, byte[] headKey) {
        int bit = headKey[KEY_HASH_OFFSET] & 0xFF;
        filter.put(bit / Byte.SIZE, (byte) (filter.get(bit / Byte.SIZE) | 1 << (bit % Byte.SIZE)));
    }

    public static boolean mayHaveHead(ByteBuffer filter, byte[] headKey) {
        int bit = headKey[KEY_HASH_OFFSET] & 0xFF;
        return (filter.get(bit / Byte.SIZE) & 1 << (bit % Byte.SIZE)) != 0;
    }
}
