package io.shardgate.core.row;

import java.nio.ByteBuffer;

/**
 * Variable-length unsigned integers that sort bytewise in numeric order, so that they can be parts of row keys. A first
 * byte below 248 is the value; otherwise it gives the count of big-endian bytes that follow.
 */
public final class RowNumbers {
    public static final int MAX_BYTES = 1 + Long.BYTES;

    private static final int MAX_SINGLE_BYTE_VALUE = 0xFF - Long.BYTES;

    private RowNumbers() {}

    public static void writeNumber(ByteBuffer output, long value) {
        int byteCount = getEncodedLength(value) - 1;
        output.put((byte) (byteCount == 0 ? value : MAX_SINGLE_BYTE_VALUE + byteCount));
        for (int i = byteCount - 1; i >= 0; i--) {
            output.put((byte) (value >>> (8 * i)));
        }
    }

    public static long readNumber(ByteBuffer input) {
        int firstByte = input.get() & 0xFF;
        long value = firstByte <= MAX_SINGLE_BYTE_VALUE ? firstByte : 0;
        for (int i = MAX_SINGLE_BYTE_VALUE; i < firstByte; i++) {
            value = value << 8 | (input.get() & 0xFF);
        }
        return value;
    }

    public static int readInt(ByteBuffer input) {
        return Math.toIntExact(readNumber(input));
    }

    public static int getEncodedLength(long value) {
        return value >= 0 && value <= MAX_SINGLE_BYTE_VALUE ? 1 : MAX_BYTES - Long.numberOfLeadingZeros(value) / 8;
    }

    /** Returns what was written to {@code output}. */
    public static byte[] copyWrittenBytes(ByteBuffer output) {
        byte[] bytes = new byte[output.position()];
        output.get(0, bytes);
        return bytes;
    }
}
