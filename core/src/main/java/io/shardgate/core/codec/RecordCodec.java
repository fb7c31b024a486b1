package io.shardgate.core.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/**
 * Encodes records in the Protocol Buffers wire format, with the field numbers of their {@link Tag} annotations. Supports
 * boolean, int, long, double, String, byte[], byte[][], enums, lists, records, sealed interfaces of records and
 * {@code @Nullable}. Nested messages are delimited by group tags, so that no length is computed in advance.
 *
 * <p>Decoding throws {@link UnknownTagException} for an unknown record type or enum constant, and IllegalArgumentException
 * for malformed input.
 */
public final class RecordCodec<T> {
    private static final int BUFFER_BYTES = 256;

    private final Class<T> type;
    private final ValueCodec codec;

    public RecordCodec(Class<T> type) {
        this.type = type;
        this.codec = ValueCodecs.createCodec(type);
    }

    /** Encodes a value that every supported format level permits. */
    public byte[] encodeRecord(T value) {
        return encodeRecord(value, FormatLevels.MIN_SUPPORTED);
    }

    /** Throws IllegalStateException if {@code value} uses a tag whose level is above {@code formatLevel}. */
    public byte[] encodeRecord(T value, int formatLevel) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        writeStream(output, value, formatLevel);
        return output.toByteArray();
    }

    /** Appends the bytes of {@link #encodeRecord(Object, int)}. */
    public void writeRecord(ByteBuf output, T value, int formatLevel) {
        writeStream(new ByteBufOutputStream(output), value, formatLevel);
    }

    public T decodeRecord(byte[] bytes) {
        return readStream(CodedInputStream.newInstance(bytes));
    }

    /** Consumes all of {@code input}. */
    public T readRecord(ByteBuf input) {
        return readStream(CodedInputStream.newInstance(new ByteBufInputStream(input), BUFFER_BYTES));
    }

    private void writeStream(OutputStream stream, T value, int formatLevel) {
        CodedOutputStream output = CodedOutputStream.newInstance(stream, BUFFER_BYTES);
        try {
            codec.writeValue(output, value, formatLevel);
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private T readStream(CodedInputStream input) {
        try {
            T value = type.cast(codec.readValue(input));
            input.checkLastTagWas(0);
            return value;
        } catch (IOException e) {
            throw new IllegalArgumentException("malformed " + type.getSimpleName() + ": " + e.getMessage(), e);
        }
    }
}
