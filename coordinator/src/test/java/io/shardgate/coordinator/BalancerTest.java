package io.shardgate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.SetBalancer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BalancerTest {
    private static final int MAX_MOVES_PER_GROUP = 2;

    @Test
    void balancerIsOffByDefaultThenConvergesAndStops() {
        FakeCluster cluster = FakeCluster.createRunning(4, 32);
        IntStream.range(0, 32).forEach(shardId -> cluster.loads.put(shardId, shardId % 4 == 0 ? 2_000L : 200L));
        cluster.advanceCompletingMoves(20_000);
        assertThat(cluster.getStatus().moves()).isEmpty();
        assertThat(cluster.getStatus().balancer().imbalance()).isGreaterThan(3);

        cluster.executeCommand(new SetBalancer(true));
        cluster.advanceCompletingMoves(60_000);
        int moveCount = cluster.getStatus().moves().size();
        cluster.advanceCompletingMoves(60_000);

        assertThat(cluster.getStatus().balancer().imbalance()).isLessThan(1.25);
        assertThat(cluster.getStatus().moves()).hasSize(moveCount).hasSizeLessThan(12);
    }

    @Test
    void runningMovesCountTowardTheLimitOfEachGroup() {
        FakeCluster cluster = FakeCluster.createRunning(4, 32);
        IntStream.range(0, 8).forEach(i -> cluster.loads.put(4 * i, 2_000L));
        cluster.executeCommand(new SetBalancer(true));
        cluster.advanceTime(30_000);

        assertThat(cluster.getStatus().moves()).hasSize(MAX_MOVES_PER_GROUP);
    }
}
