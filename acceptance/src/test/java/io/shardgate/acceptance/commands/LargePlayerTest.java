package io.shardgate.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.commands.RespConnection.RespValue;
import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;
import tools.jackson.databind.JsonNode;

/** Players of 300 KB with thousands of items, and values at the size limit. */
@Tag("quick")
class LargePlayerTest {
    private static final int ITEM_COUNT = 3_000;

    private final ClusterFixture cluster = ClusterFixture.getSharedCluster();

    @Test
    void purchaseChangesOneItemOfThousands() throws IOException {
        Map<String, String> items = createItems();
        try (Jedis jedis = connectToRouter(0);
                RespConnection connection = new RespConnection(cluster.getRouterPort(1))) {
            jedis.hset("{large-buyer}:profile", "gold", "500");
            assertThat(jedis.hset("{large-buyer}:inventory", items)).isEqualTo(ITEM_COUNT);
            List<String> purchase = List.of(("SESSION NEW REQID order-1 TXN 5 REQUIRE {large-buyer}:profile gold GE 100"
                            + " 4 HINCRBY {large-buyer}:profile gold -100 4 HINCRBY {large-buyer}:inventory sword 1")
                    .split(" "));
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThat(connection.sendCommand(purchase).elements().get(1)).hasToString("*2[:1, *3[+OK, :400, :1]]");
            }
            items.put("sword", "1");
            assertThat(jedis.hgetAll("{large-buyer}:inventory")).isEqualTo(items);

            assertThat(jedis.del("{large-buyer}:inventory")).isEqualTo(1);
            jedis.hset("{large-buyer}:inventory", "shield", "1");
            assertThat(jedis.hgetAll("{large-buyer}:inventory")).isEqualTo(Map.of("shield", "1"));
        }
    }

    @Test
    void scanCursorIsValidOnAnotherRouterAfterAMove() {
        String key = "{large-scanner}:inventory";
        Map<String, String> items = createItems();
        ScanParams options = new ScanParams().count(200);
        try (Jedis firstRouter = connectToRouter(0);
                Jedis secondRouter = connectToRouter(1)) {
            firstRouter.hset(key, items);
            ScanResult<Map.Entry<String, String>> page = firstRouter.hscan(key, "0", options);
            List<Map.Entry<String, String>> scannedItems = new ArrayList<>(page.getResult());
            assertThat(page.isCompleteIteration()).isFalse();

            JsonNode location = cluster.locateKey(key);
            cluster.moveShard(
                    location.get("shard").asInt(), 1 - location.get("group").asInt());
            while (!page.isCompleteIteration()) {
                page = secondRouter.hscan(key, page.getCursor(), options);
                scannedItems.addAll(page.getResult());
            }
            assertThat(scannedItems.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)))
                    .isEqualTo(items);
        }
    }

    @Test
    void largestValueIsStoredAndOversizedReplyIsRefused() throws IOException {
        String key = "{large-save}:file";
        String value = "s".repeat(8 << 20);
        try (RespConnection connection = new RespConnection(cluster.getRouterPort(0))) {
            assertThat(connection.sendCommand(List.of("SET", key, value))).hasToString("+OK");
            assertThat(connection.sendCommand(List.of("GET", key)).getContent().equals(value))
                    .as("GET returns the value")
                    .isTrue();
            RespValue reply = connection.sendCommand(List.of("MGET", key, key, key, key, key, key, key, key));
            assertThat(reply.text()).startsWith("-TOOLARGE reply");
            assertThat(connection.sendCommand(List.of("DEL", key))).hasToString(":1");
        }
    }

    @Test
    void nodesSurviveConcurrentRequestsAtTheSizeLimits() throws Exception {
        String key = "{large-hash}:files";
        String value = "h".repeat(8 << 20);
        try (RespConnection connection = new RespConnection(cluster.getRouterPort(0));
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < 7; index++) {
                assertThat(connection.sendCommand(List.of("HSET", key, "f" + index, value)))
                        .hasToString(":1");
            }
            List<Callable<String>> requests = new ArrayList<>();
            for (int index = 0; index < 4; index++) {
                requests.add(() -> sendAlone(List.of("TXN", "2", "INCR", "{large-hash}:count", "2", "HVALS", key)));
                requests.add(() -> sendAlone(List.of("HVALS", key)));
            }
            for (Future<String> reply : executor.invokeAll(requests)) {
                assertThat(reply.get()).matches("\\*7|-TOOLARGE .*");
            }
            assertThat(connection.sendCommand(List.of("DEL", key, "{large-hash}:count")))
                    .hasToString(":1");
        }
        assertThat(cluster.listProcesses())
                .allMatch(process ->
                        ClusterFixture.isProcessRunning(process.get("pid").asLong()));
    }

    @Test
    void unreadReplyIsKeptUntilAnotherClientNeedsItsMemory() throws Exception {
        String key = "{large-unread}:files";
        String value = "u".repeat(8 << 20);
        List<String> read = List.of("HVALS", key);
        try (RespConnection slowClient = new RespConnection(cluster.getRouterPort(1));
                RespConnection otherClient = new RespConnection(cluster.getRouterPort(1))) {
            for (int index = 0; index < 7; index++) {
                assertThat(otherClient.sendCommand(List.of("HSET", key, "f" + index, value)))
                        .hasToString(":1");
            }
            assertThat(slowClient.sendAndReadLine(read)).isEqualTo("*7");
            // This makes the client inactive.
            Thread.sleep(2_000);
            for (int index = 0; index < 7; index++) {
                assertThat(otherClient.sendCommand(List.of("HLEN", key))).hasToString(":7");
                assertThat(slowClient.readValue().getContent().equals(value)).isTrue();
            }

            assertThat(slowClient.sendAndReadLine(read)).isEqualTo("*7");
            assertThat(otherClient.sendCommand(read).text()).isEqualTo("*7");
            assertThat(otherClient.sendCommand(List.of("DEL", key))).hasToString(":1");
        }
    }

    private String sendAlone(List<String> arguments) throws IOException {
        try (RespConnection connection = new RespConnection(cluster.getRouterPort(1))) {
            return connection.sendCommand(arguments).text();
        }
    }

    private Jedis connectToRouter(int routerIndex) {
        return new Jedis(ClusterFixture.HOST, cluster.getRouterPort(routerIndex));
    }

    private static Map<String, String> createItems() {
        Map<String, String> items = new HashMap<>();
        for (int i = 0; i < ITEM_COUNT; i++) {
            items.put("item-" + i, "%092d".formatted(i));
        }
        return items;
    }
}
