package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.admin.AdminCommand.ResumeGroups;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.JoinOffer;
import io.shardgate.core.message.ControlMessage.MembershipUpdate;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.FollowRequest;
import io.shardgate.core.topology.Membership;
import io.shardgate.simulator.cluster.CoordinatorHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two members with current disks run beside a quorum of coordinators, so their group must serve without an operator wherever that is safe. */
class UnattendedResumeTest {
    private static final String SERVING_DESCRIPTION = "the group serves without an operator";

    private final Scenario scenario = new Scenario(1, 1);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost follower = scenario.getSyncFollower(0);
    private final StorageHost otherFollower = scenario.getAsyncFollower(0);
    private final DiskImage oldFollowerImage = follower.getImage().createCopy();

    @BeforeEach
    void submitDeposit() {
        scenario.submitDeposit();
        scenario.runForMillis(2_000);
    }

    @Test
    void permanentRecordsCoverAPowerLossAfterWhichOneHostIsEmpty() {
        scenario.cluster.getCoordinators().getFirst().cutPower();
        scenario.cluster.setRecordLifetime(RecordLifetime.PERMANENT);
        scenario.cluster.getHosts().forEach(Host::cutPower);
        primary.eraseContinuityRecords();
        primary.replaceImage(new DiskImage());

        startBeforeElection(scenario.cluster.getHosts());

        assertGroupServes();
    }

    @Test
    void memberReturnsOnItsCurrentDiskAfterAStartOnAnOldOne() {
        List.of(primary, follower).forEach(Host::killProcess);
        DiskImage currentImage = follower.getImage();
        follower.replaceImage(oldFollowerImage);
        follower.startProcess();
        scenario.runForMillis(5_000);
        assertThat(scenario.cluster.findPrimary(0)).isNull();

        follower.replaceImage(currentImage);
        follower.startProcess();

        assertGroupServes();
    }

    @ParameterizedTest
    @EnumSource(names = {"BOOT", "PERMANENT"})
    void primaryIsLostWhileTwoCoordinatorsReboot(RecordLifetime lifetime) {
        scenario.cluster.setRecordLifetime(lifetime);
        List<CoordinatorHost> rebooted = scenario.cluster.getCoordinators().subList(0, 2);
        rebooted.forEach(Host::cutPower);
        primary.cutPower();

        startBeforeElection(rebooted);

        resumeIfRecordsAreLost(lifetime);
        assertGroupServes();
    }

    @ParameterizedTest
    @EnumSource(names = {"BOOT", "PERMANENT"})
    void primaryIsLostWithTheElectedCoordinatorWhileAnotherReboots(RecordLifetime lifetime) {
        scenario.cluster.setRecordLifetime(lifetime);
        Host elected = scenario.getElectedCoordinator();
        Host rebooted = scenario.getStandbyCoordinator();
        List.of(elected, rebooted, primary).forEach(Host::cutPower);

        startBeforeElection(List.of(rebooted));

        resumeIfRecordsAreLost(lifetime);
        assertGroupServes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void powerLossPrecedesTheFirstJoinOfAnEmptyDisk(boolean isSpare) {
        Fault joinDelay = scenario.network.dropMessages(Scenario.hasType(isSpare ? JoinOffer.class : JoinGrant.class));
        otherFollower.replaceImage(new DiskImage());
        if (isSpare) {
            StorageHost spare = scenario.cluster.addStorageHost(0);
            spare.startProcess();
            scenario.runForMillis(1_000);
            scenario.cluster
                    .getAdmin()
                    .sendCommand(new ReplaceNode(otherFollower.getNodeId(), spare.getNodeId(), false), SECOND, _ -> {});
        } else {
            otherFollower.startProcess();
        }
        scenario.runForMillis(3_000);
        List<Host> hosts =
                scenario.cluster.getHosts().stream().filter(Host::isRunning).toList();

        hosts.forEach(Host::cutPower);
        joinDelay.endFault();
        startBeforeElection(hosts);

        assertGroupServes();
    }

    /** That process may join only after the other two, which need its report. */
    @Test
    void rebuildingDiskReturnsFromAPowerLossAtANewAddress() {
        Fault rebuildDelay = scenario.network.dropMessages(Scenario.hasType(FollowRequest.class));
        otherFollower.replaceImage(new DiskImage());
        otherFollower.startProcess();
        scenario.runForMillis(3_000);

        scenario.cluster.getHosts().forEach(Host::cutPower);
        otherFollower.changeAddress(scenario.network.allocateAddress());
        rebuildDelay.endFault();
        startBeforeElection(scenario.cluster.getHosts());

        assertGroupServes();
    }

    @Test
    void operatorResumesAGroupWhoseReadmissionCannotCommit() {
        beginEpochDuringReadmission();
        assertThat(scenario.fetchGroup(0).problem()).contains("group resume --group 0");

        scenario.cluster.runCommand(new ResumeGroups(List.of()), AdminResult.Done.class);

        assertGroupServes();
    }

    /** The reports are those of a superseded primary and follower beside a lost disk that has had a later term. */
    private void beginEpochDuringReadmission() {
        otherFollower.killProcess();
        scenario.runForMillis(5_000);
        Fault ackLoss =
                scenario.network.dropMessages(Scenario.hasType(Ack.class).and(Scenario.hasSender(follower)));
        otherFollower.startProcess();
        scenario.runUntil(() -> primary.getStatus().excludedPosition() == Membership.NO_POSITION);
        scenario.cluster.getCoordinators().forEach(Host::cutPower);
        follower.replaceImage(new DiskImage());
        ackLoss.endFault();
        startBeforeElection(scenario.cluster.getHosts());
        scenario.runForMillis(30_000);
    }

    /** Only the member that the metadata does not list has the write. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forcedRecoveryKeepsTheWritesOfDisksThatOldMetadataLacks(boolean isReplacedDiskLost) {
        restoreMetadataThatLacksBothRemainingDisks();
        assertThat(scenario.fetchGroup(0).problem()).contains("group recover").doesNotContain("group resume");
        if (isReplacedDiskLost) {
            primary.replaceImage(new DiskImage());
            primary.startProcess();
            scenario.runForMillis(10_000);
        }

        scenario.cluster.runCommand(new RecoverGroup(0), AdminResult.Done.class);

        assertGroupServes();
        assertThat(scenario.runCommand("GET", "key")).hasToString("value");
    }

    @Test
    @ExpectedFailure("the result of group resume")
    void operatorResumesAGroupWhoseDisksOldMetadataLacks() {
        restoreMetadataThatLacksBothRemainingDisks();

        AdminResult result = scenario.awaitResult(callback ->
                scenario.cluster.getAdmin().sendCommand(new ResumeGroups(List.of(0)), 30 * SECOND, callback));

        assertThat(result).as("the result of group resume").isInstanceOf(AdminResult.Done.class);
        assertGroupServes();
        assertThat(scenario.runCommand("GET", "key")).hasToString("value");
    }

    @Test
    @ExpectedFailure(SERVING_DESCRIPTION)
    void rebuiltDiskThatOnlyItsOwnListNamesConfirmsTheGroup() {
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        Fault rebuildDelay = scenario.network.dropMessages(Scenario.hasType(FollowRequest.class));
        otherFollower.replaceImage(new DiskImage());
        otherFollower.startProcess();
        scenario.runForMillis(3_000);
        rebuildDelay.endFault();
        Fault listLoss = scenario.network.dropMessages(Scenario.hasType(MembershipUpdate.class)
                .and(Scenario.hasReceiver(otherFollower).negate()));
        scenario.runUntil(() -> !otherFollower.getStatus().isBlank());

        scenario.cluster.getHosts().forEach(Host::cutPower);
        scenario.cluster.getMetadata().restoreContents(oldMetadata);
        listLoss.endFault();
        startBeforeElection(scenario.cluster.getHosts());

        assertGroupServes();
    }

    /** Two restarted members beside a lost disk confirm no epoch, and the metadata lists neither of their disks. */
    private void restoreMetadataThatLacksBothRemainingDisks() {
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        primary.cutPower();
        StorageHost spare = scenario.cluster.addStorageHost(0);
        spare.startProcess();
        scenario.runForMillis(1_000);
        scenario.cluster.runCommand(
                new ReplaceNode(primary.getNodeId(), spare.getNodeId(), false), AdminResult.Done.class);
        follower.replaceImage(new DiskImage());
        follower.startProcess();
        scenario.runForMillis(5_000);
        Fault lag = scenario.network.dropMessages(Scenario.hasType(Append.class).and(Scenario.hasReceiver(follower)));
        assertThat(scenario.runCommand("SET", "key", "value")).hasToString("OK");
        scenario.cluster.getHosts().forEach(Host::cutPower);
        lag.endFault();
        otherFollower.replaceImage(new DiskImage());
        scenario.cluster.getMetadata().restoreContents(oldMetadata);
        startBeforeElection(scenario.cluster.getHosts());
        scenario.runForMillis(10_000);
    }

    @ParameterizedTest
    @EnumSource(names = {"BOOT", "PERMANENT"})
    void powerLossBesideAnExcludedMember(RecordLifetime lifetime) {
        scenario.cluster.setRecordLifetime(lifetime);
        otherFollower.killProcess();
        scenario.runForMillis(5_000);
        assertThat(primary.getStatus().excludedPosition()).isNotNegative();
        List<Host> rebooted = scenario.cluster.getHosts().stream()
                .filter(host -> !host.equals(otherFollower))
                .toList();
        rebooted.forEach(Host::cutPower);

        startBeforeElection(rebooted);

        resumeIfRecordsAreLost(lifetime);
        assertGroupServes();
    }

    @Test
    void powerLossInARebuildLeavesTheLastBatchOnlyOnTheBlankDisk() {
        Fault listingDelay =
                scenario.network.dropMessages(envelope -> envelope.sender().equals(otherFollower)
                        && envelope.message() instanceof Heartbeat status
                        && status.isVerified());
        otherFollower.replaceImage(new DiskImage());
        otherFollower.startProcess();
        scenario.runForMillis(500);
        assertThat(otherFollower.getStatus().isBlank()).isTrue();
        DiskImage imageBeforeBatch = primary.getImage().createCopy();
        long lastIndex = primary.getStatus().lastIndex();
        Fault batchLoss =
                scenario.network.dropMessages(Scenario.hasEntryAfter(lastIndex).and(Scenario.hasReceiver(follower)));
        scenario.probeWrite(primary, 1, primary.getStatus().term());
        scenario.runUntil(() -> otherFollower.getStatus().durableIndex() > lastIndex);

        scenario.cluster.getHosts().forEach(Host::cutPower);
        primary.replaceImage(imageBeforeBatch);
        List.of(listingDelay, batchLoss).forEach(Fault::endFault);
        startBeforeElection(scenario.cluster.getHosts());

        assertGroupServes();
    }

    /** The coordinators probe each other before ZooKeeper has a quorum. */
    private void startBeforeElection(List<? extends Host> hosts) {
        scenario.cluster.getMetadata().setAvailable(false);
        scenario.runForMillis(5_000);
        hosts.forEach(Host::startProcess);
        scenario.runForMillis(1_000);
        scenario.cluster.getMetadata().setAvailable(true);
    }

    /** Without permanent records, the same reports can follow a lost write, so the group must wait for the operator. */
    private void resumeIfRecordsAreLost(RecordLifetime lifetime) {
        if (lifetime != RecordLifetime.PERMANENT) {
            scenario.runForMillis(30_000);
            assertThat(scenario.cluster.findPrimary(0)).isNull();
            assertThat(scenario.fetchGroup(0).problem()).contains("group resume --group 0");
            scenario.cluster.runCommand(new ResumeGroups(List.of()), AdminResult.Done.class);
        }
    }

    private void assertGroupServes() {
        scenario.runForMillis(30_000);
        assertThat(scenario.cluster.findPrimary(0)).as(SERVING_DESCRIPTION).isNotNull();
        scenario.submitDeposit();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
    }
}
