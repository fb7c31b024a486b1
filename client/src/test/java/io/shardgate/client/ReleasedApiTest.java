package io.shardgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;

/** released-api.txt is the output of {@code javap -protected -constants} for the client's public types at commit 9a8acca. */
class ReleasedApiTest {
    private static final Pattern TYPE_DECLARATION =
            Pattern.compile("^public [a-z ]*(?:class|interface) ([\\w.$]+).*?^}", Pattern.MULTILINE | Pattern.DOTALL);

    @Test
    void keepsEveryReleasedSignature() throws IOException {
        Matcher type = TYPE_DECLARATION.matcher(Files.readString(Path.of("src/test/resources/released-api.txt")));
        int typeCount = 0;
        for (; type.find(); typeCount++) {
            assertThat(listSignatures(type.group(1)))
                    .containsAll(type.group().lines().toList());
        }
        assertThat(typeCount).isEqualTo(22);
    }

    private static List<String> listSignatures(String className) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output);
        String classPath = System.getProperty("java.class.path");
        ToolProvider.findFirst("javap")
                .orElseThrow()
                .run(writer, writer, "-protected", "-constants", "-cp", classPath, className);
        return output.toString().lines().toList();
    }
}
