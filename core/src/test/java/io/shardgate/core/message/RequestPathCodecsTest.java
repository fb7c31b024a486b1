package io.shardgate.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.ReadIndexReply;
import io.shardgate.core.message.ReplicationMessage.ReadIndexRequest;
import io.shardgate.core.topology.ClockError;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RequestPathCodecsTest {
    private static final RecordCodec<Message> CODEC = new RecordCodec<>(Message.class);

    private final Random random = new Random(1);

    static List<Class<?>> listDirectTypes() {
        return List.of(
                DataRequest.class,
                DataReply.class,
                DataRefusal.class,
                Append.class,
                Ack.class,
                ReadIndexRequest.class,
                ReadIndexReply.class);
    }

    @ParameterizedTest
    @MethodSource("listDirectTypes")
    void encodesAndDecodesEveryComponentAsRecordCodecDoes(Class<?> type) throws Exception {
        for (int i = 0; i < 300; i++) {
            Message message = (Message) createValue(type);
            ByteBuf actual = Unpooled.buffer();

            assertThat(RequestPathCodecs.writeMessage(actual, message)).isTrue();

            assertThat(ByteBufUtil.getBytes(actual)).as("%s", message).isEqualTo(encodeMessage(message));
            assertThat(RequestPathCodecs.readMessage(actual))
                    .usingRecursiveComparison()
                    .isEqualTo(message);
        }
    }

    @ParameterizedTest
    @MethodSource("listDirectTypes")
    void skipsUnknownFieldsAtEveryDepth(Class<?> type) throws Exception {
        for (int i = 0; i < 40; i++) {
            Message message = (Message) createValue(type);
            byte[] extended = addUnknownField(UnknownFieldSet.parseFrom(encodeMessage(message)), 1 + i % 2)
                    .toByteArray();

            assertThat(MessageCodec.readMessage(Unpooled.wrappedBuffer(extended)))
                    .usingRecursiveComparison()
                    .isEqualTo(message);
        }
    }

    @ParameterizedTest
    @MethodSource("listDirectTypes")
    void refusesEveryTruncation(Class<?> type) throws Exception {
        byte[] encoded = encodeMessage((Message) createValue(type));
        for (int length = 0; length < encoded.length; length++) {
            ByteBuf prefix = Unpooled.wrappedBuffer(encoded).writerIndex(length);
            assertThatThrownBy(() -> MessageCodec.readMessage(prefix))
                    .isInstanceOfAny(IllegalArgumentException.class, IndexOutOfBoundsException.class);
        }
    }

    private static byte[] encodeMessage(Message message) {
        return CODEC.encodeRecord(message, FormatLevels.MAX_SUPPORTED);
    }

    private static UnknownFieldSet addUnknownField(UnknownFieldSet fields, int depth) {
        UnknownFieldSet.Builder extended = fields.toBuilder();
        if (depth == 0) {
            return extended.mergeVarintField(1000, 7).build();
        }
        fields.asMap().forEach((tag, field) -> {
            if (!field.getGroupList().isEmpty()) {
                UnknownFieldSet.Field.Builder groups = UnknownFieldSet.Field.newBuilder();
                field.getGroupList().forEach(group -> groups.addGroup(addUnknownField(group, depth - 1)));
                extended.addField(tag, groups.build());
            }
        });
        return extended.build();
    }

    private Object createValue(Type type) throws ReflectiveOperationException {
        if (type instanceof ParameterizedType listType) {
            List<Object> elements = new ArrayList<>();
            // An append with clock errors has no direct codec.
            boolean isEmpty = listType.getActualTypeArguments()[0] == ClockError.class;
            for (int count = isEmpty ? 0 : random.nextInt(4); count > 0; count--) {
                elements.add(createValue(listType.getActualTypeArguments()[0]));
            }
            return elements;
        }
        Class<?> valueClass = (Class<?>) type;
        long number = random.nextInt(4) == 0 ? 0 : random.nextLong() >> random.nextInt(Long.SIZE);
        return switch (valueClass.getSimpleName()) {
            case "boolean" -> random.nextBoolean();
            case "int" -> (int) number;
            case "long" -> number;
            case "byte[]" -> createBytes();
            case "byte[][]" ->
                Stream.generate(this::createBytes).limit(random.nextInt(4)).toArray(byte[][]::new);
            case "DataRefusal" ->
                new DataRefusal(
                        number,
                        List.of(RefusalReason.values()).get(random.nextInt(RefusalReason.values().length)),
                        null,
                        null,
                        (RoutingHints) createRecord(RoutingHints.class));
            default -> createRecord(valueClass);
        };
    }

    private Object createRecord(Class<?> type) throws ReflectiveOperationException {
        List<Object> arguments = new ArrayList<>();
        List<Class<?>> parameterTypes = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
            boolean isNull = component.getAnnotatedType().isAnnotationPresent(Nullable.class) && random.nextBoolean();
            arguments.add(isNull ? null : createValue(component.getGenericType()));
            parameterTypes.add(component.getType());
        }
        return type.getConstructor(parameterTypes.toArray(Class<?>[]::new)).newInstance(arguments.toArray());
    }

    private byte[] createBytes() {
        byte[] bytes = new byte[random.nextInt(3) * random.nextInt(100)];
        random.nextBytes(bytes);
        return bytes;
    }
}
