package io.shardgate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.AwaitMove;
import io.shardgate.core.admin.AdminCommand.CancelMove;
import io.shardgate.core.admin.AdminCommand.DrainGroup;
import io.shardgate.core.admin.AdminCommand.GetMove;
import io.shardgate.core.admin.AdminCommand.ListMoves;
import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.RemoveGroup;
import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.Failed;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.core.message.ControlMessage.AbortMove;
import io.shardgate.core.message.ControlMessage.ShardReport;
import io.shardgate.core.message.ControlMessage.StartMove;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.MapMessage.MapSubscribe;
import io.shardgate.core.message.MapMessage.MapUpdate;
import io.shardgate.core.message.MoveMessage.ActivationNotice;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MapChecksums;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.core.topology.ShardRoute;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MoveTrackingTest {
    private final FakeCluster cluster = FakeCluster.createRunning(3, 12);

    @Test
    void outcomeIsRelayedInBothDirectionsAcrossCoordinatorFailover() {
        MovePlan plan = startMove(0, 1);
        cluster.reportPhase(plan, Phase.SWITCHING);
        cluster.advanceTime(300);
        assertThat(cluster.listMessages(HandoffNotice.class)).isEmpty();

        cluster.reportPhase(plan, Phase.SWITCHED);
        cluster.store.reelectCoordinator();
        cluster.advanceTime(300);
        assertThat(cluster.getNode("a1").messages).contains(new HandoffNotice(plan.getIdentity(), 77, List.of()));
        assertThat(cluster.listMessages(ActivationNotice.class)).isEmpty();
        assertThat(cluster.executeCommand(new CancelMove(1))).isInstanceOf(Failed.class);

        cluster.activateMove(plan);
        cluster.advanceTime(300);
        assertThat(cluster.getNode("a0").messages).contains(new ActivationNotice(plan.getIdentity()));

        cluster.reportPhase(plan, Phase.COMPLETED);
        MoveStatus move = ((AdminResult.Move) cluster.executeCommand(new AwaitMove(1))).move();
        assertThat(move.phase()).isEqualTo(Phase.COMPLETED);
        assertThat(move.freezeNanos()).containsExactly(3_000_000L);
        assertThat(cluster.getStatus().shards().getFirst().groupId()).isEqualTo(1);
    }

    @Test
    void retriedRequestStartsNoSecondMove() {
        AdminRequest request = new AdminRequest(77, new MoveShard(0, 1));
        cluster.executeCommand(request);
        cluster.advanceCompletingMoves(1_000);
        cluster.store.reelectCoordinator();

        assertThat(((AdminResult.Move) cluster.executeCommand(request)).move().phase())
                .isEqualTo(Phase.COMPLETED);
        assertThat(cluster.getStatus().moves()).hasSize(1);
    }

    @Test
    void abortSurvivesFailoverAndEndsAMoveThatNeverBegan() {
        MovePlan plan = startMove(0, 1);
        assertThat(cluster.executeCommand(new CancelMove(1))).isInstanceOf(Pending.class);
        cluster.store.reelectCoordinator();
        cluster.getNode("a0").messages.clear();
        cluster.advanceTime(300);
        assertThat(cluster.listMessages(AbortMove.class)).isNotEmpty();
        assertThat(cluster.listMessages(StartMove.class)).isEmpty();

        cluster.setOwner(new ShardRoute(0, 1, 0), plan.moveId());
        cluster.advanceTime(300);

        assertThat(cluster.getStatus().moves().getFirst().phase()).isEqualTo(Phase.ABORTED);
    }

    @Test
    void runningMoveIsRestoredFromItsSource() {
        cluster.reportPhase(startMove(0, 1), Phase.CATCHING_UP);
        cluster.store.reelectWith(Map.of());
        cluster.advanceTime(500);

        assertThat(cluster.getStatus().moves()).extracting(MoveStatus::phase).containsExactly(Phase.CATCHING_UP);
    }

    @Test
    void moveToAnUnhealthyTargetIsHeldWithTheReason() {
        cluster.killNode("c1");

        assertThat(((Pending) cluster.executeCommand(new MoveShard(0, 1))).reason())
                .contains("c1 sends no heartbeats");
        assertThat(cluster.listMessages(StartMove.class)).isEmpty();
    }

    @Test
    void forcedRecoveryOfTheSourceAbortsItsMoves() {
        cluster.reportPhase(startMove(0, 1), Phase.CATCHING_UP);
        cluster.wipeNode("a0");
        cluster.wipeNode("b0");
        cluster.advanceTime(500);

        assertThat(cluster.executeCommand(new RecoverGroup(0))).isInstanceOf(Done.class);
        cluster.advanceTime(500);

        MoveStatus move = ((AdminResult.Move) cluster.executeCommand(new GetMove(1))).move();
        assertThat(move.phase()).isEqualTo(Phase.ABORTED);
        assertThat(move.reason()).isEqualTo("the source group was recovered");
    }

    @Test
    void targetOfAnAbortedMoveLearnsTheCurrentRouteOfTheSource() {
        MovePlan plan = startMove(0, 1);
        cluster.reportPhase(plan, Phase.ABORTED);
        cluster.executeCommand(new SwitchPrimary(0, "c0"));
        cluster.setReport(
                1,
                new ShardReport(new ShardRoute(0, 1, 0), false, true, plan.moveId(), 0, 0, 0, 0, null, 0, List.of()));
        cluster.advanceTime(300);

        GroupRoute route = cluster.getNode("a1")
                .listMessages(DataMessage.RouteReply.class)
                .getLast()
                .route();
        assertThat(route.primary().nodeId()).isEqualTo("c0");
    }

    @Test
    void historyIsBounded() {
        for (int i = 1; i <= 520; i++) {
            cluster.executeCommand(new MoveShard(0, i % 2));
            cluster.advanceCompletingMoves(500);
        }
        cluster.store.reelectCoordinator();

        List<MoveStatus> moves = ((AdminResult.Moves) cluster.executeCommand(new ListMoves())).moves();
        assertThat(moves).hasSize(512);
        assertThat(moves.getLast().moveId()).isEqualTo(520);
    }

    @Test
    void requestOfAMoveThatHasLeftTheHistoryStartsNoSecondMove() {
        AdminRequest request = new AdminRequest(-77, new MoveShard(0, 1));
        cluster.executeCommand(request);
        for (int moveId = 2; moveId <= 520; moveId++) {
            cluster.advanceCompletingMoves(500);
            cluster.executeCommand(new MoveShard(0, moveId % 2));
        }
        cluster.advanceCompletingMoves(500);

        assertThat(((AdminResult.Move) cluster.executeCommand(request)).move().moveId())
                .isEqualTo(1);
    }

    @Test
    void drainSpreadsTheShardsAndAllowsRemoval() {
        assertThat(cluster.executeCommand(new RemoveGroup(0))).isInstanceOf(Failed.class);
        assertThat(cluster.executeCommand(new DrainGroup(0))).isInstanceOf(Pending.class);
        assertThat(cluster.getStatus().moves()).hasSize(2);
        cluster.advanceCompletingMoves(5_000);

        assertThat(cluster.executeCommand(new DrainGroup(0))).isInstanceOf(Done.class);
        assertThat(cluster.executeCommand(new RemoveGroup(0))).isInstanceOf(Done.class);
        cluster.store.reelectCoordinator();
        cluster.advanceTime(1_000);
        assertThat(cluster.getStatus().groups())
                .extracting(GroupStatus::shardCount)
                .containsExactly(6, 6);
    }

    @Test
    void routerGetsOneFullMapAndThenOnlyTheChangedRoute() {
        RecordingPeer router = new RecordingPeer();
        cluster.coordinator.handleMessage(router, new MapSubscribe(0, 0, List.of()));
        cluster.executeCommand(new MoveShard(0, 1));
        cluster.advanceCompletingMoves(1_000);

        List<MapUpdate> updates = router.listMessages(MapUpdate.class);
        assertThat(updates).hasSize(2);
        assertThat(updates.getFirst().shards()).hasSize(12);
        assertThat(updates.getFirst().groups()).hasSize(3);
        assertThat(updates.getLast().baseVersion()).isEqualTo(updates.getFirst().version());
        assertThat(updates.getLast().shards()).containsExactly(new ShardRoute(0, 2, 1));
        assertThat(updates.getLast().groups()).isEmpty();
    }

    @Test
    void routerGetsOnlyTheBucketOfAMissedMoveAfterAnElection() {
        RecordingPeer router = new RecordingPeer();
        cluster.coordinator.handleMessage(router, new MapSubscribe(0, 0, List.of()));
        cluster.advanceTime(100);
        MapUpdate fullMap = router.listMessages(MapUpdate.class).getFirst();
        MapChecksums checksums = new MapChecksums();
        fullMap.shards().forEach(route -> checksums.replaceShard(null, route));
        fullMap.groups().forEach(route -> checksums.replaceGroup(route.groupId(), null, route));
        cluster.executeCommand(new MoveShard(6, 1));
        cluster.advanceCompletingMoves(1_000);
        cluster.store.reelectCoordinator();

        cluster.coordinator.handleMessage(
                router, new MapSubscribe(fullMap.streamId(), fullMap.version(), checksums.listChecksums()));
        cluster.advanceTime(100);

        MapUpdate update = router.listMessages(MapUpdate.class).getLast();
        assertThat(update.streamId()).isNotEqualTo(fullMap.streamId());
        assertThat(update.shards()).containsExactly(new ShardRoute(6, 2, 1));
        assertThat(update.groups()).isEmpty();
    }

    private MovePlan startMove(int shardId, int targetGroupId) {
        assertThat(cluster.executeCommand(new MoveShard(shardId, targetGroupId)))
                .isInstanceOf(AdminResult.Move.class);
        return cluster.listMessages(StartMove.class).getLast().plan();
    }
}
