package io.shardgate.commands.keyspace;

import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.ScanCursors;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Positions in scan order, and the keys of heads. A head's key is its table, the first position of its hash tag in 8 bytes, the
 * rest of its cursor in 3 bytes, and the key's name. So the heads of one hash tag share {@link RowReader#SCAN_PREFIX_BYTES}.
 */
public final class RowKeys {
    private static final int NAME_OFFSET = RowReader.SCAN_PREFIX_BYTES + 3;

    private RowKeys() {}

    public static long computeKeyPosition(byte[] key) {
        byte[] hashTag = Slots.getHashTag(key);
        long keyHash = SipHash.computeHash(key);
        long tagHash = hashTag.length == key.length ? keyHash : SipHash.computeHash(hashTag);
        return ScanCursors.computePosition(Slots.computeTagSlot(hashTag), tagHash, keyHash);
    }

    /** Returns the first position of the keys of {@code hashTag}, or with {@code isLast} the last one. */
    public static long computeTagPosition(byte[] hashTag, boolean isLast) {
        return ScanCursors.computePosition(
                Slots.computeTagSlot(hashTag), SipHash.computeHash(hashTag), isLast ? -1 : 0);
    }

    /** Returns the unsigned position of a field in the order of {@code HSCAN}. */
    public static int computeFieldPosition(byte[] name) {
        return (int) (SipHash.computeHash(name) >>> Integer.SIZE);
    }

    public static byte[] createHeadKey(byte[] key) {
        return createHeadKey(computeKeyPosition(key), key);
    }

    static byte[] createHeadKey(long position, byte[] key) {
        long tagStart = ScanCursors.getTagStart(position);
        int keyBits = (int) ScanCursors.convertToKeyCursor(position - tagStart);
        return ByteBuffer.allocate(NAME_OFFSET + key.length)
                .put(RowTables.HEADS)
                .putLong(tagStart)
                .put((byte) (keyBits >>> Short.SIZE))
                .putShort((short) keyBits)
                .put(key)
                .array();
    }

    /** Returns the exclusive end of the head keys up to the hash tag at {@code lastPosition}. */
    static byte[] createHeadRangeEnd(long lastPosition) {
        return RowTables.createPrefixEnd(
                Arrays.copyOf(createHeadKey(lastPosition, new byte[0]), RowReader.SCAN_PREFIX_BYTES));
    }

    static long getKeyCursor(byte[] headKey) {
        ByteBuffer input = ByteBuffer.wrap(headKey);
        return ScanCursors.convertToKeyCursor(input.getLong(1))
                + (input.getInt(NAME_OFFSET - Integer.BYTES) & 0xFF_FFFF);
    }

    public static byte[] copyKeyName(byte[] headKey) {
        return Arrays.copyOfRange(headKey, NAME_OFFSET, headKey.length);
    }
}
