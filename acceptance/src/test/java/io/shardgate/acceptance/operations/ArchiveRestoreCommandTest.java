package io.shardgate.acceptance.operations;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.runShardgate;
import static io.shardgate.acceptance.operations.ContinuousBackupCommandTest.fetchStatus;
import static io.shardgate.acceptance.operations.ContinuousBackupCommandTest.waitForRestorePoint;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.S3Server;
import io.shardgate.backup.backend.ObjectStores;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.ConflictName;
import io.shardgate.backup.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/** Destroys a cluster under load, and restores it from a real S3 server into one of another size. */
class ArchiveRestoreCommandTest {
    private static final int COUNTER_COUNT = 16;
    private static final Map<String, String> INVENTORY = IntStream.range(0, 2_000)
            .boxed()
            .collect(Collectors.toMap(index -> "item" + index, index -> "x".repeat(index * 5)));

    /** The number of the last acknowledged write. Write {@code n} sets counter {@code n % COUNTER_COUNT} to {@code n}. */
    private final AtomicLong writeCount = new AtomicLong();

    @Test
    void restoreHasAPrefixOfTheWritesAcrossShardsAndTheirRequestIds(@TempDir Path directory) throws IOException {
        try (S3Server server = new S3Server(directory)) {
            String url;
            long minWriteCount;
            long maxWriteCount;
            long lostVersion;
            Instant time;
            try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 5, "--pool", "eu=2");
                    Jedis jedis = cluster.connectJedis(0)) {
                url = server.waitForUrl();
                jedis.hset("{@eu:ann}:inventory", INVENTORY);
                assertRefusesWrongKey(cluster, server, url);
                cluster.runCommand("backup", "start", "--to", url, "--interval", "300ms", "--retention", "1s")
                        .assertSuccess();
                String firstTime =
                        fetchStatus(cluster).get("earliestRestoreTime").asString();
                CompletableFuture<Void> load = CompletableFuture.runAsync(
                        () -> writeCounters(cluster),
                        task -> Thread.ofPlatform().start(task));
                buySword(jedis);
                cluster.moveShard(0, 1);
                await().atMost(WAIT_TIMEOUT)
                        .until(() -> !fetchStatus(cluster)
                                .get("earliestRestoreTime")
                                .asString()
                                .equals(firstTime));
                cluster.runCommand("backup", "start", "--to", url, "--interval", "300ms", "--retention", "7d")
                        .assertSuccess();

                server.sendSignal("STOP");
                cluster.killNode(cluster.listMemberIdsByRole(0).getFirst());
                minWriteCount = waitForWrites(500);
                server.sendSignal("CONT");
                time = waitForRestorePoint(cluster);
                maxWriteCount = writeCount.get() + 1;
                jedis.set("version", "lost");
                lostVersion = readVersion(jedis);
                waitForRestorePoint(cluster);
                assertThat(load).isNotDone();
                cluster.runCommand("backup", "restore", "--from", url).assertFailure("not empty");
                cluster.killAllNodes();
            }
            runShardgate("backup", "verify", "--from", url).assertSuccess();

            try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 2)) {
                cluster.runCommand("backup", "restore", "--from", url, "--time", "2001-01-01T00:00:00Z")
                        .assertFailure("restore points from");
                recordConflict(url);
                cluster.runCommand("backup", "restore", "--from", url, "--time", time)
                        .assertFailure("two copies", "--allow-suspect-point");
                cluster.runCommand("backup", "restore", "--from", url, "--time", time, "--allow-suspect-point")
                        .assertSuccess();
                try (Jedis jedis = cluster.connectJedis(0)) {
                    LongSummaryStatistics counters = IntStream.range(0, COUNTER_COUNT)
                            .mapToLong(index -> Long.parseLong(jedis.get("counter" + index)))
                            .summaryStatistics();
                    assertThat(counters.getMax())
                            .isBetween(minWriteCount, maxWriteCount)
                            .isEqualTo(counters.getMin() + COUNTER_COUNT - 1);
                    assertThat(jedis.hgetAll("{@eu:ann}:inventory")).isEqualTo(INVENTORY);
                    buySword(jedis);
                    assertThat(jedis.get("swords")).isEqualTo("1");
                    assertThat(jedis.get("version")).isNull();
                    jedis.set("version", "new");
                    assertThat(readVersion(jedis)).isGreaterThan(lostVersion);
                }
            }
        }
    }

    private static void recordConflict(String url) throws IOException {
        ObjectStore store = new ObjectStores().openStore(url);
        new ClusterArchive(store, ClusterArchive.listClusterIds(store).getFirst())
                .writeConflict(new ConflictName(1, ConflictName.UNRESOLVED));
    }

    private static void assertRefusesWrongKey(ClusterFixture cluster, S3Server server, String url) throws IOException {
        String credentials = Files.readString(server.getCredentialsFile());
        Files.writeString(server.getCredentialsFile(), credentials.replace("test-secret", "wrong"));
        cluster.runCommand("backup", "start", "--to", url)
                .assertFailure("cannot read s3://saves/game/clusters/", "403");
        Files.writeString(server.getCredentialsFile(), credentials);
    }

    private void writeCounters(ClusterFixture cluster) {
        try (Jedis jedis = cluster.connectJedis(0)) {
            while (jedis.isConnected() || writeCount.get() == 0) {
                long number = writeCount.get() + 1;
                try {
                    jedis.sendCommand(
                            () -> "SESSION".getBytes(UTF_8),
                            "NEW",
                            "REQID",
                            "write-" + number,
                            "SET",
                            "counter" + number % COUNTER_COUNT,
                            Long.toString(number));
                    writeCount.set(number);
                } catch (JedisDataException e) {
                    assertThat(e).hasMessageMatching("(TRYAGAIN|TIMEOUT|CLUSTERDOWN).*");
                }
            }
        }
    }

    private long waitForWrites(int count) {
        long expectedCount = writeCount.get() + count;
        return await().atMost(WAIT_TIMEOUT).until(writeCount::get, actualCount -> actualCount >= expectedCount);
    }

    private static void buySword(Jedis jedis) {
        jedis.sendCommand(() -> "SESSION".getBytes(UTF_8), "NEW", "REQID", "order-7", "INCR", "swords");
    }

    private static long readVersion(Jedis jedis) {
        return (Long) jedis.sendCommand(() -> "KEYVERSION".getBytes(UTF_8), "version");
    }
}
