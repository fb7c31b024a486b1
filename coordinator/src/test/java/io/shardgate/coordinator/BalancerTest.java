package io.shardgate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminCommand.SetBalancer;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BalancerTest {
    private static final int MAX_MOVES_PER_GROUP = 2;

    @Test
    void rebalanceUsesEveryMoveSlotAtOnceAndSurvivesAnElection() {
        FakeCluster cluster = createDoubledCluster();
        AdminRequest request = new AdminRequest(1_000, new AdminCommand.RebalanceGroups());

        assertThat(cluster.executeCommand(request)).isInstanceOf(AdminResult.Pending.class);
        assertThat(cluster.getStatus().moves()).hasSize(4 * MAX_MOVES_PER_GROUP);
        cluster.store.reelectCoordinator();
        AdminResult result = cluster.executeCommand(request);
        for (int round = 0; round < 5 && result instanceof AdminResult.Pending; round++) {
            cluster.advanceCompletingMoves(1_000);
            result = cluster.executeCommand(request);
        }

        assertThat(result).isInstanceOf(AdminResult.Done.class);
        assertThat(cluster.getStatus().moves()).hasSize(16);
        assertThat(cluster.getStatus().shards().stream()
                        .collect(Collectors.groupingBy(ShardStatus::groupId, Collectors.counting()))
                        .values())
                .hasSize(8)
                .containsOnly(4L);
        assertThat(cluster.getStatus().balancer().isEnabled()).isFalse();
    }

    @Test
    void interruptedRebalanceStartsNoFurtherMove() {
        FakeCluster cluster = createDoubledCluster();
        cluster.executeCommand(new AdminCommand.RebalanceGroups());
        cluster.advanceTime(6_000);
        cluster.advanceCompletingMoves(60_000);

        assertThat(cluster.getStatus().moves()).hasSize(4 * MAX_MOVES_PER_GROUP);
    }

    private static FakeCluster createDoubledCluster() {
        FakeCluster cluster = FakeCluster.createRunning(4, 32);
        IntStream.range(4, 8).forEach(cluster::addGroup);
        cluster.advanceTime(2_000);
        return cluster;
    }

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
