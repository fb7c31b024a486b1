package io.shardgate.core.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Encodes the values of one type as the content of a Protocol Buffers field. */
interface ValueCodec {
    int getWireType();

    /** Returns the value of an absent field, or null if the type has none. */
    default @Nullable Object getZeroValue() {
        return null;
    }

    /** Throws IllegalStateException if {@code value} uses a tag above {@code formatLevel}. */
    void writeValue(CodedOutputStream output, Object value, int formatLevel) throws IOException;

    Object readValue(CodedInputStream input) throws IOException;

    default void writeField(CodedOutputStream output, int tag, Object value, int formatLevel) throws IOException {
        output.writeTag(tag, getWireType());
        writeValue(output, value, formatLevel);
        if (getWireType() == WireFormat.WIRETYPE_START_GROUP) {
            output.writeTag(tag, WireFormat.WIRETYPE_END_GROUP);
        }
    }

    /** Reads the field whose tag and wire type, {@code key}, has just been read. */
    default Object readField(CodedInputStream input, int key) throws IOException {
        if (WireFormat.getTagWireType(key) != getWireType()) {
            throw new IOException("tag=" + WireFormat.getTagFieldNumber(key) + " has wireType="
                    + WireFormat.getTagWireType(key) + ", expected " + getWireType());
        }
        Object value = readValue(input);
        if (getWireType() == WireFormat.WIRETYPE_START_GROUP) {
            input.checkLastTagWas(key - WireFormat.WIRETYPE_START_GROUP + WireFormat.WIRETYPE_END_GROUP);
        }
        return value;
    }
}
