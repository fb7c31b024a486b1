package io.shardgate.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The duplicates of a write get its reply at the same instant, and together exceed the send buffer of the node's connection. */
class SharedLargeReplyTest {
    private static final int CONNECTION_COUNT = 12;
    private static final String WRITE = "SESSION NEW REQID order-1 TXN 3 SET {t}c 1 34 MGET" + " {t}m".repeat(33);

    @Test
    void eachDuplicateGetsItsReplyOnTheSameConnection() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 1);
                RespConnection setUpConnection = new RespConnection(cluster.getRouterPort(0))) {
            cluster.waitUntilHealthy();
            assertThat(setUpConnection.sendLines("SET {t}m " + "v".repeat(1_000_000)))
                    .containsExactly("+OK");
            List<String> memberIds = cluster.listMemberIdsByRole(0);
            memberIds.subList(1, 3).forEach(cluster::pauseNode);
            List<RespConnection> connections = new ArrayList<>();
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                connections.add(new RespConnection(cluster.getRouterPort(0)));
                connections.getLast().writeCommands(RespConnection.splitLines(WRITE));
            }
            await().atMost(ClusterFixture.WAIT_TIMEOUT)
                    .until(() -> cluster.readMetric(memberIds.getFirst(), "shardgate_joined_requests_total")
                            >= CONNECTION_COUNT - 1);

            memberIds.subList(1, 3).forEach(cluster::resumeNode);

            for (RespConnection connection : connections) {
                try (connection) {
                    assertThat(connection.readValue().text()).isEqualTo("*2");
                }
            }
            assertThat(Files.readString(cluster.getDirectory().resolve("logs/" + memberIds.getFirst() + ".log")))
                    .doesNotContain("sendBufferLimitBytes");
        }
    }
}
