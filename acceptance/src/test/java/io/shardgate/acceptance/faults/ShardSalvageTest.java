package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.faults.FullDiskTest.retryWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.CommandResult;
import io.shardgate.acceptance.fixture.RunningCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;

/** Each of the three members has a damaged block in its store or its log. */
class ShardSalvageTest {
    private static final List<String> MEMBER_IDS = List.of("storage-0-0", "storage-0-1", "storage-0-2");
    private static final int PLAYER_COUNT = 1_000;

    @Test
    void readableRowsAndTheLogsRestoreEveryWrite() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 1);
                Jedis jedis = cluster.connectJedis(0)) {
            IntStream.range(0, PLAYER_COUNT)
                    .forEach(index -> retryWrite(() -> jedis.hset("player-" + index, "save", createSave(index))));
            List<DataDirectory> directories = MEMBER_IDS.stream()
                    .map(nodeId -> DataDirectory.findDirectory(cluster, nodeId))
                    .toList();
            // Each exit flushes one store, so the three stores end at different sequences.
            for (String nodeId : MEMBER_IDS) {
                cluster.restartNodeSafely(nodeId);
                cluster.waitUntilHealthy();
                IntStream.range(0, PLAYER_COUNT)
                        .forEach(index -> retryWrite(() -> jedis.hset("player-" + index, nodeId, "1")));
            }
            MEMBER_IDS.forEach(cluster::killNode);
            for (int index = 0; index < directories.size(); index++) {
                Path table = Collections.max(
                        directories.get(index).listFiles("live/stores/*/*.sst"),
                        Comparator.comparingLong(path -> path.toFile().length()));
                DataDirectory.flipBits(table, Files.size(table) * (index + 1) / 4, 1);
            }
            MEMBER_IDS.forEach(cluster::startNode);
            await().atMost(ClusterFixture.WAIT_TIMEOUT).untilAsserted(() -> {
                assertThatThrownBy(() -> assertPlayers(jedis)).isInstanceOf(JedisException.class);
                assertThat(directories)
                        .allSatisfy(directory -> assertThat(
                                        directory.path().resolve("quarantine-000001-shard-0-move-0/REASON"))
                                .exists());
            });
            Object[] paths = directories.stream().map(DataDirectory::path).toArray();
            runSalvage(0, paths).assertFailure("is in use by another process");
            MEMBER_IDS.forEach(cluster::killNode);

            runSalvage(7, paths).assertFailure("does not hold shardId=7");
            runSalvage(0, paths[0]).assertFailure("are damaged in all 1 usable copies");
            runSalvage(0, paths).assertSuccess();
            runSalvage(0, paths).assertFailure("has a store of shardId=0");

            cluster.startAllNodes();
            assertPlayers(jedis);
        }
    }

    @Test
    void forcedRecoveryKeepsEveryWriteThatAnyOfThreeDamagedLogsHas() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 2);
                Jedis jedis = cluster.connectJedis(0)) {
            for (int index = 0; index < PLAYER_COUNT; index++) {
                String key = "player-" + index;
                String save = createSave(index);
                retryWrite(() -> jedis.hset(key, "save", save));
                MEMBER_IDS.forEach(nodeId -> retryWrite(() -> jedis.hset(key, nodeId, "1")));
            }
            List<DataDirectory> directories = MEMBER_IDS.stream()
                    .map(nodeId -> DataDirectory.findDirectory(cluster, nodeId))
                    .toList();
            MEMBER_IDS.forEach(cluster::killNode);
            for (int index = 0; index < directories.size(); index++) {
                DataDirectory.flipBits(
                        directories.get(index).listFiles("live/log/*.log").getFirst(), 20_000L * (index + 1), 1);
            }
            MEMBER_IDS.forEach(cluster::startNode);
            await().atMost(ClusterFixture.WAIT_TIMEOUT)
                    .untilAsserted(() -> cluster.runCommand("group", "recover", "--group", 0, "--accept-data-loss")
                            .assertFailure("--abandon-shard"));
            MEMBER_IDS.forEach(cluster::killNode);

            Object[] paths = directories.stream().map(DataDirectory::path).toArray();
            runSalvage(0, paths).assertSuccess();
            assertThat(runSalvage(1, paths).assertSuccess().stdout()).contains("group recover");
            MEMBER_IDS.forEach(cluster::startNode);
            await().atMost(ClusterFixture.WAIT_TIMEOUT)
                    .untilAsserted(() -> cluster.runCommand("group", "recover", "--group", 0, "--accept-data-loss")
                            .assertSuccess());

            cluster.waitUntilHealthy();
            await().atMost(ClusterFixture.WAIT_TIMEOUT)
                    .ignoreExceptionsInstanceOf(JedisException.class)
                    .untilAsserted(() -> assertPlayers(jedis));
        }
    }

    private static CommandResult runSalvage(int shardId, Object... dataDirectories) {
        return RunningCommand.runProgram(Stream.concat(
                        Stream.of(RunningCommand.LAUNCHER, "node", "salvage", "--shard", shardId),
                        Stream.of(dataDirectories))
                .toArray());
    }

    private static void assertPlayers(Jedis jedis) {
        for (int index = 0; index < PLAYER_COUNT; index++) {
            assertThat(jedis.hgetAll("player-" + index))
                    .hasSize(1 + MEMBER_IDS.size())
                    .containsEntry("save", createSave(index));
        }
    }

    private static String createSave(int index) {
        byte[] bytes = new byte[3_000];
        new Random(index).nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }
}
