package io.shardgate.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.RunningCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A zone with ZooKeeper's leader, the elected coordinator and the primary is lost, and returns. No administrative command repairs that. */
class ExternalZooKeeperTest {
    private static final int WRITES_PER_PHASE = 20;

    private int writeCount;

    @Test
    void groupKeepsItsWritesAndServesThroughTwoZoneLosses(@TempDir Path directory) throws IOException {
        try (ExternalZooKeeper zooKeeper = new ExternalZooKeeper(directory);
                CoordinatorCluster cluster = new CoordinatorCluster(
                        directory, _ -> Map.of(), "--zookeeper=" + zooKeeper.formatConnectString())) {
            zooKeeper.startEnsemble();
            cluster.startCluster();
            for (int round = 0; round < 2; round++) {
                int leaderId = zooKeeper.waitForLeaderId();
                JsonNode status = cluster.getStatus();
                List<String> nodeIds = List.of(
                        status.get("coordinator").asString(),
                        status.at("/groups/0/primary").asString());
                List<RunningCommand> zone = List.of(
                        zooKeeper.getProcess(leaderId),
                        cluster.getProcess(nodeIds.getFirst()),
                        cluster.getProcess(nodeIds.getLast()));
                writeAndCheckKeys(cluster);

                zone.forEach(process ->
                        ProcessHandle.of(process.getPid()).orElseThrow().destroyForcibly());
                zone.forEach(RunningCommand::waitForExit);
                writeAndCheckKeys(cluster);

                zooKeeper.startServer(leaderId);
                nodeIds.forEach(cluster::startNode);
                cluster.waitForNoProblems();
            }
            writeAndCheckKeys(cluster);
        }
    }

    private void writeAndCheckKeys(CoordinatorCluster cluster) {
        for (int index = 0; index < WRITES_PER_PHASE; index++) {
            String key = "key" + writeCount++;
            assertThat(cluster.retryCommand(jedis -> jedis.set(key, "1"))).isEqualTo("OK");
        }
        String[] keys =
                IntStream.range(0, writeCount).mapToObj(index -> "key" + index).toArray(String[]::new);
        assertThat(cluster.retryCommand(jedis -> String.join("", jedis.mget(keys))))
                .isEqualTo("1".repeat(writeCount));
    }
}
