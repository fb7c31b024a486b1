package io.shardgate.acceptance.commands;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.protocol.RequestIds;
import java.time.Duration;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

class ExpiryDuringDowntimeTest {
    private static final String DAY_OLD_ID = createRequestId(Duration.ofDays(1));

    @Test
    void idThatAgesWhileAllProcessesAreDownRunsAtMostOnceAndNeverAfterItsCancellation() throws InterruptedException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 1, "--request-id-retention", "30s")) {
            assertThat(sendIncrement(cluster, ExpiryDuringDowntimeTest::createRequestId))
                    .isEqualTo("OK");
            String requestId = createRequestId();
            String cancelledId = createRequestId();
            try (Jedis jedis = cluster.connectJedis(0)) {
                assertThat(jedis.sendCommand(() -> "CANCELREQUEST".getBytes(US_ASCII), "gold", cancelledId))
                        .isEqualTo(1L);
            }
            cluster.killAllNodes();
            Thread.sleep(Duration.ofSeconds(31));
            cluster.startAllNodes();
            cluster.waitUntilHealthy();

            assertThat(sendIncrement(cluster, () -> DAY_OLD_ID)).startsWith("REQIDEXPIRED ");
            assertThat(sendIncrement(cluster, () -> cancelledId)).isNotEqualTo("OK");
            assertThat(sendIncrement(cluster, () -> requestId)).isEqualTo("OK");
            assertThat(sendIncrement(cluster, () -> requestId)).isEqualTo("OK");
            assertThat(sendIncrement(cluster, ExpiryDuringDowntimeTest::createRequestId))
                    .isEqualTo("OK");
            try (Jedis jedis = cluster.connectJedis(0)) {
                assertThat(jedis.get("gold")).isEqualTo("3");
            }
        }
    }

    private static String createRequestId() {
        return createRequestId(Duration.ZERO);
    }

    private static String createRequestId(Duration age) {
        return new String(
                RequestIds.generateUuidV7(System.currentTimeMillis() - age.toMillis(), new Random()), US_ASCII);
    }

    private static String sendIncrement(ClusterFixture cluster, Supplier<String> requestIds) {
        return await().atMost(ClusterFixture.WAIT_TIMEOUT)
                .until(
                        () -> {
                            try (Jedis jedis = cluster.connectJedis(0)) {
                                jedis.sendCommand(
                                        () -> "SESSION".getBytes(US_ASCII),
                                        "NEW",
                                        "REQID",
                                        requestIds.get(),
                                        "INCR",
                                        "gold");
                                return "OK";
                            } catch (JedisDataException error) {
                                return error.getMessage();
                            }
                        },
                        outcome -> !outcome.matches("(CLUSTERDOWN|TIMEOUT).*"));
    }
}
