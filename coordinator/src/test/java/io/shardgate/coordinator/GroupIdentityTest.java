package io.shardgate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.AddGroup;
import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.AdminCommand.RemoveGroup;
import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.GroupAdded;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.message.ControlMessage.JoinRefusal;
import io.shardgate.core.topology.ShardRoute;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Groups that return after the coordinators have lost their metadata. */
class GroupIdentityTest {
    private static final List<String> GROUP_1_NODE_IDS = List.of("a1", "b1", "c1");

    @Test
    void groupThatIsAddedWhileAnotherIsStoppedDoesNotTakeItsNumber() {
        FakeCluster cluster = FakeCluster.createRunning(2, 4);
        GROUP_1_NODE_IDS.forEach(cluster::killNode);
        eraseMetadata(cluster);
        assertThat(cluster.addGroup(2)).isEqualTo(new GroupAdded(1_001));
        GROUP_1_NODE_IDS.forEach(cluster::restartNode);
        cluster.advanceTime(2_000);

        assertThat(cluster.getStatus().isReady()).isTrue();
        assertThat(cluster.getStatus().groups()).hasSize(3).allMatch(GroupStatus::isHealthy);
        assertThat(cluster.listMessages(JoinRefusal.class))
                .noneMatch(refusal -> refusal.reason().contains("empty"));
    }

    @Test
    void onlyCopiesOfShardsAreKeptWhenALiveGroupHasTheirNumber() {
        FakeCluster cluster = FakeCluster.createRunning(2, 4);
        GROUP_1_NODE_IDS.forEach(cluster::killNode);
        eraseMetadata(cluster);
        int groupId = ((GroupAdded) cluster.addGroup(2)).groupId();
        Stream.of("a2", "b2", "c2").forEach(nodeId -> cluster.getNode(nodeId).holdsShards = false);
        cluster.setOwner(new ShardRoute(1, 1, groupId), 0);
        GROUP_1_NODE_IDS.forEach(nodeId -> cluster.restartNode(nodeId).groupId = groupId);
        cluster.advanceTime(2_000);

        assertHealthy(cluster.getGroup(1), "a2", "b2", "c2");
        assertThat(findProblem(cluster, "a1"))
                .contains("keep the directory", "[1]")
                .doesNotContain("empty");
        assertThat(cluster.executeCommand(new AddGroup(GROUP_1_NODE_IDS, false)).toString())
                .contains("keep the directory")
                .doesNotContain("empty");
    }

    @Test
    void retiredNodeDoesNotExpelTheGroupThatHasItsNumber() {
        FakeCluster cluster = createWithForgottenGroup();
        assertThat(cluster.addGroup(2)).isEqualTo(new GroupAdded(1));
        moveShardToGroup1(cluster);
        FakeNode retired = cluster.restartNode("a1");
        retired.holdsShards = false;
        retired.term = 50;
        cluster.advanceTime(2_000);

        assertHealthy(cluster.getGroup(1), "a2", "b2", "c2");
        assertThat(cluster.getGroup(1).term()).isEqualTo(1);
        assertThat(findProblem(cluster, "a1")).contains("another group has that number", "empty the directory");
    }

    @Test
    void retiredGroupThatReportsFirstGivesWayToTheGroupWithTheShards() {
        FakeCluster cluster = createWithForgottenGroup();
        cluster.addGroup(2);
        moveShardToGroup1(cluster);
        Stream.of("a2", "b2", "c2").forEach(cluster::killNode);
        GROUP_1_NODE_IDS.forEach(nodeId -> cluster.restartNode(nodeId).holdsShards = false);
        eraseMetadata(cluster);
        Stream.of("a2", "b2", "c2").forEach(cluster::restartNode);
        cluster.advanceTime(2_000);

        assertHealthy(cluster.getGroup(1), "a2", "b2", "c2");
        assertThat(cluster.getStatus().isReady()).isTrue();
    }

    @Test
    void retiredNodeDoesNotExpelAFormerPeerFromItsNewGroup() {
        FakeCluster cluster = createWithForgottenGroup();
        cluster.wipeNode("b1");
        assertThat(cluster.executeCommand(new ReplaceNode("c0", "b1", false))).isInstanceOf(Done.class);
        cluster.restartNode("a1");
        cluster.advanceTime(2_000);

        assertThat(cluster.getStatus().groups()).hasSize(1);
        assertHealthy(cluster.getGroup(0), "a0", "b0", "b1");
    }

    /** Returns a cluster whose group 1 was removed and stopped before the metadata was lost. */
    private static FakeCluster createWithForgottenGroup() {
        FakeCluster cluster = FakeCluster.createRunning(1, 4);
        cluster.addGroup(1);
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            cluster.restartNode("c1");
            cluster.advanceTime(1_000);
        }
        assertThat(cluster.executeCommand(new RemoveGroup(1))).isInstanceOf(Done.class);
        GROUP_1_NODE_IDS.forEach(cluster::killNode);
        eraseMetadata(cluster);
        return cluster;
    }

    private static void moveShardToGroup1(FakeCluster cluster) {
        cluster.advanceTime(1_000);
        cluster.executeCommand(new MoveShard(0, 1));
        cluster.advanceCompletingMoves(1_000);
        assertThat(cluster.getGroup(1).shardCount()).isEqualTo(1);
    }

    private static void eraseMetadata(FakeCluster cluster) {
        cluster.store.reelectWith(Map.of());
        cluster.advanceTime(2_000);
    }

    private static String findProblem(FakeCluster cluster, String nodeId) {
        return cluster.getStatus().nodes().stream()
                .filter(node -> node.nodeId().equals(nodeId))
                .findFirst()
                .orElseThrow()
                .problem();
    }

    private static void assertHealthy(GroupStatus group, String... expectedMemberIds) {
        assertThat(group.isHealthy()).as(group.problem()).isTrue();
        assertThat(group.memberIds()).containsExactly(expectedMemberIds);
    }
}
