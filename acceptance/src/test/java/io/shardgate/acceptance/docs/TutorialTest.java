package io.shardgate.acceptance.docs;

import static io.shardgate.acceptance.fixture.RunningCommand.CHECKOUT_DIRECTORY;
import static io.shardgate.acceptance.fixture.RunningCommand.findProgram;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.cli.local.ClusterLayout;
import io.shardgate.transport.Ports;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the commands of docs/guide/tutorial.md in one shell, with another directory and other ports. */
@Tag("quick")
class TutorialTest {
    private static final int DEFAULT_BASE_PORT = 7400;
    private static final Pattern PORT = Pattern.compile("\\b74\\d\\d\\b");

    /** A line that starts with the prompt, and its continuation lines. */
    private static final Pattern COMMAND = Pattern.compile("(?m)^\\$ ((?:.*\\\\\n)*.*\n)");

    /** With {@code --no-raw}, the client formats replies as it does on a terminal. */
    private static final String SCRIPT_HEADER = """
            set -e
            cd "$0"
            client_path=$1
            redis-cli() { "$client_path" --no-raw "$@"; }
            """;

    @Test
    void commandsPrintTheDocumentedOutput() {
        Path client = findProgram("valkey-cli");
        int basePort = Ports.reserveRange(ClusterLayout.countPorts(2, 1));
        try (ClusterFixture cluster = ClusterFixture.createUnstarted(basePort)) {
            String transcript = readTranscript(cluster);
            String commands = COMMAND.matcher(transcript)
                    .results()
                    .map(command -> command.group(1))
                    .collect(Collectors.joining());
            String expectedOutput = COMMAND.matcher(transcript).replaceAll("");

            String output = runProgram("bash", "-c", SCRIPT_HEADER + commands, CHECKOUT_DIRECTORY, client)
                    .assertSuccess()
                    .stdout();

            assertThat(maskVariableValues(output)).isNotEmpty().isEqualTo(maskVariableValues(expectedOutput));
        }
    }

    private static String readTranscript(ClusterFixture cluster) {
        String transcript = MarkdownPage.parseFile(CHECKOUT_DIRECTORY.resolve("docs/guide/tutorial.md"))
                .joinCodeBlocks("console");
        int portOffset = cluster.getBasePort() - DEFAULT_BASE_PORT;
        return PORT.matcher(transcript)
                .replaceAll(port -> Integer.toString(Integer.parseInt(port.group()) + portOffset))
                .replace("cluster up", "cluster up --base-port " + cluster.getBasePort())
                .replace("/tmp/game", cluster.getDirectory().toString());
    }

    private static String maskVariableValues(String output) {
        return output.replaceAll("\"[\\w-]{16,}\"", "TOKEN")
                .replaceAll("[\\d.]+ (us|ms|s)\\b", "DURATION")
                .replaceAll("[\\d.]+ (B|KiB)\\b", "SIZE");
    }
}
