package io.shardgate.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Loses a zone, and then one host, under load. No administrative command repairs either. */
class ZoneOutageTest {
    @Test
    void spareReplacesOnlyTheMemberThatDoesNotReturnWithItsZone() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(
                        2,
                        1,
                        4,
                        "--zones=a,b,c",
                        "--regions=eu",
                        "--spares=1",
                        "--replace-after=3s",
                        "--spread-after=2s");
                BackgroundLoad load = BackgroundLoad.startWithoutMoves(cluster)) {
            load.waitForRecovery();
            JsonNode status = cluster.getStatus();
            assertThat(status.get("groups").findValuesAsString("region")).containsExactly("eu", "eu");
            assertThat(status.get("nodes").findValuesAsString("zone"))
                    .containsExactly("a", "a", "b", "c", "a", "b", "c");

            List.of("storage-0-0", "storage-1-0", "coordinator-0")
                    .forEach(nodeId -> ProcessHandle.of(cluster.getPid(nodeId))
                            .orElseThrow()
                            .destroyForcibly());
            cluster.waitForStatus(current ->
                    current.get("problems").toString().contains("mass outage: 2 of the 2 members in zone=eu/a"));
            for (int index = 0; index < 3; index++) {
                load.waitForAnswers();
            }
            assertThat(cluster.getStatus().get("spares").toString()).isEqualTo("[\"spare-0\"]");

            cluster.startNode("coordinator-0");
            cluster.startNode("storage-1-0");
            load.waitForRecovery();
            status = cluster.waitForStatus(current ->
                    !current.at("/placement/primarySpread").asString().contains("=2"));
            assertThat(status.at("/groups/0/members").toString()).contains("spare-0");
            assertThat(status.at("/groups/1/members").toString()).contains("storage-1-0");
            load.stopAndVerify();
        }
    }
}
