package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.ResumeGroups;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.simulator.cluster.MetadataEnsemble;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.ContinuitySnapshot;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The coordinators run on other hosts, and then return to their former directories and continuity records. They continue the former metadata
 * epoch, so only the members can show that another epoch has followed it.
 */
class FormerCoordinatorHostsTest extends LostWriteFixture {
    private final MetadataEnsemble metadata = scenario.cluster.getMetadata();
    private long formerEpochId;
    private DiskImage oldImage;
    private Runnable coordinatorReturn;
    private StorageHost successor;

    /** With {@code isJoinFirst}, the follower joins on the old metadata before the deposed primary reports. */
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void deposedPrimaryGainsNoFollower(boolean isDiskEmpty, boolean isJoinFirst) {
        moveCoordinators();
        scenario.runForMillis(3_000);
        Fault partition = isolateHost(primary);
        scenario.awaitFailover(primary);
        writeValue("last");

        returnCoordinators(isDiskEmpty ? new DiskImage() : oldImage);
        Fault delay = scenario.cutFromCoordinators(isJoinFirst ? primary : follower);
        partition.endFault();
        scenario.runForMillis(5_000);
        delay.endFault();

        assertGroupWaits();
        if (!isDiskEmpty) {
            assertOtherFollowerRestoresLastValue();
        }
    }

    /** The primary has reported in the later epoch, but has never joined there. */
    @Test
    void restartedPrimaryShowsTheLaterEpoch() {
        otherFollower.killProcess();
        scenario.runForMillis(5_000);
        Fault grantLoss =
                scenario.network.dropMessages(Scenario.hasType(JoinGrant.class).and(Scenario.hasReceiver(primary)));
        moveCoordinators();
        primary.killProcess();
        List.of(primary, otherFollower).forEach(Host::startProcess);
        scenario.awaitFailover(primary);
        writeValue("last");
        primary.killProcess();
        grantLoss.endFault();

        returnCoordinators(oldImage);
        primary.startProcess();

        assertGroupWaits();
        assertOtherFollowerRestoresLastValue();
    }

    /** No running process has heard of the later epoch. */
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void primaryThatAnOperatorHasReplacedGainsNoFollower(boolean isDiskEmpty, boolean isRecovery) {
        Fault partition = replacePrimaryByOperator(
                isRecovery
                        ? new RecoverGroup(0, List.of(primary.getNodeId()), List.of(), List.of())
                        : new ResumeGroups(List.of()));

        returnCoordinators(isDiskEmpty ? new DiskImage() : oldImage);
        partition.endFault();

        assertGroupWaits();
        if (!isDiskEmpty) {
            assertOtherFollowerRestoresLastValue();
        }
    }

    /** Unlike the coordinators and the members, the router has seen the recovery. */
    @Test
    void routerThatHasSeenTheRecoveryRefusesTheFormerRoute() {
        List<Fault> partitions = recoverWithoutTwoMembers();

        returnCoordinatorsAndEndPartitions(partitions);

        scenario.runForMillis(30_000);
        assertThat(List.of(scenario.runCall("", "GET", "sword"), scenario.runCall("order-1", "SET", "sword", "former")))
                .allSatisfy(reply -> assertThat(reply.toString()).contains("TRYAGAIN", "before a forced recovery"));
        List<Reply> orderedReplies = scenario.startPipeline("GET sword");
        assertThat(scenario.awaitFirst(orderedReplies).toString()).contains("CLUSTERDOWN");
    }

    @Test
    void routerThatHasSeenTheRecoveryContinuesOnceTheCoordinatorsLearnIt() {
        List<Fault> partitions = recoverWithoutTwoMembers();
        List.of(primary, follower).forEach(Host::cutPower);
        returnCoordinatorsAndEndPartitions(partitions);
        scenario.runForMillis(10_000);
        assertThat(scenario.runCall("", "GET", "sword").toString()).contains("before a forced recovery");

        List.of(successor, otherFollower).forEach(Host::startProcess);
        scenario.runForMillis(10_000);
        scenario.cluster.runCommand(new ResumeGroups(List.of()), AdminResult.Done.class);

        scenario.runForMillis(10_000);
        assertThat(scenario.runCommand("GET", "sword")).hasToString("last");
    }

    /** A power loss stops the process, and erases its record. */
    @Test
    void twoMembersThatARecoveryHasGivenUpDoNotServeWithoutTheirRecords() {
        List<Fault> partitions = recoverWithoutTwoMembers();
        List.of(primary, follower).forEach(Host::cutPower);

        returnCoordinatorsAndRestartRouters(partitions);
        List.of(primary, follower).forEach(Host::startProcess);

        assertGroupWaits();
        successor.startProcess();
        assertOtherFollowerRestoresLastValue();
    }

    /** With all of these records, the reports would be those of {@link #groupServesAfterARestartOfAFollowerAndAllCoordinators}. */
    @Test
    void deletionOfTheCoordinatorsRecordsStopsAFollowerThatReturnsWithItsOwn() {
        ContinuitySnapshot followerRecords = new ContinuitySnapshot(follower);
        Fault partition = replacePrimaryByOperator(new ResumeGroups(List.of()));
        returnCoordinators(oldImage);

        scenario.cluster.getCoordinators().forEach(Host::cutPower);
        followerRecords.restoreRecords();
        follower.startProcess();
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
        partition.endFault();

        assertReadIsRefused();
        assertOtherFollowerRestoresLastValue();
    }

    @Test
    void groupServesAfterARestartOfAFollowerAndAllCoordinators() {
        otherFollower.killProcess();
        scenario.runForMillis(5_000);
        follower.killProcess();

        restartAllCoordinators();
        follower.startProcess();

        writeValue("last");
    }

    /** The reports are those of a replaced primary beside an old disk. */
    @Test
    void operatorResumesAGroupWhoseFollowerRebootsAsAllCoordinatorsRestart() {
        formerEpochId = metadata.getEpochId();
        otherFollower.killProcess();
        scenario.runForMillis(5_000);
        follower.cutPower();
        restartAllCoordinators();
        follower.startProcess();
        assertGroupWaits();
        assertThat(scenario.fetchGroup(0).problem()).contains("group resume --group 0");

        scenario.cluster.runCommand(new ResumeGroups(List.of()), AdminResult.Done.class);

        writeValue("last");
    }

    @Test
    void followerRebootsBesideADeadMemberAsEachCoordinatorRestartsInTurn() {
        long uptimeId = metadata.getUptimeId();
        otherFollower.killProcess();
        scenario.runForMillis(5_000);
        for (Host coordinator : scenario.cluster.getCoordinators()) {
            coordinator.killProcess();
            follower.cutPower();
            metadata.deposeLeader(0);

            List.of(coordinator, follower).forEach(Host::startProcess);

            writeValue(coordinator.getNodeId());
            scenario.runForMillis(3_000);
        }
        assertThat(metadata.getUptimeId()).isEqualTo(uptimeId);
    }

    @Test
    void intactGroupContinuesWithoutAnOperator() {
        moveCoordinators();
        scenario.runForMillis(3_000);
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        coordinatorReturn.run();
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
        scenario.runForMillis(3_000);

        primary.killProcess();

        scenario.awaitFailover(primary);
        assertThat(metadata.getEpochId()).isEqualTo(formerEpochId);
        writeValue("last");
    }

    private void restartAllCoordinators() {
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
    }

    /** Returns the primary's partition. */
    private Fault replacePrimaryByOperator(AdminCommand command) {
        Fault partition = isolateHost(primary);
        moveCoordinators();
        scenario.runForMillis(10_000);
        scenario.cluster.runCommand(command, AdminResult.Done.class);
        writeValue("last");
        return partition;
    }

    /** Leaves the recovered members stopped, and returns the partitions of the two that it has given up. */
    private List<Fault> recoverWithoutTwoMembers() {
        List<Fault> partitions = List.of(isolateHost(primary), isolateHost(follower));
        moveCoordinators();
        successor = scenario.startDuplicate(follower, new DiskImage(), false);
        scenario.runForMillis(10_000);
        scenario.cluster.runCommand(
                new RecoverGroup(0, List.of(primary.getNodeId()), List.of(), List.of()), AdminResult.Done.class);
        writeValue("last");
        List.of(successor, otherFollower).forEach(Host::killProcess);
        return partitions;
    }

    private void returnCoordinatorsAndRestartRouters(List<Fault> partitions) {
        scenario.cluster.getRouters().forEach(Host::killProcess);
        returnCoordinatorsAndEndPartitions(partitions);
        scenario.cluster.getRouters().forEach(Host::startProcess);
    }

    private void returnCoordinatorsAndEndPartitions(List<Fault> partitions) {
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        coordinatorReturn.run();
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
        partitions.forEach(Fault::endFault);
    }

    private void moveCoordinators() {
        oldImage = follower.getImage().createCopy();
        formerEpochId = metadata.getEpochId();
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        coordinatorReturn = metadata.moveToOtherHosts();
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
    }

    /** The other follower stays down. The routers restart, and so forget the later term. */
    private void returnCoordinators(DiskImage followerImage) {
        assertThat(metadata.getEpochId()).isNotEqualTo(formerEpochId);
        List<Host> hosts = scenario.cluster.getHosts().stream()
                .filter(host -> !host.equals(primary))
                .toList();
        hosts.forEach(Host::killProcess);
        scenario.runForMillis(5_000);
        coordinatorReturn.run();
        follower.cutPower();
        follower.replaceImage(followerImage);
        hosts.stream().filter(host -> !host.equals(otherFollower)).forEach(Host::startProcess);
    }

    private void assertGroupWaits() {
        assertReadIsRefused();
        assertThat(metadata.getEpochId()).isEqualTo(formerEpochId);
    }

    private void assertReadIsRefused() {
        scenario.runForMillis(30_000);
        assertThat(scenario.runCommand("GET", "sword").toString())
                .as("a fresh read after the coordinators' return")
                .contains("CLUSTERDOWN");
    }

    private void assertOtherFollowerRestoresLastValue() {
        otherFollower.startProcess();
        scenario.runForMillis(30_000);
        assertThat(scenario.runCommand("GET", "sword")).hasToString("last");
    }
}
