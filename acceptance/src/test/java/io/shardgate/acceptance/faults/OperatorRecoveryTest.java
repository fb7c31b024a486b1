package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.transport.Ports;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;

/** Runs the commands that repair a group, under load and during moves. */
class OperatorRecoveryTest {
    private static final String SPARE_ID = "storage-spare";

    @Test
    void replacesADeadPrimaryAndIgnoresItsReturn() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 8);
                RunningCommand _ = startSpareNode(cluster);
                BackgroundLoad load = BackgroundLoad.startWithMoves(cluster)) {
            load.waitForRecovery();
            cluster.waitForStatus(status -> status.get("nodes").size() == 7);
            String deadId = cluster.getMemberId(0, "primary");
            cluster.killNode(deadId);
            load.waitForAnswers();

            cluster.runCommand("node", "replace", deadId, "--with", SPARE_ID).assertSuccess();
            cluster.runCommand("group", "switchover", "--group", 0, "--to", SPARE_ID)
                    .assertSuccess();
            cluster.startNode(deadId);
            load.waitForRecovery();

            assertThat(cluster.getStatus().at("/groups/0/members").valueStream().map(JsonNode::asString))
                    .contains(SPARE_ID)
                    .doesNotContain(deadId);
            assertThat(load.stopAndVerify().get("errorCount").asLong()).isZero();
        }
    }

    @Test
    void recoversAGroupFromItsLastDisk() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 8);
                BackgroundLoad load = BackgroundLoad.startWithMoves(cluster)) {
            load.waitForRecovery();
            List<String> memberIds = cluster.listMemberIdsByRole(0);
            List<String> lostIds = List.of(memberIds.get(2), memberIds.get(0));
            // Once the remaining follower acknowledges every write, the recovery has nothing to lose.
            cluster.killNode(lostIds.getFirst());
            load.waitForAnswers();
            cluster.killNode(lostIds.getLast());
            // A survivor that stayed verified would be appointed unaided if the primary had excluded the other
            // follower.
            cluster.killNode(memberIds.get(1));
            cluster.startNode(memberIds.get(1));
            lostIds.forEach(cluster::deleteNodeData);
            lostIds.forEach(cluster::startNode);
            JsonNode status = cluster.waitForStatus(current -> current.get("nodes")
                    .valueStream()
                    .allMatch(node -> node.get("running").asBoolean()));
            assertThat(status.at("/groups/0/serving").asBoolean()).isFalse();

            load.runForcedRecovery(() -> cluster.runCommand("group", "recover", "--group", 0, "--accept-data-loss")
                    .assertSuccess());
            load.waitForRecovery();

            load.stopAndVerify();
        }
    }

    @Test
    void recoversAShardFromTheTargetOfItsMove() {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 1)) {
            try (Jedis jedis = cluster.connectJedis(0)) {
                jedis.set("gold", "100");
            }
            // No commit fits this budget, so the move stays in its catch-up phase.
            cluster.runCommand("move", "--shard", 0, "--to-group", 1, "--max-freeze", "1us", "--no-wait")
                    .assertSuccess();
            cluster.waitForStatus(
                    status -> status.at("/moves/0/phase").asString().startsWith("catching"));
            List<String> memberIds = cluster.getStatus()
                    .at("/groups/0/members")
                    .valueStream()
                    .map(JsonNode::asString)
                    .toList();
            String absentId = memberIds.getFirst();
            memberIds.forEach(cluster::killNode);
            for (String nodeId : memberIds.subList(1, 3)) {
                cluster.deleteNodeData(nodeId);
                cluster.startNode(nodeId);
            }
            cluster.waitForStatus(status -> status.get("nodes")
                    .valueStream()
                    .allMatch(node -> node.get("running").asBoolean()
                            != node.get("id").asString().equals(absentId)));

            JsonNode preview = cluster.runCommand("group", "recover", "--group", 0, "--dry-run", "--json")
                    .assertSuccess()
                    .parseJson();
            assertThat(preview.at("/absentMembers/0").asString()).isEqualTo(absentId);
            assertThat(preview.at("/shards/0/holder").asString())
                    .isIn(cluster.getStatus()
                            .at("/groups/1/members")
                            .valueStream()
                            .map(JsonNode::asString)
                            .toList());
            cluster.runCommand("group", "recover", "--group", 0, "--accept-data-loss")
                    .assertFailure("KEPT COPY", "--abandon-member " + absentId);
            cluster.runCommand("group", "recover", "--group", 0, "--accept-data-loss", "--abandon-member", absentId)
                    .assertSuccess();

            try (Jedis jedis = cluster.connectJedis(0)) {
                assertThat(jedis.get("gold")).isEqualTo("100");
            }
        }
    }

    private static RunningCommand startSpareNode(ClusterFixture cluster) {
        String coordinatorAddresses = cluster.listProcesses().stream()
                .filter(process -> process.get("role").asString().equals("coordinator"))
                .map(process -> process.get("address").asString())
                .collect(Collectors.joining(","));
        return RunningCommand.startShardgate(
                "storage",
                "--node-id=" + SPARE_ID,
                "--data-dir=" + cluster.getDirectory().resolve(SPARE_ID),
                "--listen=" + HOST + ":" + Ports.reserveRange(3),
                "--coordinator=" + coordinatorAddresses,
                "--memory=512MiB");
    }
}
