package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.CommandResult;
import io.shardgate.acceptance.fixture.RunningCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.util.SafeEncoder;
import tools.jackson.databind.JsonNode;

/** Follows the backup and restore runbook. */
class RestoreTest {
    private static final String KEY = "{player}:profile";

    @Test
    void restoredCopyServesItsOwnDataAndNeverWritesToTheOriginal() {
        try (ClusterFixture original = ClusterFixture.startCluster(1, 1, 2)) {
            writeValue(original, "saved");
            original.runCommand("cluster", "down").assertSuccess();
            try (ClusterFixture copy = original.copyDirectory()) {
                // As on another host, the copy cannot see that its disks are older than the original's.
                copy.isolateContinuityRecords();
                original.startAllNodes();
                writeValue(original, "current");
                String primaryId = original.getMemberId(0, "primary");

                copy.runCommand("cluster", "up", "--detach").assertFailure("is in use");
                String followerId = original.getMemberId(0, "asyncFollower");
                original.killNode(followerId);
                copy.runCommand("cluster", "start-node", followerId).assertFailure("is in use");
                original.startNode(followerId);
                copy.runCommand("cluster", "up", "--detach", "--base-port", copy.getBasePort())
                        .assertFailure("--adopt-coordinators");

                adoptWithoutStorageNodes(copy);
                try (Jedis jedis = copy.connectJedis(0)) {
                    assertThatThrownBy(() -> jedis.del(KEY)).hasMessageMatching("CLUSTERDOWN|TIMEOUT .*");
                }
                assertThat(readValue(original)).isEqualTo("current");

                copy.runCommand("cluster", "down").assertSuccess();
                copy.runCommand("cluster", "up", "--detach").assertFailure("was used with the coordinators");
                copy.runCommand("cluster", "down").assertSuccess();
                copy.runCommand("cluster", "up", "--detach", "--adopt-coordinators")
                        .assertSuccess();
                assertThat(readValue(copy)).isEqualTo("saved");
                writeValue(copy, "changed in the copy");
                assertThat(readValue(original)).isEqualTo("current");
                assertThat(original.getMemberId(0, "primary")).isEqualTo(primaryId);
                original.waitUntilHealthy();
            }
        }
    }

    @Test
    void runningRouterServesAfterARestoreThatUndoesSwitchoversAndAMove(
            @TempDir Path backupDirectory, @TempDir Path continuityDirectory) {
        try (ClusterFixture cluster =
                ClusterFixture.startCluster(2, 1, 1, "--continuity-directory", continuityDirectory.toString())) {
            Path dataDirectory = cluster.getDirectory().resolve("data");
            writeValue(cluster, "saved");
            killServers(cluster);
            runProgram("cp", "-a", dataDirectory, backupDirectory).assertSuccess();
            cluster.startAllNodes();
            for (int index = 0; index < 2; index++) {
                cluster.runCommand("group", "switchover", "--group", 0).assertSuccess();
                cluster.waitUntilHealthy();
            }
            cluster.moveShard(0, 1);
            writeValue(cluster, "undone");

            killServers(cluster);
            await().atMost(WAIT_TIMEOUT)
                    .untilAsserted(() -> assertThatThrownBy(() -> cluster.readPage("router-0", "/ready"))
                            .hasMessageContaining("503"));
            // Without their continuity records, as on rebooted hosts, the nodes cannot detect the restore.
            runProgram("rm", "-r", dataDirectory, continuityDirectory).assertSuccess();
            runProgram("mv", backupDirectory.resolve("data"), dataDirectory).assertSuccess();
            cluster.startAllNodes();

            assertThat(readValue(cluster)).isEqualTo("saved");
            writeValue(cluster, "new");
        }
    }

    @Test
    void undeclaredRestoreStopsTheGroupAndWithoutContinuityRecordsReusesNoKeyVersion(
            @TempDir Path backupDirectory, @TempDir Path continuityDirectory) {
        try (ClusterFixture cluster =
                ClusterFixture.startCluster(1, 1, 1, "--continuity-directory", continuityDirectory.toString())) {
            Path dataDirectory = cluster.getDirectory().resolve("data");
            Runnable copyFilesBack = () -> {
                cluster.runCommand("cluster", "down").assertSuccess();
                runProgram("rm", "-r", dataDirectory).assertSuccess();
                runProgram("cp", "-a", backupDirectory.resolve("data"), dataDirectory)
                        .assertSuccess();
            };
            writeValue(cluster, "saved");
            cluster.runCommand("cluster", "down").assertSuccess();
            runProgram("cp", "-a", dataDirectory, backupDirectory).assertSuccess();
            cluster.startAllNodes();
            String lostToken = writeInSession(cluster, "lost");
            Object lostVersion = sendCommand(cluster, "KEYVERSION", KEY);

            copyFilesBack.run();
            assertThat(cluster.runCommand("cluster", "up", "--detach", "--timeout", "20s")
                            .exitCode())
                    .isOne();
            assertThat(cluster.waitForStatus(status -> status.get("nodes").size() == 3)
                            .get("ready")
                            .asBoolean())
                    .isFalse();

            copyFilesBack.run();
            runProgram("rm", "-r", continuityDirectory).assertSuccess();
            cluster.startAllNodes();

            assertThat(readValue(cluster)).isEqualTo("saved");
            assertWriteIsLost(cluster, lostToken, lostVersion);
        }
    }

    @Test
    void declaredRestoreRefusesTheTokenAndKeyVersionOfALostWrite(@TempDir Path backupDirectory) {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 2, "--pool", "eu=2")) {
            Path dataDirectory = cluster.getDirectory().resolve("data");
            String earlierToken = writeInSession(cluster, "saved");
            cluster.runCommand("cluster", "up", "--detach", "--restored").assertFailure("needs a stopped cluster");
            cluster.runCommand("backup", "inspect").assertFailure("needs a stopped cluster");
            cluster.runCommand("cluster", "down").assertSuccess();
            runProgram("cp", "-a", dataDirectory, backupDirectory).assertSuccess();
            cluster.startAllNodes();
            String lostToken = writeInSession(cluster, "lost");
            Object lostVersion = sendCommand(cluster, "KEYVERSION", KEY);

            cluster.runCommand("cluster", "down").assertSuccess();
            runProgram("rm", "-r", dataDirectory).assertSuccess();
            runProgram("mv", backupDirectory.resolve("data"), dataDirectory).assertSuccess();
            cluster.runCommand("cluster", "up", "--detach", "--restored").assertSuccess();

            assertThat(readValue(cluster)).isEqualTo("saved");
            assertThatThrownBy(() -> sendCommand(cluster, "SESSION", earlierToken, "GET", KEY))
                    .hasMessageStartingWith("BADTOKEN");
            assertWriteIsLost(cluster, lostToken, lostVersion);
        }
    }

    @Test
    void copyStartsAfterACoordinatorHasLostItsDisk() {
        try (ClusterFixture original = ClusterFixture.startCluster(1, 1, 1)) {
            writeValue(original, "saved");
            original.killNode("coordinator-0");
            original.deleteNodeData("coordinator-0");
            original.startNode("coordinator-0");
            await().atMost(WAIT_TIMEOUT)
                    .ignoreException(UncheckedIOException.class)
                    .untilAsserted(() -> original.readPage("coordinator-0", "/ready"));
            original.runCommand("cluster", "down").assertSuccess();

            try (ClusterFixture copy = original.copyDirectory()) {
                copy.runCommand(
                                "cluster",
                                "up",
                                "--detach",
                                "--base-port",
                                copy.getBasePort(),
                                "--adopt-coordinators",
                                "--restored")
                        .assertSuccess();

                assertThat(readValue(copy)).isEqualTo("saved");
            }
        }
    }

    @Test
    void incompleteOrAlteredBackupIsRefusedAndAnInterruptedRestoreResumes(@TempDir Path otherDirectory)
            throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 1)) {
            Path dataDirectory = cluster.getDirectory().resolve("data");
            Object[] restoreArguments = {"cluster", "up", "--detach", "--restored"};
            writeValue(cluster, "saved");
            JsonNode clusterId = cluster.getStatus().get("clusterId");
            cluster.runCommand("cluster", "down").assertSuccess();

            runProgram("mv", dataDirectory.resolve("storage-0-0"), dataDirectory.resolve("storage-0-1"), otherDirectory)
                    .assertSuccess();
            cluster.runCommand(restoreArguments).assertFailure("storage-0-0 is missing", "storage-0-1 is missing");
            assertThat(cluster.runCommand("backup", "inspect").exitCode()).isOne();
            runProgram(
                            "mv",
                            otherDirectory.resolve("storage-0-0"),
                            otherDirectory.resolve("storage-0-1"),
                            dataDirectory)
                    .assertSuccess();
            cluster.runCommand("backup", "inspect").assertSuccess();

            Path logFile = DataDirectory.findDirectory(cluster, "storage-0-2")
                    .listFiles("live/log/*.log")
                    .getFirst();
            DataDirectory.flipBits(logFile, 5, 1);
            cluster.runCommand(restoreArguments).assertFailure(logFile + " was altered");
            DataDirectory.flipBits(logFile, 5, 1);

            try (RunningCommand restore = cluster.startCommand(restoreArguments)) {
                await().atMost(WAIT_TIMEOUT)
                        .pollInterval(Duration.ofMillis(10))
                        .until(() -> Files.exists(dataDirectory.resolve("restore-started.json")));
                RunningCommand.sendSignal(restore.getPid(), "KILL");
            }
            cluster.runCommand("cluster", "down").assertSuccess();
            cluster.runCommand("cluster", "up", "--detach").assertFailure("was interrupted");
            cluster.runCommand(restoreArguments).assertSuccess();

            assertThat(readValue(cluster)).isEqualTo("saved");
            assertThat((Object) cluster.getStatus().get("clusterId")).isNotEqualTo(clusterId);
        }
    }

    /** Treats each directory as that of a separate host. */
    @Test
    void deployedClusterIsRestoredOneHostAtATime(@TempDir Path manifestDirectory) {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 1)) {
            List<String> coordinatorIds = List.of("coordinator-0", "coordinator-1", "coordinator-2");
            List<String> memberIds = cluster.listMemberIdsByRole(0);
            Path manifest = manifestDirectory.resolve("manifest.json");
            Function<String, Path> findPath =
                    nodeId -> DataDirectory.findDirectory(cluster, nodeId).path();
            Function<String, CommandResult> restoreNode = nodeId -> cluster.runCommand(
                    "cluster", "restore", "--manifest", manifest, "--data-dir", findPath.apply(nodeId));
            writeValue(cluster, "saved");
            cluster.runCommand("cluster", "down").assertSuccess();
            List<Object> mergeArguments = new ArrayList<>(List.of("backup", "inspect", "--manifest", manifest));
            for (String nodeId :
                    Stream.concat(coordinatorIds.stream(), memberIds.stream()).toList()) {
                Path part = manifestDirectory.resolve(nodeId);
                RunningCommand.runShardgate(
                                "backup", "inspect", "--partial", "--manifest", part, findPath.apply(nodeId))
                        .assertSuccess();
                mergeArguments.add(part);
            }
            RunningCommand.runShardgate(mergeArguments.toArray()).assertSuccess();

            coordinatorIds.forEach(cluster::deleteNodeData);
            coordinatorIds.forEach(cluster::startNode);
            for (String nodeId : memberIds) {
                assertThat(restoreNode.apply(nodeId).assertSuccess().stdout())
                        .isEqualTo(restoreNode.apply(nodeId).assertSuccess().stdout());
                cluster.startNode(nodeId);
            }
            cluster.startAllNodes();

            assertThat(readValue(cluster)).isEqualTo("saved");
        }
    }

    /** Returns the token of the write. */
    private static String writeInSession(ClusterFixture cluster, String value) {
        return (String)
                ((List<?>) sendCommand(cluster, "SESSION", "NEW", "REQID", value, "SET", KEY, value)).getFirst();
    }

    private static Object sendCommand(ClusterFixture cluster, String name, String... arguments) {
        try (Jedis jedis = cluster.connectJedis(0)) {
            return SafeEncoder.encodeObject(jedis.sendCommand(() -> SafeEncoder.encode(name), arguments));
        }
    }

    /** Until a storage node of the copy reports, its coordinators publish the stored addresses of the original. */
    private static void adoptWithoutStorageNodes(ClusterFixture copy) {
        Path directory = copy.getDirectory();
        runProgram(
                        "sed",
                        "-i",
                        "-E",
                        "s/(\"basePort\" *: *)[0-9]+/\\1" + copy.getBasePort() + "/",
                        directory.resolve("launch.json"))
                .assertSuccess();
        for (String nodeId : List.of("coordinator-0", "coordinator-1", "coordinator-2", "router-0")) {
            // A backup of format 1 lacks these files too.
            Path nodeDirectory = directory.resolve("data", nodeId);
            runProgram("rm", "-f", nodeDirectory.resolve("coordinators"), nodeDirectory.resolve("learned-coordinators"))
                    .assertSuccess();
            copy.startNode(nodeId);
        }
        await().atMost(WAIT_TIMEOUT)
                .ignoreException(UncheckedIOException.class)
                .untilAsserted(() -> copy.readPage("router-0", "/ready"));
    }

    private static void killServers(ClusterFixture cluster) {
        cluster.listProcesses().stream()
                .filter(process -> process.has("dataDirectory"))
                .forEach(process -> cluster.killNode(process.get("id").asString()));
    }

    private static void writeValue(ClusterFixture cluster, String value) {
        try (Jedis jedis = cluster.connectJedis(0)) {
            assertThat(jedis.set(KEY, value)).isEqualTo("OK");
        }
    }

    private static String readValue(ClusterFixture cluster) {
        try (Jedis jedis = cluster.connectJedis(0)) {
            return jedis.get(KEY);
        }
    }

    private static void assertWriteIsLost(ClusterFixture cluster, String lostToken, Object lostVersion) {
        for (int index = 0; index < 20; index++) {
            writeValue(cluster, "new");
            assertThat(sendCommand(cluster, "KEYVERSION", KEY)).isNotEqualTo(lostVersion);
            assertThatThrownBy(() -> sendCommand(cluster, "SESSION", lostToken, "REQID", "stale", "SET", KEY, "stale"))
                    .hasMessageStartingWith("BADTOKEN");
        }
        assertThat(readValue(cluster)).isEqualTo("new");
    }
}
