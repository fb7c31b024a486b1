package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.ResumeGroups;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.simulator.cluster.CoordinatorHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
