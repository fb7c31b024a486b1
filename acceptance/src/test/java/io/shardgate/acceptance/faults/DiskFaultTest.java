package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;

/** Restarts nodes with old, empty and corrupted disks under load. */
class DiskFaultTest {
    private static final int FIRST_LOG_RECORD_OFFSET = 4096;

    @Test
    void restoresAStorageNodeWithAnOldOrEmptyDisk() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 8);
                BackgroundLoad load = BackgroundLoad.startWithMoves(cluster)) {
            load.waitForRecovery();
            String nodeId = cluster.getMemberId(0, "primary");
            DataDirectory directory = DataDirectory.findDirectory(cluster, nodeId);
            cluster.killNode(nodeId);
            directory.createBackup();
            restartAsPrimary(cluster, load, nodeId);

            cluster.killNode(nodeId);
            directory.restoreBackup();
            restartAsPrimary(cluster, load, nodeId);

            writeUntilLogIsDiscarded(cluster);
            cluster.killNode(nodeId);
            cluster.deleteNodeData(nodeId);
            restartAsPrimary(cluster, load, nodeId);
            assertThat(countSentSnapshots(cluster)).isPositive();

            load.stopAndVerify();
        }
    }

    @Test
    void rebuildsAStorageNodeWithACorruptedLogOrTableFile() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 2);
                BackgroundLoad load = BackgroundLoad.startWithoutMoves(cluster)) {
            load.waitForRecovery();
            // A moved shard arrives as table files.
            int targetId = 1 - cluster.getStatus().at("/shards/0/group").asInt();
            cluster.runCommand("move", "--shard", 0, "--to-group", targetId, "--max-freeze", "1s")
                    .assertSuccess();

            String followerId = cluster.getMemberId(targetId, "syncFollower");
            DataDirectory followerDirectory = DataDirectory.findDirectory(cluster, followerId);
            cluster.killNode(followerId);
            for (Path file : followerDirectory.listFiles("live/stores/*/*.sst")) {
                DataDirectory.corruptFile(file, length -> length / 3);
            }
            cluster.startNode(followerId);
            ShardRepairTest.waitForRepair(cluster, followerId);
            switchPrimary(cluster, load, targetId, followerId);

            String primaryId = cluster.getMemberId(targetId, "syncFollower");
            switchPrimary(cluster, load, targetId, primaryId);
            DataDirectory primaryDirectory = DataDirectory.findDirectory(cluster, primaryId);
            cluster.killNode(primaryId);
            DataDirectory.corruptFile(
                    primaryDirectory.listFiles("live/log/*.log").getFirst(), _ -> FIRST_LOG_RECORD_OFFSET);
            cluster.startNode(primaryId);
            waitForQuarantine(primaryDirectory.path());
            switchPrimary(cluster, load, targetId, primaryId);

            load.stopAndVerify();
        }
    }

    @Test
    void restoresACoordinatorWithAnOldEmptyOrCorruptedDisk() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 8);
                BackgroundLoad load = BackgroundLoad.startWithMoves(cluster)) {
            load.waitForRecovery();
            DataDirectory oldDirectory = DataDirectory.findDirectory(cluster, "coordinator-0");
            cluster.killNode("coordinator-0");
            oldDirectory.createBackup();
            failOverGroup(cluster, load);
            restartCoordinator(cluster, "coordinator-0");
            cluster.killNode("coordinator-0");
            oldDirectory.restoreBackup();
            restartCoordinator(cluster, "coordinator-0");

            // Each later failover needs the vote of the coordinator that was restored before it.
            cluster.killNode("coordinator-1");
            cluster.deleteNodeData("coordinator-1");
            failOverGroup(cluster, load);
            restartCoordinator(cluster, "coordinator-1");

            DataDirectory corruptedDirectory = DataDirectory.findDirectory(cluster, "coordinator-2");
            cluster.killNode("coordinator-2");
            for (Path file : corruptedDirectory.listFiles("zookeeper/version-2/snapshot.*")) {
                DataDirectory.corruptFile(file, length -> length / 2);
            }
            failOverGroup(cluster, load);
            restartCoordinator(cluster, "coordinator-2");
            waitForQuarantine(corruptedDirectory.path().resolve("zookeeper"));

            cluster.killNode("coordinator-0");
            failOverGroup(cluster, load);

            load.stopAndVerify();
        }
    }

    @Test
    void restoresLostMetadataFromTheGroups() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 8);
                BackgroundLoad load = BackgroundLoad.startWithMoves(cluster)) {
            load.waitForRecovery();
            List<String> coordinatorIds = List.of("coordinator-0", "coordinator-1", "coordinator-2");
            coordinatorIds.forEach(cluster::killNode);
            coordinatorIds.forEach(cluster::deleteNodeData);
            cluster.startAllNodes();
            load.waitForRecovery();
            failOverGroup(cluster, load);

            load.stopAndVerify();
        }
    }

    private static void restartAsPrimary(ClusterFixture cluster, BackgroundLoad load, String nodeId) {
        cluster.startNode(nodeId);
        switchPrimary(cluster, load, 0, nodeId);
    }

    /** Makes a restored node the primary, so that the history depends on its data. */
    private static void switchPrimary(ClusterFixture cluster, BackgroundLoad load, int groupId, String nodeId) {
        load.waitForRecovery();
        if (!cluster.getMemberId(groupId, "primary").equals(nodeId)) {
            cluster.runCommand("group", "switchover", "--group", groupId, "--to", nodeId)
                    .assertSuccess();
        }
        load.waitForRecovery();
    }

    private static void failOverGroup(ClusterFixture cluster, BackgroundLoad load) {
        String primaryId = cluster.getMemberId(0, "primary");
        cluster.killNode(primaryId);
        load.waitForAnswers();
        cluster.startNode(primaryId);
        load.waitForRecovery();
    }

    private static void restartCoordinator(ClusterFixture cluster, String nodeId) {
        cluster.startNode(nodeId);
        // Stopping one coordinator is safe only when the other two are in the quorum.
        String otherId = nodeId.equals("coordinator-0") ? "coordinator-1" : "coordinator-0";
        await().atMost(WAIT_TIMEOUT)
                .until(() -> cluster.runCommand("node", "check-stop", otherId).exitCode() == 0);
    }

    private static void waitForQuarantine(Path directory) {
        await().atMost(WAIT_TIMEOUT)
                .untilAsserted(() -> assertThat(directory).isDirectoryContaining("glob:**/quarantine-*"));
    }

    /** An empty member of group 0 then needs a snapshot, because it cannot replay the whole log. */
    private static void writeUntilLogIsDiscarded(ClusterFixture cluster) {
        Map<String, Double> logBytesByNodeId = new HashMap<>();
        cluster.getStatus().at("/groups/0/members").forEach(member -> logBytesByNodeId.put(member.asString(), 0.0));
        String value = "x".repeat(200_000);
        await().atMost(ClusterFixture.WAIT_TIMEOUT)
                .ignoreExceptionsInstanceOf(JedisException.class)
                .until(() -> {
                    try (Jedis client = cluster.connectJedis(0)) {
                        for (int index = 0; index < 200; index++) {
                            client.set("padding:" + index % 16, value);
                        }
                    }
                    logBytesByNodeId.entrySet().removeIf(entry -> {
                        double logBytes = cluster.readMetric(entry.getKey(), "shardgate_log_bytes");
                        return logBytes < entry.setValue(logBytes);
                    });
                    return logBytesByNodeId.isEmpty();
                });
    }

    private static double countSentSnapshots(ClusterFixture cluster) {
        return cluster.getStatus()
                .at("/groups/0/members")
                .valueStream()
                .mapToDouble(member -> cluster.readMetric(member.asString(), "shardgate_snapshots_sent_total"))
                .sum();
    }
}
