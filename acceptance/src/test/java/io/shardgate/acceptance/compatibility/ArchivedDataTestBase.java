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
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Starts this build on data directories of an earlier release with the continuous backup, and reads its archives. */
abstract class ArchivedDataTestBase extends ReleasedDataTestBase {
    /** The path that the fixtures' backup settings name. The lock of the ports covers it too. */
    private final Path configuredArchiveDirectory;

    ArchivedDataTestBase(ReleasedFormat format, Path configuredArchiveDirectory) {
        super(format);
        this.configuredArchiveDirectory = configuredArchiveDirectory;
    }

    abstract List<String> listArchivedFixtures();

    /** No point lists the extracted data directories, so the cluster continues its backup only after the operator's commands. */
    private static void adoptArchive(ClusterFixture cluster, String archiveUrl) {
        cluster.waitForStatus(status -> status.get("problems").toString().contains("may be a copy"));
        cluster.runCommand("backup", "stop").assertSuccess();
        cluster.runCommand("backup", "start", "--to", archiveUrl, "--interval", "2s", "--retention", "18000d")
                .assertSuccess();
    }

    @AfterEach
    void deleteArchive() {
        runProgram("rm", "-rf", configuredArchiveDirectory).assertSuccess();
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed-under-load", "restarted", "pools"})
    void keepsWritesOfKilledCluster(String fixtureName) throws IOException {
        checkContentAcrossKill(fixtureName);
    }

    @ParameterizedTest
    @MethodSource("listArchivedFixtures")
    void restoresArchiveWithSplitsTradesAndDeadlines(String fixtureName) throws IOException {
        try (ClusterFixture original = openFixture(fixtureName)) {
            ObjectNode expected = readExpectedContent(original);
            ArrayNode checks = (ArrayNode) expected.get("checks");
            while (checks.size() > expected.get("archivedCheckCount").asInt()) {
                checks.remove(checks.size() - 1);
            }

            checkArchive(original.getDirectory().resolve("archive"), expected);
        }
    }

    @ParameterizedTest
    @MethodSource("listArchivedFixtures")
    void resolvesOpenTradesAndContinuesTheBackupThroughTheUpgrade(String fixtureName) throws IOException {
        ObjectNode expected;
        try (ClusterFixture cluster = openFixture(fixtureName)) {
            expected = readExpectedContent(cluster);
            deleteArchive();
            runProgram("mv", cluster.getDirectory().resolve("archive"), configuredArchiveDirectory)
                    .assertSuccess();
            cluster.startAllNodes();
            adoptArchive(cluster, "file://" + configuredArchiveDirectory);
            cluster.runCommand("cluster", "upgrade").assertSuccess();
            assertThat(cluster.getStatus().get("formatLevel").asInt()).isEqualTo(FormatLevels.MAX_SUPPORTED);
            checkContent(cluster);

            Instant lastWriteTime = Instant.now();
            await().atMost(ClusterFixture.WAIT_TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> fetchLatestRestoreTime(cluster).isAfter(lastWriteTime));
        }
        checkArchive(configuredArchiveDirectory, expected);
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
