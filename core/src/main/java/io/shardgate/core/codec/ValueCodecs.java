package io.shardgate.core.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_END_GROUP;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_START_GROUP;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** Builds the codec of a type by reflection. */
final class ValueCodecs {
    private static final ValueCodec LONG = new ScalarCodec(
            WIRETYPE_VARINT,
            0L,
            (output, value) -> output.writeSInt64NoTag((Long) value),
            CodedInputStream::readSInt64);
    private static final ValueCodec INTEGER = new ScalarCodec(
            WIRETYPE_VARINT,
            0,
            (output, value) -> output.writeSInt32NoTag((Integer) value),
            CodedInputStream::readSInt32);
    private static final ValueCodec BOOLEAN = new ScalarCodec(
            WIRETYPE_VARINT,
            false,
            (output, value) -> output.writeBoolNoTag((Boolean) value),
            CodedInputStream::readBool);
    private static final ValueCodec DOUBLE = new ScalarCodec(
            WIRETYPE_FIXED64,
            0.0,
            (output, value) -> output.writeDoubleNoTag((Double) value),
            CodedInputStream::readDouble);
    private static final ValueCodec BYTES = new ScalarCodec(
            WIRETYPE_LENGTH_DELIMITED,
            new byte[0],
            (output, value) -> output.writeByteArrayNoTag((byte[]) value),
            CodedInputStream::readByteArray);
    private static final ValueCodec CHUNK = new ScalarCodec(
            WIRETYPE_LENGTH_DELIMITED,
            ByteBuffer.allocate(0),
            (output, value) -> output.writeBytesNoTag(ByteString.copyFrom(((ByteBuffer) value).duplicate())),
            input -> ChunkBuffers.copyBytes(input.readByteBuffer()));
    private static final ValueCodec STRING = new ScalarCodec(
            WIRETYPE_LENGTH_DELIMITED,
            "",
            (output, value) -> output.writeStringNoTag((String) value),
            CodedInputStream::readString);
    private static final Map<Type, ValueCodec> SCALAR_CODECS = Map.of(
            long.class, LONG,
            Long.class, LONG,
            int.class, INTEGER,
            Integer.class, INTEGER,
            boolean.class, BOOLEAN,
            Boolean.class, BOOLEAN,
            double.class, DOUBLE,
            Double.class, DOUBLE,
            byte[].class, BYTES,
            String.class, STRING);

    private ValueCodecs() {}

    static ValueCodec createCodec(Type type) {
        ValueCodec scalarCodec = SCALAR_CODECS.get(type);
        if (scalarCodec != null) {
            return scalarCodec;
        }
        return switch (type) {
            case Class<?> bufferType when bufferType == ByteBuffer.class -> CHUNK;
            case Class<?> enumType when enumType.isEnum() -> new EnumCodec(enumType);
            case Class<?> recordType when recordType.isRecord() -> new ComponentsCodec(recordType);
            case Class<?> sealedType when sealedType.isSealed() -> new VariantCodec(sealedType);
            case ParameterizedType listType
            when listType.getRawType() == List.class ->
                new ListWrapperCodec(FieldCodec.createNonNull(type.getTypeName(), 1, 0, type));
            default -> throw new IllegalArgumentException("type=" + type.getTypeName() + " has no binary encoding");
        };
    }

    /** Returns whether {@code key} is the end of the input or of a nested message. */
    static boolean isEndOfMessage(int key) {
        return key == 0 || WireFormat.getTagWireType(key) == WIRETYPE_END_GROUP;
    }

    private interface ScalarWriter {
        void writeScalar(CodedOutputStream output, Object value) throws IOException;
    }

    private interface ScalarReader {
        Object readScalar(CodedInputStream input) throws IOException;
    }

    private record ScalarCodec(int wireType, Object zeroValue, ScalarWriter writer, ScalarReader reader)
            implements ValueCodec {
        @Override
        public int getWireType() {
            return wireType;
        }

        @Override
        public Object getZeroValue() {
            return zeroValue;
        }

        @Override
        public void writeValue(CodedOutputStream output, Object value, int formatLevel) throws IOException {
            writer.writeScalar(output, value);
        }

        @Override
        public Object readValue(CodedInputStream input) throws IOException {
            return reader.readScalar(input);
        }
    }

    /** A repeated field can be neither null nor nested, so such a list is a message whose only field holds the elements. */
    private record ListWrapperCodec(FieldCodec elements) implements ValueCodec {
        @Override
        public int getWireType() {
            return WIRETYPE_START_GROUP;
        }

        @Override
        public void writeValue(CodedOutputStream output, Object value, int formatLevel) throws IOException {
            elements.writeComponent(output, value, formatLevel);
        }

        @Override
        public Object readValue(CodedInputStream input) throws IOException {
            Object list = null;
            for (int key = input.readTag(); !isEndOfMessage(key); key = input.readTag()) {
                list = elements.readOccurrence(input, key, list);
            }
            return requireNonNull(elements.completeComponent(list));
        }
    }
}
