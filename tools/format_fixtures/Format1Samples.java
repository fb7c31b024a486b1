import io.shardgate.core.codec.RecordCodec;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Prints samples of each stored record, encoded by the release of format 1, whose jars must be the class path. A line has the
 * root type, the record, its bytes, and each value with its path of component positions.
 */
final class Format1Samples {
    private static final List<String> ROOT_TYPES = List.of(
            "io.shardgate.storage.state.LocalMember$Saved",
            "io.shardgate.storage.state.GroupSnapshot",
            "io.shardgate.storage.log.ControlEntry",
            "io.shardgate.coordinator.StoredMetadata$Entry");
    /** The constant count of the largest enum. */
    private static final int SAMPLES_PER_RECORD = 6;

    private final List<String> valuesWithPaths = new ArrayList<>();
    private final int sampleIndex;

    private Format1Samples(int sampleIndex) {
        this.sampleIndex = sampleIndex;
    }

    public static void main(String[] arguments) throws ReflectiveOperationException {
        for (String name : ROOT_TYPES) {
            formatSamples(Class.forName(name)).stream().distinct().forEach(System.out::println);
        }
    }

    private static <T> List<String> formatSamples(Class<T> rootType) throws ReflectiveOperationException {
        List<String> lines = new ArrayList<>();
        for (Class<?> type : listRecordTypes(rootType).toList()) {
            for (int index = 0; index < SAMPLES_PER_RECORD; index++) {
                Format1Samples sample = new Format1Samples(index);
                byte[] bytes = new RecordCodec<>(rootType).encodeRecord(rootType.cast(sample.createValue(type, "")));
                lines.add(String.join(
                        ";",
                        rootType.getSimpleName(),
                        type.getSimpleName(),
                        HexFormat.of().formatHex(bytes),
                        String.join(" ", sample.valuesWithPaths)));
            }
        }
        return lines;
    }

    private static Stream<Class<?>> listRecordTypes(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(Format1Samples::listRecordTypes)
                : Stream.of(type);
    }

    private Object createValue(Type type, String path) throws ReflectiveOperationException {
        if (type instanceof ParameterizedType listType) {
            Type elementType = listType.getActualTypeArguments()[0];
            return List.of(createValue(elementType, path + "[0]"), createValue(elementType, path + "[1]"));
        }
        Class<?> valueClass = (Class<?>) type;
        if (valueClass.isRecord()) {
            return createRecord(valueClass, path);
        }
        int number = valuesWithPaths.size() + 1;
        Object value = switch (valueClass.getSimpleName()) {
            case "boolean" -> (number + sampleIndex) % 2 == 0;
            case "int", "Integer" -> -number;
            case "long", "Long" -> 10_000_000_000L + number;
            case "String" -> "text" + number;
            case "byte[]" -> new byte[] {0, (byte) number};
            default -> valueClass.getEnumConstants()[sampleIndex % valueClass.getEnumConstants().length];
        };
        valuesWithPaths.add(path + "=" + (value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value));
        return value;
    }

    private Object createRecord(Class<?> type, String path) throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        Object[] values = new Object[components.length];
        for (int i = 0; i < components.length; i++) {
            if (sampleIndex > 0 || !components[i].getAnnotatedType().isAnnotationPresent(Nullable.class)) {
                values[i] = createValue(components[i].getGenericType(), path + "/" + (i + 1));
            }
        }
        Constructor<?> constructor = type.getDeclaredConstructor(
                Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(values);
    }
}
