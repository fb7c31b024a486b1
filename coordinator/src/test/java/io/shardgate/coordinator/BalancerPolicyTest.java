package io.shardgate.coordinator;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.DrainGroup;
import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.AdminCommand.PinShard;
import io.shardgate.core.admin.AdminCommand.PreviewBalancer;
import io.shardgate.core.admin.AdminCommand.SetBalancer;
import io.shardgate.core.admin.AdminCommand.UnpinShard;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.Failed;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.admin.BalancerPlan;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.core.message.ControlMessage.AbortMove;
import io.shardgate.core.message.ControlMessage.StartMove;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.core.topology.NodeCapacity;
import io.shardgate.core.topology.SpaceLevel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cost of a copy, disk use, pins and the dry run, with 16 shards that start on two of three groups. */
class BalancerPolicyTest {
    private static final int SHARD_COUNT = 16;
    private static final long GIGABYTE = 1_000_000_000;

    private final FakeCluster cluster = FakeCluster.createRunning(2, SHARD_COUNT);

    @Test
    void largeShardsMoveOnlyForLoadThatOutlastsSeveralCopies() {
        cluster.shardSizeBytes = 23 * GIGABYTE;
        cluster.executeCommand(new SetBalancer(true));
        runLoad(800, 800, 60);
        runLoad(8_000, 800, 20);
        runLoad(800, 800, 60);
        assertThat(cluster.getStatus().moves()).isEmpty();

        runLoad(1_600, 800, 40);
        assertThat(listShardCounts()).containsExactly(6, 10);
        runLoad(1_600, 800, 90);
        assertThat(cluster.getStatus().moves()).hasSize(2);
    }

    @Test
    void largeShardsDoNotMoveForSmallLoad() {
        cluster.shardSizeBytes = 23 * GIGABYTE;
        cluster.executeCommand(new SetBalancer(true));
        runLoad(50, 0, 60);

        assertThat(cluster.getStatus().moves()).isEmpty();
    }

    @Test
    void endedOverloadMovesNothing() {
        runLoad(8_000, 800, 1);
        runLoad(800, 800, 0);
        cluster.advanceTime(6_000);
        cluster.executeCommand(new SetBalancer(true));
        runLoad(800, 800, 1);

        assertThat(cluster.getStatus().moves()).isEmpty();
    }

    @Test
    void newGroupIsFilledAlthoughNoGroupIsOverloaded() {
        FakeCluster largeCluster = FakeCluster.createRunning(8, 72);
        IntStream.range(0, 72).forEach(shardId -> largeCluster.loads.put(shardId, 800L));
        largeCluster.addGroup(8);
        largeCluster.executeCommand(new SetBalancer(true));
        largeCluster.advanceCompletingMoves(120_000);

        assertThat(largeCluster.getStatus().groups()).allMatch(group -> group.shardCount() == 8);
        assertThat(largeCluster.getStatus().moves()).hasSize(8);
    }

    @Test
    void nearlyFullGroupMovesShardToGroupWithSpace() {
        cluster.shardSizeBytes = 23 * GIGABYTE;
        cluster.addGroup(2);
        setFreeSpace("b0", 20);
        setFreeSpace("c1", 50);
        cluster.executeCommand(new SetBalancer(true));
        cluster.advanceTime(10_000);
        assertThat(cluster.getStatus().moves()).isEmpty();
        cluster.advanceTime(60_000);

        assertThat(listMoves()).containsExactly(List.of(0, 0, 2));
        assertThat(cluster.getStatus().balancer().lastDecision())
                .contains("group 0 has only 18.6 GiB of free disk space");
    }

    @Test
    void dryRunListsLaterMovesAndStartsNone() {
        cluster.addGroup(2);
        assertThat(previewMoves().summary()).startsWith("measuring the load");
        runLoad(500, 500, 1);
        BalancerPlan plan = previewMoves();
        assertThat(plan.moves()).hasSize(5).allMatch(move -> move.reason().contains("times the mean sustained load"));
        assertThat(cluster.getStatus().moves()).isEmpty();

        cluster.executeCommand(new SetBalancer(true));
        runLoad(500, 500, 2);

        assertThat(listMoves())
                .containsExactlyElementsOf(plan.moves().stream()
                        .map(move -> List.of(move.shardId(), move.sourceGroupId(), move.targetGroupId()))
                        .toList());
        assertThat(previewMoves().moves()).isEmpty();
    }

    @Test
    void pinnedShardsStayAcrossCoordinatorFailover() {
        cluster.addGroup(2);
        IntStream.range(0, 15).forEach(shardId -> cluster.executeCommand(new PinShard(shardId)));
        cluster.executeCommand(new UnpinShard(4));
        cluster.store.reelectCoordinator();
        cluster.executeCommand(new SetBalancer(true));
        runLoad(500, 500, 2);

        assertThat(cluster.getStatus().moves()).extracting(MoveStatus::shardId).containsExactlyInAnyOrder(4, 15);
        assertThat(cluster.getStatus().balancer().pinnedShardIds()).hasSize(14).doesNotContain(4, 15);
        assertThat(cluster.getStatus().balancer().lastDecision()).contains("no permitted move");
    }

    @Test
    void pinBlocksDrainAndFollowsExplicitMove() {
        cluster.executeCommand(new PinShard(2));
        assertThat(cluster.executeCommand(new DrainGroup(0)))
                .isEqualTo(new Failed(
                        "groupId=0 has the pinned shards [2]; first use 'move' or 'balancer unpin' on them"));
        assertThat(cluster.getGroup(0).isDraining()).isFalse();

        cluster.executeCommand(new MoveShard(2, 1));
        assertThat(cluster.executeCommand(new DrainGroup(1))).asString().contains("pinned shards [2]");
        cluster.advanceCompletingMoves(2_000);
        assertThat(cluster.getStatus().shards().get(2).groupId()).isEqualTo(1);
        assertThat(cluster.executeCommand(new DrainGroup(0))).isInstanceOf(Pending.class);
        assertThat(cluster.executeCommand(new PinShard(14))).asString().contains("which is draining");
        assertThat(cluster.getStatus().balancer().pinnedShardIds()).containsExactly(2);
    }

    @Test
    void pinAbortsAutomaticMoveAndUnpinEndsWaitingPin() {
        cluster.addGroup(2);
        cluster.executeCommand(new SetBalancer(true));
        cluster.advanceTime(60_000);
        MovePlan plan = cluster.listMessages(StartMove.class).getFirst().plan();
        AdminRequest pin = new AdminRequest(77, new PinShard(plan.shardId()));
        assertThat(cluster.executeCommand(pin)).isInstanceOf(Pending.class);
        assertThat(cluster.listMessages(AbortMove.class))
                .extracting(AbortMove::plan)
                .containsOnly(plan);

        cluster.executeCommand(new UnpinShard(plan.shardId()));
        assertThat(cluster.executeCommand(pin)).isInstanceOf(Failed.class);
        assertThat(cluster.getStatus().balancer().pinnedShardIds()).isEmpty();

        cluster.reportPhase(plan, Phase.ABORTED);
        assertThat(cluster.executeCommand(pin.command()))
                .isEqualTo(new Done("Shard " + plan.shardId() + " is pinned in group "
                        + plan.source().groupId()));
    }

    private void runLoad(long evenShardLoad, long oddShardLoad, int durationMinutes) {
        IntStream.range(0, SHARD_COUNT)
                .forEach(shardId -> cluster.loads.put(shardId, shardId % 2 == 0 ? evenShardLoad : oddShardLoad));
        cluster.advanceCompletingMoves(MINUTES.toMillis(durationMinutes));
    }

    private void setFreeSpace(String nodeId, long freeGigabytes) {
        cluster.getNode(nodeId).capacity = new NodeCapacity(
                freeGigabytes * GIGABYTE, 250 * GIGABYTE, 12 * GIGABYTE, SpaceLevel.NORMAL, 0, 100, 1_000_000, 0, 0);
    }

    private BalancerPlan previewMoves() {
        return ((AdminResult.Plan) cluster.executeCommand(new PreviewBalancer())).plan();
    }

    /** Returns the shard, source and target of each move. */
    private List<List<Integer>> listMoves() {
        return cluster.getStatus().moves().stream()
                .map(move -> List.of(move.shardId(), move.sourceGroupId(), move.targetGroupId()))
                .toList();
    }

    private List<Integer> listShardCounts() {
        return cluster.getStatus().groups().stream()
                .map(GroupStatus::shardCount)
                .toList();
    }
}
