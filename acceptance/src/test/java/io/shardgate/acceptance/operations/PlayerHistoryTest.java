package io.shardgate.acceptance.operations;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.operations.ContinuousBackupCommandTest.waitForRestorePoint;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.SetParams;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class PlayerHistoryTest {
    private static final long DEADLINE_MILLIS = 9_000_000_000_000L;
    private static final String TAG = "@eu:ann";
    private static final String INVENTORY_KEY = "{@eu:ann}:inventory";
    private static final byte[] SAVE_KEY = "save:{@eu:ann}".getBytes(UTF_8);

    @Test
    void supportTicketFindsTheLostSwordAndRestoresOnlyItsPlayer(@TempDir Path directory) {
        String url = "file://" + directory;
        Map<String, String> inventory = IntStream.range(0, 1_000)
                .boxed()
                .collect(Collectors.toMap(index -> "item" + index, index -> "x".repeat(100)));
        byte[] savedGame = new byte[1 << 20];
        new Random(1).nextBytes(savedGame);
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 2, "--pool", "eu=2");
                Jedis jedis = cluster.connectJedis(0)) {
            jedis.hset(INVENTORY_KEY, inventory);
            cluster.runCommand("backup", "start", "--to", url, "--interval", "500ms")
                    .assertSuccess();
            jedis.set(SAVE_KEY, savedGame, SetParams.setParams().pxAt(DEADLINE_MILLIS));
            jedis.hset(INVENTORY_KEY, "sword", "1");
            inventory.put("sword", "1");
            Instant time = waitForRestorePoint(cluster);
            jedis.sendCommand(
                    () -> "SESSION".getBytes(UTF_8), "NEW", "REQID", "trade-9", "HDEL", INVENTORY_KEY, "sword");
            jedis.del(SAVE_KEY);
            jedis.sendCommand(
                    () -> "TXN".getBytes(UTF_8), "3 SET {@eu:bob}:sword 1 3 SET later:{@eu:ann} 1".split(" ", -1));
            assertThat(jedis.get("later:{@eu:ann}")).isEqualTo("1");
            waitForRestorePoint(cluster);

            List<JsonNode> lines = listChanges(url);
            assertThat(lines)
                    .hasSize(6)
                    .filteredOn(line -> line.at("/transaction/home").asBoolean(true))
                    .hasSize(5)
                    .allMatch(line ->
                            line.get("requestIds").get(0).asString().matches("trade-9|[0-9a-f-]{14}7[0-9a-f-]{21}"));
            assertThat(lines)
                    .anyMatch(line -> line.at("/changes/0/value/base64")
                            .asString("")
                            .equals(Base64.getEncoder().encodeToString(savedGame)));
            assertThat(listChanges(url, "--after", lines.get(1).get("position").asString()))
                    .isEqualTo(lines.subList(2, 6));
            assertThat(listChanges(url, "--tag", TAG, "--since", time.toString()))
                    .hasSize(3)
                    .first()
                    .asString()
                    .contains("\"trade-9\"", "[[\"sword\",null]]");

            JsonNode preview = cluster.runCommand(
                            "backup", "restore", "--from", url, "--time", time, "--tag", TAG, "--dry-run", "--json")
                    .assertSuccess()
                    .parseJson();
            assertThat(preview.get("changes")).hasSize(3);
            assertThat(preview.get("laterWrites")).hasSize(3);
            assertThat(preview.get("laterTrades"))
                    .singleElement()
                    .asString()
                    .contains("\"otherKeys\":[\"{@eu:bob}:sword\"]");
            assertThat(jedis.hexists(INVENTORY_KEY, "sword")).isFalse();
            try (RunningCommand feed = RunningCommand.startShardgate(
                    "changes",
                    "--from",
                    url,
                    "--follow",
                    "--after",
                    lines.getLast().get("position").asString())) {
                String trades = preview.get("laterTradeRange").asString();
                cluster.runCommand(
                                "backup",
                                "restore",
                                "--from",
                                url,
                                "--time",
                                time,
                                "--tag",
                                TAG,
                                "--accept-trades",
                                trades)
                        .assertSuccess();
                await().atMost(WAIT_TIMEOUT).until(feed::readOutput, output -> output.contains("[[\"sword\",\"1\"]]"));
            }
            assertThat(jedis.hgetAll(INVENTORY_KEY)).isEqualTo(inventory);
            assertThat(jedis.get(SAVE_KEY)).isEqualTo(savedGame);
            assertThat(jedis.pexpireTime(SAVE_KEY)).isEqualTo(DEADLINE_MILLIS);
            assertThat(lines)
                    .anyMatch(line -> line.at("/changes/0/deadlineMillis").asLong(0) == DEADLINE_MILLIS);
            assertThat(jedis.get("later:{@eu:ann}")).isNull();
            assertThat(jedis.get("{@eu:bob}:sword")).isEqualTo("1");

            Instant tradeTime = waitForRestorePoint(cluster);
            jedis.sendCommand(() -> "TXN".getBytes(UTF_8), "3 SET {a} 1 3 SET {b} 1 3 SET {c} 1".split(" ", -1));
            assertThat(jedis.mget("{a}", "{b}", "{c}")).containsOnly("1");
            waitForRestorePoint(cluster);
            assertThat(listChanges(url, "--since", tradeTime.toString()))
                    .as("the lines of a trade with three sides")
                    .hasSize(3)
                    .allSatisfy(line -> assertThat(line.at("/transaction/otherKeys"))
                            .hasSize(2)
                            .doesNotContain(line.at("/changes/0/key")));
        }
    }

    private static List<JsonNode> listChanges(String url, String... options) {
        return RunningCommand.runShardgate(Stream.concat(Stream.of("changes", "--from", url), Stream.of(options))
                        .toArray())
                .assertSuccess()
                .stdout()
                .lines()
                .map(JsonMapper.shared()::readTree)
                .toList();
    }
}
