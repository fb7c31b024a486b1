package io.shardgate.acceptance.protocol;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.RunningCommand.findProgram;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.sync.RedisCommands;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.ArrayOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.ProtocolKeyword;
import io.lettuce.core.protocol.ProtocolVersion;
import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;
import redis.clients.jedis.util.SafeEncoder;

/** Unmodified Redis clients against a real cluster. */
@Tag("quick")
class StockClientTest {
    private enum LettuceCommand implements ProtocolKeyword {
        SESSION;

        @Override
        public byte[] getBytes() {
            return name().getBytes(UTF_8);
        }
    }

    private final ClusterFixture cluster = ClusterFixture.getSharedCluster();
    private final String hashTag = UUID.randomUUID().toString();
    private final String profileKey = "{" + hashTag + "}:profile";
    private final String inventoryKey = "{" + hashTag + "}:inventory";

    @Test
    void purchasesWithValkeyCli() {
        findProgram("valkey-cli");
        assertThat(runValkeyCli(0, "HSET " + profileKey + " gold 500")).containsExactly("1");
        List<String> purchase = runValkeyCli(0, "SESSION " + formatPurchase("order-1", 100));
        assertThat(purchase.subList(1, purchase.size())).containsExactly("1", "OK", "400", "1");
        assertThat(runValkeyCli(1, "SESSION " + purchase.getFirst() + " HGET " + profileKey + " gold"))
                .endsWith("400");
    }

    @Test
    void runsValkeyBenchmark() {
        findProgram("valkey-benchmark");
        var result = runProgram(
                        "valkey-benchmark",
                        "-h",
                        HOST,
                        "-p",
                        cluster.getRouterPort(0),
                        "-c",
                        4,
                        "-n",
                        400,
                        "-P",
                        4,
                        "-q",
                        "HINCRBY",
                        profileKey,
                        "gold",
                        1)
                .assertSuccess();
        assertThat(result.stderr()).isEmpty();
        try (Jedis jedis = connectJedis(1, RedisProtocol.RESP2)) {
            assertThat(jedis.hget(profileKey, "gold")).isEqualTo("400");
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"RESP2", "RESP3"})
    void purchasesWithJedis(RedisProtocol protocol) {
        try (Jedis jedis = connectJedis(0, protocol)) {
            jedis.hset(profileKey, "gold", "500");
            assertPurchasesSucceed(arguments ->
                    (List<?>) SafeEncoder.encodeObject(jedis.sendCommand(() -> "SESSION".getBytes(UTF_8), arguments)));
            assertThat(jedis.hgetAll(inventoryKey)).isEqualTo(Map.of("sword", "1"));
            assertThat(jedis.hget(inventoryKey, "shield")).isNull();
        }
    }

    @ParameterizedTest
    @EnumSource
    void purchasesWithLettuce(ProtocolVersion protocol) {
        try (RedisClient client = RedisClient.create(RedisURI.create(HOST, cluster.getRouterPort(0)))) {
            client.setOptions(ClientOptions.builder().protocolVersion(protocol).build());
            RedisCommands<String, String> commands = client.connect().sync();
            commands.hset(profileKey, "gold", "500");
            assertPurchasesSucceed(arguments -> commands.dispatch(
                    LettuceCommand.SESSION,
                    new ArrayOutput<>(StringCodec.UTF8),
                    new CommandArgs<>(StringCodec.UTF8).addValues(arguments)));
            assertThat(commands.hgetall(inventoryKey)).isEqualTo(Map.of("sword", "1"));
        }
    }

    @Test
    void purchasesWithIoredis(@TempDir Path directory) throws IOException {
        var result = runClientProgram(StockClientPrograms.installNodeProgram("purchase.js", directory));
        assertThat(result.assertSuccess().stdout()).isEqualToIgnoringWhitespace("""
                {"purchase": [1, ["OK", 400, 1]], "retry": [1, ["OK", 400, 1]], "gold": "400",
                 "transaction": [[null, 401], [null, {"sword": "1"}]]}
                """);
    }

    @Test
    void runsALargePipelineOfRedisPyOnce() {
        var result = runClientProgram(StockClientPrograms.findPythonProgram("large_pipeline.py"));
        assertThat(result.assertSuccess().stdout()).isEqualTo("1 120\n");
    }

    @Test
    void keepsPipelineOrderOnOneKey() {
        try (Jedis jedis = connectJedis(0, RedisProtocol.RESP2)) {
            Pipeline pipeline = jedis.pipelined();
            for (int i = 0; i < 200; i++) {
                pipeline.incr(profileKey);
                pipeline.get(profileKey);
            }
            assertThat(pipeline.syncAndReturnAll())
                    .isEqualTo(LongStream.rangeClosed(1, 200)
                            .boxed()
                            .flatMap(count -> Stream.<Object>of(count, count.toString()))
                            .toList());
        }
    }

    @Test
    void abortsTransactionWhenAnotherRouterChangesAWatchedKey() {
        try (Jedis first = connectJedis(0, RedisProtocol.RESP2);
                Jedis second = connectJedis(1, RedisProtocol.RESP3)) {
            first.watch(profileKey);
            second.hset(profileKey, "gold", "7");
            assertThat(addGoldInTransaction(first)).isNull();
            first.watch(profileKey);
            assertThat(addGoldInTransaction(first)).containsExactly(8L);
        }
    }

    @Test
    void readsAndScansKeysOfAllShards() {
        String[] keys = IntStream.range(0, 100).mapToObj(i -> hashTag + ":" + i).toArray(String[]::new);
        try (Jedis jedis = connectJedis(0, RedisProtocol.RESP2)) {
            Stream.of(keys).forEach(key -> jedis.set(key, key));
            assertThat(jedis.mget(keys)).containsExactly(keys);
            assertThat(jedis.exists(keys)).isEqualTo(keys.length);
            Set<String> scannedKeys = new HashSet<>();
            String cursor = "0";
            do {
                ScanResult<String> page = jedis.scan(
                        cursor, new ScanParams().match(hashTag + ":*").count(100));
                scannedKeys.addAll(page.getResult());
                cursor = page.getCursor();
            } while (!cursor.equals("0"));
            assertThat(scannedKeys).containsExactlyInAnyOrder(keys);
        }
    }

    /** {@code runSession} sends {@code SESSION} with the given arguments. The player starts with 500 gold. */
    private void assertPurchasesSucceed(Function<String[], List<?>> runSession) {
        List<?> purchase = runSession.apply(splitWords(formatPurchase("order-1", 100)));
        assertThat(purchase.get(1)).isEqualTo(List.of(1L, List.of("OK", 400L, 1L)));
        assertThat(runSession.apply(splitWords(formatPurchase("order-1", 100))).get(1))
                .isEqualTo(purchase.get(1));
        assertThat(runSession.apply(splitWords(formatPurchase("order-2", 401))).get(1))
                .isEqualTo(List.of(0L, 0L));
        assertThat(runSession
                        .apply(splitWords(purchase.getFirst() + " HGET " + profileKey + " gold"))
                        .get(1))
                .isEqualTo("400");
    }

    private CommandResult runClientProgram(List<String> program) {
        return runProgram(Stream.concat(program.stream(), Stream.of(HOST, cluster.getRouterPort(0), hashTag))
                .toArray());
    }

    private String formatPurchase(String requestId, int price) {
        return "NEW REQID %1$s TXN 5 REQUIRE %2$s gold GE %4$d 4 HINCRBY %2$s gold -%4$d 4 HINCRBY %3$s sword 1"
                .formatted(requestId, profileKey, inventoryKey, price);
    }

    private List<Object> addGoldInTransaction(Jedis jedis) {
        Transaction transaction = jedis.multi();
        transaction.hincrBy(profileKey, "gold", 1);
        return transaction.exec();
    }

    private Jedis connectJedis(int routerIndex, RedisProtocol protocol) {
        return new Jedis(
                new HostAndPort(HOST, cluster.getRouterPort(routerIndex)),
                DefaultJedisClientConfig.builder()
                        .protocol(protocol)
                        .clientName("test")
                        .timeoutMillis((int) ClusterFixture.WAIT_TIMEOUT.toMillis())
                        .build());
    }

    private List<String> runValkeyCli(int routerIndex, String command) {
        List<Object> commandLine =
                new ArrayList<>(List.of("valkey-cli", "-e", "-h", HOST, "-p", cluster.getRouterPort(routerIndex)));
        commandLine.addAll(List.of(splitWords(command)));
        return runProgram(commandLine.toArray())
                .assertSuccess()
                .stdout()
                .lines()
                .toList();
    }

    private static String[] splitWords(String text) {
        return text.split(" ", -1);
    }
}
