package io.shardgate.acceptance.clients;

import static io.shardgate.core.codec.FormatLevels.MAX_SUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operations/upgrades.md from the build of a released checkout, under the load of that release's client libraries. */
@EnabledIfEnvironmentVariable(named = PreviousReleaseUpgradeTest.CHECKOUT_VARIABLE, matches = ".+")
class PreviousReleaseUpgradeTest {
    static final String CHECKOUT_VARIABLE = "SHARDGATE_PREVIOUS_CHECKOUT";

    private ClusterFixture cluster;
    private ConformanceLoad load;

    @Test
    void releasedClientsKeepTheirGuaranteesThroughUpgradeRollbackAndFaults(@TempDir Path directory) throws Exception {
        Path checkout = Path.of(System.getenv(CHECKOUT_VARIABLE));
        try (ConformanceLoad startedLoad = new ConformanceLoad(directory)) {
            load = startedLoad;
            cluster = load.startClusterAndClients(checkout);
            // Each half has a router, and members of both groups.
            List<String> nodeIds = List.of(
                    "router-0",
                    "coordinator-0",
                    "storage-0-0",
                    "storage-1-0",
                    "storage-1-1",
                    "coordinator-1",
                    "storage-0-1",
                    "storage-0-2",
                    "storage-1-2",
                    "coordinator-2",
                    "router-1");

            changeRelease(RunningCommand.LAUNCHER, nodeIds);
            assertThat(cluster.getStatus().get("nodes"))
                    .allMatch(node -> node.get("maxFormatLevel").asInt() == MAX_SUPPORTED);
            changeRelease(checkout.resolve("bin/shardgate"), nodeIds);
            assertThat(cluster.getStatus().get("nodes"))
                    .allMatch(node -> node.get("maxFormatLevel").asInt() < MAX_SUPPORTED);
            changeRelease(RunningCommand.LAUNCHER, nodeIds.reversed());
            cluster.runCommand("cluster", "upgrade").assertSuccess();
            assertThat(cluster.getStatus().get("formatLevel").asInt()).isEqualTo(MAX_SUPPORTED);
            injectFaults();

            load.stopAndVerify();
        }
    }

    /** The faults meet a cluster in which each role runs both releases. */
    private void changeRelease(Path launcher, List<String> nodeIds) {
        cluster.setLauncher(launcher);
        for (int index = 0; index < nodeIds.size(); index++) {
            if (index == nodeIds.size() / 2) {
                injectFaults();
            }
            cluster.stopNodeSafely(nodeIds.get(index));
            cluster.startNode(nodeIds.get(index));
            cluster.waitUntilHealthy();
            load.waitForRounds();
        }
    }

    private void injectFaults() {
        cluster.runCommand(
                        "split",
                        "--shard",
                        cluster.locateKey("{a}").get("shard").asInt())
                .assertSuccess();
        int groupId = 1 - cluster.locateKey("{b}").get("group").asInt();
        cluster.moveShard(cluster.locateKey("{b}").get("shard").asInt(), groupId);
        for (String nodeId : List.of(
                cluster.getMemberId(groupId, "primary"),
                cluster.getStatus().get("coordinator").asString(),
                "router-0")) {
            cluster.killNode(nodeId);
            load.waitForRounds();
            cluster.startNode(nodeId);
            cluster.waitUntilHealthy();
        }
    }
}
