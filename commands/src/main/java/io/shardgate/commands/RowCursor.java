package io.shardgate.commands;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A position in the bytes of a row or of its key. It replaces {@code ByteBuffer}, which was 4% of a storage node's time.
 *
 * <p>A <em>number</em> is a variable-length unsigned integer that sorts bytewise in numeric order, so that it can be part of
 * a key. A first byte below 248 is the value; otherwise it gives the count of big-endian bytes that follow.
 */
final class RowCursor {
    static final int MAX_NUMBER_BYTES = 1 + Long.BYTES;
    private static final int MAX_SINGLE_BYTE_VALUE = 0xFF - Long.BYTES;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final byte[] bytes;
    private int position;

    RowCursor(byte[] bytes) {
        this.bytes = bytes;
    }

    RowCursor(int capacityBytes) {
        this(new byte[capacityBytes]);
    }

    static int getNumberLength(long value) {
        return value >= 0 && value <= MAX_SINGLE_BYTE_VALUE
                ? 1
                : MAX_NUMBER_BYTES - Long.numberOfLeadingZeros(value) / Byte.SIZE;
    }

    int getPosition() {
        return position;
    }

    int getRemainingLength() {
        return bytes.length - position;
    }

    RowCursor skipBytes(int byteCount) {
        position += byteCount;
        return this;
    }

    /** Reads a big-endian integer without a sign. */
    long readFixed(int byteCount) {
        long value = 0;
        for (int i = 0; i < byteCount; i++) {
            value = value << Byte.SIZE | (bytes[position + i] & 0xFF);
        }
        position += byteCount;
        return value;
    }

    long readLong() {
        position += Long.BYTES;
        return (long) LONGS.get(bytes, position - Long.BYTES);
    }

    long readNumber() {
        int firstByte = bytes[position++] & 0xFF;
        return firstByte <= MAX_SINGLE_BYTE_VALUE ? firstByte : readFixed(firstByte - MAX_SINGLE_BYTE_VALUE);
    }

    int readIntNumber() {
        return Math.toIntExact(readNumber());
    }

    byte[] copyRemainingBytes() {
        return Arrays.copyOfRange(bytes, position, bytes.length);
    }

    RowCursor writeByte(int value) {
        bytes[position++] = (byte) value;
        return this;
    }

    /** Writes the low bytes of {@code value}, big-endian. */
    RowCursor writeFixed(long value, int byteCount) {
        for (int i = 0; i < byteCount; i++) {
            bytes[position + i] = (byte) (value >>> (Byte.SIZE * (byteCount - 1 - i)));
        }
        position += byteCount;
        return this;
    }

    RowCursor writeLong(long value) {
        LONGS.set(bytes, position, value);
        return skipBytes(Long.BYTES);
    }

    RowCursor writeNumber(long value) {
        int byteCount = getNumberLength(value) - 1;
        return byteCount == 0
                ? writeByte((int) value)
                : writeByte(MAX_SINGLE_BYTE_VALUE + byteCount).writeFixed(value, byteCount);
    }

    RowCursor writeBytes(byte[] source) {
        return writeBytes(source, 0, source.length);
    }

    RowCursor writeBytes(byte[] source, int offset, int length) {
        System.arraycopy(source, offset, bytes, position, length);
        position += length;
        return this;
    }

    /** Returns the bytes before the position, without a copy if they are the whole array. */
    byte[] getWrittenBytes() {
        return position == bytes.length ? bytes : Arrays.copyOf(bytes, position);
    }
}
