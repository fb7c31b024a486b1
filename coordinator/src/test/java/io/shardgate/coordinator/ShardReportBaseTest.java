package io.shardgate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ShardReportBaseTest {
    @Test
    void newCoordinatorIgnoresPartialReportsUntilItHasTheCompleteOnes() {
        FakeCluster cluster = FakeCluster.createRunning(1, 2);
        cluster.getNode("a0").shardBaseIndex = 1;
        cluster.store.reelectCoordinator();
        cluster.advanceTime(3_000);
        assertThat(cluster.getStatus().isReady()).isFalse();

        cluster.getNode("a0").shardBaseIndex = 0;
        cluster.advanceTime(1_000);
        assertThat(cluster.getStatus().isReady()).isTrue();
    }
}
