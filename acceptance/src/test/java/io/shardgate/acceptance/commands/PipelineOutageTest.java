package io.shardgate.acceptance.commands;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeout;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The key "b" is in the group that is down, and "a" in the other. */
class PipelineOutageTest {
    @Test
    void pipelineWaitsOnceForAGroupThatIsDownAndItsConnectionRecovers() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 2);
                RespConnection connection = new RespConnection(cluster.getRouterPort(0))) {
            List<String> memberIds = pauseGroup(cluster, connection);

            assertThat(sendLines(connection, "SET {b}:save 1", "DEL {b}:lock", "SET a 1"))
                    .containsExactly("-TIMEOUT", "-CLUSTERDOWN", "+OK");
            // If each window of this pipeline waited for a request timeout, it would exceed the timeout of the test.
            String[] reads = Collections.nCopies(5_000, "MGET a b").toArray(String[]::new);
            assertThat(assertTimeout(WAIT_TIMEOUT, () -> sendLines(connection, reads)))
                    .containsOnly("-CLUSTERDOWN");

            memberIds.forEach(cluster::resumeNode);
            assertLaterSaveIsKept(cluster, connection);
        }
    }

    @Test
    void orderedTimeoutEndsTheWait() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 2, "--ordered-timeout=2s");
                RespConnection connection = new RespConnection(cluster.getRouterPort(0))) {
            List<String> memberIds = pauseGroup(cluster, connection);

            assertThat(connection.sendLines("SET {b}:save 1", "GET b"))
                    .allMatch(reply -> reply.matches("-TIMEOUT .*orderedTimeoutMillis=2000.*"));

            memberIds.forEach(cluster::resumeNode);
            assertLaterSaveIsKept(cluster, connection);
        }
    }

    private static List<String> pauseGroup(ClusterFixture cluster, RespConnection connection) {
        cluster.waitUntilHealthy();
        writeUntilSuccess(connection, "SET {b}:lock 1");
        List<String> memberIds =
                cluster.listMemberIdsByRole(cluster.locateKey("b").get("group").asInt());
        memberIds.forEach(cluster::pauseNode);
        return memberIds;
    }

    private static void assertLaterSaveIsKept(ClusterFixture cluster, RespConnection connection) throws IOException {
        writeUntilSuccess(connection, "SET {b}:save 2");
        cluster.waitUntilHealthy();
        assertThat(await().atMost(WAIT_TIMEOUT)
                        .until(
                                () -> sendLines(connection, "GET {b}:save", "GET {b}:lock"),
                                replies -> !replies.contains("-TIMEOUT")))
                .containsExactly("$2", "$1");
    }

    private static void writeUntilSuccess(RespConnection connection, String line) {
        await().atMost(WAIT_TIMEOUT).until(() -> connection.sendLines(line).contains("+OK"));
    }

    /** Returns the first word of each reply. */
    private static List<String> sendLines(RespConnection connection, String... lines) throws IOException {
        return connection.sendLines(lines).stream()
                .map(reply -> reply.split(" ", 2)[0])
                .toList();
    }
}
