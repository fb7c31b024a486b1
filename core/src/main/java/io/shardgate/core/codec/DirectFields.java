package io.shardgate.core.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_END_GROUP;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_START_GROUP;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the fields of {@link RecordCodec} directly in a buffer, without allocating a stream. The tag of a scalar
 * field is normally from 1 to 15, so that its key is one byte. A reader returns the zero value unless its field is the next one.
 */
public final class DirectFields {
    private static final byte[] NO_BYTES = {};
    private static final int WIRE_TYPE_BITS = 3;

    private DirectFields() {}

    public static void writeLong(ByteBuf output, int tag, long value) {
        if (value != 0) {
            writeKeyAndVarint(output, createKey(tag, WIRETYPE_VARINT), CodedOutputStream.encodeZigZag64(value));
        }
    }

    public static long readLong(ByteBuf input, int tag) {
        return CodedInputStream.decodeZigZag64(readKeyAndVarint(input, createKey(tag, WIRETYPE_VARINT), 0));
    }

    /** Like {@link #writeLong}, for a tag above 15. */
    public static void writeHighTagLong(ByteBuf output, int tag, long value) {
        if (value != 0) {
            Varints.writeUnsigned(output, createKey(tag, WIRETYPE_VARINT));
            Varints.writeUnsigned(output, CodedOutputStream.encodeZigZag64(value));
        }
    }

    public static void writeHighTagBoolean(ByteBuf output, int tag, boolean value) {
        writeHighTagLong(output, tag, CodedInputStream.decodeZigZag64(value ? 1 : 0));
    }

    public static long readHighTagLong(ByteBuf input, int tag) {
        int startIndex = input.readerIndex();
        if (Varints.readUnsigned(input) == createKey(tag, WIRETYPE_VARINT)) {
            return CodedInputStream.decodeZigZag64(Varints.readUnsigned(input));
        }
        input.readerIndex(startIndex);
        return 0;
    }

    public static int readInt(ByteBuf input, int tag) {
        return (int) readLong(input, tag);
    }

    public static void writeBoolean(ByteBuf output, int tag, boolean value) {
        if (value) {
            output.writeShort(createKey(tag, WIRETYPE_VARINT) << Byte.SIZE | 1);
        }
    }

    public static boolean readBoolean(ByteBuf input, int tag) {
        return readKeyAndVarint(input, createKey(tag, WIRETYPE_VARINT), 0) != 0;
    }

    public static void writeBytes(ByteBuf output, int tag, byte[] bytes) {
        writeNullableBytes(output, tag, bytes.length == 0 ? null : bytes);
    }

    public static byte[] readBytes(ByteBuf input, int tag) {
        return requireNonNullElse(readNullableBytes(input, tag), NO_BYTES);
    }

    public static void writeNullableBytes(ByteBuf output, int tag, byte @Nullable [] bytes) {
        if (bytes != null) {
            writeKeyAndVarint(output, createKey(tag, WIRETYPE_LENGTH_DELIMITED), bytes.length);
            output.writeBytes(bytes);
        }
    }

    public static byte @Nullable [] readNullableBytes(ByteBuf input, int tag) {
        int length = readLength(input, tag);
        if (length < 0) {
            return null;
        }
        byte[] bytes = new byte[length];
        input.readBytes(bytes);
        return bytes;
    }

    /** Consumes nothing of {@code chunk}. */
    public static void writeChunk(ByteBuf output, int tag, ByteBuffer chunk) {
        if (chunk.hasRemaining()) {
            writeKeyAndVarint(output, createKey(tag, WIRETYPE_LENGTH_DELIMITED), chunk.remaining());
            output.writeBytes(chunk.duplicate());
        }
    }

    /** Returns a buffer of {@link ChunkBuffers}. */
    public static ByteBuffer readChunk(ByteBuf input, int tag) {
        return ChunkBuffers.copyBytes(
                input.readSlice(Math.max(0, readLength(input, tag))).nioBuffer());
    }

    public static byte[][] readByteArrays(ByteBuf input, int tag) {
        int startIndex = input.readerIndex();
        int count = 0;
        while (skipBytes(input, tag)) {
            count++;
        }
        input.readerIndex(startIndex);
        byte[][] arrays = new byte[count][];
        for (int i = 0; i < count; i++) {
            arrays[i] = readBytes(input, tag);
        }
        return arrays;
    }

    /** Returns whether the field was the next one. */
    public static boolean skipBytes(ByteBuf input, int tag) {
        int length = readLength(input, tag);
        if (length > 0) {
            input.readerIndex(input.readerIndex() + length);
        }
        return length >= 0;
    }

    public static void writeStart(ByteBuf output, int tag) {
        Varints.writeUnsigned(output, createKey(tag, WIRETYPE_START_GROUP));
    }

    public static void writeEnd(ByteBuf output, int tag) {
        Varints.writeUnsigned(output, createKey(tag, WIRETYPE_END_GROUP));
    }

    /** Consumes a key. Returns its tag if it starts a nested message, and otherwise 0. */
    public static int readStartTag(ByteBuf input) {
        int key = (int) Varints.readUnsigned(input);
        return WireFormat.getTagWireType(key) == WIRETYPE_START_GROUP ? WireFormat.getTagFieldNumber(key) : 0;
    }

    /** Consumes the start of the nested message {@code tag} if it is next, and returns whether it was. */
    public static boolean readStart(ByteBuf input, int tag) {
        if (input.readByte() == createKey(tag, WIRETYPE_START_GROUP)) {
            return true;
        }
        input.readerIndex(input.readerIndex() - 1);
        return false;
    }

    /** Consumes a key, and returns whether it ends the nested message {@code tag}. */
    public static boolean readEnd(ByteBuf input, int tag) {
        return Varints.readUnsigned(input) == createKey(tag, WIRETYPE_END_GROUP);
    }

    static int createKey(int tag, int wireType) {
        return tag << WIRE_TYPE_BITS | wireType;
    }

    /** Returns -1 if the field is not the next one. */
    private static int readLength(ByteBuf input, int tag) {
        long length = readKeyAndVarint(input, createKey(tag, WIRETYPE_LENGTH_DELIMITED), -1);
        if (length < -1 || length > input.readableBytes()) {
            throw new IllegalArgumentException("length=" + length + " exceeds readableBytes=" + input.readableBytes());
        }
        return (int) length;
    }

    /** Each buffer access checks its bounds, so the bytes are assembled in a word, whose unused part is overwritten later. */
    static void writeKeyAndVarint(ByteBuf output, int key, long value) {
        long word = key;
        int shift = Byte.SIZE;
        long remaining = value;
        for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
            word |= ((remaining & 0x7F) | 0x80) << shift;
            shift += Byte.SIZE;
            if (shift == Long.SIZE) {
                output.writeLongLE(word);
                word = 0;
                shift = 0;
            }
        }
        int endIndex = output.writerIndex() + shift / Byte.SIZE + 1;
        output.writeLongLE(word | remaining << shift).writerIndex(endIndex);
    }

    static long readKeyAndVarint(ByteBuf input, int key, long absentValue) {
        int index = input.readerIndex();
        if (input.readableBytes() >= Long.BYTES) {
            long word = input.getLongLE(index);
            if ((byte) word != key) {
                return absentValue;
            }
            long value = 0;
            for (int i = 0; i < Long.BYTES - 1; i++) {
                word >>>= Byte.SIZE;
                value |= (word & 0x7F) << (7 * i);
                if ((byte) word >= 0) {
                    input.readerIndex(index + i + 2);
                    return value;
                }
            }
        } else if (input.getByte(index) != key) {
            return absentValue;
        }
        return Varints.readUnsigned(input.readerIndex(index + 1));
    }
}
