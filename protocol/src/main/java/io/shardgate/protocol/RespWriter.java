package io.shardgate.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Appends RESP values to a growing array. Nulls and maps are written as RESP3; every other type is the same in RESP2.
 * Each character of a {@code String} becomes one byte (ISO-8859-1). Not thread-safe.
 */
public final class RespWriter {
    /** A type byte, a signed 64-bit decimal and CRLF. */
    private static final int MAX_HEADER_BYTES = 23;

    /** Doubling would need three times the size of the largest reply at once. */
    private static final int MAX_GROWTH_BYTES = 16 << 20;

    private static final byte[] NO_BYTES = {};

    private byte[] buffer;
    private int size;

    public RespWriter() {
        this(64);
    }

    public RespWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    /** Returns one encoded error; {@code text} starts with its prefix, such as {@code ERR}. */
    public static byte[] encodeError(String text) {
        return new RespWriter(text.length() + 3).writeError(text).takeBytes();
    }

    /** Writes a simple string. CR and LF become spaces, so that a user's text cannot end the value. */
    public RespWriter writeSimpleString(String text) {
        return writeLine('+', text);
    }

    /** Writes an error; {@code text} starts with its prefix, such as {@code ERR}. CR and LF become spaces. */
    public RespWriter writeError(String text) {
        return writeLine('-', text);
    }

    public RespWriter writeInteger(long value) {
        return writeHeader(':', value);
    }

    /** Writes a bulk string, or a null if {@code value} is null. */
    public RespWriter writeBulkString(byte @Nullable [] value) {
        return value == null ? writeNull() : writeBulkString(value, 0, value.length);
    }

    public RespWriter writeBulkString(String text) {
        return writeBulkString(text.getBytes(ISO_8859_1));
    }

    public RespWriter writeBulkString(byte[] source, int offset, int length) {
        ensureCapacity(MAX_HEADER_BYTES + length + 2);
        writeHeader('$', length);
        writeEncoded(source, offset, length);
        return writeLineEnd();
    }

    /** Writes only the length line; the content and a CRLF must follow. */
    public RespWriter writeBulkHeader(int length) {
        return writeHeader('$', length);
    }

    public RespWriter writeNull() {
        return writeLine('_', "");
    }

    public RespWriter writeArrayHeader(long elementCount) {
        return writeHeader('*', elementCount);
    }

    public RespWriter writeMapHeader(long pairCount) {
        return writeHeader('%', pairCount);
    }

    public RespWriter writePushHeader(long elementCount) {
        return writeHeader('>', elementCount);
    }

    /** Appends bytes that are already RESP. */
    public RespWriter writeEncoded(byte[] source) {
        return writeEncoded(source, 0, source.length);
    }

    public RespWriter writeEncoded(byte[] source, int offset, int length) {
        ensureCapacity(length);
        System.arraycopy(source, offset, buffer, size, length);
        size += length;
        return this;
    }

    public RespWriter writeEncoded(ByteBuffer source, int offset, int length) {
        ensureCapacity(length);
        source.get(offset, buffer, size, length);
        size += length;
        return this;
    }

    /** Returns the number of bytes written. */
    public int getSize() {
        return size;
    }

    /** Discards what was written after {@link #getSize} returned {@code newSize}. */
    public void truncateOutput(int newSize) {
        if (newSize < 0 || newSize > size) {
            throw new IllegalArgumentException("newSize=" + newSize + " must be between 0 and size=" + size);
        }
        size = newSize;
    }

    /** Reserves capacity for {@code additionalBytes}, so that writing them needs no further allocation. */
    public void ensureCapacity(int additionalBytes) {
        if (additionalBytes > buffer.length - size) {
            int grownLength = buffer.length + Math.min(buffer.length, MAX_GROWTH_BYTES);
            buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, additionalBytes), grownLength));
        }
    }

    /** Returns a copy of the bytes written. */
    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, size);
    }

    /** Returns the bytes written, without a copy if they fill the buffer, and leaves the writer empty. */
    public byte[] takeBytes() {
        byte[] bytes = size == buffer.length ? buffer : toByteArray();
        buffer = NO_BYTES;
        size = 0;
        return bytes;
    }

    private RespWriter writeLine(char type, String text) {
        ensureCapacity(text.length() + 3);
        buffer[size++] = (byte) type;
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            buffer[size++] = (byte) (next == '\r' || next == '\n' ? ' ' : next > 0xFF ? '?' : next);
        }
        return writeLineEnd();
    }

    private RespWriter writeHeader(char type, long value) {
        ensureCapacity(MAX_HEADER_BYTES);
        buffer[size++] = (byte) type;
        if (value < 0) {
            buffer[size++] = '-';
        }
        // The digits come from the negative value, because Long.MIN_VALUE has no positive counterpart.
        long negativeValue = value < 0 ? value : -value;
        for (long rest = negativeValue; rest <= -10; rest /= 10) {
            size++;
        }
        int index = size++;
        do {
            buffer[index--] = (byte) ('0' - negativeValue % 10);
            negativeValue /= 10;
        } while (negativeValue != 0);
        return writeLineEnd();
    }

    /** Ends a bulk string whose content was written in parts. Capacity for the CRLF must have been reserved. */
    public RespWriter writeLineEnd() {
        buffer[size++] = '\r';
        buffer[size++] = '\n';
        return this;
    }
}
