package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.faults.ShardRepairTest.moveFirstShard;
import static io.shardgate.acceptance.faults.ShardRepairTest.waitForRepair;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.CodedInputStream;
import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.CommandResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;

/** Flips bits that no request reads: in a filter that every cache holds, and in a manifest. */
class DamagedStoreTest {
    private static final int PLAYER_COUNT = 400;
    private static final String TABLE_GLOB = "live/stores/shard-0-*/*.sst";
    private static final String FILTER_BLOCK_NAME = "partitionedfilter.rocksdb.BuiltinBloomFilter";

    private ClusterFixture cluster;
    private int groupId;
    private byte[] intactTable;

    /** After two moves, all six nodes have cached the filter of the shard's table file. */
    @BeforeEach
    void moveShardThereAndBack() throws IOException {
        cluster = ClusterFixture.startCluster(2, 1, 2);
        try (Jedis jedis = cluster.connectJedis(0)) {
            IntStream.range(0, PLAYER_COUNT).forEach(i -> jedis.hset("{p" + i + "}:profile", "gold", "" + i));
        }
        moveFirstShard(cluster);
        groupId = moveFirstShard(cluster);
        for (String nodeId : listMembers()) {
            await().atMost(WAIT_TIMEOUT).ignoreExceptions().untilAsserted(() -> findFile(nodeId, TABLE_GLOB));
        }
        intactTable = Files.readAllBytes(findFile(listMembers().getFirst(), TABLE_GLOB));
    }

    @AfterEach
    void closeCluster() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void movesShardIntactAlthoughItsSenderHasADamagedFilter() throws IOException {
        List<String> followerIds = listFollowers();
        for (String nodeId : followerIds) {
            flipFilterBit(nodeId);
        }
        copyShardUntilRepair(followerIds);

        groupId = moveFirstShard(cluster);
        listMembers().forEach(cluster::killNode);
        cluster.startAllNodes();
        assertShardIsIntact();
    }

    @Test
    void repairsPrimaryWhoseDamagedFilterARebuildFinds() throws IOException {
        List<String> followerIds = listFollowers();
        String primaryId = cluster.getMemberId(groupId, "primary");
        flipFilterBit(primaryId);
        cluster.killNode(followerIds.getFirst());
        cluster.deleteNodeData(followerIds.getFirst());
        // The rebuild must try the primary's file, whichever peer it asks first.
        cluster.pauseNode(followerIds.getLast());
        cluster.startNode(followerIds.getFirst());
        Path primaryDirectory = DataDirectory.findDirectory(cluster, primaryId).path();
        await().atMost(WAIT_TIMEOUT)
                .untilAsserted(
                        () -> assertThat(primaryDirectory).isDirectoryContaining("glob:**/quarantine-*-shard-0-*"));
        cluster.resumeNode(followerIds.getLast());

        waitForRepair(cluster, primaryId);
        assertShardIsIntact();
    }

    @Test
    void repairsDamagedManifestThatACheckpointOrAStartFinds() throws IOException {
        List<String> followerIds = listFollowers();
        for (String nodeId : followerIds) {
            flipManifestBit(nodeId);
        }
        flipManifestBit(copyShardUntilRepair(followerIds));

        for (String nodeId : followerIds) {
            cluster.killNode(nodeId);
            cluster.startNode(nodeId);
        }
        waitForFirstRepair(followerIds);
        assertShardIsIntact();
    }

    /** Runs a move that cannot complete until its sender, which is either follower, is repaired. Returns that node. */
    private String copyShardUntilRepair(List<String> followerIds) {
        cluster.runCommand("move", "--shard", 0, "--to-group", 1 - groupId, "--max-freeze", "1us", "--no-wait")
                .assertSuccess();
        String repairedId = waitForFirstRepair(followerIds);
        for (JsonNode move :
                cluster.runCommand("move", "list", "--json").parseJson().get("moves")) {
            // This fails for a move that has already ended.
            CommandResult _ = cluster.runCommand("move", "abort", move.get("id"));
        }
        cluster.waitUntilHealthy();
        return repairedId;
    }

    private String waitForFirstRepair(List<String> nodeIds) {
        return await().atMost(WAIT_TIMEOUT)
                .until(
                        () -> nodeIds.stream()
                                .filter(nodeId -> cluster.readMetric(nodeId, "shardgate_shard_repairs_total") > 0)
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow();
    }

    private void assertShardIsIntact() {
        cluster.waitUntilHealthy();
        for (String nodeId : listMembers()) {
            await().atMost(WAIT_TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(
                            () -> assertThat(findFile(nodeId, TABLE_GLOB)).hasBinaryContent(intactTable));
            assertThat(DataDirectory.findDirectory(cluster, nodeId).path())
                    .isDirectoryNotContaining("glob:**/quarantine-*-node");
        }
        try (Jedis jedis = cluster.connectJedis(0)) {
            IntStream.range(0, PLAYER_COUNT)
                    .forEach(i -> assertThat(jedis.hget("{p" + i + "}:profile", "gold"))
                            .isEqualTo("" + i));
        }
    }

    /** The last filter partition directly precedes the block whose offset follows its name, as a varint. */
    private void flipFilterBit(String nodeId) throws IOException {
        int nameOffset = new String(intactTable, ISO_8859_1).indexOf(FILTER_BLOCK_NAME);
        assertThat(nameOffset).isPositive();
        long blockOffset = CodedInputStream.newInstance(intactTable, nameOffset + FILTER_BLOCK_NAME.length(), 10)
                .readRawVarint64();
        DataDirectory.flipBits(findFile(nodeId, TABLE_GLOB), blockOffset - 20, 1);
    }

    /** A header has a 4-byte checksum, a 2-byte length and the type. This changes the second type from 1 to 5. */
    private void flipManifestBit(String nodeId) throws IOException {
        Path manifest = findFile(nodeId, "live/stores/shard-0-*/MANIFEST-*");
        int firstLength = ByteBuffer.wrap(Files.readAllBytes(manifest))
                .order(ByteOrder.LITTLE_ENDIAN)
                .getShort(4);
        DataDirectory.flipBits(manifest, 7L + firstLength + 6, 4);
    }

    private Path findFile(String nodeId, String glob) throws IOException {
        return DataDirectory.findDirectory(cluster, nodeId).listFiles(glob).getFirst();
    }

    private List<String> listMembers() {
        return cluster.getStatus()
                .at("/groups/" + groupId + "/members")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
    }

    private List<String> listFollowers() {
        String primaryId = cluster.getMemberId(groupId, "primary");
        return listMembers().stream()
                .filter(nodeId -> !nodeId.equals(primaryId))
                .toList();
    }
}
