package io.shardgate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.metadata.GroupRecord;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** What appointments need from a group's stored record, and what they do with one that was migrated or is old. */
class StoredGroupTest {
    private final FakeCluster cluster = FakeCluster.createRunning(1, 4);

    @Test
    void appointmentWaitsUntilItsTermIsStoredAsAppointed() {
        List<FakeNode> followers = List.of(cluster.getNode("b0"), cluster.getNode("c0"));
        followers.forEach(node -> node.ignoresFences = true);
        cluster.killNode("a0");
        cluster.advanceTime(300);
        cluster.store.isStoreBlocked = true;
        followers.forEach(node -> node.ignoresFences = false);
        cluster.advanceTime(1_000);

        assertThat(followers).allMatch(node -> node.term == 2);
        assertThat(cluster.listMessages(Appoint.class)).allMatch(appoint -> appoint.term() == 1);
    }

    @Test
    void appointedTermIsNotRepairedFromTheMembers() {
        Map<String, byte[]> oldContents = new TreeMap<>(cluster.store.contents);
        cluster.executeCommand(new SwitchPrimary(0, "b0"));
        cluster.killNode("c0");
        cluster.getNode("b0").excludedPosition = 2;
        cluster.store.reelectWith(oldContents);
        cluster.advanceTime(1_000);
        cluster.restartNode("b0");
        cluster.advanceTime(5_000);

        assertThat(cluster.listMessages(Fence.class)).allMatch(fence -> fence.term() <= 2);
    }

    @Test
    void migratedGroupWithABlankMemberWaitsForTheOriginalDisk() {
        migrateCluster();
        FakeNode original = cluster.getNode("b0");
        cluster.wipeNode("b0");
        cluster.advanceTime(5_000);
        assertThat(cluster.getGroup(0).isServing()).isFalse();

        cluster.wipeNode("b0").copyDiskFrom(original);
        cluster.advanceTime(1_000);
        assertThat(cluster.getGroup(0).isHealthy()).isTrue();
    }

    @Test
    void migratedGroupServesOnceItsThirdMemberStarts() {
        migrateCluster();
        cluster.killNode("c0");
        cluster.advanceTime(5_000);
        assertThat(cluster.getGroup(0).isServing()).isFalse();

        cluster.restartNode("c0");
        cluster.advanceTime(1_000);
        assertThat(cluster.getGroup(0).isHealthy()).isTrue();
    }

    @Test
    void migratedGroupIsRebuiltByEmptyCoordinators() {
        migrateCluster();
        cluster.store.reelectWith(Map.of());
        cluster.advanceTime(2_000);

        assertThat(cluster.getGroup(0).isHealthy()).isTrue();
        assertThat(cluster.getStatus().isReady()).isTrue();
    }

    /** Restarts every process on data without the fields that format 1 lacks. */
    private void migrateCluster() {
        Map<String, byte[]> contents = new TreeMap<>(cluster.store.contents);
        GroupRecord group = StoredMetadata.decodeEntries(contents).groups().getFirst();
        Membership membership = new Membership(
                1,
                group.membership().members().stream().map(Member::toRouteMember).toList(),
                0);
        GroupRoute route = group.route();
        GroupRecord migrated = group.withMembership(membership)
                .withAppointedTerm(0, 0, null)
                .withRoute(new GroupRoute(
                        0, route.term(), 0, route.primary(), route.syncFollower(), route.asyncFollower(), 0));
        contents.put(group.getKey(), StoredMetadata.encodeEntry(migrated, FormatLevels.MIN_SUPPORTED));
        membership.members().forEach(member -> cluster.restartNode(member.nodeId()).membership = membership);
        cluster.store.reelectWith(contents);
    }
}
