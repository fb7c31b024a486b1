package io.shardgate.acceptance.operations;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.findProgram;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.params.ClientKillParams;
import tools.jackson.databind.JsonNode;

/** Finds busy tags, large tags, slow requests and clients on routers that have named users. */
@Execution(ExecutionMode.SAME_THREAD)
class DiagnosisTest {
    private static final String READER_LINE = "oncall read-only reader-password\n";

    @TempDir
    static Path directory;

    private static ClusterFixture cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        Files.writeString(directory.resolve("password"), "reader-password\n");
        cluster = ClusterFixture.startCluster(
                1, 2, 2, "--users-file", writeUsers("first").toString());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void namesTheBusiestTagAndItsClient() {
        AtomicBoolean isStopped = new AtomicBoolean();
        CompletableFuture<Void> load = CompletableFuture.runAsync(() -> {
            try (Jedis jedis = connectGame(1)) {
                jedis.clientSetname("guild-service");
                for (int index = 0; !isStopped.get(); index++) {
                    jedis.get("{guild}:" + index);
                    jedis.get("{player" + index + "}");
                }
            }
        });
        try {
            await().atMost(WAIT_TIMEOUT).untilAsserted(() -> {
                JsonNode busiest = runAsReader("hot-keys").path("tags").path(0);
                assertThat(busiest.path("tag").asString()).isEqualTo("guild");
                assertThat(busiest.path("readsPerSecond").asLong()).isPositive();
                assertThat(busiest.path("client").asString()).endsWith(" guild-service");
            });
        } finally {
            isStopped.set(true);
            load.join();
        }
    }

    @Test
    void ranksTagsByTheSizeOfAllTheirKeys() {
        try (Jedis jedis = connectGame(0)) {
            jedis.set("{a}:save", "x".repeat(30_000));
            jedis.set("{b}:save", "x".repeat(20_000));
            jedis.hset("mail:{b}", Map.of("1", "x".repeat(15_000)));
        }
        assertThat(runAsReader("large-keys").findValuesAsString("tag")).startsWith("b", "a");
        JsonNode shardTags = runAsReader("large-keys", "--shard=0").get("tags");
        assertThat(shardTags.findValuesAsString("tag")).doesNotContain("a");
        assertThat(shardTags.get(0)).hasToString("""
                {"tag":"b","shard":0,"bytes":35017,"keyCount":2,"largestKey":"{b}:save","largestKeyBytes":20008}""");
        cluster.runCommand("large-keys", "--shard", 7).assertFailure("shard 7 does not exist");
        cluster.runCommand("hot-keys").assertFailure("NOAUTH");
    }

    @Test
    void valkeyCliFindsTheBiggestKey() {
        findProgram("valkey-cli");
        try (Jedis jedis = connectGame(0)) {
            jedis.hset("{wide}", Map.of("1", "", "2", "", "3", ""));
        }
        assertThat(runProgram(
                                "valkey-cli",
                                "-u",
                                "redis://oncall:reader-password@" + ClusterFixture.HOST + ":"
                                        + cluster.getRouterPort(0),
                                "--bigkeys")
                        .assertSuccess()
                        .stdout())
                .containsPattern("Biggest +hash found .*\\{wide}.* has 3 fields");
    }

    @Test
    void listsAndKillsAnotherClient() {
        try (Jedis operator = connectGame(0);
                Jedis victim = connectGame(0)) {
            victim.clientSetname("stuck");
            long victimId = victim.clientId();
            assertThat(operator.clientList())
                    .containsPattern("id=" + victimId + " addr=127.0.0.1:\\d+ name=stuck .* user=game ");
            assertThat(operator.clientKill(ClientKillParams.clientKillParams().id(Long.toString(victimId))))
                    .isEqualTo(1);
            await().atMost(WAIT_TIMEOUT).until(() -> !operator.clientList().contains("name=stuck"));
            assertThatThrownBy(victim::ping).isInstanceOf(JedisConnectionException.class);
        }
    }

    @Test
    void logsAWriteThatWaitedForItsPrimary() {
        try (Jedis jedis = connectGame(0)) {
            String primaryId = cluster.getMemberId(0, "primary");
            cluster.pauseNode(primaryId);
            try {
                jedis.set("delayed", "1");
            } finally {
                cluster.resumeNode(primaryId);
            }
            assertThat(jedis.slowlogGet(1).getFirst().getArgs()).startsWith("SET", "delayed");
        }
    }

    @Test
    void rotatesAPasswordWithoutClosingConnections() throws IOException {
        try (Jedis existing = connectGame(0);
                Jedis later = cluster.connectJedis(0)) {
            writeUsers("second");
            await().atMost(WAIT_TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> later.auth("game", "second").equals("OK"));
            assertThatThrownBy(() -> later.auth("game", "first")).hasMessageStartingWith("WRONGPASS");
            assertThat(existing.set("rotated", "1")).isEqualTo("OK");
            later.auth("oncall", "reader-password");
            assertThatThrownBy(() -> later.del("rotated")).hasMessageStartingWith("NOPERM");
            assertThat(later.get("rotated")).isEqualTo("1");
        }
    }

    private static Path writeUsers(String rotatingPassword) throws IOException {
        return Files.writeString(
                directory.resolve("users"), READER_LINE + "game read-write constant " + rotatingPassword + "\n");
    }

    private static Jedis connectGame(int routerIndex) {
        Jedis jedis = cluster.connectJedis(routerIndex);
        jedis.auth("game", "constant");
        return jedis;
    }

    private static JsonNode runAsReader(String... arguments) {
        return cluster.runCommand(Stream.concat(
                                Stream.of(arguments),
                                Stream.of(
                                        "--json",
                                        "--client-user=oncall",
                                        "--client-password-file=" + directory.resolve("password")))
                        .toArray())
                .assertSuccess()
                .parseJson();
    }
}
