package io.shardgate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.metadata.GroupRecord;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.Failed;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AppointmentTest {
    private final FakeCluster cluster = FakeCluster.createRunning(1, 4);

    @AfterEach
    void assertOneAppointmentPerTerm() {
        assertThat(cluster.listMessages(Appoint.class).stream().distinct().map(Appoint::term))
                .doesNotHaveDuplicates();
    }

    @Test
    void longerLogOfTwoVerifiedMembersIsAppointed() {
        cluster.killNode("a0");
        cluster.getNode("c0").lastIndex = 9;
        cluster.advanceTime(200);

        assertServing("c0", 2);
        assertThat(cluster.getGroup(0).syncFollower()).isEqualTo("b0");
    }

    @Test
    void laterLastTermOutranksLongerLog() {
        cluster.killNode("a0");
        cluster.getNode("b0").lastIndex = 9;
        cluster.getNode("b0").lastTerm = 0;
        cluster.advanceTime(200);

        assertServing("c0", 2);
    }

    @Test
    void oneVerifiedAndOneUnverifiedMemberAllocateNoTerm() {
        cluster.killNode("a0");
        cluster.restartNode("b0");
        cluster.advanceTime(30_000);

        assertThat(cluster.listMessages(Fence.class)).allMatch(fence -> fence.term() == 1);
    }

    @Test
    void unverifiedReplyDoesNotReplaceMissingVerifiedReply() {
        cluster.getNode("c0").ignoresFences = true;
        cluster.restartNode("a0");
        cluster.advanceTime(30_000);

        assertThat(cluster.listMessages(Appoint.class)).allMatch(appoint -> appoint.term() == 1);
        assertThat(cluster.listMessages(Fence.class)).allMatch(fence -> fence.term() <= 2);
        cluster.getNode("c0").ignoresFences = false;
        cluster.advanceTime(200);
        assertThat(cluster.getGroup(0).isServing()).isTrue();
    }

    @Test
    void blankMemberDoesNotCompleteThree() {
        cluster.restartNode("a0").lastIndex = 9;
        cluster.restartNode("b0");
        cluster.wipeNode("c0");
        cluster.advanceTime(1_000);

        assertThat(cluster.getGroup(0).isServing()).isFalse();
    }

    @Test
    void blankMemberDoesNotCompleteThreeAfterAReelection() {
        cluster.restartNode("a0");
        cluster.restartNode("b0");
        cluster.wipeNode("c0");
        cluster.store.reelectInSameEpoch();
        cluster.advanceTime(1_000);

        assertThat(cluster.getGroup(0).isServing()).isFalse();
    }

    @Test
    void blankMemberCompletesThreeAfterATermOfAnEarlierRelease() {
        Map<String, byte[]> contents = cluster.store.contents;
        GroupRecord group =
                StoredMetadata.decodeEntries(contents).groups().getFirst().withBlankFollowerExclusion(false);
        contents.put(group.getKey(), StoredMetadata.encodeEntry(group, FormatLevels.MIN_SUPPORTED));

        cluster.restartNode("a0");
        cluster.restartNode("b0");
        cluster.wipeNode("c0");
        cluster.store.reelectInSameEpoch();
        cluster.advanceTime(1_000);

        assertThat(cluster.getGroup(0).isServing()).isTrue();
    }

    @Test
    void mostAdvancedOfThreeUnverifiedMembersIsAppointed() {
        cluster.restartNode("a0").lastIndex = 9;
        cluster.restartNode("b0");
        cluster.restartNode("c0");
        cluster.advanceTime(1_000);

        long term = cluster.getGroup(0).term();
        assertThat(term).isGreaterThan(1);
        assertServing("a0", term);
        assertThat(cluster.listMessages(Appoint.class).stream().filter(appoint -> appoint.term() > 1))
                .allMatch(appoint -> appoint.term() == term)
                .allMatch(appoint -> appoint.initialShardIds().isEmpty());
    }

    @Test
    void twoBlankMembersNeedForcedRecovery() {
        cluster.wipeNode("a0");
        cluster.wipeNode("b0");
        cluster.store.reelectCoordinator();
        cluster.advanceTime(30_000);
        assertThat(cluster.getGroup(0).isServing()).isFalse();

        assertThat(cluster.executeCommand(new RecoverGroup(0))).isInstanceOf(Done.class);

        Appoint appointment = cluster.getNode("c0").listMessages(Appoint.class).getFirst();
        assertThat(appointment.term()).as("the clock's term").isGreaterThan(1_800_000_000L);
        assertServing("c0", appointment.term());
        assertThat(cluster.getNode("c0")
                        .listMessages(Appoint.class)
                        .getLast()
                        .recovery()
                        .stores())
                .hasSize(4);
        assertThat(cluster.executeCommand(new RecoverGroup(0))).isInstanceOf(Failed.class);
    }

    @Test
    void nothingIsFencedOrGrantedUntilTheStoreConfirms() {
        cluster.store.isStoreBlocked = true;
        FakeNode restarted = cluster.restartNode("a0");
        cluster.advanceTime(5_000);

        assertThat(cluster.listMessages(Fence.class)).allMatch(fence -> fence.term() == 1);
        assertThat(restarted.listMessages(JoinGrant.class)).isEmpty();
    }

    @Test
    void joinGrantCarriesTheAllocatedTermAndTheNextCoordinatorSupersedesIt() {
        cluster.getNode("b0").ignoresFences = true;
        cluster.getNode("c0").ignoresFences = true;
        cluster.killNode("a0");
        cluster.advanceTime(300);
        FakeNode restarted = cluster.restartNode("a0");
        cluster.advanceTime(300);
        assertThat(restarted.listMessages(JoinGrant.class).getFirst().allocatedTerm())
                .isEqualTo(2);

        cluster.store.reelectCoordinator();
        cluster.getNode("b0").ignoresFences = false;
        cluster.getNode("c0").ignoresFences = false;
        cluster.advanceTime(1_000);

        assertThat(cluster.getGroup(0).isHealthy()).isTrue();
        assertThat(cluster.getGroup(0).term()).isEqualTo(3);
    }

    @Test
    void restartedAppointeeIsSupersededByANewTerm() {
        cluster.getNode("b0").ignoresAppointments = true;
        cluster.killNode("a0");
        cluster.getNode("b0").lastIndex = 9;
        cluster.advanceTime(300);
        cluster.restartNode("a0");
        FakeNode restarted = cluster.restartNode("b0");
        cluster.advanceTime(1_000);

        assertServing("b0", 3);
        assertThat(restarted.listMessages(Appoint.class)).allMatch(appoint -> appoint.term() == 3);
    }

    @Test
    void switchoverRunsOnceAcrossCoordinatorFailover() {
        AdminRequest request = new AdminRequest(77, new SwitchPrimary(0, ""));
        assertThat(cluster.executeCommand(request)).isInstanceOf(Done.class);
        cluster.store.reelectCoordinator();
        assertThat(cluster.executeCommand(request)).isInstanceOf(Done.class);

        assertServing("b0", 2);
    }

    @Test
    void primaryThatShutsDownHandsOverAndIsNotTheSyncFollower() {
        cluster.getNode("a0").isShuttingDown = true;
        cluster.advanceTime(200);

        assertServing("b0", 2);
        assertThat(cluster.getGroup(0).syncFollower()).isEqualTo("c0");
    }

    private void assertServing(String primaryId, long term) {
        GroupStatus group = cluster.getGroup(0);
        assertThat(group.isServing()).as(group.problem()).isTrue();
        assertThat(group.primary()).isEqualTo(primaryId);
        assertThat(group.term()).isEqualTo(term);
    }
}
