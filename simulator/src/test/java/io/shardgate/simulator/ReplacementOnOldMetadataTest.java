package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.MembershipUpdate;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.topology.Membership;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacementOnOldMetadataTest {
    private final Scenario scenario = new Scenario(1, 1);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost follower = scenario.getSyncFollower(0);
    private final StorageHost replaced = scenario.getAsyncFollower(0);
    private final StorageHost spare = scenario.cluster.addStorageHost(0);

    @Test
    void replacementWhileNoMemberReportsDoesNotRefuseTheirTerm() {
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        StorageHost newHost = scenario.cluster.addStorageHost(0);
        newHost.startProcess();
        ReplaceNode command = new ReplaceNode(scenario.getPrimary(0).getNodeId(), newHost.getNodeId(), false);
        scenario.cluster.getAdmin().sendCommand(command, 60 * Durations.SECOND, _ -> {});
        scenario.runUntil(newHost::isVerified);
        scenario.submitDeposit();
        Fault heartbeatLoss = scenario.network.dropMessages(
                hasType(Heartbeat.class).and(hasSender(newHost).negate()));
        newHost.killProcess();
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        scenario.cluster.getMetadata().restoreContents(oldMetadata);
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
        newHost.startProcess();
        scenario.runForMillis(5_000);

        scenario.cluster.getAdmin().sendCommand(command, 60 * Durations.SECOND, _ -> {});
        scenario.runForMillis(10_000);
        assertThat(scenario.cluster.fetchStatus().groups().getFirst().memberIds())
                .contains(newHost.getNodeId());
        heartbeatLoss.endFault();

        scenario.runUntil(newHost::isVerified);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    /** The first report has a list from before the follower's last join, and the range of a later epoch. */
    @Test
    void revokedJoinDoesNotOutrankALaterDisk() {
        StorageHost stale = replaced;
        Fault partition = isolateHosts(stale);
        follower.killProcess();
        follower.startProcess();
        scenario.runForMillis(5_000);
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        follower.replaceImage(new DiskImage());
        follower.startProcess();
        scenario.runUntil(() -> follower.isVerified() && !follower.getStatus().isBlank());
        long newDiskId = follower.getStatus().diskId();
        stale.killProcess();
        follower.killProcess();
        scenario.network.dropMessages(hasType(JoinGrant.class).and(hasReceiver(stale)));
        restoreMetadata(scenario.cluster.getMetadata().copyContents());
        partition.endFault();
        List.of(stale, follower).forEach(Host::startProcess);
        scenario.runUntil(() -> stale.getStatus().minListVersion() > 0);

        List<Fault> delays = List.of(scenario.cutFromCoordinators(primary), scenario.cutFromCoordinators(follower));
        restoreMetadata(oldMetadata);
        scenario.runForMillis(3_000);
        delays.forEach(Fault::endFault);
        scenario.runForMillis(3_000);

        Membership stored = StoredMetadata.decodeEntries(
                        scenario.cluster.getMetadata().copyContents())
                .groups()
                .getFirst()
                .membership();
        assertThat(stored.getMember(follower.getNodeId()).diskId()).isEqualTo(newDiskId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void supersededSpareDoesNotLetADeposedPrimaryCommit(boolean keepsTwoCoordinatorsRunning) {
        Fault copyLoss = startBlockedRebuild();
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        Fault partition = isolateHosts(primary, spare);
        returnReplacedMember();
        scenario.submitDeposit();

        List.of(follower, replaced).forEach(Host::killProcess);
        if (keepsTwoCoordinatorsRunning) {
            scenario.cluster.getRouters().forEach(Host::killProcess);
            scenario.cluster.getMetadata().restoreContentsThrough(scenario.getElectedCoordinator(), oldMetadata);
            scenario.cluster.getRouters().forEach(Host::startProcess);
        } else {
            restoreMetadataWithoutRouters(oldMetadata);
        }
        List.of(partition, copyLoss).forEach(Fault::endFault);

        assertPrimaryCommitsNothing();
    }

    /** The directories that a restore has abandoned report the same, so only an operator can choose these. */
    @Test
    void forcedRecoveryKeepsEveryWriteOfThreeDisksThatOldMetadataDoesNotList() {
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        List<StorageHost> members = List.of(primary, follower, replaced);
        for (StorageHost member : members) {
            member.replaceImage(new DiskImage());
            member.startProcess();
            scenario.runUntil(() -> member.isVerified() && !member.getStatus().isBlank());
            scenario.cluster.waitUntilHealthy();
        }
        scenario.submitDeposit();
        members.forEach(Host::killProcess);
        restoreMetadata(oldMetadata);
        members.forEach(Host::startProcess);
        scenario.runForMillis(10_000);
        assertThat(scenario.fetchGroup(0).problem()).contains("is not listed", "'group recover'");

        scenario.cluster.runCommand(new AdminCommand.RecoverGroup(0), AdminResult.Done.class);

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }

    /** A disk that a deposed primary has verified reports the same as this one. */
    @Test
    void spareIsNotListedWithoutTheLogThatConfirmedTheGroup() {
        Fault copyLoss = startBlockedRebuild();
        Fault heartbeatLoss = scenario.cutFromCoordinators(spare);
        copyLoss.endFault();
        scenario.runUntil(() -> spare.getStatus().isVerified());
        Fault appendLoss = scenario.network.dropMessages(hasType(Append.class).and(hasReceiver(spare)));
        scenario.submitDeposit();

        restoreMetadata(scenario.cluster.getMetadata().copyContents());
        heartbeatLoss.endFault();
        scenario.runForMillis(10_000);

        assertThat(spare.getStatus().isBlank()).isTrue();
        appendLoss.endFault();
        scenario.runUntil(() -> !spare.getStatus().isBlank());
    }

    @Test
    void supersededSpareDoesNotLetAFollowerOfItsTermResume() {
        Fault copyLoss = startBlockedRebuild();
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        Fault heartbeatLoss = scenario.cutFromCoordinators(spare);
        copyLoss.endFault();
        scenario.runUntil(() -> spare.getStatus().isVerified());
        Fault partition = isolateHosts(follower, spare);
        returnReplacedMember();
        scenario.submitDeposit();

        List.of(primary, replaced).forEach(Host::killProcess);
        restoreMetadataWithoutRouters(oldMetadata);
        List.of(heartbeatLoss, partition).forEach(Fault::endFault);
        scenario.runForMillis(15_000);

        assertThat(scenario.cluster.findPrimary(0)).isNull();
    }

    @Test
    void blankProcessThatThePrimaryHasUnlistedDoesNotConfirmItsTerm() {
        Fault copyLoss = scenario.network.dropMessages(hasType(Append.class).and(hasReceiver(replaced)));
        DiskImage formerImage = replaced.getImage();
        replaced.replaceImage(new DiskImage());
        replaced.startProcess();
        scenario.runForMillis(1_000);
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        Fault blankPartition = isolateHosts(replaced);
        StorageHost returned = scenario.startDuplicate(replaced, formerImage, false);
        scenario.runUntil(returned::isVerified);
        Fault primaryPartition = isolateHosts(primary);
        scenario.submitDeposit();

        List.of(follower, returned).forEach(Host::killProcess);
        restoreMetadataWithoutRouters(oldMetadata);
        List.of(blankPartition, copyLoss).forEach(Fault::endFault);
        scenario.runForMillis(10_000);
        primaryPartition.endFault();
        scenario.runUntil(() -> !replaced.isRunning());
        returned.replaceImage(new DiskImage());
        returned.startProcess();

        assertPrimaryCommitsNothing();
    }

    @Test
    void formerMemberDoesNotReturnToADeposedPrimary() {
        Fault copyLoss = startBlockedRebuild();
        replaced.startProcess();
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        Fault heartbeatLoss = scenario.cutFromCoordinators(primary);
        copyLoss.endFault();
        scenario.runUntil(spare::isVerified);
        Fault partition = isolateHosts(primary);
        scenario.submitDeposit();

        follower.killProcess();
        spare.replaceImage(new DiskImage());
        restoreMetadataWithoutRouters(oldMetadata);
        spare.startProcess();
        List.of(heartbeatLoss, partition).forEach(Fault::endFault);
        scenario.runForMillis(30_000);

        assertPrimaryCommitsNothing();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formerDiskResumesAGroupThatLostItsPrimaryDuringARebuild(boolean isStoppedBeforeLoss) {
        Fault copyLoss = scenario.network.dropMessages(hasType(Append.class).and(hasReceiver(replaced)));
        DiskImage formerImage = replaced.getImage();
        replaced.replaceImage(new DiskImage());
        replaced.startProcess();
        scenario.runForMillis(1_000);
        scenario.submitDeposit();
        if (isStoppedBeforeLoss) {
            replaced.beginShutdown();
            scenario.runForMillis(1_000);
            replaced.killProcess();
        }
        primary.killProcess();
        scenario.runForMillis(2_000);

        copyLoss.endFault();
        replaced.replaceImage(formerImage);
        replaced.startProcess();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void primaryAndSpareDoNotUndoAForcedRecovery() {
        Fault copyLoss = startBlockedRebuild();
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        Fault partition = isolateHosts(primary, spare);
        returnReplacedMember();
        if (!scenario.fetchGroup(0).isServing()) {
            // The status advises this if a rule keeps the returned member from resuming the group.
            scenario.cluster.runCommand(
                    new RecoverGroup(0, List.of(primary.getNodeId()), List.of()), AdminResult.Done.class);
        }
        scenario.submitDeposit();

        List.of(follower, replaced).forEach(Host::killProcess);
        restoreMetadataWithoutRouters(oldMetadata);
        List.of(partition, copyLoss).forEach(Fault::endFault);

        assertPrimaryCommitsNothing();
    }

    @Test
    void memberThatReturnsUnderAnotherCoordinatorIsNotVerified() {
        Fault partition = isolateHosts(replaced);
        Fault appendLoss = scenario.network.dropMessages(hasType(ReplicationMessage.class)
                .or(hasType(MembershipUpdate.class))
                .and(hasReceiver(follower)));
        spare.startProcess();
        sendReplacement(replaced, spare);
        scenario.runUntilSent(hasType(Fence.class));
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        scenario.runUntilSent(hasType(Appoint.class));
        Fault followerPartition = isolateHosts(follower);
        scenario.submitDeposit();

        List.of(primary, spare).forEach(Host::killProcess);
        restoreMetadataWithoutRouters(oldMetadata);
        List.of(partition, appendLoss, followerPartition).forEach(Fault::endFault);

        assertGroupIsStoppedAfterReturn();
    }

    @Test
    void returningProcessThatACloneHadSupersededIsNotVerified() {
        scenario.cluster.dropCommitReports();
        Fault partition = isolateHosts(replaced);
        StorageHost clone =
                scenario.startDuplicate(replaced, replaced.getImage().createCopy(), false);
        spare.startProcess();
        scenario.runUntil(clone::isVerified);
        scenario.cluster.waitUntilHealthy();
        scenario.runForMillis(100);
        Fault appendLoss = scenario.network.dropMessages(hasType(Append.class).and(hasReceiver(follower)));
        scenario.cutFromCoordinators(primary);
        scenario.cutFromCoordinators(clone);
        scenario.submitDeposit();
        sendReplacement(clone, spare);
        scenario.runUntilSent(hasType(Fence.class));

        List.of(primary, clone).forEach(Host::killProcess);
        List.of(partition, appendLoss).forEach(Fault::endFault);

        assertGroupIsStoppedAfterReturn();
    }

    private Fault startBlockedRebuild() {
        Fault copyLoss = scenario.network.dropMessages(hasType(Append.class).and(hasReceiver(spare)));
        spare.startProcess();
        replaced.killProcess();
        replaceNode(replaced, spare);
        return copyLoss;
    }

    private Fault isolateHosts(Host... hosts) {
        List<Host> isolatedHosts = List.of(hosts);
        return scenario.network.dropMessages(
                envelope -> isolatedHosts.contains(envelope.sender()) || isolatedHosts.contains(envelope.receiver()));
    }

    private void returnReplacedMember() {
        replaced.startProcess();
        scenario.runForMillis(4_000);
        replaceNode(spare, replaced);
    }

    private void restoreMetadata(Map<String, byte[]> metadata) {
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        scenario.cluster.getMetadata().restoreContents(metadata);
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
    }

    private void restoreMetadataWithoutRouters(Map<String, byte[]> metadata) {
        scenario.cluster.getRouters().forEach(Host::killProcess);
        restoreMetadata(metadata);
        scenario.cluster.getRouters().forEach(Host::startProcess);
    }

    private void assertPrimaryCommitsNothing() {
        long commitIndex = primary.getStatus().commitIndex();
        scenario.runForMillis(15_000);
        scenario.runCommand("SET", "other", "1");

        assertThat(primary.getStatus().commitIndex())
                .as("the commits of the deposed primary")
                .isEqualTo(commitIndex);
    }

    private void assertGroupIsStoppedAfterReturn() {
        scenario.runForMillis(45_000);
        assertThat(scenario.fetchGroup(0).memberIds()).contains(replaced.getNodeId());
        assertThat(scenario.cluster.findPrimary(0)).isNull();
    }

    private void replaceNode(StorageHost oldHost, StorageHost newHost) {
        sendReplacement(oldHost, newHost);
        scenario.runForMillis(4_000);
    }

    private void sendReplacement(StorageHost oldHost, StorageHost newHost) {
        scenario.cluster
                .getAdmin()
                .sendCommand(
                        new ReplaceNode(oldHost.getNodeId(), newHost.getNodeId(), false),
                        2 * Durations.SECOND,
                        _ -> {});
    }
}
