package io.shardgate.acceptance.operations;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.runShardgate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.faults.BackgroundLoad;
import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;

/** Splits real stores under load and during a backup. */
@Tag("quick")
class SplitCommandTest {
    private static final String[] KEYS =
            IntStream.range(0, 20).mapToObj(index -> "marker:" + index).toArray(String[]::new);

    @Test
    void splitsKeepTheHistoryAndTheArchiveComplete(@TempDir Path directory) throws IOException {
        String url = "file://" + directory;
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 1);
                Jedis jedis = cluster.connectJedis(0)) {
            cluster.runCommand("backup", "start", "--to", url, "--interval", "300ms")
                    .assertSuccess();
            try (BackgroundLoad load = BackgroundLoad.startWithoutMoves(cluster)) {
                load.waitForAnswers();
                Stream.of(KEYS).forEach(key -> jedis.set(key, key));
                assertThat(cluster.runCommand("split", "--shard", 0, "--json")
                                .assertSuccess()
                                .parseJson()
                                .get("children"))
                        .hasToString("[16384,32768]");
                cluster.runCommand("split", "--shard", 32_768).assertSuccess();
                load.waitForAnswers();
                load.stopAndVerify();
            }
            cluster.runCommand("split", "--shard", 0).assertFailure("was split into the shards [16384, 32768]");
            assertThat(cluster.locateKey("{a}").get("shard").asInt()).isEqualTo(98_304);
            Instant time = Instant.now();
            await().atMost(ClusterFixture.WAIT_TIMEOUT)
                    .until(() -> Instant.parse(cluster.runCommand("backup", "status", "--json")
                                    .assertSuccess()
                                    .parseJson()
                                    .get("latestRestoreTime")
                                    .asString())
                            .isAfter(time));
        }
        assertThat(runShardgate("changes", "--from", url)
                        .assertSuccess()
                        .stdout()
                        .lines()
                        .filter(line -> line.contains("marker:")))
                .hasSize(KEYS.length);

        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 2)) {
            cluster.runCommand("backup", "restore", "--from", url).assertSuccess();
            assertThat(cluster.getStatus().get("shards").findValues("id"))
                    .map(JsonNode::asInt)
                    .containsExactly(16_384, 81_920, 98_304);
            await().atMost(WAIT_TIMEOUT).ignoreExceptions().untilAsserted(() -> {
                try (Jedis jedis = cluster.connectJedis(0)) {
                    assertThat(jedis.mget(KEYS)).containsExactly(KEYS);
                }
            });
        }
    }
}
