package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static io.shardgate.acceptance.fixture.RunningCommand.runShardgate;
import static io.shardgate.acceptance.operations.ContinuousBackupCommandTest.waitForRestorePoint;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Gives two members wrong stores with valid checksums, which are copies of the stores of other shards. */
class ShardResolveTest {
    private static final int SHARD_COUNT = 4;

    @Test
    void restoreRefusesOnlyThePointsFromBeforeAScrubHasOutvotedAStore(@TempDir Path directory) throws IOException {
        String url = "file://" + directory;
        Instant suspectTime;
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, SHARD_COUNT, "--scrub-interval", "1s")) {
            writeEqualStores(cluster);
            cluster.runCommand("backup", "start", "--to", url, "--interval", "300ms")
                    .assertSuccess();
            suspectTime = waitForRestorePoint(cluster);
            String followerId = cluster.getMemberId(0, "asyncFollower");
            cluster.waitUntilHealthy();
            cluster.terminateNode(followerId);
            replaceFirstStore(cluster, followerId, 1);
            cluster.startNode(followerId);
            await().atMost(WAIT_TIMEOUT)
                    .untilAsserted(() -> assertThat(DataDirectory.findDirectory(cluster, followerId)
                                    .path())
                            .isDirectoryContaining("glob:**/quarantine-*-shard-0-*"));
            waitForRestorePoint(cluster);

            cluster.runCommand("backup", "restore", "--from", url, "--time", suspectTime, "--tag", "b")
                    .assertFailure("wrong rows", "--allow-suspect-point");
        }
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 1)) {
            cluster.runCommand("backup", "restore", "--from", url, "--time", suspectTime)
                    .assertFailure("shardId=0", "wrong rows", "--allow-suspect-point");
            cluster.runCommand("backup", "restore", "--from", url).assertSuccess();
            try (Jedis client = cluster.connectJedis(0)) {
                assertThat(client.mget("a", "b", "c", "d")).containsOnly("sword");
            }
        }
    }

    @Test
    void differenceMakesThePointsOfAStoppedBackupSuspectWhileAnotherRuns(@TempDir Path directory) throws IOException {
        String stoppedUrl = "file://" + directory.resolve("stopped");
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, SHARD_COUNT, "--scrub-interval", "1s")) {
            writeEqualStores(cluster);
            cluster.runCommand("backup", "start", "--to", stoppedUrl, "--interval", "300ms")
                    .assertSuccess();
            cluster.runCommand("backup", "stop").assertSuccess();
            cluster.runCommand("backup", "start", "--to", "file://" + directory.resolve("running"))
                    .assertSuccess();
            runShardgate("backup", "verify", "--from", stoppedUrl).assertSuccess();
            String followerId = cluster.getMemberId(0, "asyncFollower");
            cluster.waitUntilHealthy();
            cluster.terminateNode(followerId);
            replaceFirstStore(cluster, followerId, 1);
            cluster.startNode(followerId);

            await().atMost(WAIT_TIMEOUT)
                    .untilAsserted(() -> runShardgate("backup", "verify", "--from", stoppedUrl)
                            .assertFailure("shardId=0", "wrong rows"));
        }
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 1)) {
            cluster.runCommand("backup", "restore", "--from", stoppedUrl)
                    .assertFailure("shardId=0", "wrong rows", "--allow-suspect-point");
        }
    }

    @Test
    void chosenStoreIsServedByEveryMember() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, SHARD_COUNT, "--scrub-interval", "1s")) {
            writeEqualStores(cluster);
            List<String> memberIds = cluster.listMemberIdsByRole(0);
            String keptId = memberIds.getFirst();
            List<String> followerIds = memberIds.subList(1, 3);
            cluster.waitUntilHealthy();
            followerIds.forEach(cluster::terminateNode);
            replaceFirstStore(cluster, followerIds.get(0), 1);
            replaceFirstStore(cluster, followerIds.get(1), 2);
            followerIds.forEach(cluster::startNode);
            cluster.waitForStatus(status -> memberIds.stream()
                    .allMatch(nodeId -> status.get("problems")
                            .toString()
                            .contains(nodeId + " has an independent store with digest=")));

            CommandResult result = cluster.runCommand("shard", "resolve", "--shard", 0, "--keep", keptId, "--json")
                    .assertSuccess();

            assertThat(result.parseJson().toString()).contains("Shard 0 serves the store of " + keptId);
            for (String nodeId : followerIds) {
                assertThat(DataDirectory.findDirectory(cluster, nodeId).path())
                        .isDirectoryContaining("glob:**/quarantine-*-shard-0-*");
                cluster.runCommand("group", "switchover", "--group", 0, "--to", nodeId)
                        .assertSuccess();
                try (Jedis client = cluster.connectJedis(0)) {
                    // A write reads the store of the primary.
                    assertThat(client.setGet("b", "sword")).isEqualTo("sword");
                }
            }
        }
    }

    private static void replaceFirstStore(ClusterFixture cluster, String nodeId, int sourceShardId) throws IOException {
        DataDirectory directory = DataDirectory.findDirectory(cluster, nodeId);
        Path targetDirectory = findStoreDirectory(directory, 0);
        runProgram("rm", "-r", targetDirectory).assertSuccess();
        runProgram("cp", "-a", findStoreDirectory(directory, sourceShardId), targetDirectory)
                .assertSuccess();
    }

    private static void writeEqualStores(ClusterFixture cluster) {
        // Each of these keys is in another shard, so that all stores have the same sequence.
        List<String> keys = List.of("b", "c", "d", "a");
        assertThat(cluster.locateKey("b").get("shard").asInt()).isZero();
        try (Jedis client = cluster.connectJedis(0)) {
            keys.forEach(key -> client.set(key, "sword"));
        }
        // A moved shard has its rows in table files, and not only in the log.
        cluster.runCommand("group", "drain", "--group", 0).assertSuccess();
        cluster.runCommand("group", "drain", "--group", 0, "--cancel").assertSuccess();
        cluster.runCommand("group", "drain", "--group", 1).assertSuccess();
    }

    private static Path findStoreDirectory(DataDirectory directory, int shardId) throws IOException {
        return directory
                .listFiles("live/stores/shard-" + shardId + "-*/CURRENT")
                .getLast()
                .getParent();
    }
}
