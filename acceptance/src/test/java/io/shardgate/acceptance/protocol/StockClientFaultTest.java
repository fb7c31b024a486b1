package io.shardgate.acceptance.protocol;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;

/**
 * Stock clients and routers with their default settings, while the router is killed and paused.
 *
 * <p>Each client's program sends a plain increment and scans keys and fields with its library's iterators. It then increments
 * the key of its name with request IDs, repeating them after any error, until the key {@code stop} exists. It prints the plain
 * increment's error prefix and the numbers of keys, fields and increments.
 */
class StockClientFaultTest {
    private static final String ROUTER_ID = "router-0";
    private static ClusterFixture cluster;

    @BeforeAll
    static void startCluster() {
        cluster = ClusterFixture.startCluster(1, 2, 4);
        try (Jedis jedis = cluster.connectJedis(1);
                Pipeline pipeline = jedis.pipelined()) {
            for (int index = 0; index < 1_000; index++) {
                pipeline.set("key:" + index, "1");
                pipeline.hset("hash", "field:" + index, "1");
            }
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ioredis", "node-redis", "redis-py", "go-redis", "spring-data-redis"})
    void appliesEachIncrementOnce(String name, @TempDir Path directory) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(prepareProgram(name, directory));
        command.addAll(List.of(HOST, String.valueOf(cluster.getRouterPort(0)), name));
        try (Jedis observer = cluster.connectJedis(1)) {
            observer.del("stop");
            observer.set(name, "0");
            try (RunningCommand load = new RunningCommand(command, Map.of())) {
                waitForIncrements(observer, name, load);
                cluster.killNode(ROUTER_ID);
                cluster.startAllNodes();
                waitForIncrements(observer, name, load);
                cluster.pauseNode(ROUTER_ID);
                // This exceeds the router's request timeout and the read timeout of go-redis.
                Thread.sleep(3_500);
                cluster.resumeNode(ROUTER_ID);
                waitForIncrements(observer, name, load);
                observer.set("stop", "1");
                assertThat(load.waitForExit().assertSuccess().stdout().lines())
                        .contains("REQIDREQUIRED 1000 1000 " + observer.get(name));
            }
        }
    }

    private static List<String> prepareProgram(String name, Path directory) throws IOException {
        return switch (name) {
            case "ioredis", "node-redis" -> StockClientPrograms.installNodeProgram("load.js", directory);
            case "redis-py" -> StockClientPrograms.findPythonProgram("load.py");
            case "go-redis" -> StockClientPrograms.buildGoProgram("load.go", directory);
            default ->
                List.of(
                        System.getProperty("java.home") + "/bin/java",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SpringDataLoad.class.getName());
        };
    }

    private static void waitForIncrements(Jedis observer, String key, RunningCommand load) {
        long expectedCount = Long.parseLong(observer.get(key)) + 100;
        await().atMost(WAIT_TIMEOUT)
                .failFast(() -> {
                    assertThat(load.isRunning()).as(load::readOutput).isTrue();
                })
                .until(() -> Long.parseLong(observer.get(key)) >= expectedCount);
    }
}
