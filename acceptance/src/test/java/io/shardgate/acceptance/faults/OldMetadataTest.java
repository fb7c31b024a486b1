package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/** The coordinators return to copies from before the last term, and one of the two holders of a write loses its disk. */
class OldMetadataTest {
    private static final List<String> COORDINATOR_IDS = List.of("coordinator-0", "coordinator-1", "coordinator-2");

    @Test
    void staleMemberIsNotAppointedWithTheReplyOfABlankOne() {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 1);
                Jedis jedis = cluster.connectJedis(0)) {
            cluster.waitUntilHealthy();
            List<String> memberIds = cluster.listMemberIdsByRole(0);
            String primaryId = memberIds.get(0);
            String staleId = memberIds.get(1);
            String blankId = memberIds.get(2);
            cluster.killNode(blankId);
            Path logFile = cluster.getDirectory().resolve("logs").resolve(primaryId + ".log");
            await().atMost(WAIT_TIMEOUT).until(() -> Files.readString(logFile).contains("Excluding " + blankId));
            writeItem(jedis, "old");
            COORDINATOR_IDS.forEach(cluster::pauseNode);
            COORDINATOR_IDS.forEach(
                    nodeId -> DataDirectory.findDirectory(cluster, nodeId).createBackup());
            COORDINATOR_IDS.forEach(cluster::resumeNode);
            cluster.pauseNode(staleId);
            cluster.startNode(blankId);
            String token = writeItem(jedis, "sword");

            List.of(primaryId, blankId).forEach(cluster::killNode);
            COORDINATOR_IDS.forEach(cluster::killNode);
            COORDINATOR_IDS.forEach(
                    nodeId -> DataDirectory.findDirectory(cluster, nodeId).restoreBackup());
            cluster.deleteNodeData(blankId);
            COORDINATOR_IDS.forEach(cluster::startNode);
            cluster.startNode(blankId);
            cluster.resumeNode(staleId);

            assertGroupWaits(cluster, "start " + primaryId);
            assertNoOldValue(jedis, token);
            cluster.startNode(primaryId);
            assertGroupWaits(cluster, "start each member");
            assertNoOldValue(jedis, token);
            cluster.runCommand("group", "recover", "--group", 0, "--accept-data-loss")
                    .assertSuccess();
            cluster.waitUntilHealthy();
            // These would give a wrong history the sequence of the token.
            for (int index = 0; index < 3; index++) {
                jedis.set("other", Integer.toString(index));
            }
            assertThat(jedis.get("item")).isEqualTo("sword");
            assertThat(runSessionCommand(jedis, token, "GET", "item").getLast()).isEqualTo("sword");
        }
    }

    /** Returns the token of the write. */
    private static String writeItem(Jedis jedis, String value) {
        return await().atMost(WAIT_TIMEOUT)
                .ignoreException(JedisDataException.class)
                .until(
                        () -> runSessionCommand(jedis, "NEW", "REQID", value, "SET", "item", value),
                        reply -> reply.getLast().equals("OK"))
                .getFirst();
    }

    private static List<String> runSessionCommand(Jedis jedis, String... arguments) {
        List<?> reply = (List<?>) jedis.sendCommand(() -> "SESSION".getBytes(UTF_8), arguments);
        return reply.stream()
                .map(element -> new String((byte[]) element, UTF_8))
                .toList();
    }

    /** The router still has the stale member in its map, whatever the coordinators' status says. */
    private static void assertNoOldValue(Jedis jedis, String token) {
        for (Supplier<String> read : List.<Supplier<String>>of(
                () -> jedis.get("item"),
                () -> runSessionCommand(jedis, token, "GET", "item").getLast())) {
            try {
                assertThat(read.get()).isEqualTo("sword");
            } catch (JedisDataException refusal) {
                assertThat(refusal).hasMessageStartingWith("CLUSTERDOWN");
            }
        }
    }

    private static void assertGroupWaits(ClusterFixture cluster, String expectedAdvice) {
        cluster.waitForStatus(status -> status.at("/groups/0/serving").asBoolean(false)
                || status.get("problems").toString().contains(expectedAdvice));
        await().during(Duration.ofSeconds(3))
                .atMost(WAIT_TIMEOUT)
                .until(() -> !cluster.getStatus().at("/groups/0/serving").asBoolean());
    }
}
