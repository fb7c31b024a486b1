package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.sendSignal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.faults.NamedHostCluster.StorageProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;

/** Storage nodes restart under their host names at other IP addresses. */
class HostNameFaultTest {
    /** Half of the time for which the JDK caches an address by default. */
    private static final Duration NAME_CHANGE_TIMEOUT = Duration.ofSeconds(15);

    private NamedHostCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new NamedHostCluster(directory);
        cluster.startCluster();
        retryCommand(jedis -> jedis.set("gold", "100"));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void memberRejoinsAfterAnotherNodeTookItsFormerIpAddress() throws IOException {
        StorageProcess former = cluster.getMember("asyncFollower");
        killProcess(former);
        cluster.publishHostName(cluster.startStorage("other", former.ipAddress(), cluster.createDataDirectory()));
        cluster.publishHostName(
                cluster.startStorage(former.nodeId(), cluster.allocateIpAddress(), former.dataDirectory()));
        await().atMost(NAME_CHANGE_TIMEOUT).until(cluster::isHealthy);

        killProcess(cluster.getMember("primary"));
        assertThat(retryCommand(jedis -> jedis.get("gold"))).isEqualTo("100");
        assertThat(retryCommand(jedis -> jedis.set("gold", "1000"))).isEqualTo("OK");
    }

    @Test
    void primaryLeavesAPausedProcessWhoseHostNameHasANewAddress() throws IOException {
        StorageProcess former = cluster.getMember("asyncFollower");
        sendSignal(former.command().getPid(), "STOP");
        cluster.publishHostName(
                cluster.startStorage(former.nodeId(), cluster.allocateIpAddress(), cluster.createDataDirectory()));
        await().atMost(NAME_CHANGE_TIMEOUT).during(Duration.ofSeconds(1)).until(cluster::isHealthy);
    }

    @Test
    void replacedProcessDoesNotCommitAWriteThatTheNextFailoverLoses() throws IOException {
        List<StorageProcess> followers = cluster.listFollowers();
        StorageProcess former = followers.getLast();
        StorageProcess otherFollower = followers.getFirst();
        sendSignal(former.command().getPid(), "STOP");
        for (int index = 0; index < 150; index++) {
            String key = "save:" + index;
            retryCommand(jedis -> jedis.set(key, "x".repeat(100_000)));
        }
        StorageProcess successor =
                cluster.startStorage(former.nodeId(), cluster.allocateIpAddress(), cluster.createDataDirectory());
        cluster.publishHostName(successor);
        cluster.waitUntilHealthy();
        StorageProcess primary = cluster.getMember("primary");

        sendSignal(successor.command().getPid(), "STOP");
        sendSignal(former.command().getPid(), "CONT");
        cluster.runCommand("fault", "lag", "--node", otherFollower.nodeId(), "--receive-delay", "5s");
        CompletableFuture<Void> resumption = CompletableFuture.runAsync(
                () -> sendSignal(successor.command().getPid(), "CONT"),
                CompletableFuture.delayedExecutor(1_500, TimeUnit.MILLISECONDS));
        retryCommand(jedis -> jedis.set("gold", "1000"));
        killProcess(primary);
        resumption.join();
        cluster.runCommand("fault", "lag", "--node", otherFollower.nodeId(), "--receive-delay", "0s");

        assertThat(retryCommand(jedis -> jedis.get("gold"))).isEqualTo("1000");
        await().atMost(WAIT_TIMEOUT).until(() -> !former.command().isRunning());
    }

    private static void killProcess(StorageProcess process) {
        sendSignal(process.command().getPid(), "KILL");
        process.command().waitForExit();
    }

    /** Returns the first reply that is not an error. */
    private String retryCommand(Function<Jedis, String> command) {
        return await().atMost(WAIT_TIMEOUT)
                .pollDelay(Duration.ZERO)
                .ignoreExceptionsInstanceOf(JedisException.class)
                .until(
                        () -> {
                            try (Jedis jedis = cluster.connectJedis()) {
                                return command.apply(jedis);
                            }
                        },
                        _ -> true);
    }
}
