package io.shardgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compares rewritten classes with the originals, whose call sites the JVM links. */
public class CallSiteRewriterTest {
    public record Sample(
            boolean flag,
            byte tiny,
            short small,
            char letter,
            int count,
            long total,
            float ratio,
            double rate,
            String text,
            byte[] bytes) {}

    public interface Classifier {
        static String classifyValue(Object value) {
            return switch (value) {
                case null -> "null";
                case String text when text.isEmpty() -> "empty";
                case Integer _, Long _ -> "integer";
                case CharSequence _ -> "text";
                case byte[] _ -> "bytes";
                default -> "other";
            };
        }
    }

    @Test
    void typeSwitchSelectsTheSameCase() throws Exception {
        Class<?> rewritten = loadRewrittenClass(Classifier.class);
        List<Object> results = new ArrayList<>();

        for (Object value : Arrays.asList(null, "", 1, 2L, "a", CharBuffer.wrap("b"), new byte[0], 1.5)) {
            results.add(rewritten.getMethod("classifyValue", Object.class).invoke(null, value));
        }

        assertThat(results).containsExactly("null", "empty", "integer", "integer", "text", "text", "bytes", "other");
    }

    @Test
    void recordHasTheSameEqualityAndHashCodeForEveryComponentType() throws Exception {
        Class<?> rewritten = loadRewrittenClass(Sample.class);
        Object[] values = {true, (byte) -1, (short) -2, 'c', 4, 1L << 40, Float.NaN, 0.0, "text", new byte[1]};
        Object[] otherValues = {false, (byte) 1, (short) 2, 'd', 5, 1L << 41, 1f, -0.0, null, new byte[1]};
        Object sample = createRecord(rewritten, values);

        assertThat(sample).isEqualTo(createRecord(rewritten, values)).isNotEqualTo("text");
        for (int index = 0; index < values.length; index++) {
            Object[] changedValues = values.clone();
            changedValues[index] = otherValues[index];
            assertThat(createRecord(rewritten, changedValues))
                    .isNotEqualTo(sample)
                    .hasSameHashCodeAs(createRecord(Sample.class, changedValues));
        }
    }

    private static Object createRecord(Class<?> type, Object[] values) throws ReflectiveOperationException {
        return type.getConstructors()[0].newInstance(values);
    }

    private static Class<?> loadRewrittenClass(Class<?> type) throws IOException {
        try (InputStream input = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
            byte[] classBytes = CallSiteRewriter.rewriteClass(input.readAllBytes());
            assertThat(ClassFile.of().parse(classBytes).methods())
                    .flatMap(method -> method.code().orElseThrow().elementList())
                    .noneMatch(element -> element instanceof InvokeDynamicInstruction call
                            && !call.name().equalsString("toString"));
            return new ClassLoader() {
                Class<?> defineRewrittenClass() {
                    return defineClass(type.getName(), classBytes, 0, classBytes.length);
                }
            }.defineRewrittenClass();
        }
    }
}
