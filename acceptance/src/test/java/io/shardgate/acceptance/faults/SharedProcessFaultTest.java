package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Three storage processes with several members each. */
class SharedProcessFaultTest {
    private static final List<String> PROCESS_IDS = List.of("storage-0-0", "storage-0-1", "storage-0-2");
    private static final int KEY_COUNT = 200;
    private static final long FIRST_LOG_RECORD_OFFSET = 4096;

    @Test
    void membersSurviveAKillAndHandOverAllPrimariesOnSigterm() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 6, "--members=3");
                BackgroundLoad load = BackgroundLoad.startWithMoves(cluster)) {
            load.waitForRecovery();
            JsonNode status = cluster.getStatus();
            assertThat(status.get("groups")).hasSize(3);
            assertThat(status.get("nodes").findValuesAsString("process"))
                    .hasSize(9)
                    .isSubsetOf(PROCESS_IDS);
            String version = runProgram(RunningCommand.LAUNCHER, "--version")
                    .assertSuccess()
                    .stdout()
                    .strip()
                    .replace("shardgate ", "");
            cluster.waitForStatus(
                    current -> current.findValuesAsString("version").equals(Collections.nCopies(13, version)));
            assertThat(cluster.readPage("storage-0-1", "/metrics"))
                    .contains(
                            "shardgate_build_info{version=\"" + version + "\"} 1",
                            "shardgate_is_verified{member=\"storage-0-1/2\"} 1");

            cluster.killNode("storage-0-0");
            load.waitForAnswers();
            cluster.runCommand("node", "check-stop", "storage-0-1").assertFailure("without two verified members");
            cluster.startNode("storage-0-0");
            load.waitForRecovery();

            for (String nodeId : List.of("storage-0-1", "storage-0-1/1", "storage-0-1/2")) {
                int groupId = nodeId.endsWith("-1") ? 0 : Integer.parseInt(nodeId.substring(nodeId.length() - 1));
                cluster.runCommand("group", "switchover", "--group", groupId, "--to", nodeId)
                        .assertSuccess();
            }
            cluster.restartNodeSafely("storage-0-1");
            assertThat(readLog(cluster, "storage-0-1"))
                    .contains("Stopped")
                    .doesNotContain("no other member became primary");
            load.waitForRecovery();
            load.stopAndVerify();
        }
    }

    @Test
    void damageQuarantinesOnlyItsMember() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 2, "--members=2")) {
            writeKeys(cluster);
            cluster.killNode("storage-0-2");
            DataDirectory directory = DataDirectory.findDirectory(cluster, "storage-0-2");
            DataDirectory.corruptFile(
                    directory.listFiles("members/1/live/log/*.log").getFirst(), _ -> FIRST_LOG_RECORD_OFFSET);

            cluster.startNode("storage-0-2");
            await().atMost(WAIT_TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> cluster.readPage("storage-0-2", "/ready"), "ready\n"::equals);

            assertThat(readLog(cluster, "storage-0-2"))
                    .contains("Moved damaged data to "
                            + directory.path().toRealPath().resolve("members/1/quarantine-"));
            assertThat(directory.path()).isDirectoryNotContaining("glob:**/quarantine-*");
            cluster.waitUntilHealthy();
            cluster.killNode("storage-0-0");
            checkKeys(cluster);
        }
    }

    @Test
    void raisingMembersAddsGroupsAndLoweringThemDropsNoData() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 4)) {
            writeKeys(cluster);
            cluster.runCommand("cluster", "down").assertSuccess();
            setMemberCount(cluster, 2);
            cluster.startAllNodes();
            assertThat(cluster.runCommand("group", "add", "--nodes", String.join(",", PROCESS_IDS))
                            .assertSuccess()
                            .stdout())
                    .contains("groups 0, 1");
            cluster.runCommand("group", "drain", "--group", 0).assertSuccess();
            checkKeys(cluster);

            cluster.runCommand("cluster", "down").assertSuccess();
            setMemberCount(cluster, 1);
            cluster.runCommand("cluster", "up", "--detach").assertFailure("Start with --members 2");
            cluster.runCommand("cluster", "down").assertSuccess();
            setMemberCount(cluster, 2);
            cluster.startAllNodes();

            cluster.runCommand("group", "remove", "--group", 0).assertSuccess();
            cluster.waitForStatus(
                    status -> status.get("nodes").toString().contains("only 'live' in the --data-dir of storage-0-0"));
            cluster.killNode("storage-0-0");
            runProgram(
                            "rm",
                            "-r",
                            DataDirectory.findDirectory(cluster, "storage-0-0")
                                    .path()
                                    .resolve("live"))
                    .assertSuccess();
            cluster.startNode("storage-0-0");
            cluster.waitForStatus(status -> status.get("spares").toString().equals("[\"storage-0-0\"]"));
            cluster.waitUntilHealthy();
            checkKeys(cluster);
        }
    }

    @Test
    void copiedDirectoriesAreRestoredWithAllOfTheirMembers() {
        try (ClusterFixture original = ClusterFixture.startCluster(1, 1, 2, "--members=2")) {
            writeKeys(original);
            original.runCommand("cluster", "down").assertSuccess();
            assertThat(original.runCommand("backup", "inspect").assertSuccess().stdout())
                    .contains("6 storage nodes");
            try (ClusterFixture copy = original.copyDirectory()) {
                Path member = copy.getDirectory().resolve("data/storage-0-1/members/1");
                Path hiddenMember = copy.getDirectory().resolve("hidden");
                Object[] restoreCommand = {"cluster", "up", "--detach", "--restored", "--base-port", copy.getBasePort()
                };
                runProgram("mv", member, hiddenMember).assertSuccess();
                copy.runCommand(restoreCommand).assertFailure(member + " is missing");
                runProgram("mv", hiddenMember, member).assertSuccess();

                copy.runCommand(restoreCommand).assertSuccess();

                checkKeys(copy);
            }
        }
    }

    /** Each member learns of the restore by itself, possibly while the process restarts for another member. */
    @Test
    void archiveIsRestoredIntoProcessesWithSeveralMembers(@TempDir Path archiveDirectory) {
        String url = "file://" + archiveDirectory;
        try (ClusterFixture original = ClusterFixture.startCluster(1, 1, 2)) {
            writeKeys(original);
            original.runCommand("backup", "start", "--to", url).assertSuccess();
        }
        try (ClusterFixture restored = ClusterFixture.startCluster(1, 1, 4, "--members=4")) {
            restored.runCommand("backup", "restore", "--from", url).assertSuccess();
            checkKeys(restored);
        }
    }

    @Test
    void descendantsOfASplitShardMoveByLinkingTheirFiles() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 1, "--members=2")) {
            writeKeys(cluster);
            cluster.runCommand("split", "--shard", 0).assertSuccess();
            cluster.waitUntilHealthy();

            JsonNode moves = cluster.runCommand("move", "--shard", 0, "--to-group", 1, "--json")
                    .assertSuccess()
                    .parseJson()
                    .get("moves");

            assertThat(moves.findValuesAsString("phase")).containsExactly("completed", "completed");
            cluster.runCommand("move", "--shard", 0, "--to-group", 1).assertFailure("already in groupId=1");
            for (String processId : PROCESS_IDS) {
                assertThat(cluster.readMetric(processId, "shardgate_linked_bytes_total"))
                        .isPositive();
                // The target's files outlast the deletion of the source's.
                Path sourceStores =
                        DataDirectory.findDirectory(cluster, processId).path().resolve("live/stores");
                await().atMost(WAIT_TIMEOUT)
                        .untilAsserted(() -> assertThat(sourceStores).isEmptyDirectory());
            }
            cluster.killAllNodes();
            cluster.startAllNodes();
            checkKeys(cluster);
        }
    }

    @Test
    void oneCommandReplacesEveryMemberOfALostProcess() {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 2, "--members=2", "--spares=1")) {
            writeKeys(cluster);
            cluster.killNode("storage-0-0");

            assertThat(cluster.runCommand("node", "replace", "storage-0-0", "--with", "spare-0")
                            .assertSuccess()
                            .stdout())
                    .contains(
                            "spare-0 has replaced storage-0-0 in group 0",
                            "spare-0/1 has replaced storage-0-0/1 in group 1");

            cluster.killNode("storage-0-1");
            checkKeys(cluster);
        }
    }

    /** Changes the command lines of a stopped cluster, as an operator of deployed processes would. */
    private static void setMemberCount(ClusterFixture cluster, int memberCount) {
        Path file = cluster.getDirectory().resolve("launch.json");
        JsonNode configuration = JsonMapper.shared().readTree(file);
        ((ObjectNode) configuration.get("layout")).put("membersPerProcess", memberCount);
        JsonMapper.shared().writeValue(file, configuration);
    }

    private static String readLog(ClusterFixture cluster, String nodeId) throws IOException {
        return Files.readString(
                Path.of(cluster.getProcess(nodeId).get("logFile").asString()));
    }

    private static void writeKeys(ClusterFixture cluster) {
        try (Jedis jedis = cluster.connectJedis(0)) {
            IntStream.range(0, KEY_COUNT).forEach(index -> jedis.set("key-" + index, "value-" + index));
        }
    }

    private static void checkKeys(ClusterFixture cluster) {
        try (Jedis jedis = cluster.connectJedis(0)) {
            IntStream.range(0, KEY_COUNT)
                    .forEach(index -> assertThat(jedis.get("key-" + index)).isEqualTo("value-" + index));
        }
    }
}
