package io.shardgate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.AddGroup;
import io.shardgate.core.admin.AdminCommand.CheckStop;
import io.shardgate.core.admin.AdminCommand.InitCluster;
import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.Failed;
import io.shardgate.core.admin.AdminResult.GroupAdded;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.JoinRefusal;
import io.shardgate.core.topology.Membership;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MembershipTest {
    @Test
    void initBeforeTheFirstGroupGivesItAllShards() {
        FakeCluster cluster = new FakeCluster();
        assertThat(cluster.executeCommand(new InitCluster(4))).isInstanceOf(Done.class);
        cluster.addGroup(0);
        cluster.addGroup(1);
        cluster.advanceTime(1_000);

        assertThat(cluster.getStatus().isReady()).isTrue();
        assertThat(cluster.getStatus().groups())
                .extracting(GroupStatus::shardCount)
                .containsExactly(4, 0);
        assertThat(cluster.executeCommand(new AddGroup(List.of("b1", "a1", "c1"), false)))
                .isEqualTo(new GroupAdded(1));
        assertFails(cluster.executeCommand(new InitCluster(5)), "shardCount=4");
        assertFails(cluster.executeCommand(new InitCluster(0)), "shardCount=0");
    }

    @Test
    void sharedHostNeedsTheFlag() {
        FakeCluster cluster = new FakeCluster();
        List<String> nodeIds = List.of("x", "y", "z");
        nodeIds.forEach(nodeId -> cluster.startBlank(nodeId, "db1:" + (7000 + nodeIds.indexOf(nodeId))));

        assertFails(cluster.executeCommand(new AddGroup(nodeIds, false)), "share host=db1");
        assertThat(cluster.executeCommand(new AddGroup(nodeIds, true))).isEqualTo(new GroupAdded(0));
    }

    @Test
    void replacementWaitsForTwoVerifiedMembersAndRefusesTheFormerOne() {
        FakeCluster cluster = FakeCluster.createRunning(1, 4);
        cluster.killNode("c0");
        cluster.startBlank("d0", "d0:1");
        cluster.restartNode("b0").canCatchUp = false;
        ReplaceNode command = new ReplaceNode("c0", "d0", false);
        assertThat(cluster.executeCommand(command)).isInstanceOf(Pending.class);
        assertThat(cluster.getGroup(0).memberIds()).contains("c0");

        cluster.getNode("b0").canCatchUp = true;
        assertThat(cluster.executeCommand(command)).isInstanceOf(Done.class);
        FakeNode former = cluster.restartNode("c0");
        cluster.advanceTime(1_000);

        assertThat(cluster.getGroup(0).term()).isEqualTo(2);
        assertThat(cluster.getGroup(0).memberIds()).containsExactly("a0", "b0", "d0");
        assertThat(former.listMessages(JoinGrant.class)).isEmpty();
        assertThat(former.listMessages(JoinRefusal.class)).isNotEmpty();
    }

    @Test
    void changedAddressReachesThePrimaryWithoutANewTerm() {
        FakeCluster cluster = FakeCluster.createRunning(1, 4);
        cluster.killNode("c0");
        cluster.restartAt("b0", "other:2");
        cluster.advanceTime(1_000);

        assertThat(cluster.getNode("a0").membership.getMember("b0").address()).isEqualTo("other:2");
        assertThat(cluster.getGroup(0).term()).isEqualTo(1);
    }

    @Test
    void secondProcessIsRefusedUntilTheFirstStopsAndThenTakesItsPosition() {
        FakeCluster cluster = FakeCluster.createRunning(1, 4);
        FakeNode first = cluster.getNode("c0");
        FakeNode second = cluster.startBlank("c0", "other:2");
        cluster.advanceTime(5_000);
        assertThat(second.listMessages(JoinRefusal.class).getFirst().reason()).contains("already used");
        assertThat(second.hasJoined).isFalse();

        first.isStopped = true;
        cluster.advanceTime(5_000);

        Membership granted = second.listMessages(JoinGrant.class).getFirst().membership();
        assertThat(granted.getMember("c0").incarnation()).isEqualTo(second.incarnation);
        assertThat(granted.getMember("c0").diskId()).isEqualTo(first.diskId);
        assertThat(cluster.getNode("a0").membership.getMember("c0").diskId()).isEqualTo(second.diskId);
        assertThat(cluster.getGroup(0).isHealthy()).isTrue();
    }

    @Test
    void supersededProcessNeverCountsAsVerified() {
        FakeCluster cluster = FakeCluster.createRunning(1, 4);
        FakeNode superseded = cluster.killNode("c0");
        cluster.startBlank("c0", "other:2");
        cluster.advanceTime(1_000);
        cluster.killNode("c0");
        cluster.killNode("a0");
        superseded.isStopped = false;
        cluster.advanceTime(5_000);
        assertThat(cluster.getGroup(0).isServing()).isFalse();
        assertThat(superseded.isStopped).isTrue();

        cluster.restartNode("c0");
        cluster.restartNode("a0");
        cluster.advanceTime(1_000);

        assertThat(cluster.getGroup(0).isHealthy()).isTrue();
    }

    @Test
    void diskOfAnotherClusterIsRefused() {
        FakeCluster cluster = FakeCluster.createRunning(1, 4);
        FakeNode node = cluster.restartNode("c0");
        node.clusterId++;
        node.term = 50;
        cluster.advanceTime(1_000);

        assertThat(node.listMessages(JoinGrant.class)).isEmpty();
        assertThat(cluster.getGroup(0).problem()).contains("clusterId=" + node.clusterId);
        assertThat(cluster.getGroup(0).isServing()).isTrue();
    }

    @Test
    void oldMetadataIsRepairedWithoutFailover() {
        FakeCluster cluster = FakeCluster.createRunning(2, 4);
        assertRepaired(cluster, new TreeMap<>(cluster.store.contents));
    }

    @Test
    void lostMetadataIsRepairedWithoutFailover() {
        assertRepaired(FakeCluster.createRunning(2, 4), Map.of());
    }

    @Test
    void checkStopRequiresTwoRemainingMembersOrCoordinators() {
        FakeCluster cluster = FakeCluster.createRunning(1, 4);
        cluster.store.setCandidates("x", "y", "z");
        assertThat(cluster.executeCommand(new CheckStop("a0"))).isInstanceOf(Done.class);
        assertThat(cluster.executeCommand(new CheckStop("x"))).isInstanceOf(Done.class);

        cluster.killNode("c0");
        cluster.store.setCandidates("x", "y");

        assertFails(cluster.executeCommand(new CheckStop("b0")), "c0 sends no heartbeats");
        assertThat(cluster.executeCommand(new CheckStop("c0"))).isInstanceOf(Done.class);
        assertFails(cluster.executeCommand(new CheckStop("x")), "fewer than quorumSize=2 coordinators");
    }

    @Test
    void checkStopKeepsAQuorumOfFiveCoordinators() {
        FakeCluster cluster = FakeCluster.createRunning(1, 4);
        cluster.store.quorumSize = 3;
        cluster.store.reelectCoordinator();
        cluster.store.setCandidates("w", "x", "y", "z");
        assertThat(cluster.executeCommand(new CheckStop("x"))).isInstanceOf(Done.class);

        cluster.store.setCandidates("x", "y", "z");

        assertFails(cluster.executeCommand(new CheckStop("x")), "quorumSize=3");
    }

    private static void assertRepaired(FakeCluster cluster, Map<String, byte[]> oldContents) {
        cluster.executeCommand(new MoveShard(0, 1));
        cluster.advanceCompletingMoves(1_000);
        cluster.killNode("c0");
        cluster.startBlank("d0", "d0:1");
        cluster.executeCommand(new ReplaceNode("c0", "d0", false));
        ClusterStatus expected = cluster.getStatus();

        cluster.store.reelectWith(oldContents);
        assertThat(cluster.executeCommand(new InitCluster(4))).isInstanceOf(Done.class);

        assertThat(cluster.getStatus().clusterId()).isEqualTo(expected.clusterId());
        assertThat(cluster.getStatus().groups()).isEqualTo(expected.groups());
        assertThat(cluster.getStatus().shards()).isEqualTo(expected.shards());
        assertThat(cluster.addGroup(2)).isEqualTo(new GroupAdded(2));
        AdminResult.Move next = (AdminResult.Move) cluster.executeCommand(new MoveShard(1, 2));
        assertThat(next.move().moveId()).isEqualTo(2);
        assertThat(cluster.listReports(2)).isEmpty();
    }

    private static void assertFails(AdminResult result, String expectedText) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        Failed.class, failed -> assertThat(failed.reason()).contains(expectedText));
    }
}
