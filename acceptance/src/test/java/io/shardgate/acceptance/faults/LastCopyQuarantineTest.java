package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.faults.FullDiskTest.retryWrite;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;

/** The simulator has only quarantines of single stores. */
class LastCopyQuarantineTest {
    @Test
    void quarantinedNodeWithAShardThatAnotherGroupAbandonedIsNotDeletable() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 2)) {
            JsonNode location = cluster.locateKey("gold");
            int shardId = location.get("shard").asInt();
            int sourceId = location.get("group").asInt();
            int targetId = 1 - sourceId;
            try (Jedis jedis = cluster.connectJedis(0)) {
                retryWrite(() -> jedis.set("gold", "100"));
            }
            cluster.waitUntilHealthy();
            List<String> sourceIds = cluster.listMemberIdsByRole(sourceId);
            List<String> targetIds = cluster.listMemberIdsByRole(targetId);
            String holderId = sourceIds.get(1);
            cluster.terminateNode(holderId);
            for (Path file : DataDirectory.findDirectory(cluster, holderId).listFiles("live/state/group{,.copy}")) {
                DataDirectory.flipBits(file, Files.size(file) / 2, 1);
            }
            cluster.startNode(holderId);
            cluster.waitForStatus(status -> findVerdict(status, holderId).contains("may be deleted"));
            cluster.waitUntilHealthy();
            cluster.moveShard(shardId, targetId);
            await().atMost(WAIT_TIMEOUT)
                    .until(() -> sourceIds.stream().noneMatch(nodeId -> hasStore(cluster, nodeId, shardId)));

            targetIds.forEach(cluster::killNode);
            for (String nodeId : targetIds) {
                runProgram(
                                "rm",
                                "-r",
                                DataDirectory.findDirectory(cluster, nodeId)
                                        .path()
                                        .resolve("live"))
                        .assertSuccess();
                cluster.startNode(nodeId);
            }
            await().atMost(WAIT_TIMEOUT)
                    .untilAsserted(() -> cluster.runCommand(
                                    "group",
                                    "recover",
                                    "--group",
                                    targetId,
                                    "--accept-data-loss",
                                    "--abandon-shard=0,1")
                            .assertSuccess());
            cluster.waitUntilHealthy();

            assertThat(findVerdict(cluster.getStatus(), holderId)).isNotEmpty().doesNotContain("may be deleted");
            cluster.waitForStatus(
                    status -> findVerdict(status, holderId).contains("can hold writes that no other copy has"));
        }
    }

    private static String findVerdict(JsonNode status, String nodeId) {
        return status.get("problems")
                .valueStream()
                .map(JsonNode::asString)
                .filter(problem -> problem.startsWith("quarantine-") && problem.contains(nodeId))
                .findFirst()
                .orElse("");
    }

    private static boolean hasStore(ClusterFixture cluster, String nodeId, int shardId) {
        String[] names = DataDirectory.findDirectory(cluster, nodeId)
                .path()
                .resolve("live/stores")
                .toFile()
                .list();
        return names != null && Stream.of(names).anyMatch(name -> name.startsWith("shard-" + shardId + "-"));
    }
}
