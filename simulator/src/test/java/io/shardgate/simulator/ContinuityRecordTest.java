package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.Coordinator;
import io.shardgate.core.admin.AdminCommand.ResumeGroups;
import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.DiskObserver;
import io.shardgate.simulator.disk.DiskOperation;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.runtime.ScrubSettings;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the primary and {@link #follower} have the last write, and the commit floor is below it. */
class ContinuityRecordTest {
    private final Scenario scenario = DamageScenario.createScenario(1, 1, ScrubSettings.DEFAULT);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost staleFollower = scenario.getSyncFollower(0);
    private final StorageHost follower = scenario.getAsyncFollower(0);
    private final List<StorageHost> members = List.of(primary, staleFollower, follower);

    @BeforeEach
    void dropCommitReports() {
        scenario.cluster.dropCommitReports();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void anyTwoRestartedMembersResume(int deadMemberIndex) {
        commitWriteAndKill(follower);
        staleFollower.killProcess();
        scenario.cluster.getCoordinators().forEach(Host::killProcess);

        scenario.cluster.getCoordinators().forEach(Host::startProcess);
        members.stream()
                .filter(host -> members.indexOf(host) != deadMemberIndex)
                .forEach(Host::startProcess);

        assertWriteIsKept();
    }

    @Test
    void processesThatExitBeforeTheirJoinEndsContinueTheRecord() {
        commitWriteAndKill(follower);
        Fault grantLoss = scenario.network.dropMessages(hasType(JoinGrant.class));
        for (int startCount = 0; startCount < 3; startCount++) {
            follower.startProcess();
            scenario.runUntilSent(hasType(JoinGrant.class));
            follower.killProcess();
        }
        grantLoss.endFault();

        follower.startProcess();

        assertWriteIsKept();
    }

    @Test
    void successorRestartsAfterTheLossOfThePrimaryAndTheElectedCoordinator() {
        scenario.submitDeposit();
        List.of(primary, scenario.getElectedCoordinator()).forEach(Host::cutPower);
        StorageHost successor = scenario.awaitFailover(primary);

        successor.killProcess();
        successor.startProcess();

        assertWriteIsKept();
    }

    @Test
    void recordsOnASecondVolumeResumeAfterAPowerLoss() {
        scenario.cluster.setRecordLifetime(RecordLifetime.PERMANENT);

        rebootFollowersAfterWrite();

        assertWriteIsKept();
    }

    @Test
    void operatorResumesAfterAPowerLossThatErasesTheRecords() {
        rebootFollowersAfterWrite();
        assertGroupIsStopped();
        assertThat(scenario.fetchGroup(0).problem()).contains("group resume --group 0");

        scenario.cluster.runCommand(new ResumeGroups(List.of()), AdminResult.Done.class);

        assertWriteIsKept();
    }

    @Test
    void oldDiskStopsTheGroupThroughFurtherRestarts() {
        DiskImage oldImage = follower.getImage().createCopy();
        commitWriteAndKill(follower);
        follower.replaceImage(oldImage);

        for (int startCount = 0; startCount < 2; startCount++) {
            follower.killProcess();
            follower.startProcess();
            assertGroupIsStopped();
            assertThat(runRefusedResume())
                    .contains(follower.getNodeId() + " has started on an old disk", "group recover");
        }

        primary.startProcess();
        assertWriteIsKept();
    }

    @Test
    void lateFenceReplyOfAnOldDiskIsNotCompleteAfterItHasCaughtUp() {
        DiskImage oldImage = follower.getImage().createCopy();
        scenario.submitDeposit();
        scenario.runForMillis(500);
        follower.killProcess();
        follower.replaceImage(oldImage);
        Fault appendLoss = scenario.network.dropMessages(hasType(Append.class).and(Scenario.hasReceiver(follower)));
        follower.startProcess();
        scenario.runForMillis(1_000);
        Predicate<Envelope> isLateReply = hasType(FenceReply.class).and(Scenario.hasSender(follower));
        List<Envelope> lateReplies = scenario.recordMessages(isLateReply);
        Fault replyHold = scenario.network.holdMessages(isLateReply);
        scenario.cluster.runCommand(new SwitchPrimary(0, staleFollower.getNodeId()), AdminResult.class);
        scenario.awaitFailover(primary);
        appendLoss.endFault();
        scenario.runUntil(follower::isVerified);
        scenario.runForMillis(500);

        replyHold.endFault();
        scenario.runForMillis(500);

        Coordinator coordinator =
                (Coordinator) scenario.getElectedCoordinator().getProcess().getStateMachine();
        assertThat(lateReplies)
                .isNotEmpty()
                .noneMatch(reply -> coordinator.hasCompleteLog((FenceReply) reply.message(), follower.getStatus()));
    }

    @Test
    void oldDiskIsNotAppointedThroughItsExclusion() {
        staleFollower.killProcess();
        scenario.runForMillis(3_000);
        DiskImage oldImage = follower.getImage().createCopy();
        commitWriteAndKill(follower);
        follower.replaceImage(oldImage);

        List.of(follower, staleFollower).forEach(Host::startProcess);

        assertGroupIsStopped();
    }

    @Test
    void currentDiskResumesAfterSeveralStartsOnAnOldOne() {
        DiskImage oldImage = follower.getImage().createCopy();
        commitWriteAndKill(follower);
        DiskImage currentImage = follower.getImage();
        for (int startCount = 0; startCount < 2; startCount++) {
            follower.replaceImage(oldImage);
            follower.startProcess();
            assertGroupIsStopped();
        }

        follower.replaceImage(currentImage);
        follower.startProcess();

        assertWriteIsKept();
    }

    /** No coordinator hears that the old disk has caught up, so the stored proof still has the former continuity ID. */
    @Test
    void formerDiskIsNotCompleteAfterAnOldOneHasAcknowledgedWrites() {
        DiskImage oldImage = follower.getImage().createCopy();
        scenario.submitDeposit();
        scenario.runForMillis(100);
        DiskImage formerImage = follower.getImage();
        scenario.network.dropMessages(hasSender(follower)
                .and(envelope -> envelope.message() instanceof Heartbeat status && status.isLogVerified()));
        follower.replaceImage(oldImage);
        follower.startProcess();
        scenario.runUntil(follower::isVerified);
        commitWriteAndKill(follower);

        follower.replaceImage(formerImage);
        follower.startProcess();

        assertGroupIsStopped();
    }

    @Test
    void oldDisksAtOtherPathsStopTheGroup() {
        staleFollower.killProcess();
        scenario.runForMillis(3_000);
        Map<StorageHost, DiskImage> oldImagesByHost = Map.of(
                primary, primary.getImage().createCopy(),
                follower, follower.getImage().createCopy());
        commitWriteAndKill(follower);
        for (StorageHost holder : List.of(primary, follower)) {
            holder.moveDataDirectory();
            holder.replaceImage(oldImagesByHost.get(holder));
        }

        members.forEach(Host::startProcess);

        assertGroupIsStopped();
        assertThat(runRefusedResume()).contains("has started on an old disk");
    }

    @Test
    void currentDisksAtOtherPathsResume() {
        commitWriteAndKill(follower);
        members.forEach(StorageHost::moveDataDirectory);

        members.forEach(Host::startProcess);

        assertWriteIsKept();
    }

    @Test
    void operatorCannotResumeBelowTheMissingEntryOfAThirdMember() {
        List<DiskImage> oldImages =
                members.stream().map(host -> host.getImage().createCopy()).toList();
        commitWriteAndKill(follower);
        members.forEach(host -> host.replaceImage(oldImages.get(members.indexOf(host))));
        follower.cutPower();
        members.forEach(Host::startProcess);
        assertGroupIsStopped();

        assertThat(runRefusedResume()).contains(primary.getNodeId() + " has started on an old disk");
    }

    @Test
    void refusedResumeDoesNotApplyToALaterAppointment() {
        DiskImage oldImage = follower.getImage().createCopy();
        commitWriteAndKill(follower);
        staleFollower.killProcess();
        follower.replaceImage(oldImage);
        follower.cutPower();
        follower.startProcess();
        assertGroupIsStopped();
        assertThat(runRefusedResume()).contains("two running members");

        staleFollower.startProcess();

        assertGroupIsStopped();
    }

    @Test
    void recordThatAnUnverifiedProcessHasBegunProvesNothing() {
        DiskImage oldImage = follower.getImage().createCopy();
        commitWriteAndKill(follower);
        follower.replaceImage(oldImage);
        follower.cutPower();
        follower.startProcess();
        assertGroupIsStopped();

        follower.killProcess();
        follower.startProcess();

        assertGroupIsStopped();
    }

    @Test
    void diskWithoutItsLastTermDoesNotContinueTheRecord() {
        long continuityId = follower.getStatus().continuityId();
        long term = follower.getStatus().term();
        scenario.network.dropMessages(hasType(Appoint.class));
        primary.killProcess();
        DiskImage oldImage = follower.getImage().createCopy();
        scenario.runUntilSent(hasType(FenceReply.class).and(hasSender(follower)));

        follower.replaceImage(oldImage);
        follower.startProcess();

        assertThat(follower.getStatus().term()).isEqualTo(term);
        assertThat(follower.getStatus().missingLogEnd()).isNull();
        assertThat(follower.getStatus().continuityId()).isNotEqualTo(continuityId);
    }

    /** A process of an earlier release leaves the record outdated in the same way as the clone. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordOfASupersededProcessProvesNothing(boolean isMetadataRolledBack) {
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        Fault partition = scenario.network.dropMessages(hasSender(staleFollower).or(hasReceiver(staleFollower)));
        follower.killProcess();
        StorageHost clone =
                scenario.startDuplicate(follower, follower.getImage().createCopy(), false);
        scenario.network.dropMessages(hasSender(clone)
                .and(envelope -> envelope.message() instanceof Heartbeat status && status.isLogVerified()));
        scenario.runUntil(clone::isVerified);
        commitWriteAndKill(clone);
        if (isMetadataRolledBack) {
            scenario.cluster.getCoordinators().forEach(Host::killProcess);
            scenario.cluster.getMetadata().restoreContents(oldMetadata);
            scenario.cluster.getCoordinators().forEach(Host::startProcess);
        }

        follower.startProcess();
        partition.endFault();

        assertGroupIsStopped();
        assertThat(follower.getStatus().isServing()).isFalse();

        // A third running member confirms the group, so that the follower joins.
        primary.replaceImage(new DiskImage());
        primary.startProcess();
        assertGroupIsStopped();
    }

    /** The former primary has an uncommitted entry. After 100 deposits it needs a snapshot. */
    @ParameterizedTest
    @CsvSource({"APPEND_LOG,1,1", "TRUNCATE_LOG,3,1", "RESET_LOG,1,100"})
    void crashInsideAChangeOfTheLogIsNotTakenForAnOldDisk(DiskOperation operation, int failurePoint, int depositCount) {
        Fault appendLoss = scenario.network.dropMessages(hasType(Append.class));
        long lastIndex = primary.getImage().getLastLogIndex();
        scenario.probeWrite(primary, 1, primary.getStatus().term());
        scenario.runUntil(() -> primary.getStatus().durableIndex() > lastIndex);
        long continuityId = primary.getStatus().continuityId();
        primary.killProcess();
        appendLoss.endFault();
        new DamageScenario(scenario).submitDeposits(depositCount);

        crashAndRestart(primary, operation, failurePoint);

        assertThat(primary.getStatus().missingLogEnd()).isNull();
        assertThat(primary.getStatus().continuityId() == continuityId).isEqualTo(operation != DiskOperation.RESET_LOG);
        scenario.checkRecovery();
    }

    @Test
    void crashInsideTheInstallationOfASnapshotEndsTheRecord() {
        long continuityId = follower.getStatus().continuityId();
        follower.killProcess();
        new DamageScenario(scenario).submitDeposits(100);

        crashAndRestart(follower, DiskOperation.RESET_LOG, 1);

        assertThat(follower.getStatus().continuityId()).isNotEqualTo(continuityId);
    }

    private void crashAndRestart(StorageHost member, DiskOperation operation, int failurePoint) {
        scenario.cluster.addDiskObserver(new DiskObserver() {
            private int pointCount;

            @Override
            public void handleWrite(Host host, DiskOperation current) {
                if (host.equals(member) && current == operation && ++pointCount == failurePoint) {
                    member.killProcess();
                }
            }
        });
        member.startProcess();
        scenario.runUntil(() -> !member.isRunning());
        member.startProcess();
    }

    private void commitWriteAndKill(StorageHost holder) {
        List<Fault> faults = List.of(
                scenario.network.dropMessages(hasType(Append.class).and(hasReceiver(staleFollower))),
                scenario.cutFromCoordinators(primary),
                scenario.cutFromCoordinators(holder));
        scenario.submitDeposit();
        List.of(primary, holder).forEach(Host::killProcess);
        faults.forEach(Fault::endFault);
    }

    private void rebootFollowersAfterWrite() {
        commitWriteAndKill(follower);
        scenario.cluster.getHosts().forEach(Host::cutPower);
        scenario.cluster.getHosts().stream()
                .filter(host -> !host.equals(primary))
                .forEach(Host::startProcess);
    }

    private String runRefusedResume() {
        return scenario.cluster
                .runCommand(new ResumeGroups(List.of(0)), AdminResult.Failed.class)
                .toString();
    }

    private void assertWriteIsKept() {
        scenario.submitDeposit();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
        scenario.checkRecovery();
    }

    private void assertGroupIsStopped() {
        scenario.runForMillis(15_000);
        assertThat(scenario.cluster.findPrimary(0)).isNull();
    }
}
