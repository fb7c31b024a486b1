package io.shardgate.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.transport.Ports;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

class GrowthTest {
    private static final int KEY_COUNT = 50;

    @Test
    void addedGroupReceivesHalfOfTheShardsAndSurvivesARestart() {
        try (ClusterFixture cluster = ClusterFixture.createUnstarted(Ports.reserveRange(60))) {
            cluster.runCommand(
                            "cluster",
                            "up",
                            "--detach",
                            "--groups",
                            1,
                            "--shards",
                            4,
                            "--memory",
                            "3GiB",
                            "--base-port",
                            cluster.getBasePort())
                    .assertSuccess();
            try (Jedis jedis = cluster.connectJedis(0)) {
                IntStream.range(0, KEY_COUNT).forEach(index -> jedis.set("key" + index, "value" + index));
            }

            cluster.runCommand("cluster", "add-group").assertSuccess();
            cluster.runCommand("balancer", "rebalance").assertSuccess();
            cluster.runCommand("cluster", "down").assertSuccess();
            cluster.runCommand("cluster", "add-group").assertFailure("is not running");
            cluster.runCommand("cluster", "up", "--detach").assertSuccess();

            assertThat(cluster.getStatus().get("shards"))
                    .extracting(shard -> shard.get("group").asInt())
                    .containsExactlyInAnyOrder(0, 0, 1, 1);
            try (Jedis jedis = cluster.connectJedis(0)) {
                IntStream.range(0, KEY_COUNT)
                        .forEach(index -> assertThat(jedis.get("key" + index)).isEqualTo("value" + index));
            }
        }
    }
}
