package io.shardgate.protocol.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/**
 * Scan cursors are positions in a fixed order, so they need no state on any node. A key's position is its slot in the
 * top 14 of 64 bits, a hash of its hash tag in the next 16, and a hash of the key in the others.
 *
 * <p>JavaScript clients round a cursor above 2^53, so a key cursor holds only the top 47 bits of a position. The 6 bits
 * above them hold the index of the pool, which storage nodes ignore.
 */
public final class ScanCursors {
    private static final int HASH_BITS = 50;
    private static final int TAG_HASH_BITS = 16;
    private static final int OMITTED_POSITION_BITS = 17;
    private static final int POOL_SHIFT = Long.SIZE - OMITTED_POSITION_BITS;
    private static final int POOL_BITS = Integer.numberOfTrailingZeros(PoolTable.MAX_POOL_COUNT);
    private static final int MAX_CURSOR_BYTES = 20;
    public static final String INVALID_CURSOR_ERROR = "ERR invalid cursor";

    private ScanCursors() {}

    /** Returns the first position of the {@code SCAN} cursor {@code text}. */
    public static long parseKeyCursor(byte[] text) {
        long cursor = parseCursor(text);
        if (Long.numberOfLeadingZeros(cursor) < OMITTED_POSITION_BITS - POOL_BITS) {
            throw new CommandException(INVALID_CURSOR_ERROR);
        }
        return convertToPosition(cursor);
    }

    public static long convertToKeyCursor(long position) {
        return position >>> OMITTED_POSITION_BITS;
    }

    public static long convertToPosition(long keyCursor) {
        return keyCursor << OMITTED_POSITION_BITS;
    }

    public static int getPoolIndex(long keyCursor) {
        return (int) (keyCursor >>> POOL_SHIFT);
    }

    /** Adds {@code poolIndex} to a cursor of a storage node. */
    public static long addPoolIndex(long keyCursor, int poolIndex) {
        return (long) poolIndex << POOL_SHIFT | keyCursor;
    }

    public static long parseCursor(byte[] text) {
        if (text.length > MAX_CURSOR_BYTES) {
            throw new CommandException(INVALID_CURSOR_ERROR);
        }
        try {
            return Long.parseUnsignedLong(new String(text, ISO_8859_1));
        } catch (NumberFormatException notUnsigned) {
            throw new CommandException(INVALID_CURSOR_ERROR);
        }
    }

    public static int getSlot(long position) {
        return (int) (position >>> HASH_BITS);
    }

    /** Returns the position of a key. The keys of one hash tag are adjacent. */
    public static long computePosition(int slot, long tagHash, long keyHash) {
        return computePosition(slot, (tagHash & ~(-1L >>> TAG_HASH_BITS)) | keyHash >>> TAG_HASH_BITS);
    }

    /** Returns the first position of the hash tag at {@code position}. */
    public static long getTagStart(long position) {
        return position & (-1L << (HASH_BITS - TAG_HASH_BITS));
    }

    /** Returns the position of a key in {@code slot}. A {@code keyHash} of 0 gives the first, and -1 the last. */
    public static long computePosition(int slot, long keyHash) {
        return (long) slot << HASH_BITS | keyHash >>> (Long.SIZE - HASH_BITS);
    }
}
