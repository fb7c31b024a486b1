package io.shardgate.acceptance.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.CommandResult;
import io.shardgate.acceptance.fixture.RunningCommand;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Checks that programs which were written for release 0.4.0 work with this build. */
class ReleasedInterfaceTest {

    @TempDir
    Path releaseDirectory;

    @BeforeEach
    void extractRelease() throws IOException {
        ReleasedFormat.FORMAT_5.extractArchive("interface", releaseDirectory);
    }

    @Test
    void jsonOutputKeepsEveryReleasedFieldAndItsType() {
        JsonNode outputs = JsonMapper.shared().readTree(releaseDirectory.resolve("outputs.json"));
        assertThat(outputs.size()).isPositive();
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 4)) {
            for (JsonNode released : outputs) {
                String commandLine = released.get("command").asString() + " --json";
                Object[] arguments = Stream.of(commandLine.split(" ", -1))
                        .map(argument -> argument.replace(
                                "{directory}", cluster.getDirectory().toString()))
                        .toArray();
                JsonNode actual = cluster.runCommand(arguments).assertSuccess().parseJson();

                assertThat(listFieldTypes("", actual))
                        .as(commandLine)
                        .containsAll(listFieldTypes("", released.get("output"))
                                .distinct()
                                .toList());
            }
        }
    }

    @Test
    void releasedJavaClientWorks() {
        String classPath = Stream.concat(
                        Stream.of(releaseDirectory + "/*"),
                        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                                .filter(entry -> entry.contains("/netty-") || entry.contains("/jspecify-")))
                .collect(Collectors.joining(File.pathSeparator));

        int keyCount = 50;
        CommandResult result;
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 4)) {
            result = RunningCommand.runProgram(
                    Path.of(System.getProperty("java.home"), "bin", "java"),
                    "-cp",
                    classPath,
                    "src/test/resources/ReleasedClientProgram.java",
                    ClusterFixture.HOST + ":" + cluster.getRouterPort(0),
                    keyCount);
        }

        assertThat(result.assertSuccess().stdout()).isEqualTo("""
                added fields: 2
                gold after purchase: 400
                gold after duplicate: 400
                failed guard: 0
                resumed session: {gold=400, name=Ada}
                fresh read: Optional[400]
                missing key: Optional.empty
                fragmented reply is intact: true
                scanned fields: 500
                scanned keys: %d
                error: WRONGTYPE
                error: REQIDREUSED
                error: TXNABORT
                """.formatted(keyCount));
    }

    /** Lists the path and type of each value. The elements of an array share one path. */
    private static Stream<String> listFieldTypes(String path, JsonNode value) {
        Stream<String> children = value.isArray()
                ? value.valueStream().flatMap(element -> listFieldTypes(path + "[]", element))
                : value.propertyStream()
                        .flatMap(field -> listFieldTypes(path + "/" + field.getKey(), field.getValue()));
        return Stream.concat(Stream.of(path + ": " + value.getNodeType()), children);
    }
}
