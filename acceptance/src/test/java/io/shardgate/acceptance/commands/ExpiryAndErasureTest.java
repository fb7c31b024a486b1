package io.shardgate.acceptance.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.Command;
import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import io.shardgate.client.Transaction;
import io.shardgate.client.Transaction.Comparison;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/** Uses expiry, erasure and the Java client's methods for them on a cluster whose logs rotate every 10 s. */
class ExpiryAndErasureTest {
    private static final Duration HOUR = Duration.ofHours(1);

    @AutoClose
    private static final ClusterFixture CLUSTER = ClusterFixture.startCluster(1, 1, 2, "--request-id-retention", "60s");

    @AutoClose
    private final ShardgateClient client = ShardgateClient.connectToCluster(
            new ClientSettings(List.of(ClusterFixture.HOST + ":" + CLUSTER.getRouterPort(0)))
                    .setCallTimeout(ClusterFixture.WAIT_TIMEOUT));

    @AutoClose
    private final Jedis jedis = CLUSTER.connectJedis(0);

    private final Session session = client.createSession();

    @Test
    void expiredKeysAreDeletedWithoutBeingRead() {
        long keyCount = jedis.dbSize();
        IntStream.range(0, 20).forEach(index -> jedis.psetex("boost" + index, index == 0 ? HOUR.toMillis() : 50, "1"));

        await().atMost(ClusterFixture.WAIT_TIMEOUT).until(() -> jedis.dbSize() == keyCount + 1);
        assertThat(jedis.mget("boost0", "boost1")).containsExactly("1", null);
    }

    @Test
    void erasedValueLeavesAllFiles() {
        // No compression changes a text without a repetition.
        String email = "zq7Xk2Wv9Jm4Rt6Yb8@Lp3Hn5.Gd1";
        jedis.hset("{erased}:profile", "email", email);
        Command<Optional<String>> login =
                Commands.getAndSetValue("{erased}:email", email).withRequestId("login");
        jedis.set("{erased}:email", email + "-".repeat(200_000));
        session.executeCommand(login);
        await().atMost(ClusterFixture.WAIT_TIMEOUT)
                .ignoreExceptions()
                .until(() -> listFilesWith(email).stream()
                        .anyMatch(file -> file.toString().endsWith(".sst")));

        assertResult(Commands.eraseTag("erased"), 2L);

        assertThatThrownBy(() -> session.executeCommand(login)).hasMessageContaining("REQIDEXPIRED");
        await().atMost(ClusterFixture.WAIT_TIMEOUT.multipliedBy(3))
                .pollInterval(Duration.ofSeconds(3))
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(listFilesWith(email)).isEmpty());
    }

    @Test
    void clientDecodesTheRepliesOfDeadlines() {
        Instant deadline = Instant.parse("2200-01-01T00:00:00Z");
        assertResult(Commands.setValueIfMissing("lease", "a", HOUR), true);
        assertResult(Commands.setValueIfMissing("lease", "b", HOUR), false);
        assertResult(Commands.setValueIfEqual("lease", "b", "b", HOUR), false);
        assertResult(Commands.expireKeyAt("lease", deadline), true);
        assertResult(Commands.setValueIfEqual("lease", "c", "a"), true);
        assertResult(Commands.getDeadline("lease"), Optional.of(deadline));
        assertResult(Commands.persistKey("lease"), true);
        assertResult(Commands.getRemainingTime("lease"), Optional.empty());
        assertResult(Commands.getAndExpireValue("lease", HOUR), Optional.of("c"));
        assertResult(Commands.persistKey("lease"), true);
        assertResult(Commands.deleteKeyIfEqual("lease", "a"), false);
        assertResult(Commands.deleteKeyIfEqual("lease", "c"), true);
    }

    @Test
    void clientDecodesTheRepliesOfStringsAndFields() {
        assertResult(Commands.setValues(Map.of("{s}a", "1", "{s}b", "2"), HOUR), true);
        assertResult(Commands.setValuesIfMissing(Map.of("{s}a", "3", "{s}c", "3")), false);
        assertResult(Commands.setValues(Map.of("{s}c", "4")), true);
        assertResult(Commands.incrementFloatValue("{s}a", 0.5), 1.5);
        assertResult(Commands.getValueLength("{s}a"), 3L);
        assertResult(Commands.getKeyBytes("{s}a"), 7L);
        assertResult(Commands.getAndSetValue("{s}b", "5"), Optional.of("2"));
        assertResult(Commands.getAndDeleteValue("{s}b"), Optional.of("5"));
        assertResult(Commands.getKeyBytes("{s}b"), 0L);
        assertResult(Commands.incrementFloatField("{s}h", "f", 1e10), 1e10);
        assertResult(Commands.getFieldLength("{s}h", "f"), 11L);
        assertResult(Commands.sampleFieldNames("{s}h", -2), List.of("f", "f"));
        assertResult(
                Commands.getAndDeleteFields("{s}h", "f", "g"), List.of(Optional.of("10000000000"), Optional.empty()));
        assertThat(session.executeCommand(new Transaction()
                                .requireValue("{s}c", Comparison.EQ, "4")
                                .buildCommand())
                        .isApplied())
                .isTrue();
    }

    @Test
    void resetEndsATransactionAndAScriptGetsItsOwnError() throws IOException {
        try (RespConnection connection = new RespConnection(CLUSTER.getRouterPort(0))) {
            assertThat(connection.sendLines("MULTI", "SET queued 1", "RESET", "EXISTS queued", "EVALSHA 0 0"))
                    .containsExactly(
                            "+OK",
                            "+QUEUED",
                            "+RESET",
                            ":0",
                            "-ERR scripts are not supported; use TXN, or DELIFEQ to release a lock");
        }
        long startSeconds = Instant.now().getEpochSecond();
        assertThat(Long.parseLong(jedis.time().getFirst()))
                .isBetween(startSeconds, Instant.now().getEpochSecond());
    }

    private <T> void assertResult(Command<T> command, T expected) {
        assertThat(session.executeCommand(command)).isEqualTo(expected);
    }

    /** Throws if a file is deleted meanwhile. */
    private static List<Path> listFilesWith(String text) throws IOException {
        List<Path> matches = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(CLUSTER.getDirectory())) {
            for (Path path : paths.filter(path -> Files.isRegularFile(path) && !path.endsWith("reserve"))
                    .toList()) {
                if (Files.readString(path, ISO_8859_1).contains(text)) {
                    matches.add(path);
                }
            }
        }
        return matches;
    }
}
