package io.shardgate.acceptance.docs;

import static io.shardgate.acceptance.fixture.RunningCommand.CHECKOUT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("quick")
class ArchitecturePageTest {
    private static final String ROOT_PACKAGE = "io.shardgate";
    private static final String CLASS_OR_METHOD_PATTERN = "([a-z]+\\.)*[A-Z][a-z]\\w*(#\\w+)?";

    @Test
    void namesOnlyExistingClassesAndMethods() {
        Set<String> existingNames = new HashSet<>();
        for (JavaClass type : new ClassFileImporter().importPackages(ROOT_PACKAGE)) {
            String relativeName = type.getName().substring(ROOT_PACKAGE.length() + 1);
            existingNames.addAll(List.of(type.getName(), relativeName, type.getSimpleName()));
            type.getMethods().forEach(method -> existingNames.add(relativeName + "#" + method.getName()));
        }

        assertThat(MarkdownPage.parseFile(CHECKOUT_DIRECTORY.resolve("docs/internals/architecture.md"))
                        .listCodeSpans())
                .filteredOn(span -> span.matches(CLASS_OR_METHOD_PATTERN))
                .isNotEmpty()
                .filteredOn(name -> !existingNames.contains(name))
                .isEmpty();
    }
}
