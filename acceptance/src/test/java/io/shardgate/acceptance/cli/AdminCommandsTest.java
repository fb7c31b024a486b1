package io.shardgate.acceptance.cli;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.runShardgate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.transport.Ports;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;

class AdminCommandsTest {
    private static ClusterFixture cluster;

    @BeforeAll
    static void createCluster() {
        cluster = ClusterFixture.startCluster(2, 1, 4, "--allow-plain-increments");
    }

    @BeforeEach
    void waitUntilHealthy() {
        cluster.waitUntilHealthy();
    }

    @AfterAll
    static void closeCluster() {
        cluster.close();
    }

    @Test
    void reportsStatusAndKeyLocation() {
        JsonNode status = runShardgate("status", "--json", "--coordinator", getCoordinatorAddresses())
                .assertSuccess()
                .parseJson();
        assertThat(status.get("groups").get(0).propertyNames())
                .contains("id", "term", "primary", "syncFollower", "asyncFollower", "healthy");
        assertThat(status.get("shards").get(0).propertyNames())
                .contains("id", "group", "generation", "firstSlot", "lastSlot");
        assertThat(cluster.runCommand("status").assertSuccess().stdout()).contains("storage-1-2", "12288-16383");

        // Redis Cluster documents slot 12182 for the key "foo".
        JsonNode location = cluster.locateKey("{foo}:profile");
        assertThat(location.get("slot").asInt()).isEqualTo(12_182);
        assertThat(location.get("shard").asInt()).isEqualTo(2);
        assertThat(location.get("group")).isEqualTo(status.get("shards").get(2).get("group"));
    }

    @Test
    void movesShard() {
        JsonNode before = cluster.getStatus().get("shards").get(0);
        int targetGroupId = 1 - before.get("group").asInt();

        JsonNode move = cluster.runCommand("move", "--shard", 0, "--to-group", targetGroupId, "--json")
                .assertSuccess()
                .parseJson();

        JsonNode after = cluster.getStatus().get("shards").get(0);
        assertThat(after.get("group").asInt()).isEqualTo(targetGroupId);
        assertThat(after.get("generation").asLong())
                .isEqualTo(before.get("generation").asLong() + 1);
        assertThat(move.get("freezeMillis")).isNotEmpty();
        assertThat(cluster.runCommand("move", "status", move.get("id")).stdout())
                .contains("completed");
        assertThat(cluster.runCommand("move", "list").stdout())
                .contains(move.get("id").toString());
        cluster.runCommand("move", "--shard", 0, "--to-group", targetGroupId).assertFailure("already");
        cluster.runCommand("move", "--shard", 99, "--to-group", 0).assertFailure("99");
    }

    @Test
    void failsAbortedMove() {
        byte[] value = new byte[2 << 20];
        RandomGenerator.getDefault().nextBytes(value);
        try (Jedis jedis = cluster.connectJedis(0)) {
            jedis.set(new byte[] {'k'}, value);
        }
        JsonNode location = cluster.locateKey("k");
        int targetGroupId = 1 - location.get("group").asInt();
        try (RunningCommand move = cluster.startCommand(
                "move", "--shard", location.get("shard"), "--to-group", targetGroupId, "--copy-rate", "10KB/s")) {
            List<JsonNode> runningMoves =
                    await().atMost(WAIT_TIMEOUT).until(this::listCopyingMoves, moves -> !moves.isEmpty());

            cluster.runCommand("move", "abort", runningMoves.getFirst().get("id"))
                    .assertSuccess();

            move.waitForExit().assertFailure("aborted");
        }
        assertThat(cluster.locateKey("k")).isEqualTo(location);
    }

    @Test
    void togglesBalancer() {
        assertThat(isBalancerEnabledAfter("status")).isFalse();
        assertThat(isBalancerEnabledAfter("on")).isTrue();
        assertThat(isBalancerEnabledAfter("off")).isFalse();
    }

    @Test
    void dryRunRespectsPinsAndMovesNothing() {
        JsonNode formerShards = cluster.getStatus().get("shards");
        cluster.runCommand("group", "drain", "--group", 1).assertSuccess();
        cluster.runCommand("group", "drain", "--group", 1, "--cancel").assertSuccess();
        cluster.runCommand("balancer", "pin", "--shard", 4).assertFailure("shardId=4 does not exist");
        List<Integer> pinnedIds = List.of(0, 1, 3);
        pinnedIds.forEach(shardId ->
                cluster.runCommand("balancer", "pin", "--shard", shardId).assertSuccess());

        JsonNode plan = await().atMost(ClusterFixture.WAIT_TIMEOUT)
                .pollInterval(Duration.ofSeconds(2))
                .until(
                        () -> cluster.runCommand("balancer", "dry-run", "--json")
                                .assertSuccess()
                                .parseJson(),
                        json -> !json.get("moves").isEmpty());

        assertThat(plan.get("moves")).hasSize(1);
        assertThat(plan.at("/moves/0/shard").asInt()).isEqualTo(2);
        assertThat(cluster.runCommand("balancer", "dry-run").stdout()).contains("group 0 has 4 shards");
        assertThat(cluster.getStatus().get("shards"))
                .allMatch(shard -> shard.get("group").asInt() == 0)
                .extracting(shard -> shard.get("pinned").asBoolean())
                .containsExactly(true, true, false, true);
        pinnedIds.forEach(shardId ->
                cluster.runCommand("balancer", "unpin", "--shard", shardId).assertSuccess());
        formerShards
                .valueStream()
                .filter(shard -> shard.get("group").asInt() == 1)
                .forEach(shard -> cluster.moveShard(shard.get("id").asInt(), 1));
    }

    @Test
    void injectsAndClearsLag() {
        String nodeId =
                cluster.getMemberId(cluster.locateKey("lag").get("group").asInt(), "syncFollower");
        cluster.runCommand("fault", "lag", "--node", nodeId, "--apply-delay", "10m")
                .assertSuccess();
        try (Jedis jedis = cluster.connectJedis(0)) {
            jedis.incr("lag");
        }
        assertThat(cluster.readMetric(nodeId, "shardgate_unapplied_entries")).isPositive();

        cluster.runCommand("fault", "lag", "--node", nodeId, "--apply-delay", "0s")
                .assertSuccess();

        await().atMost(WAIT_TIMEOUT).until(() -> cluster.readMetric(nodeId, "shardgate_unapplied_entries") == 0);
    }

    @Test
    void switchesPrimary() {
        String followerId = cluster.getMemberId(1, "asyncFollower");
        cluster.runCommand("node", "check-stop", followerId).assertSuccess();
        cluster.runCommand("node", "check-stop", "router-0").assertSuccess();
        cluster.runCommand("group", "switchover", "--group", 1, "--to", followerId)
                .assertSuccess();
        assertThat(cluster.getMemberId(1, "primary")).isEqualTo(followerId);
    }

    @Test
    void addsRepairsDrainsAndRemovesGroup(@TempDir Path directory) {
        List<RunningCommand> nodes = new ArrayList<>();
        try {
            int basePort = Ports.reserveRange(12);
            for (int index = 0; index < 4; index++) {
                nodes.add(RunningCommand.startShardgate(
                        "storage",
                        "--node-id=extra-" + index,
                        "--data-dir=" + directory.resolve("extra-" + index),
                        "--listen=" + HOST + ":" + (basePort + 3 * index),
                        "--coordinator=" + getCoordinatorAddresses(),
                        "--memory=256MiB"));
            }
            JsonNode added = cluster.runCommand("group", "add", "--nodes", "extra-0,extra-1,extra-2", "--json")
                    .assertSuccess()
                    .parseJson();
            assertThat(added.get("group").asInt()).isEqualTo(2);
            cluster.moveShard(3, 2);

            RunningCommand.sendSignal(nodes.getFirst().getPid(), "TERM");
            nodes.getFirst().waitForExit().assertSuccess();
            cluster.waitForStatus(
                    status -> !status.get("groups").get(2).get("healthy").asBoolean());
            cluster.runCommand("node", "check-stop", "extra-1").assertFailure("extra-0");
            cluster.runCommand("node", "replace", "extra-0", "--with", "extra-3", "--timeout", "2m")
                    .assertSuccess();

            cluster.runCommand("group", "remove", "--group", 2).assertFailure("shard");
            cluster.runCommand("group", "drain", "--group", 2, "--timeout", "2m")
                    .assertSuccess();
            cluster.runCommand("group", "remove", "--group", 2).assertSuccess();
            assertThat(cluster.getStatus().get("groups")).hasSize(2);
        } finally {
            nodes.forEach(RunningCommand::close);
        }
    }

    private List<JsonNode> listCopyingMoves() {
        return cluster.runCommand("move", "list", "--json")
                .parseJson()
                .get("moves")
                .valueStream()
                .filter(move -> move.get("phase").asString().equals("copying"))
                .toList();
    }

    private static boolean isBalancerEnabledAfter(String subcommand) {
        return cluster.runCommand("balancer", subcommand, "--json")
                .assertSuccess()
                .parseJson()
                .get("enabled")
                .asBoolean();
    }

    private static String getCoordinatorAddresses() {
        return cluster.listProcesses().stream()
                .filter(process -> process.get("role").asString().equals("coordinator"))
                .map(process -> process.get("address").asString())
                .collect(Collectors.joining(","));
    }
}
