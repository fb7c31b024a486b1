package io.shardgate.acceptance.examples;

import static io.shardgate.acceptance.fixture.Prerequisites.requirePrerequisite;
import static io.shardgate.acceptance.fixture.RunningCommand.CHECKOUT_DIRECTORY;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgramWithEnvironment;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;

/** Runs the Maven commands of docs/guide/clients.md on JDK 17, in a copy of the checkout and in the archive's files. */
class ClientArtifactTest {
    private static final String COPY_SCRIPT =
            "tar -C \"$0\" --exclude=.git --exclude=target --exclude=dist -cf - . | tar -C \"$1\" -xf -";
    private static final String PACKAGE_SCRIPT = "\"$0/bin/package\" --directory \"$1\"";
    private static final String FIND_JDK_SCRIPT =
            "for home in /usr/lib/jvm/*; do grep -qs '^JAVA_VERSION=\"17' \"$home/release\" && test -x \"$home/bin/javac\""
                    + " && echo \"$home\" && break; done";

    @TempDir
    Path sourceDirectory;

    /** The local Maven repository. It starts empty, and the cases share only its downloads. */
    @TempDir
    static Path repositoryDirectory;

    @ParameterizedTest
    @ValueSource(strings = {COPY_SCRIPT, PACKAGE_SCRIPT})
    void runsApplicationThatDependsOnClient(String sourceScript) {
        String javaHome = runProgram("bash", "-c", FIND_JDK_SCRIPT).stdout().strip();
        requirePrerequisite(!javaHome.isEmpty(), "/usr/lib/jvm has no JDK 17");
        runProgram("rm", "-rf", repositoryDirectory.resolve("io/shardgate")).assertSuccess();
        runProgram("bash", "-c", sourceScript, CHECKOUT_DIRECTORY, sourceDirectory)
                .assertSuccess();
        String router =
                ClusterFixture.HOST + ":" + ClusterFixture.getSharedCluster().getRouterPort(0);
        try (Jedis jedis = ClusterFixture.getSharedCluster().connectJedis(0)) {
            jedis.del("{example}:profile");
        }

        runMaven(javaHome, ".", "-Dquick", "-Dmaven.test.skip", "-pl", "client", "-am", "install");
        String output = runMaven(javaHome, "examples/application", "compile", "exec:java", "-Dexec.args=" + router);

        assertThat(output).contains("Login 1 on Java 17");
    }

    private String runMaven(String javaHome, String projectPath, String... arguments) {
        Path projectFile = sourceDirectory.resolve(projectPath).resolve("pom.xml");
        Stream<Object> command =
                Stream.of("mvn", "-B", "-q", "-Dmaven.repo.local=" + repositoryDirectory, "-f", projectFile);
        return runProgramWithEnvironment(
                        Map.of("JAVA_HOME", javaHome),
                        Stream.concat(command, Stream.of(arguments)).toArray())
                .assertSuccess()
                .stdout();
    }
}
