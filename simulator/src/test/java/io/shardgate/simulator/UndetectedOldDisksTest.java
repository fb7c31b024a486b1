package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every reachable disk that knew of a write returns to an earlier state. See journal/bugs/blank-member-votes.md. */
class UndetectedOldDisksTest {
    private final Scenario scenario = new Scenario(1, 1);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost staleFollower = scenario.getSyncFollower(0);
    private final StorageHost follower = scenario.getAsyncFollower(0);
    private final DiskImage oldFollowerImage = follower.getImage().createCopy();

    @Test
    void twoOldDisksThatLackOnlyAWriteAboveTheCommitFloorStopTheGroup() {
        scenario.cluster.setRecordLifetime(RecordLifetime.PROCESS);
        assertTwoOldDisksStopTheGroup(() -> {});
    }

    @Test
    void twoOldDisksStopTheGroupAlthoughTheRouterOfTheirLastWriteHasFailedToo() {
        assertTwoOldDisksStopTheGroup(scenario.router::killProcess);
    }

    private void assertTwoOldDisksStopTheGroup(Runnable faultAfterWrite) {
        DiskImage oldPrimaryImage = primary.getImage().createCopy();
        List<Fault> partitions = List.of(isolateStaleFollower(), scenario.cutFromCoordinators(primary));
        scenario.submitDeposit();

        faultAfterWrite.run();
        primary.replaceImage(oldPrimaryImage);
        follower.replaceImage(oldFollowerImage);
        partitions.forEach(Fault::endFault);
        List.of(primary, follower).forEach(Host::startProcess);

        assertGroupIsStopped();
    }

    @Test
    void oldDiskBesideOldMetadataStopsTheGroup() {
        scenario.cluster.setRecordLifetime(RecordLifetime.PROCESS);
        follower.killProcess();
        scenario.runForMillis(3_000);
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        Fault partition = isolateStaleFollower();
        follower.startProcess();
        scenario.submitDeposit();

        primary.killProcess();
        follower.replaceImage(oldFollowerImage);
        scenario.cluster.getMetadata().restoreContents(oldMetadata);
        follower.startProcess();
        partition.endFault();

        assertGroupIsStopped();
    }

    private Fault isolateStaleFollower() {
        return scenario.network.dropMessages(hasSender(staleFollower).or(hasReceiver(staleFollower)));
    }

    private void assertGroupIsStopped() {
        scenario.runForMillis(10_000);
        assertThat(scenario.cluster.findPrimary(0)).isNull();
    }
}
