package io.shardgate.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

class LoggingTest {
    @Test
    void limitsTheErrorsOfZooKeeper(@TempDir Path directory) throws IOException {
        Logging.configureServerLog(directory.resolve("node.log"), Level.INFO);
        for (int index = 0; index < 1_000; index++) {
            LoggerFactory.getLogger("org.apache.zookeeper.server.quorum.Leader").error("failed connection");
        }
        ((LoggerContext) LoggerFactory.getILoggerFactory()).reset();

        assertThat(Files.readAllLines(directory.resolve("node.log")).size())
                .isBetween(1, 2 * ZooKeeperLogLimit.MAX_ERRORS_PER_PERIOD);
    }

    @Test
    void omitsTheRequestHeadersOfTheS3LibraryAtEveryLevel(@TempDir Path directory) throws IOException {
        Logging.configureServerLog(directory.resolve("node.log"), Level.TRACE);
        LoggerFactory.getLogger("software.amazon.awssdk.http.auth.aws.internal.signer.DefaultV4RequestSigner")
                .debug("x-amz-security-token:hidden");
        LoggerFactory.getLogger(LoggingTest.class).debug("visible");
        ((LoggerContext) LoggerFactory.getILoggerFactory()).reset();

        assertThat(Files.readString(directory.resolve("node.log")))
                .contains("visible")
                .doesNotContain("hidden");
    }

    @Test
    void boundsLogFilesAndEscapesControlCharacters(@TempDir Path parent) throws IOException {
        Path directory = parent.resolve("100% (full)");
        Logging.configureServerLog(directory.resolve("node.log"), Level.INFO);
        for (int index = 0; index < 45; index++) {
            LoggerFactory.getLogger(LoggingTest.class).error("x".repeat(1 << 20));
        }
        LoggerFactory.getLogger(LoggingTest.class).error("first\nsecond");
        ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();

        try (Stream<Path> files = Files.list(directory)) {
            assertThat(files.map(file -> file.getFileName().toString()))
                    .containsExactlyInAnyOrder("node.log", "node.log.1", "node.log.2");
        }
        assertThat(Files.readAllLines(directory.resolve("node.log")).getLast()).endsWith("first?second");
    }
}
