package io.shardgate.acceptance.protocol;

import static io.shardgate.acceptance.fixture.Prerequisites.requirePrerequisite;
import static io.shardgate.acceptance.fixture.RunningCommand.findProgram;
import static io.shardgate.acceptance.fixture.RunningCommand.findPythonInterpreter;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgramWithEnvironment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Returns the command lines of the programs in {@code stock-clients}, or skips the test if a prerequisite is missing. */
final class StockClientPrograms {
    private static final Path SOURCE_DIRECTORY = Path.of("src/test/resources/stock-clients");
    private static final String DEBIAN_GO_PATH = "/usr/share/gocode";

    private StockClientPrograms() {}

    static List<String> installNodeProgram(String fileName, Path directory) throws IOException {
        findProgram("npm");
        for (String name : List.of("package.json", "package-lock.json", fileName)) {
            Files.copy(SOURCE_DIRECTORY.resolve(name), directory.resolve(name));
        }
        runProgram("npm", "ci", "--prefix", directory, "--ignore-scripts", "--no-audit", "--no-fund")
                .assertSuccess();
        return List.of("node", directory.resolve(fileName).toString());
    }

    static List<String> findPythonProgram(String fileName) {
        return List.of(
                findPythonInterpreter("import redis"),
                SOURCE_DIRECTORY.resolve(fileName).toString());
    }

    static List<String> buildGoProgram(String fileName, Path directory) {
        findProgram("go");
        requirePrerequisite(
                Files.exists(Path.of(DEBIAN_GO_PATH, "src/gopkg.in/redis.v5")), "go-redis is not in " + DEBIAN_GO_PATH);
        Path executable = directory.resolve("program");
        runProgramWithEnvironment(
                        Map.of(
                                "GOPATH",
                                DEBIAN_GO_PATH,
                                "GO111MODULE",
                                "off",
                                "CGO_ENABLED",
                                "0",
                                "GOCACHE",
                                Path.of("target/go-cache").toAbsolutePath().toString()),
                        "go",
                        "build",
                        "-o",
                        executable,
                        SOURCE_DIRECTORY.resolve(fileName))
                .assertSuccess();
        return List.of(executable.toString());
    }
}
