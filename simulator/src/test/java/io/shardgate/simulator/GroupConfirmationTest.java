package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.ResumeGroups;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.topology.Membership;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A metadata epoch begins while a group lacks a member, and no router knows the last term. */
class GroupConfirmationTest {
    private final Scenario scenario = new Scenario(1, 1);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost syncFollower = scenario.getSyncFollower(0);
    private final StorageHost asyncFollower = scenario.getAsyncFollower(0);

    @Test
    void deposedPrimaryGainsNoFollowerOnAnOldDisk() {
        Map<String, byte[]> oldMetadata = copyMetadata();
        DiskImage oldImage = asyncFollower.getImage().createCopy();
        Fault partition = isolateHost(primary);
        scenario.submitDeposit();

        stopCoordinatorsAndRouters();
        syncFollower.killProcess();
        restartWithoutRecord(asyncFollower, oldImage);
        startCoordinators(oldMetadata);
        partition.endFault();
        scenario.cluster.getRouters().forEach(Host::startProcess);
        scenario.runForMillis(15_000);

        scenario.assertNotCounted(primary, asyncFollower);
        assertWriteIsKept();
    }

    /** The original disk continues its record, although a clone has served in its position. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void originalOfACloneDoesNotConfirmTheGroup(boolean isOtherMemberRestarted) {
        excludeAsyncFollower();
        Map<String, byte[]> oldMetadata = copyMetadata();
        Fault partition = isolateHost(syncFollower);
        StorageHost clone =
                scenario.startDuplicate(asyncFollower, asyncFollower.getImage().createCopy(), false);
        scenario.submitDeposit();

        stopCoordinatorsAndRouters();
        List.of(primary, clone).forEach(Host::killProcess);
        if (isOtherMemberRestarted) {
            syncFollower.killProcess();
        }
        List.of(syncFollower, asyncFollower).forEach(Host::startProcess);
        startCoordinators(oldMetadata);
        partition.endFault();

        assertGroupIsStopped();
        assertWriteIsKept();
    }

    @Test
    void supersededProcessThatStillRunsDoesNotConfirmTheGroup() {
        Map<String, byte[]> oldMetadata = copyMetadata();
        List<Fault> partitions = List.of(isolateHost(syncFollower), isolateHost(asyncFollower));
        StorageHost clone =
                scenario.startDuplicate(asyncFollower, asyncFollower.getImage().createCopy(), false);
        scenario.submitDeposit();

        stopCoordinatorsAndRouters();
        List.of(primary, clone).forEach(Host::killProcess);
        startCoordinators(oldMetadata);
        partitions.forEach(Fault::endFault);

        assertGroupIsStopped();
        clone.startProcess();
        assertWriteIsKept(List.of(primary, syncFollower, clone));
    }

    /** The superseded primary either still excludes the other member, or has appended a readmission that cannot commit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void supersededPrimaryDoesNotConfirmTheGroupWithItsExcludedFollower(boolean isReadmissionAppended) {
        Fault followerPartition = isolateHost(asyncFollower);
        waitForExclusion();
        Map<String, byte[]> oldMetadata = copyMetadata();
        Fault pairPartition = isolateHosts(primary, asyncFollower);
        Fault linkFault = scenario.network.dropMessages(hasSender(asyncFollower).and(hasReceiver(primary)));
        followerPartition.endFault();
        StorageHost clone = scenario.startDuplicate(primary, primary.getImage().createCopy(), false);
        scenario.submitDeposit();

        stopCoordinatorsAndRouters();
        List.of(syncFollower, clone).forEach(Host::killProcess);
        if (isReadmissionAppended) {
            linkFault.endFault();
            scenario.runUntil(() -> primary.getStatus().excludedPosition() == Membership.NO_POSITION);
        }
        startCoordinators(oldMetadata);
        pairPartition.endFault();
        scenario.runForMillis(10_000);
        linkFault.endFault();

        assertOperatorIsRequired(syncFollower);
        clone.startProcess();
        assertWriteIsKept(List.of(clone, syncFollower, asyncFollower));
    }

    @Test
    void deposedPrimaryDoesNotConfirmTheGroupWithASupersededFollowerOfTheNextTerm() {
        Map<String, byte[]> oldMetadata = copyMetadata();
        Fault primaryPartition = isolateHost(primary);
        scenario.runUntil(() -> syncFollower.getStatus().isServing());
        Fault followerPartition = isolateHost(asyncFollower);
        StorageHost clone =
                scenario.startDuplicate(asyncFollower, asyncFollower.getImage().createCopy(), false);
        scenario.submitDeposit();

        stopCoordinatorsAndRouters();
        List.of(syncFollower, clone).forEach(Host::killProcess);
        startCoordinators(oldMetadata);
        List.of(primaryPartition, followerPartition).forEach(Fault::endFault);

        assertOperatorIsRequired(syncFollower);
        clone.startProcess();
        assertWriteIsKept(List.of(primary, syncFollower, clone));
    }

    /** The followers' reports equal those of {@link #supersededProcessThatStillRunsDoesNotConfirmTheGroup}. */
    @Test
    void operatorResumesAGroupThatLosesItsPrimaryAsAnEpochBegins() {
        scenario.submitDeposit();
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        primary.killProcess();
        startCoordinators(copyMetadata());
        assertOperatorIsRequired(primary);

        scenario.cluster.runCommand(new ResumeGroups(List.of()), AdminResult.Done.class);

        scenario.submitDeposit();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
        scenario.checkRecovery();
    }

    /** The old disk joins in one epoch, and confirms the next one, whose metadata has allocated the last term without appointing it. */
    @Test
    void grantedTermOfAnUnverifiedLogVoidsTheStoredAppointment() {
        DiskImage oldImage = asyncFollower.getImage().createCopy();
        excludeAsyncFollower();
        Fault partition = isolateHost(syncFollower);
        Map<String, byte[]> oldMetadata = commitWriteInNextTerm();
        primary.killProcess();
        restartWithoutRecord(asyncFollower, oldImage);
        scenario.runUntil(() -> asyncFollower.getStatus().hasJoined());

        stopCoordinatorsAndRouters();
        startCoordinators(oldMetadata);
        partition.endFault();

        assertGroupIsStopped();
        assertWriteIsKept();
    }

    @Test
    void logOfAMemberThatFailsAfterItsReportVoidsTheStoredAppointment() {
        DiskImage oldImage = asyncFollower.getImage().createCopy();
        excludeAsyncFollower();
        Fault partition = isolateHost(syncFollower);
        Map<String, byte[]> oldMetadata = commitWriteInNextTerm();

        stopCoordinatorsAndRouters();
        restartWithoutRecord(primary, primary.getImage());
        restartWithoutRecord(asyncFollower, oldImage);
        Fault fenceLoss = scenario.network.dropMessages(hasType(Fence.class));
        startCoordinators(oldMetadata);
        partition.endFault();
        scenario.runUntil(() -> asyncFollower.getStatus().hasJoined());
        primary.killProcess();
        fenceLoss.endFault();

        assertGroupIsStopped();
        assertWriteIsKept();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void operatorResumesAGroupThatCannotConfirmItself(boolean isPrimaryRestarted) {
        excludeAsyncFollower();
        scenario.submitDeposit();
        scenario.cluster.getCoordinators().forEach(Host::cutPower);
        restartWithoutRecord(syncFollower, syncFollower.getImage());
        if (isPrimaryRestarted) {
            restartWithoutRecord(primary, primary.getImage());
        }
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
        scenario.runForMillis(15_000);
        assertThat(scenario.fetchGroup(0).problem())
                .contains("start " + asyncFollower.getNodeId(), "group resume --group 0");

        scenario.cluster.runCommand(new ResumeGroups(List.of()), AdminResult.Done.class);

        scenario.submitDeposit();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
        scenario.checkRecovery();
    }

    @Test
    void membersRestartWithoutAnOperatorOnceTheyHaveConfirmedTheEpoch() {
        excludeAsyncFollower();
        scenario.submitDeposit();
        scenario.cluster.getCoordinators().forEach(Host::cutPower);
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
        scenario.runForMillis(15_000);

        List.of(primary, syncFollower).forEach(host -> restartWithoutRecord(host, host.getImage()));

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    /** Returns the metadata from between the allocation of that term and its appointment. */
    private Map<String, byte[]> commitWriteInNextTerm() {
        asyncFollower.startProcess();
        scenario.runUntilSent(hasType(Fence.class));
        Map<String, byte[]> metadata = copyMetadata();
        scenario.submitDeposit();
        return metadata;
    }

    private void excludeAsyncFollower() {
        asyncFollower.killProcess();
        waitForExclusion();
    }

    private void waitForExclusion() {
        scenario.runUntil(() -> syncFollower.getStatus().excludedPosition() != Membership.NO_POSITION);
        scenario.runForMillis(200);
    }

    private Fault isolateHost(Host host) {
        return scenario.network.dropMessages(hasSender(host).or(hasReceiver(host)));
    }

    /** The two hosts still reach each other. */
    private Fault isolateHosts(Host first, Host second) {
        var isSentByPair = hasSender(first).or(hasSender(second));
        var isSentToPair = hasReceiver(first).or(hasReceiver(second));
        return scenario.network.dropMessages(
                isSentByPair.or(isSentToPair).and(isSentByPair.and(isSentToPair).negate()));
    }

    private static void restartWithoutRecord(StorageHost host, DiskImage image) {
        host.replaceImage(image);
        host.eraseContinuityRecords();
        host.startProcess();
    }

    private Map<String, byte[]> copyMetadata() {
        return scenario.cluster.getMetadata().copyContents();
    }

    private void stopCoordinatorsAndRouters() {
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        scenario.cluster.getRouters().forEach(Host::killProcess);
    }

    private void startCoordinators(Map<String, byte[]> metadata) {
        scenario.cluster.getMetadata().restoreContents(metadata);
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
    }

    private void assertGroupIsStopped() {
        scenario.runForMillis(20_000);
        assertThat(scenario.cluster.findPrimary(0)).isNull();
    }

    private void assertOperatorIsRequired(StorageHost missingMember) {
        scenario.runForMillis(20_000);
        assertThat(scenario.fetchGroup(0).problem())
                .contains("start " + missingMember.getNodeId(), "group resume --group 0");
    }

    private void assertWriteIsKept() {
        assertWriteIsKept(List.of(primary, syncFollower, asyncFollower));
    }

    private void assertWriteIsKept(List<StorageHost> members) {
        List.of(primary, syncFollower).forEach(Host::startProcess);
        scenario.runUntil(() -> members.stream().allMatch(StorageHost::isVerified));
        scenario.cluster.getRouters().forEach(Host::startProcess);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }
}
