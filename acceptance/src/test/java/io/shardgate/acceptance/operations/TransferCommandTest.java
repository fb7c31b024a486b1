package io.shardgate.acceptance.operations;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.CommandResult;
import io.shardgate.acceptance.fixture.RunningCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.params.SetParams;
import redis.clients.jedis.resps.ScanResult;

class TransferCommandTest {
    private static final long DEADLINE_MILLIS = 4_000_000_000_000L;
    private static final int KEY_COUNT = 1_500;

    private static ClusterFixture cluster;
    private static Jedis jedis;

    @TempDir
    private Path directory;

    @BeforeAll
    static void startCluster() {
        cluster = ClusterFixture.startCluster(2, 1, 2);
        jedis = cluster.connectJedis(0);
    }

    @AfterAll
    static void stopCluster() {
        jedis.close();
        cluster.close();
    }

    @BeforeEach
    void deleteKeys() {
        try (Pipeline pipeline = jedis.pipelined()) {
            try (Jedis reader = cluster.connectJedis(0)) {
                listKeys(reader).forEach(pipeline::del);
            }
        }
    }

    @Test
    void exportAndImportKeepEveryKeyDuringAMoveAndASplit() throws IOException {
        writeKeys(jedis);
        Map<String, String> expected = readKeys(jedis);
        Path file = directory.resolve("the keys.jsonl");
        int targetGroupId =
                1 - cluster.getStatus().get("shards").get(0).get("group").asInt();
        try (RunningCommand move = cluster.startCommand("move", "--shard", 0, "--to-group", targetGroupId)) {
            assertThat(cluster.runCommand("export", file, "--json")
                            .assertSuccess()
                            .parseJson()
                            .get("keyCount")
                            .asInt())
                    .isEqualTo(expected.size());
            move.waitForExit().assertSuccess();
        }
        deleteKeys();
        jedis.hset("key-1", "obsolete", "1");
        jedis.hset("large", "obsolete", "1");

        try (RunningCommand split = cluster.startCommand("split", "--shard", 1)) {
            cluster.runCommand("import", file).assertSuccess();
            split.waitForExit().assertSuccess();
        }

        assertThat(readKeys(jedis)).isEqualTo(expected);
        jedis.del("key-0");
        jedis.set("key-1", "other");
        jedis.persist("key-3");
        jedis.hset("large", "additional", "1");
        jedis.hset("wide", "field-7", "other");
        CommandResult comparison = cluster.runCommand("import", file, "--compare", "--json")
                .assertFailure(
                        "\"key-0\": the cluster lacks",
                        "\"key-1\": the cluster has another value",
                        "\"key-3\": the cluster has deadlineMillis=none",
                        "\"large\": the cluster has fieldCount=",
                        "field=\"field-7\"");
        assertThat(comparison.parseJson().get("problemCount").asInt()).isEqualTo(5);
    }

    @Test
    void standardInputAppliesEachValidLineInOrder() throws IOException {
        String largeFields = IntStream.range(0, 20)
                .mapToObj(index -> "\"" + index + "\":\"" + "x".repeat(1 << 20) + "\"")
                .collect(Collectors.joining(","));
        Path file = Files.writeString(
                directory.resolve("input"),
                "\uFEFF"
                        + String.join(
                                "\r\n",
                                "{\"key\":\"a\",\"fields\":{\"gold\":1}}",
                                "",
                                "{\"key\":\"a\",\"value\":",
                                "{\"key\":\"a\",\"value\":\"last\"}",
                                "{\"key\":\"a\",\"whole\":false,\"fields\":{\"gold\":1}}",
                                "{\"key\":\"" + "k".repeat(5_000) + "\",\"value\":\"\"}",
                                "{\"key\":\"expired\",\"fields\":{\"gold\":1},\"deadlineMillis\":1}",
                                "{\"key\":\"large\",\"fields\":{" + largeFields + "}}"));

        CommandResult result = RunningCommand.runProgram(
                        "bash",
                        "-c",
                        "cat \"$2\" | \"$0\" import - --dir \"$1\"",
                        RunningCommand.LAUNCHER,
                        cluster.getDirectory(),
                        file)
                .assertFailure("line 3: invalid JSON", "line 5: key=\"a\": TXNABORT", "line 6: ", "TOOLARGE");

        assertThat(result.stdout()).contains("1 others had expired; 3 problems");
        assertThat(jedis.get("a")).isEqualTo("last");
        assertThat(jedis.exists("expired")).isFalse();
        assertThat(jedis.hlen("large")).isEqualTo(20);
        jedis.del("large");
        assertThat(cluster.runCommand("export", "-").assertSuccess().stdout())
                .isEqualTo("{\"key\":\"a\",\"type\":\"string\",\"value\":\"last\"}\n");
    }

    @Test
    void onlyTheLastDeadlineOfAKeyTakesEffect() throws IOException {
        Path file = Files.writeString(directory.resolve("input"), """
                {"key":"persisted","value":"1","deadlineMillis":1}
                {"key":"extended","fields":{"first":1},"deadlineMillis":1}
                {"key":"shortened","value":"1","deadlineMillis":4000000000000}
                {"key":"extended","whole":false,"fields":{"second":2},"deadlineMillis":4000000000000}
                {"key":"persisted","type":"deadline"}
                {"key":"shortened","type":"deadline","deadlineMillis":2}
                """);

        assertThat(cluster.runCommand("import", file).assertSuccess().stdout())
                .contains("2 keys", "1 others had expired");

        assertThat(jedis.pexpireTime("persisted")).isEqualTo(-1);
        assertThat(jedis.hgetAll("extended")).containsOnlyKeys("first", "second");
        assertThat(jedis.pexpireTime("extended")).isEqualTo(DEADLINE_MILLIS);
        assertThat(jedis.exists("shortened")).isFalse();
    }

    @Test
    void followEndsWithAnErrorIfTheSourceSwapsItsDatabase() throws IOException {
        try (ValkeyServer valkey = new ValkeyServer(directory);
                Jedis source = connectToValkey(valkey)) {
            source.set("sword", "1");
            try (RunningCommand command =
                    cluster.startCommand("import", "redis://" + HOST + ":" + valkey.getPort() + "/2", "--follow")) {
                await().atMost(WAIT_TIMEOUT)
                        .untilAsserted(() -> assertThat(command.readOutput()).contains("Following the source"));
                source.swapDB(1, 2);
                source.configSet("min-replicas-to-write", "1000");
                command.waitForExit().assertFailure("SWAPDB");
            }
        }
    }

    @Test
    void cutoverFromALiveValkeyLosesNoWrite() throws IOException {
        try (ValkeyServer valkey = new ValkeyServer(directory);
                Jedis source = connectToValkey(valkey);
                Jedis player = connectToValkey(valkey);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            String url = "redis://" + HOST + ":" + valkey.getPort() + "/2";
            cluster.runCommand("import", url, "--delete-missing").assertFailure("is empty");
            writeKeys(source);
            source.rpush("queue", "1");
            jedis.set("obsolete", "1");
            cluster.runCommand("import", url, "--follow").assertFailure("needs an empty cluster");
            CompletableFuture<String> writer = CompletableFuture.supplyAsync(() -> writeUntilRefused(player), executor);

            try (RunningCommand command =
                    cluster.startCommand("import", url, "--follow", "--delete-missing", "--json")) {
                try {
                    await().atMost(WAIT_TIMEOUT)
                            .untilAsserted(
                                    () -> assertThat(command.readOutput()).contains("Following the source"));
                    source.hdel("wide", "field-7");
                } finally {
                    source.configSet("min-replicas-to-write", "1000");
                }
                assertThat(command.waitForExit()
                                .assertFailure("key=\"queue\": type=list")
                                .parseJson()
                                .get("problemCount")
                                .asInt())
                        .isOne();
            }

            assertThat(writer.join()).startsWith("NOREPLICAS");
            source.configSet("min-replicas-to-write", "0");
            source.del("queue");
            assertThat(readKeys(jedis)).isEqualTo(readKeys(source));
            cluster.runCommand("import", url, "--compare").assertSuccess();
            source.del("large");
            source.hexpire("wide", 100_000, "field-8");
            cluster.runCommand("import", url, "--compare")
                    .assertFailure("\"large\": the cluster has it", "\"wide\": the deadlines of its fields");
        }
    }

    private static Jedis connectToValkey(ValkeyServer valkey) {
        Jedis connection = new Jedis(HOST, valkey.getPort(), (int) WAIT_TIMEOUT.toMillis());
        connection.select(2);
        return connection;
    }

    /** Creates, retypes and deletes keys, and changes their deadlines. Returns the error. */
    private static String writeUntilRefused(Jedis player) {
        Random random = new Random(1);
        try {
            for (long writeCount = 0; ; writeCount++) {
                String key = "key-" + (KEY_COUNT - 100 + random.nextInt(200));
                player.hincrBy("counter", "writes", 1);
                switch (random.nextInt(4)) {
                    case 0 -> player.del(key);
                    case 1 -> player.pexpireAt(key, DEADLINE_MILLIS + writeCount);
                    case 2 -> player.set(key, Long.toString(writeCount));
                    default -> {
                        player.del(key);
                        player.hset(key, "field-" + writeCount, "1");
                    }
                }
                LockSupport.parkNanos(200_000);
            }
        } catch (JedisDataException e) {
            return e.getMessage();
        }
    }

    /** The hash {@code large} exceeds a request, and {@code wide} a page. */
    private static void writeKeys(Jedis server) {
        Random random = new Random(1);
        try (Pipeline pipeline = server.pipelined()) {
            for (int index = 0; index < KEY_COUNT; index++) {
                byte[] key = index % 10 == 9 ? createBytes(random, 12) : ("key-" + index).getBytes(UTF_8);
                if (index % 2 == 0) {
                    pipeline.hset(key, createBytes(random, 5), createBytes(random, index % 50));
                } else {
                    pipeline.set(key, createBytes(random, index % 50));
                }
                if (index % 3 == 0) {
                    pipeline.pexpireAt(key, DEADLINE_MILLIS + index);
                }
            }
            pipeline.set("", "é\r\n", SetParams.setParams().pxAt(DEADLINE_MILLIS));
            pipeline.hset(
                    "wide",
                    IntStream.range(0, 12_000)
                            .boxed()
                            .collect(Collectors.toMap(index -> "field-" + index, String::valueOf)));
            for (int index = 0; index < 17; index++) {
                pipeline.hset("large".getBytes(UTF_8), createBytes(random, 5), createBytes(random, 1 << 20));
            }
            pipeline.pexpireAt("large", DEADLINE_MILLIS);
        }
    }

    private static byte[] createBytes(Random random, int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return bytes;
    }

    private static List<byte[]> listKeys(Jedis server) {
        List<byte[]> keys = new ArrayList<>();
        byte[] cursor = ScanParams.SCAN_POINTER_START_BINARY;
        do {
            ScanResult<byte[]> page = server.scan(cursor, new ScanParams().count(1_000));
            keys.addAll(page.getResult());
            cursor = page.getCursorAsBytes();
        } while (!Arrays.equals(cursor, ScanParams.SCAN_POINTER_START_BINARY));
        return keys;
    }

    /** Returns each key's deadline and the checksums of its values. */
    private static Map<String, String> readKeys(Jedis server) {
        List<byte[]> keys = listKeys(server);
        Pipeline pipeline = server.pipelined();
        List<Response<String>> types = keys.stream().map(pipeline::type).toList();
        pipeline.sync();
        Map<String, Supplier<String>> descriptions = new TreeMap<>();
        for (int index = 0; index < keys.size(); index++) {
            byte[] key = keys.get(index);
            Response<Long> deadline = pipeline.pexpireTime(key);
            Response<?> value = types.get(index).get().equals("hash") ? pipeline.hgetAll(key) : pipeline.get(key);
            descriptions.put(HexFormat.of().formatHex(key), () -> deadline.get() + " " + describeValue(value.get()));
        }
        pipeline.sync();
        return descriptions.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().get()));
    }

    private static String describeValue(Object value) {
        return value instanceof Map<?, ?> fields
                ? fields.entrySet().stream()
                        .map(field -> describeValue(field.getKey()) + "=" + describeValue(field.getValue()))
                        .sorted()
                        .toList()
                        .toString()
                : UUID.nameUUIDFromBytes((byte[]) value).toString();
    }
}
