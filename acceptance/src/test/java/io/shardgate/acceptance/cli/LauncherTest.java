package io.shardgate.acceptance.cli;

import static io.shardgate.acceptance.fixture.RunningCommand.CHECKOUT_DIRECTORY;
import static io.shardgate.acceptance.fixture.RunningCommand.LAUNCHER;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgramWithEnvironment;
import static io.shardgate.acceptance.fixture.RunningCommand.runShardgate;
import static io.shardgate.acceptance.fixture.RunningCommand.sendSignal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LauncherTest {
    @TempDir
    Path directory;

    @Test
    void runsThroughSymbolicLink() throws IOException {
        Path link = Files.createSymbolicLink(directory.resolve("link with spaces"), LAUNCHER);
        assertThat(runProgram(link, "--version").assertSuccess().stdout()).matches("shardgate \\d+\\.\\d+\\.\\d+\n");
    }

    @ParameterizedTest
    @CsvSource({
        "JAVA_TOOL_OPTIONS, -XX:+UseG1GC",
        "JDK_JAVA_OPTIONS, -XX:+UseParallelGC --show-version",
        "JAVA_TOOL_OPTIONS, -XX:+PrintCommandLineFlags"
    })
    void startsServerJvmWithOptionsFromTheEnvironment(String variable, String options) {
        assertThat(runProgramWithEnvironment(Map.of(variable, options), LAUNCHER, "storage", "--help")
                        .assertSuccess()
                        .stdout())
                .contains("Usage: shardgate storage");
    }

    @ParameterizedTest
    @ValueSource(strings = {"LANG=xx_XX.UTF-8", "LC_CTYPE=UTF-8", "LANG=C.utf8 LC_TIME=xx_XX.UTF-8"})
    void decodesArgumentsInLocaleThatIsNotInstalled(String variables) {
        String script = "env -u LC_ALL -u LC_CTYPE " + variables + " \"$0\" status $'--Zo\\xc3\\xab'";
        runProgram("bash", "-c", script, LAUNCHER).assertFailure("Unknown option: '--Zoë'");
    }

    @Test
    void refusesArgumentThatTheLocaleCannotDecode() {
        runProgram("bash", "-c", "LC_ALL=C.UTF-8 \"$0\" changes --from file:///absent --tag $'Zo\\xeb'", LAUNCHER)
                .assertFailure("is not valid text in the current locale");
    }

    @Test
    void reportsJvmStartupError() {
        runProgramWithEnvironment(Map.of("JAVA_TOOL_OPTIONS", "-agentlib:absent"), LAUNCHER, "storage", "--help")
                .assertFailure("Could not find agent library absent", "exited with status 1");
    }

    @Test
    void explainsHowToInstallJdk() throws IOException {
        for (String program : List.of("bash", "readlink")) {
            String path =
                    runProgram("bash", "-c", "type -P " + program).stdout().strip();
            Files.createSymbolicLink(directory.resolve(program), Path.of(path));
        }
        String path = directory.toString();
        runProgramWithEnvironment(
                        Map.of("JAVA_HOME", path, "PATH", path, "SHARDGATE_JDK_DIRECTORIES", path), LAUNCHER, "status")
                .assertFailure("no JDK 25", "Install one");
    }

    @ParameterizedTest
    @ValueSource(strings = {"cluster up", "cluster start-node", "move", "move abort", "fault lag", "storage", "bench"})
    void printsHelp(String command) {
        assertThat(runShardgate((Object[]) (command + " --help").split(" ", -1))
                        .assertSuccess()
                        .stdout())
                .contains("Usage: shardgate " + command);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            statis                                        | Did you mean
            cluster                                       | Missing required subcommand
            status                                        | --dir D or --coordinator
            status --dir DIRECTORY                        | holds no cluster
            status --coordinator localhost                | HOST:PORT
            move --shard 1 --dir DIRECTORY                | --to-group
            move --shard 1 --to-group 1 --max-freeze 50   | is not a duration
            group recover --group 0 --dir DIRECTORY       | --accept-data-loss
            cluster up --groups 0 --dir DIRECTORY         | --groups is 0
            cluster up --base-port 65530 --dir DIRECTORY  | --base-port is 65530
            cluster up --groups 5000 --dir DIRECTORY      | too small
            """)
    void reportsInvalidCommandLine(String commandLine, String expectedMessage) {
        runShardgate(Stream.of(commandLine.split(" ", -1))
                        .map(argument -> argument.equals("DIRECTORY") ? directory : argument)
                        .toArray())
                .assertFailure(expectedMessage);
    }

    @Test
    void runsDemoFromArchive() throws IOException {
        Path installation = unpackArchive();
        String output = runProgram(installation.resolve("bin/shardgate"), "demo", "--duration", "5s")
                .assertSuccess()
                .stdout();

        assertThat(output).containsIgnoringCase("freeze").containsIgnoringCase("no violation");
        assertThat(getDemoDirectory(output)).doesNotExist();
    }

    /** Another modification time invalidates a class archive as another JDK does. */
    @Test
    void createsValidClassArchivesOutsideTheInstallation() throws IOException {
        Path installation = unpackArchive();
        Path launcher = installation.resolve("bin/shardgate");
        Path cacheDirectory = directory.resolve("cache");
        String archivedClassLine = "io.shardgate.transport.HostNames source: shared objects file (top)";
        Map<String, String> variables =
                Map.of("XDG_CACHE_HOME", cacheDirectory.toString(), "SHARDGATE_JVM_OPTIONS", "-Xlog:class+load");
        assertThat(runProgramWithEnvironment(variables, launcher, "storage", "--help")
                        .assertSuccess()
                        .stdout())
                .contains(archivedClassLine);
        assertThat(cacheDirectory).doesNotExist();

        Files.setLastModifiedTime(installation.resolve("lib/shardgate.jar"), FileTime.fromMillis(1_000_000));
        Files.createFile(cacheDirectory);
        assertThat(runProgramWithEnvironment(variables, launcher, "storage", "--help")
                        .assertSuccess()
                        .stderr())
                .contains("cannot write class archives");

        Files.delete(cacheDirectory);
        assertThat(runProgramWithEnvironment(variables, launcher, "storage", "--help")
                        .assertSuccess()
                        .stdout())
                .contains(archivedClassLine);
        assertThat(cacheDirectory).isDirectoryRecursivelyContaining("glob:**/ZGC.jsa");
    }

    @Test
    void cleansUpInterruptedDemo() {
        try (RunningCommand demo = RunningCommand.startShardgate("demo", "--duration", "10m")) {
            await().atMost(ClusterFixture.WAIT_TIMEOUT)
                    .until(() -> demo.readOutput().contains("Running"));
            List<ProcessHandle> servers =
                    ProcessHandle.of(demo.getPid()).orElseThrow().children().toList();

            sendSignal(demo.getPid(), "TERM");

            demo.waitForExit();
            assertThat(getDemoDirectory(demo.readOutput())).doesNotExist();
            assertThat(demo.readOutput()).doesNotContain("Exception");
            assertThat(servers).hasSize(11).noneMatch(ProcessHandle::isAlive);
        }
    }

    private Path unpackArchive() throws IOException {
        String archive = runProgram(CHECKOUT_DIRECTORY.resolve("bin/package"))
                .assertSuccess()
                .stdout()
                .strip();
        Path installation = Files.createDirectory(directory.resolve("path with spaces"));
        runProgram("tar", "-xzf", archive, "--strip-components=1", "-C", installation)
                .assertSuccess();
        return installation;
    }

    private static Path getDemoDirectory(String output) {
        String firstLine = output.lines().findFirst().orElseThrow();
        return Path.of(firstLine.substring(firstLine.indexOf('/')));
    }
}
