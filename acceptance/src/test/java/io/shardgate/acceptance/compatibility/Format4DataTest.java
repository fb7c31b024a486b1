package io.shardgate.acceptance.compatibility;

import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static io.shardgate.acceptance.fixture.RunningCommand.runShardgate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.core.codec.FormatLevels;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Starts this build on data directories of release 0.3.0, and reads its archive. */
class Format4DataTest extends ReleasedDataTestBase {
    /** The path that the fixture's backup settings name. The lock of the ports covers it too. */
    private static final Path ARCHIVE_DIRECTORY = Path.of("/tmp/shardgate-fixture-archive");

    Format4DataTest() {
        super(ReleasedFormat.FORMAT_4);
    }

    @AfterEach
    void deleteArchive() {
        runProgram("rm", "-rf", ARCHIVE_DIRECTORY).assertSuccess();
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed-under-load", "restarted", "pools"})
    void keepsWritesOfKilledCluster(String fixtureName) throws IOException {
        checkContentAcrossKill(fixtureName);
    }

    @Test
    void restoresArchiveWithSplitsTradesAndDeadlines() throws IOException {
        try (ClusterFixture original = openFixture("archived")) {
            ObjectNode expected = readExpectedContent(original);
            ArrayNode checks = (ArrayNode) expected.get("checks");
            while (checks.size() > expected.get("archivedCheckCount").asInt()) {
                checks.remove(checks.size() - 1);
            }

            checkArchive(original.getDirectory().resolve("archive"), expected);
        }
    }

    @Test
    void resolvesOpenTradesAndContinuesTheBackupThroughTheUpgrade() throws IOException {
        ObjectNode expected;
        try (ClusterFixture cluster = openFixture("archived")) {
            expected = readExpectedContent(cluster);
            deleteArchive();
            runProgram("mv", cluster.getDirectory().resolve("archive"), ARCHIVE_DIRECTORY)
                    .assertSuccess();
            cluster.startAllNodes();
            cluster.runCommand("cluster", "upgrade").assertSuccess();
            assertThat(cluster.getStatus().get("formatLevel").asInt()).isEqualTo(FormatLevels.MAX_SUPPORTED);
            checkContent(cluster);

            Instant lastWriteTime = Instant.now();
            await().atMost(ClusterFixture.WAIT_TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> fetchLatestRestoreTime(cluster).isAfter(lastWriteTime));
        }
        checkArchive(ARCHIVE_DIRECTORY, expected);
    }

    private static Instant fetchLatestRestoreTime(ClusterFixture cluster) {
        return Instant.parse(cluster.runCommand("backup", "status", "--json")
                .parseJson()
                .get("latestRestoreTime")
                .asString());
    }

    private static void checkArchive(Path archiveDirectory, ObjectNode expected) throws IOException {
        String url = "file://" + archiveDirectory;
        runShardgate("backup", "verify", "--from", url).assertSuccess();
        try (ClusterFixture restored = ClusterFixture.startCluster(1, 1, 1, "--request-id-retention", "18000d")) {
            restored.runCommand("backup", "restore", "--from", url).assertSuccess();
            checkRestoredContent(restored, expected);
        }
    }
}
