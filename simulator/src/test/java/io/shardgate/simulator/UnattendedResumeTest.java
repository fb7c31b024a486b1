package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.cluster.CoordinatorHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two members with current disks run beside a quorum of coordinators, so their group must serve without an operator. */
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
    @ExpectedFailure(SERVING_DESCRIPTION)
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

    @Test
    @ExpectedFailure(SERVING_DESCRIPTION)
    void primaryIsLostWhileTwoCoordinatorsReboot() {
        List<CoordinatorHost> rebooted = scenario.cluster.getCoordinators().subList(0, 2);
        rebooted.forEach(Host::cutPower);
        primary.cutPower();

        startBeforeElection(rebooted);

        assertGroupServes();
    }

    @Test
    @ExpectedFailure(SERVING_DESCRIPTION)
    void powerLossBesideAnExcludedMember() {
        otherFollower.killProcess();
        scenario.runForMillis(5_000);
        assertThat(primary.getStatus().excludedPosition()).isNotNegative();
        List<Host> rebooted = scenario.cluster.getHosts().stream()
                .filter(host -> !host.equals(otherFollower))
                .toList();
        rebooted.forEach(Host::cutPower);

        startBeforeElection(rebooted);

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

    private void assertGroupServes() {
        scenario.runForMillis(30_000);
        assertThat(scenario.cluster.findPrimary(0)).as(SERVING_DESCRIPTION).isNotNull();
        scenario.submitDeposit();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
    }
}
