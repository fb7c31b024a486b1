package io.shardgate.core.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one record component. A list is a repeated field. A null, and the zero value of a component that is not
 * nullable, are omitted.
 */
record FieldCodec(String name, int tag, int level, Cardinality cardinality, ValueCodec codec) {
    enum Cardinality {
        SINGLE,
        NULLABLE,
        LIST,
        BYTE_ARRAYS
    }

    static FieldCodec createForComponent(RecordComponent component) {
        Tag tag = TagTable.getTag(component);
        String name = component.getDeclaringRecord().getSimpleName() + "." + component.getName();
        return component.getAnnotatedType().isAnnotationPresent(Nullable.class)
                ? new FieldCodec(
                        name,
                        tag.value(),
                        tag.level(),
                        Cardinality.NULLABLE,
                        ValueCodecs.createCodec(component.getGenericType()))
                : createNonNull(name, tag.value(), tag.level(), component.getGenericType());
    }

    static FieldCodec createNonNull(String name, int tag, int level, Type type) {
        if (type instanceof ParameterizedType listType && listType.getRawType() == List.class) {
            return new FieldCodec(
                    name, tag, level, Cardinality.LIST, ValueCodecs.createCodec(listType.getActualTypeArguments()[0]));
        }
        return type == byte[][].class
                ? new FieldCodec(name, tag, level, Cardinality.BYTE_ARRAYS, ValueCodecs.createCodec(byte[].class))
                : new FieldCodec(name, tag, level, Cardinality.SINGLE, ValueCodecs.createCodec(type));
    }

    void writeComponent(CodedOutputStream output, @Nullable Object value, int formatLevel) throws IOException {
        if (value == null) {
            if (cardinality != Cardinality.NULLABLE) {
                throw new IllegalStateException(name + " is null, but not @Nullable");
            }
        } else if (isRepeated()) {
            for (Object element : value instanceof byte[][] arrays ? Arrays.asList(arrays) : (List<?>) value) {
                writeElement(output, element, formatLevel);
            }
        } else if (cardinality == Cardinality.NULLABLE || !Objects.deepEquals(codec.getZeroValue(), value)) {
            writeElement(output, value, formatLevel);
        }
    }

    private void writeElement(CodedOutputStream output, Object value, int formatLevel) throws IOException {
        TagTable.checkLevel(name, level, formatLevel);
        codec.writeField(output, tag, value, formatLevel);
    }

    /** Reads one occurrence of the field. {@code previous} is the result of the preceding call, or null. */
    @SuppressWarnings("unchecked")
    Object readOccurrence(CodedInputStream input, int key, @Nullable Object previous) throws IOException {
        Object value = codec.readField(input, key);
        if (!isRepeated()) {
            return value;
        }
        List<Object> elements = previous == null ? new ArrayList<>() : (List<Object>) previous;
        elements.add(value);
        return elements;
    }

    /** Returns the component, given the last result of {@link #readOccurrence}, or null if the field was absent. */
    @Nullable
    Object completeComponent(@Nullable Object value) throws IOException {
        if (value == null && cardinality == Cardinality.SINGLE && codec.getZeroValue() == null) {
            throw new IOException(name + " is absent, but not @Nullable");
        }
        return switch (cardinality) {
            case SINGLE -> value == null ? codec.getZeroValue() : value;
            case NULLABLE -> value;
            case LIST -> value == null ? List.of() : value;
            case BYTE_ARRAYS -> value == null ? new byte[0][] : ((List<?>) value).toArray(byte[][]::new);
        };
    }

    private boolean isRepeated() {
        return cardinality == Cardinality.LIST || cardinality == Cardinality.BYTE_ARRAYS;
    }
}
