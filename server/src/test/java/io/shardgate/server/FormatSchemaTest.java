package io.shardgate.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Keeps the files in {@code schema/} equal to the records, so that each change of a message or file format shows in a diff. */
class FormatSchemaTest {
    private static final Path SCHEMA_DIRECTORY = Path.of("../schema");
    private static final List<Class<?>> ENCODED_TYPES = listEncodedTypes();

    @Test
    void everyTaggedTypeHasUniqueTagsAndSupportedComponents() {
        assertThat(ENCODED_TYPES)
                .isNotEmpty()
                .allSatisfy(
                        type -> assertThatCode(() -> new RecordCodec<>(type)).doesNotThrowAnyException());
    }

    @Test
    void schemaFilesDescribeTheRecords() throws IOException {
        Map<String, String> expected = createSchemaFiles();
        if (Boolean.getBoolean("shardgate.updateSchema")) {
            for (String name : listSchemaFiles()) {
                Files.delete(SCHEMA_DIRECTORY.resolve(name));
            }
            for (Map.Entry<String, String> file : expected.entrySet()) {
                Files.writeString(SCHEMA_DIRECTORY.resolve(file.getKey()), file.getValue());
            }
        }

        String advice = "If the change is intended and follows docs/formats.md, run bin/update-schema";
        assertThat(listSchemaFiles()).as(advice).containsExactlyInAnyOrderElementsOf(expected.keySet());
        expected.forEach((name, text) ->
                assertThat(SCHEMA_DIRECTORY.resolve(name)).as(advice).hasContent(text));
    }

    private static List<String> listSchemaFiles() throws IOException {
        return DurableFiles.listDirectory(SCHEMA_DIRECTORY).stream()
                .map(path -> path.getFileName().toString())
                .filter(name -> name.endsWith(".proto"))
                .toList();
    }

    private static Map<String, String> createSchemaFiles() {
        return ENCODED_TYPES.stream()
                .collect(Collectors.groupingBy(
                        ProtoFile::getFileName,
                        Collectors.collectingAndThen(Collectors.toList(), ProtoFile::formatTypes)));
    }

    private static List<Class<?>> listEncodedTypes() {
        return new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS).importPackages("io.shardgate").stream()
                        .filter(type -> type.isRecord() || type.isEnum() || type.isInterface())
                        .<Class<?>>map(JavaClass::reflect)
                        .filter(ProtoFile::isEncoded)
                        .sorted(Comparator.comparing(Class::getName))
                        .toList();
    }
}
