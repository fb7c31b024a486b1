package io.shardgate.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class BenchClusterControlTest {
    @Test
    void refusesStatusOfPartlyRestoredMetadata() throws IOException {
        List<GroupStatus> groups =
                List.of(new GroupStatus(4, 1, List.of("a", "b", "c"), "a", "b", "c", true, true, false, 1, "", null));

        assertThatIOException()
                .isThrownBy(() -> BenchClusterControl.convertToTopology(List.of(), List.of()))
                .withMessageContaining("no shards");
        assertThatIOException()
                .isThrownBy(() ->
                        BenchClusterControl.convertToTopology(groups, List.of(createShard(0, 4), createShard(1, 5))))
                .withMessageContaining("shardId=1");
        assertThat(BenchClusterControl.convertToTopology(groups, List.of(createShard(0, 4)))
                        .shardGroupIds())
                .containsExactly(4);
    }

    private static ShardStatus createShard(int shardId, int groupId) {
        return new ShardStatus(shardId, groupId, 1, 0, 0, true, 0, 0, 0, 0, "default", false);
    }
}
