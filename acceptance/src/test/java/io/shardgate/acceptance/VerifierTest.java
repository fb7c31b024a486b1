package io.shardgate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.CommandResult;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;

/** Changes one player after a {@code bench} run, and expects {@code verify} to report exactly that. */
class VerifierTest {
    private static final int PLAYER_COUNT = 2_000;
    private static final String DATASET = UUID.randomUUID().toString();

    @TempDir
    static Path directory;

    private static Jedis jedis;

    @SuppressWarnings("ImmutableEnumChecker") // The actions have no state.
    enum Damage {
        UNTOUCHED_PLAYER_DELETED(false, "LOST_WRITE", (client, tag) -> client.del(tag + "profile", tag + "inventory")),
        UNTOUCHED_INVENTORY_DELETED(false, "WRONG_ANSWER", (client, tag) -> client.del(tag + "inventory")),
        SAVE_ADDED(false, "UNEXPLAINED_WRITE", (client, tag) -> client.hset(tag + "save", "data", "x")),
        SAVE_DELETED(true, "LOST_WRITE", (client, tag) -> client.del(tag + "save")),
        SAVE_CHANGED(true, "PARTIAL_WRITE", (client, tag) -> client.hset(tag + "save", "data", "x".repeat(16_000))),
        ATTRIBUTE_DELETED(true, "WRONG_ANSWER", (client, tag) -> client.hdel(tag + "profile", "N_x")),
        ITEM_RENAMED(false, "WRONG_ANSWER", (client, tag) -> {
            client.hdel(tag + "inventory", "item:0");
            client.hset(tag + "inventory", "other", "0");
        }),
        ITEM_EXCHANGED(true, "PARTIAL_WRITE", (client, tag) -> {
            Map<String, String> items = client.hgetAll(tag + "inventory");
            items.values().removeIf("0"::equals);
            String boughtItem = items.keySet().iterator().next();
            client.hset(tag + "inventory", boughtItem, String.valueOf(Long.parseLong(items.get(boughtItem)) - 1));
            String otherItem = boughtItem.equals("item:0") ? "item:1" : "item:0";
            client.hset(
                    tag + "inventory",
                    otherItem,
                    String.valueOf(Long.parseLong(items.getOrDefault(otherItem, "0")) + 1));
        });

        final boolean needsPurchase;
        final String expectedViolation;
        final BiConsumer<Jedis, String> action;

        Damage(boolean needsPurchase, String expectedViolation, BiConsumer<Jedis, String> action) {
            this.needsPurchase = needsPurchase;
            this.expectedViolation = expectedViolation;
            this.action = action;
        }
    }

    @BeforeAll
    static void runBench() {
        ClusterFixture cluster = ClusterFixture.getSharedCluster();
        cluster.runCommand(
                        "bench",
                        "--dataset=" + DATASET,
                        "--history=" + directory.resolve("history"),
                        "--players=" + PLAYER_COUNT,
                        "--write-share=1",
                        "--value-size=16KB",
                        "--rate=100",
                        "--warm-up=0s",
                        "--duration=2s")
                .assertSuccess();
        jedis = cluster.connectJedis(0);
    }

    @AfterAll
    static void closeClient() {
        jedis.close();
    }

    @Test
    void readsEveryCreatedPlayer() {
        assertThat(runVerify().assertSuccess().parseJson().get("liveReadCount").asInt())
                .isEqualTo(PLAYER_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"resp", "plain"})
    void acceptsTheHistoryOfEachDriver(String driverName) {
        JsonNode report = ClusterFixture.getSharedCluster()
                .runCommand(
                        "bench",
                        "--driver=" + driverName,
                        "--connections=4",
                        "--players=20",
                        "--player-size=20KB",
                        "--item-size=24B,2KB",
                        "--permanent-id-share=0.5",
                        "--resend-share=0.2",
                        "--write-share=0.5",
                        "--rate=200",
                        "--warm-up=0s",
                        "--duration=2s",
                        "--json")
                .assertSuccess()
                .parseJson();
        assertThat(report.at("/verdict/acknowledgedPurchaseCount").asLong()).isPositive();
        assertThat(report.at("/verdict/resendCount").asLong()).isPositive();
    }

    @ParameterizedTest
    @EnumSource
    void reportsDamage(Damage damage) {
        String tag = IntStream.range(0, PLAYER_COUNT)
                .mapToObj(index -> "{" + DATASET + ":" + (PLAYER_COUNT - 1 - index) + "}:")
                .filter(candidate -> jedis.exists(candidate + "save") == damage.needsPurchase)
                .findFirst()
                .orElseThrow();
        Map<String, Map<String, String>> originals = List.of(tag + "profile", tag + "inventory", tag + "save").stream()
                .collect(Collectors.toMap(key -> key, jedis::hgetAll));
        try {
            damage.action.accept(jedis, tag);
            CommandResult result = runVerify();
            assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
            JsonNode verdict = result.parseJson();
            assertThat(verdict.get("violationCounts").propertyNames()).contains(damage.expectedViolation);
        } finally {
            originals.forEach((key, fields) -> {
                jedis.del(key);
                fields.forEach((field, value) -> jedis.hset(key, field, value));
            });
        }
    }

    private static CommandResult runVerify() {
        return ClusterFixture.getSharedCluster().runCommand("verify", directory.resolve("history"), "--json");
    }
}
