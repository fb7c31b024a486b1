package io.shardgate.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.Message;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Builds one instance of every message type by reflection, with every optional and repeated part present. */
public final class MessageSamples {
    /** Enough to compile the codec. A handoff refuses hundreds of queued writes at once, before any other refusal. */
    private static final int REFUSAL_REPETITION_COUNT = 1_000;

    private MessageSamples() {}

    /** Encodes and decodes each sample, so that no real message waits for class loading or method handle linkage. */
    public static void warmUpCodec() {
        ByteBuf buffer = ByteBufAllocator.DEFAULT.ioBuffer();
        try {
            for (Message message : createMessages()) {
                int repetitionCount = message instanceof DataRefusal ? REFUSAL_REPETITION_COUNT : 1;
                for (int i = 0; i < repetitionCount; i++) {
                    MessageFrames.writeFrame(buffer.clear(), message);
                    MessageFrames.readFrame(buffer);
                }
            }
        } finally {
            buffer.release();
        }
    }

    static List<Message> createMessages() {
        return createSamples(Message.class);
    }

    /** Returns at least one instance of each record that {@code type} permits. */
    public static <T> List<T> createSamples(Class<T> type) {
        return createValues(type).stream().map(type::cast).toList();
    }

    /** Returns enough values of {@code type} to include each permitted subtype that it can contain. */
    private static List<Object> createValues(Type type) {
        if (type instanceof ParameterizedType listType) {
            return List.of(createValues(listType.getActualTypeArguments()[0]));
        }
        Class<?> valueClass = (Class<?>) type;
        if (valueClass.isEnum()) {
            return List.of(valueClass.getEnumConstants()[0]);
        } else if (valueClass.isSealed() && valueClass.isInterface()) {
            return Stream.of(valueClass.getPermittedSubclasses())
                    .flatMap(subtype -> createValues(subtype).stream())
                    .toList();
        }
        return valueClass.isRecord() ? createRecords(valueClass) : List.of(createBasicValue(valueClass));
    }

    private static List<Object> createRecords(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Class<?>[] parameterTypes =
                Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        List<List<Object>> candidates = Stream.of(components)
                .map(component -> createValues(component.getGenericType()))
                .toList();
        int recordCount = candidates.stream().mapToInt(List::size).max().orElse(1);
        List<Object> records = new ArrayList<>();
        for (int index = 0; index < recordCount; index++) {
            int recordIndex = index;
            Object[] arguments = candidates.stream()
                    .map(values -> values.get(recordIndex % values.size()))
                    .toArray();
            try {
                records.add(type.getDeclaredConstructor(parameterTypes).newInstance(arguments));
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("cannot create a sample of type=" + type.getName(), e);
            }
        }
        return records;
    }

    private static Object createBasicValue(Class<?> type) {
        return switch (type.getSimpleName()) {
            case "boolean" -> true;
            case "int", "Integer" -> 1;
            case "long", "Long" -> 1L;
            case "double", "Double" -> 1.0;
            case "String" -> "sample";
            case "byte[]" -> new byte[] {1};
            case "ByteBuffer" -> ByteBuffer.wrap(new byte[] {1});
            case "byte[][]" -> new byte[][] {{1}};
            default -> throw new IllegalArgumentException("type=" + type.getName() + " has no sample value");
        };
    }
}
