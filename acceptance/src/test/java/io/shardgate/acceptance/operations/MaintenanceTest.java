package io.shardgate.acceptance.operations;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.CommandResult;
import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.core.admin.AdminCommand.CheckStop;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.AdminMessage.AdminReply;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.transport.AdminClient;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Follows the procedures of docs/operations/maintenance.md under load. */
class MaintenanceTest {
    private static final int GROUP_COUNT = 2;
    private static final int SHARD_COUNT = 8;

    @Test
    void showsClientsNoErrorAndNoWrongAnswer(@TempDir Path directory) throws IOException {
        Path stopFile = directory.resolve("stop");
        try (ClusterFixture cluster = ClusterFixture.startCluster(GROUP_COUNT, 2, SHARD_COUNT);
                RunningCommand bench = cluster.startCommand(
                        "bench", "--json", "--rate=400", "--players=500", "--duration=1h", "--stop-file", stopFile)) {
            await().atMost(WAIT_TIMEOUT).until(() -> bench.readOutput().contains("load:"));

            for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
                switchPrimary(cluster, groupId, "syncFollower");
                switchPrimary(cluster, groupId, "asyncFollower");
            }
            for (JsonNode process : cluster.listProcesses()) {
                cluster.restartNodeSafely(process.get("id").asString());
            }
            drainAndRemoveGroup(cluster, 1);

            assertThat(bench.isRunning()).as(bench.readOutput()).isTrue();
            Files.createFile(stopFile);
            CommandResult result = bench.waitForExit().assertSuccess();
            JsonNode report = result.parseJson();
            assertThat(report.at("/verdict/isValid").asBoolean())
                    .as(result.stdout())
                    .isTrue();
            assertThat(report.get("errorCount").asLong()).as(result.stdout()).isZero();
            assertThat(report.at("/phases/0/streams/0/writes/count").asLong()).isPositive();
        }
    }

    @Test
    void checkStopDoesNotCountACoordinatorThatHasJustDied() {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 1);
                AdminClient admin = new AdminClient(SecuritySettings.NONE)) {
            String electedId = cluster.waitForStatus(
                            status -> status.get("problems").isEmpty())
                    .get("coordinator")
                    .asString();
            String address = cluster.getProcess(electedId).get("address").asString();
            LongFunction<AdminResult> checkStop = requestId -> await().atMost(WAIT_TIMEOUT)
                    .pollDelay(Duration.ZERO)
                    .until(
                            () -> ((AdminReply) admin.sendRequest(
                                            address,
                                            new AdminRequest(requestId, new CheckStop(electedId)),
                                            WAIT_TIMEOUT))
                                    .result(),
                            result -> !(result instanceof AdminResult.Pending));
            await().atMost(WAIT_TIMEOUT).until(() -> checkStop.apply(System.nanoTime()) instanceof AdminResult.Done);

            cluster.killNode(electedId.equals("coordinator-0") ? "coordinator-1" : "coordinator-0");

            assertThat(checkStop.apply(1)).isNotInstanceOf(AdminResult.Done.class);
        }
    }

    private static void switchPrimary(ClusterFixture cluster, int groupId, String successorRole) {
        cluster.waitUntilHealthy();
        String successorId = cluster.getMemberId(groupId, successorRole);
        cluster.runCommand("group", "switchover", "--group", groupId, "--to", successorId)
                .assertSuccess();
        assertThat(cluster.getMemberId(groupId, "primary")).isEqualTo(successorId);
    }

    private static void drainAndRemoveGroup(ClusterFixture cluster, int groupId) {
        cluster.runCommand("group", "remove", "--group", groupId).assertFailure("drain it first");
        cluster.runCommand("group", "drain", "--group", groupId).assertSuccess();
        cluster.runCommand("group", "remove", "--group", groupId).assertSuccess();
        for (int index = 0; index < 3; index++) {
            cluster.terminateNode("storage-" + groupId + "-" + index);
        }
        JsonNode status = cluster.getStatus();
        assertThat(status.get("groups")).hasSize(GROUP_COUNT - 1);
        assertThat(status.get("shards"))
                .hasSize(SHARD_COUNT)
                .noneMatch(shard -> shard.get("group").asInt() == groupId);
    }
}
