package io.shardgate.acceptance.clients;

import static io.shardgate.acceptance.fixture.RunningCommand.CHECKOUT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Java, Node, asyncio and blocking Python clients give the same guarantees through faults, with TLS and a password. */
class ClientConformanceTest {
    @Test
    void allClientsKeepTheirGuaranteesThroughMovesSplitsAndFailovers(@TempDir Path directory) throws Exception {
        try (ConformanceLoad load = new ConformanceLoad(directory)) {
            ClusterFixture cluster = load.startClusterAndClients(CHECKOUT_DIRECTORY);
            int targetGroupId = cluster.locateKey("{a}").get("group").asInt();
            assertThat(cluster.locateKey("{b}").get("group").asInt()).isNotEqualTo(targetGroupId);
            for (Runnable phase : List.<Runnable>of(
                    () -> cluster.runCommand("split", "--shard", 0).assertSuccess(),
                    () -> cluster.moveShard(
                            cluster.locateKey("{b}").get("shard").asInt(), targetGroupId),
                    () -> cluster.runCommand("split", "--shard", 1).assertSuccess(),
                    () -> cluster.killNode(cluster.getMemberId(targetGroupId, "primary")),
                    () -> cluster.killNode("router-0"))) {
                phase.run();
                load.waitForRounds();
            }
            load.stopAndVerify();
        }
    }
}
