package io.shardgate.server;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.codec.Tag;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes the encoded types of one source file in the Protocol Buffers language. */
final class ProtoFile {
    private static final String HEADER = """
            // Generated from the Java records by bin/update-schema.
            edition = "2023";
            package shardgate;
            option features.message_encoding = DELIMITED;
            option features.repeated_field_encoding = EXPANDED;
            option features.enum_type = CLOSED;
            """;

    private final Set<String> importedFileNames = new TreeSet<>();
    private final StringBuilder body = new StringBuilder();

    private ProtoFile() {}

    static boolean isEncoded(Class<?> type) {
        return type.isAnnotationPresent(Tag.class)
                || listElements(type).anyMatch(element -> element.isAnnotationPresent(Tag.class));
    }

    static String getFileName(Class<?> type) {
        return type.getNestHost().getSimpleName() + ".proto";
    }

    static String formatTypes(List<Class<?>> types) {
        ProtoFile file = new ProtoFile();
        types.forEach(file::addType);
        file.importedFileNames.remove(getFileName(types.getFirst()));
        return HEADER
                + file.importedFileNames.stream()
                        .map(name -> "import \"" + name + "\";\n")
                        .collect(Collectors.joining())
                + file.body;
    }

    private static Stream<? extends AnnotatedElement> listElements(Class<?> type) {
        if (type.isRecord()) {
            return Stream.of(type.getRecordComponents());
        } else if (type.isEnum()) {
            return Stream.of(type.getFields()).filter(Field::isEnumConstant);
        }
        return type.isSealed() ? listVariants(type).distinct() : Stream.empty();
    }

    private static Stream<Class<?>> listVariants(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(ProtoFile::listVariants)
                : Stream.of(type);
    }

    /** An enum is nested in a message, because its constants would otherwise share one scope with those of all others. */
    private void addType(Class<?> type) {
        body.append("\nmessage ").append(getMessageName(type)).append(" {\n");
        body.append(type.isRecord() ? "" : type.isEnum() ? "  enum Value {\n" : "  oneof value {\n");
        listElements(type)
                .sorted(Comparator.comparingInt(element -> getTag(element).value()))
                .forEach(element -> {
                    String declaration = switch (element) {
                        case RecordComponent component ->
                            "  " + formatComponentType(component) + " " + component.getName();
                        case Class<?> variant -> "    " + formatType(variant, "") + " as" + variant.getSimpleName();
                        default -> "    " + ((Field) element).getName();
                    };
                    Tag tag = getTag(element);
                    body.append(declaration).append(" = ").append(tag.value()).append(';');
                    body.append(isNullable(element) ? " // nullable" : "");
                    body.append(tag.level() > 2 ? " // level " + tag.level() : "")
                            .append('\n');
                });
        body.append(type.isRecord() ? "}\n" : "  }\n}\n");
    }

    private String formatComponentType(RecordComponent component) {
        return isNullable(component)
                ? formatType(component.getGenericType(), component.getName())
                : formatRepeatableType(component.getGenericType(), component.getName());
    }

    private String formatRepeatableType(Type type, String fieldName) {
        if (type instanceof ParameterizedType listType) {
            return "repeated " + formatType(listType.getActualTypeArguments()[0], fieldName);
        }
        return type == byte[][].class ? "repeated bytes" : formatType(type, fieldName);
    }

    /** For a list, it first declares the message that wraps the elements. */
    private String formatType(Type type, String fieldName) {
        if (!(type instanceof Class<?> valueClass)) {
            String wrapperName = "List_" + fieldName;
            String elementType = formatRepeatableType(type, wrapperName);
            body.append("  message %s { %s elements = 1; }\n".formatted(wrapperName, elementType));
            return wrapperName;
        }
        return switch (valueClass.getSimpleName()) {
            case "boolean", "Boolean" -> "bool";
            case "int", "Integer" -> "sint32";
            case "long", "Long" -> "sint64";
            case "double", "Double" -> "double";
            case "String" -> "string";
            case "byte[]", "ByteBuffer" -> "bytes";
            default -> {
                importedFileNames.add(getFileName(valueClass));
                yield getMessageName(valueClass) + (valueClass.isEnum() ? ".Value" : "");
            }
        };
    }

    private static String getMessageName(Class<?> type) {
        return type.getName().substring(type.getPackageName().length() + 1).replace('$', '_');
    }

    private static Tag getTag(AnnotatedElement element) {
        return requireNonNull(element.getAnnotation(Tag.class), () -> element + " has no @Tag");
    }

    private static boolean isNullable(AnnotatedElement element) {
        return element instanceof RecordComponent component
                && component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    }
}
