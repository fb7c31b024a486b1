package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Flips single bits in the table files of running nodes, under load. */
class ShardRepairTest {
    @Test
    void rebuildsAMemberAlthoughThePrimaryHasADamagedTableFile() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 2);
                BackgroundLoad load = BackgroundLoad.startWithoutMoves(cluster)) {
            load.waitForRecovery();
            int groupId = moveFirstShard(cluster);
            List<String> memberIds = cluster.listMemberIdsByRole(groupId);
            String primaryId = memberIds.get(0);
            String rebuiltId = memberIds.get(2);
            String intactId = memberIds.get(1);

            cluster.killNode(rebuiltId);
            cluster.deleteNodeData(rebuiltId);
            flipTableFileBit(cluster, primaryId);
            // The rebuild must try the primary's file, whichever peer it asks first.
            cluster.pauseNode(intactId);
            cluster.startNode(rebuiltId);
            await().atMost(WAIT_TIMEOUT)
                    .untilAsserted(() -> assertThat(DataDirectory.findDirectory(cluster, primaryId)
                                    .path())
                            .isDirectoryContaining("glob:**/quarantine-*"));
            cluster.resumeNode(intactId);

            load.waitForRecovery();
            waitForRepair(cluster, primaryId);
            for (String nodeId : List.of(rebuiltId, primaryId)) {
                cluster.runCommand("group", "switchover", "--group", groupId, "--to", nodeId)
                        .assertSuccess();
                load.waitForRecovery();
            }
            load.stopAndVerify();
            cluster.waitForStatus(status -> status.get("problems").isEmpty());
        }
    }

    @Test
    void scrubFindsEqualDigestsUnderLoadAndThenAFlippedBit() throws IOException {
        try (ClusterFixture cluster =
                        ClusterFixture.startCluster(2, 1, 2, "--scrub-interval", "1s", "--scrub-rate", "64MiB");
                BackgroundLoad load = BackgroundLoad.startWithoutMoves(cluster)) {
            load.waitForRecovery();
            List<String> nodeIds = cluster.getStatus().get("nodes").findValuesAsString("id");
            await().atMost(WAIT_TIMEOUT)
                    .until(() -> nodeIds.stream()
                            .allMatch(nodeId -> cluster.readMetric(nodeId, "shardgate_scrubs_total") >= 5));
            load.stopAndVerify();
            assertThat(cluster.getStatus().get("problems")).isEmpty();

            String followerId = cluster.getMemberId(moveFirstShard(cluster), "asyncFollower");
            flipTableFileBit(cluster, followerId);

            waitForRepair(cluster, followerId);
            cluster.waitForStatus(status -> status.get("problems").isEmpty());
        }
    }

    static void waitForRepair(ClusterFixture cluster, String nodeId) {
        await().atMost(WAIT_TIMEOUT).until(() -> cluster.readMetric(nodeId, "shardgate_shard_repairs_total") > 0);
    }

    /** Moves shard 0, which arrives as table files, and returns its new group. */
    static int moveFirstShard(ClusterFixture cluster) {
        int groupId = 1 - cluster.getStatus().at("/shards/0/group").asInt();
        cluster.runCommand("move", "--shard", 0, "--to-group", groupId, "--max-freeze", "1s")
                .assertSuccess();
        return groupId;
    }

    private static void flipTableFileBit(ClusterFixture cluster, String nodeId) throws IOException {
        Path file = DataDirectory.findDirectory(cluster, nodeId)
                .listFiles("live/stores/*/*.sst")
                .getFirst();
        DataDirectory.flipBits(file, Files.size(file) / 3, 1);
    }
}
