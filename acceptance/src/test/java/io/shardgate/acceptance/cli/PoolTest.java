package io.shardgate.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.Commands;
import io.shardgate.client.ShardgateClient;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;
import tools.jackson.databind.JsonNode;

/** Pools on real processes, through the command line, a stock client, the Java client and the benchmark. */
class PoolTest {
    @Test
    void addsAndMovesAPoolUnderLoad() throws IOException {
        try (ClusterFixture cluster =
                        ClusterFixture.startCluster(2, 2, 2, "--regions", "west,east", "--pool", "eu=2@west");
                ShardgateClient client = ShardgateClient.connectToCluster(
                        new ClientSettings(List.of(ClusterFixture.HOST + ":" + cluster.getRouterPort(0)))
                                .setCallTimeout(ClusterFixture.WAIT_TIMEOUT));
                RunningCommand load = cluster.startCommand(
                        "bench",
                        "game",
                        "--pool",
                        "eu",
                        "--players",
                        100,
                        "--rate",
                        200,
                        "--duration",
                        "10m",
                        "--stop-file",
                        cluster.getDirectory().resolve("stop"))) {
            cluster.waitForStatus(
                    status -> status.at("/shards/2/writesPerSecond").asInt() > 0);
            cluster.runCommand("move", "--shard", 2, "--to-group", 1).assertFailure("bound to region=west");
            cluster.runCommand("locate", "{@us:1}").assertFailure("unknown pool 'us'");
            cluster.runCommand("pool", "add", "us", "--shards", 1, "--region", "east")
                    .assertSuccess();
            cluster.runCommand("pool", "bind", "eu", "--region", "east").assertSuccess();
            client.createSession().executeCommand(Commands.setField("{@us:1}", "gold", "5"));
            Files.createFile(cluster.getDirectory().resolve("stop"));
            load.waitForExit().assertSuccess();

            cluster.runCommand("pool", "bind", "us", "--region", "any").assertSuccess();
            cluster.runCommand("cluster", "down").assertSuccess();
            cluster.runCommand("cluster", "up", "--detach").assertSuccess();

            JsonNode status = cluster.getStatus();
            assertThat(status.get("shards"))
                    .extracting(shard -> shard.get("pool") + ":" + shard.get("group"))
                    .containsExactly("\"default\":0", "\"default\":1", "\"eu\":1", "\"eu\":1", "\"us\":1");
            assertThat(status.get("pools"))
                    .extracting(pool -> pool.get("region").toString())
                    .containsExactly("null", "\"east\"", "null");
            assertThat(cluster.locateKey("{@us:1}").get("shard").asInt()).isEqualTo(4);
            assertThat(client.createSession().executeCommand(Commands.getField("{@us:1}", "gold")))
                    .contains("5");
            try (Jedis jedis = cluster.connectJedis(1)) {
                List<String> keys = new ArrayList<>();
                String cursor = "0";
                do {
                    ScanResult<String> page =
                            jedis.scan(cursor, new ScanParams().match("*@us*").count(1_000));
                    keys.addAll(page.getResult());
                    cursor = page.getCursor();
                } while (!cursor.equals("0"));
                assertThat(keys).containsExactly("{@us:1}");
            }
        }
    }
}
