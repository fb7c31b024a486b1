package io.shardgate.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.json.JsonMapper;

class ShardExportTest {
    /** The lower child of shard 0. */
    private static final int CHILD_ID = 16_384;

    @Test
    void exportOfAShardHasNoKeyOfAnotherPoolOrShard() {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 1, "--pool", "eu=1");
                Jedis jedis = cluster.connectJedis(0)) {
            List<String> defaultKeys = IntStream.range(0, 20)
                    .mapToObj(index -> "{" + index + "}:item")
                    .toList();
            List<String> poolKeys = IntStream.range(0, 20)
                    .mapToObj(index -> "{@eu:" + index + "}:item")
                    .toList();
            defaultKeys.forEach(key -> jedis.set(key, "sword"));
            poolKeys.forEach(key -> jedis.set(key, "sword"));

            assertThat(exportKeys(cluster, 0)).containsExactlyInAnyOrderElementsOf(defaultKeys);
            assertThat(exportKeys(cluster, 1)).containsExactlyInAnyOrderElementsOf(poolKeys);
            List<String> childKeys = exportKeys(cluster, CHILD_ID);
            assertThat(childKeys)
                    .isNotEmpty()
                    .hasSizeLessThan(defaultKeys.size())
                    .isSubsetOf(defaultKeys);
            cluster.runCommand("export", "-", "--shard", 2).assertFailure("shard 2 does not exist");

            cluster.runCommand("split", "--shard", 0).assertSuccess();
            assertThat(exportKeys(cluster, 0)).containsExactlyInAnyOrderElementsOf(defaultKeys);
            assertThat(exportKeys(cluster, CHILD_ID)).containsExactlyInAnyOrderElementsOf(childKeys);
        }
    }

    private static List<String> exportKeys(ClusterFixture cluster, int shardId) {
        return cluster.runCommand("export", "-", "--shard", shardId)
                .assertSuccess()
                .stdout()
                .lines()
                .map(line -> JsonMapper.shared().readTree(line).get("key").asString())
                .toList();
    }
}
