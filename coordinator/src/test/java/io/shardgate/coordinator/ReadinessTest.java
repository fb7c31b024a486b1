package io.shardgate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import org.junit.jupiter.api.Test;

class ReadinessTest {
    private final FakeCluster cluster = FakeCluster.createRunning(1, 2);

    @Test
    void groupWithoutAFollowerIsNotReady() {
        cluster.killNode("b0");
        assertReadiness(true);
        cluster.killNode("c0");
        assertReadiness(false);
        cluster.restartNode("b0");
        cluster.restartNode("c0");
        assertReadiness(true);
    }

    @Test
    void groupWhoseOnlyFollowerAcknowledgesNothingIsNotReady() {
        cluster.killNode("b0");
        assertReadiness(true);
        cluster.getNode("a0").commitStallMillis = 5_000;
        assertReadiness(false);
        cluster.getNode("a0").commitStallMillis = 0;
        assertReadiness(true);
    }

    @Test
    void groupThatCommitsIsReadyWithoutItsFollowersHeartbeats() {
        cluster.killNode("b0");
        cluster.killNode("c0");
        for (int i = 0; i < 10; i++) {
            cluster.getNode("a0").lastIndex++;
            cluster.advanceTime(500);
            assertThat(cluster.getStatus().isReady()).isTrue();
        }
    }

    private void assertReadiness(boolean expected) {
        cluster.advanceTime(3_000);
        assertThat(cluster.getStatus().isReady()).isEqualTo(expected);
        assertThat(cluster.getGroup(0).isServing()).isEqualTo(expected);
        assertThat(cluster.getStatus().shards())
                .extracting(ShardStatus::isServed)
                .containsOnly(expected);
    }
}
