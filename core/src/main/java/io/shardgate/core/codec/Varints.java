package io.shardgate.core.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;

/** Zigzag variable-length integers and length-prefixed byte arrays. */
public final class Varints {
    private Varints() {}

    public static void writeLong(ByteBuf output, long value) {
        writeUnsigned(output, CodedOutputStream.encodeZigZag64(value));
    }

    static void writeUnsigned(ByteBuf output, long value) {
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            output.writeByte((int) remaining | 0x80);
            remaining >>>= 7;
        }
        output.writeByte((int) remaining);
    }

    public static long readLong(ByteBuf input) {
        return CodedInputStream.decodeZigZag64(readUnsigned(input));
    }

    static long readUnsigned(ByteBuf input) {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = input.readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new IllegalArgumentException("varint is longer than 10 bytes");
    }

    /** Reads a count of elements that each occupy at least one of the remaining bytes. */
    public static int readCount(ByteBuf input) {
        long count = readLong(input);
        if (count < 0 || count > input.readableBytes()) {
            throw new IllegalArgumentException("count=" + count + " exceeds readableBytes=" + input.readableBytes());
        }
        return (int) count;
    }

    /** Returns the number of bytes that {@link #writeBytes} writes. */
    public static int getEncodedLength(byte[] bytes) {
        return (Long.SIZE - Long.numberOfLeadingZeros(2L * bytes.length | 1) + 6) / 7 + bytes.length;
    }

    public static void writeBytes(ByteBuf output, byte[] bytes) {
        writeLong(output, bytes.length);
        output.writeBytes(bytes);
    }

    public static byte[] readBytes(ByteBuf input) {
        byte[] bytes = new byte[readCount(input)];
        input.readBytes(bytes);
        return bytes;
    }
}
