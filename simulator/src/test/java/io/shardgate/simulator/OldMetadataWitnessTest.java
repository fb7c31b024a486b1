package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The coordinators and one member return to disks from before the last term, whose primary is down. */
class OldMetadataWitnessTest {
    private final Scenario scenario = new Scenario(1, 1);

    @Test
    void routerThatKnowsTheLastTermMakesTheGroupWaitForItsPrimary() {
        scenario.cluster.setRecordLifetime(RecordLifetime.PROCESS);
        assertGroupWaitsForPrimary(() -> {});
    }

    /** All three members run, and so confirm the group, but two of their disks lack the last term. */
    @Test
    void routerThatKnowsTheLastTermMakesTheGroupWaitForAnUnmountedDisk() {
        scenario.cluster.setRecordLifetime(RecordLifetime.PROCESS);
        StorageHost primary = scenario.getPrimary(0);
        assertGroupWaitsForPrimary(() -> {
            primary.replaceImage(new DiskImage());
            primary.startProcess();
        });
    }

    /** The primary's old disk confirms the group too, but its process does not join. */
    @Test
    void routerThatKnowsTheLastTermMakesAGroupWaitThatTwoOldDisksHaveConfirmed() {
        scenario.cluster.setRecordLifetime(RecordLifetime.PROCESS);
        StorageHost primary = scenario.getPrimary(0);
        DiskImage oldImage = primary.getImage().createCopy();
        assertGroupWaitsForPrimary(() -> {
            scenario.network.dropMessages(Scenario.hasType(JoinGrant.class)
                    .and(Scenario.hasReceiver(primary))
                    .and(_ -> primary.getImage().equals(oldImage)));
            primary.replaceImage(oldImage);
            primary.startProcess();
        });
    }

    /** Only the continuity record of the old disk knows the last term. */
    @Test
    void groupWaitsForItsPrimaryWithoutAnyRouter() {
        assertGroupWaitsForPrimary(() -> scenario.cluster.getRouters().forEach(Host::killProcess));
    }

    /** The old disk has no continuity record, as on another host. */
    @Test
    void groupWaitsForItsPrimaryWithoutAnyRouterOrRecord() {
        StorageHost follower = scenario.getAsyncFollower(0);
        assertGroupWaitsForPrimary(() -> {
            scenario.cluster.getRouters().forEach(Host::killProcess);
            follower.killProcess();
            follower.eraseContinuityRecords();
        });
    }

    private void assertGroupWaitsForPrimary(Runnable furtherFault) {
        StorageHost primary = scenario.getPrimary(0);
        StorageHost staleFollower = scenario.getSyncFollower(0);
        StorageHost follower = scenario.getAsyncFollower(0);
        DiskImage primaryImage = primary.getImage();
        DiskImage oldImage = follower.getImage().createCopy();
        follower.killProcess();
        scenario.runForMillis(3_000);
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        Fault partition = scenario.network.dropMessages(
                Scenario.hasSender(staleFollower).or(Scenario.hasReceiver(staleFollower)));
        follower.startProcess();
        scenario.submitDeposit();

        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        primary.killProcess();
        furtherFault.run();
        follower.replaceImage(oldImage);
        follower.startProcess();
        partition.endFault();
        // The routers reach their longest retry interval.
        scenario.runForMillis(20_000);
        scenario.cluster.getMetadata().restoreContents(oldMetadata);
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
        scenario.runForMillis(20_000);

        assertThat(scenario.cluster.findPrimary(0)).isNull();
        primary.replaceImage(primaryImage);
        primary.startProcess();
        scenario.cluster.waitUntilHealthy();
        scenario.cluster.getRouters().forEach(Host::startProcess);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }
}
