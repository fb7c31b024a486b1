package io.shardgate.acceptance.operations;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.LAUNCHER;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static io.shardgate.acceptance.fixture.RunningCommand.runShardgate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.backup.format.PointName;
import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;

@Tag("quick")
public class ContinuousBackupCommandTest {
    @Test
    void backupSurvivesAnAbsentDirectoryAndVerifyNamesDamage(@TempDir Path parent) throws IOException {
        Path directory = parent.resolve("the archive");
        String url = "file://" + directory;
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 2);
                Jedis jedis = cluster.connectJedis(0)) {
            jedis.set("sword", "1");
            cluster.runCommand("backup", "start", "--to", "archive").assertFailure("must have the form file:///");
            runShardgate("backup", "verify", "--from", url).assertFailure("has no backup");
            cluster.runCommand("backup", "start", "--to", url, "--interval", "500ms", "--retention", "30d")
                    .assertSuccess();
            cluster.runCommand("backup", "start", "--to", url + "2").assertFailure("run 'backup stop' first");

            waitForRestorePoint(cluster);
            Files.move(directory.resolve("clusters"), parent.resolve("unmounted"));
            await().atMost(WAIT_TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(fetchStatus(cluster).get("problem").asString())
                                    .contains("lacks object=clusters/"));
            jedis.set("sword", "2");
            Files.move(parent.resolve("unmounted"), directory.resolve("clusters"));
            waitForRestorePoint(cluster);

            cluster.runCommand("backup", "verify", "--from", url).assertSuccess();
            Path copy = parent.resolve("outdated");
            // Points are copied first, so that the copy has each object that they need.
            String clusterName = DurableFiles.listDirectory(directory.resolve("clusters"))
                    .getFirst()
                    .getFileName()
                    .toString();
            for (String name : List.of("clusters", clusterName + "/points", clusterName + "/shards")) {
                copyObjects(directory.resolve(name), copy.resolve(name));
            }
            waitForRestorePoint(cluster);
            assertThat(runShardgate("backup", "verify", "--from", "file://" + copy)
                            .assertSuccess()
                            .stdout())
                    .contains("The newest restore point is ");
            cluster.runCommand("backup", "verify", "--from", "file://" + copy)
                    .assertFailure("lacks the newest restore points");

            cluster.runCommand("backup", "stop").assertSuccess();
            assertThat(fetchStatus(cluster).get("running").asBoolean()).isFalse();

            JsonNode restarted = cluster.runCommand(
                            "backup", "start", "--to", url + "2", "--checkpoint-rate", "100MB/s", "--json")
                    .assertSuccess()
                    .parseJson();
            assertThat(restarted.get("retentionMillis").asLong())
                    .isEqualTo(Duration.ofDays(30).toMillis());
            assertThat(restarted.get("intervalMillis").asLong()).isEqualTo(500);
        }
        runShardgate("backup", "verify", "--from", url).assertSuccess();
        try (Stream<Path> paths = Files.walk(directory)) {
            Path segment = paths.filter(path -> path.toString().contains("-after-"))
                    .findFirst()
                    .orElseThrow();
            Files.delete(segment);
            runShardgate("backup", "verify", "--from", url)
                    .assertFailure(directory.relativize(segment).toString());
        }
    }

    @Test
    void deletedPointIsNotReplacedByAnEarlierOne(@TempDir Path directory) throws IOException {
        String url = "file://" + directory;
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 1)) {
            // Each start waits for a further point.
            for (int startCount = 0; startCount < 3; startCount++) {
                cluster.runCommand("backup", "start", "--to", url, "--interval", "1h")
                        .assertSuccess();
            }
            cluster.runCommand("backup", "stop").assertSuccess();
            List<Path> points;
            try (Stream<Path> paths = Files.walk(directory)) {
                points = paths.filter(path -> path.toString().endsWith(".consistent"))
                        .sorted()
                        .toList()
                        .reversed();
            }
            Instant middleTime = PointName.parseName(points.get(1).getFileName().toString())
                    .orElseThrow()
                    .getTime();

            Files.delete(points.get(1));
            cluster.runCommand("backup", "restore", "--from", url, "--time", middleTime)
                    .assertFailure("nothing was restored", "the points between");
            runShardgate("changes", "--from", url).assertSuccess();

            Files.delete(points.getFirst());
            cluster.runCommand("backup", "restore", "--from", url)
                    .assertFailure("nothing was restored", "the newest points are missing");
            runShardgate("changes", "--from", url).assertFailure("the newest points are missing");
        }
    }

    @Test
    void commandFailsIfItsReportCannotBeWritten() {
        runProgram("sh", "-c", "exec \"$0\" --version >/dev/full", LAUNCHER).assertFailure("could not be written");
    }

    /** Omits the temporary files of running uploads. */
    private static void copyObjects(Path source, Path target) throws IOException {
        Files.createDirectories(target);
        for (Path path : DurableFiles.listDirectory(source)) {
            Path name = path.getFileName();
            if (Files.isDirectory(path)) {
                copyObjects(path, target.resolve(name));
            } else if (!name.toString().startsWith(".")) {
                Files.copy(path, target.resolve(name));
            }
        }
    }

    /** Waits for a restore point from after this call, and returns its time. */
    public static Instant waitForRestorePoint(ClusterFixture cluster) {
        Instant startTime = Instant.now();
        return await().atMost(WAIT_TIMEOUT)
                .until(
                        () -> Optional.ofNullable(fetchStatus(cluster)
                                        .get("latestRestoreTime")
                                        .stringValue(null))
                                .map(Instant::parse)
                                .orElse(Instant.MIN),
                        startTime::isBefore);
    }

    static JsonNode fetchStatus(ClusterFixture cluster) {
        return cluster.runCommand("backup", "status", "--json").assertSuccess().parseJson();
    }
}
