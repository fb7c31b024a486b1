package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ReplicationMessage.FollowRequest;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.ContinuitySnapshot;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts return from snapshots that precede an acknowledged write. A fresh read must fail or return that write. */
class HostSnapshotTest extends LostWriteFixture {

    @Test
    void oldDiskAndEmptyDiskBesideOldMetadataLoseNoWrite() {
        Runnable restore = takeSnapshots(follower);
        Fault partition = isolateHost(primary);
        scenario.awaitFailover(primary);
        writeValue("last");

        restartAllExcept(primary, restore, true);
        partition.endFault();

        assertLastWriteIsNotLost();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotsFromARebuildLoseNoWrite(boolean isRebuiltDiskLost) {
        returnToSnapshotsFromRebuild(FollowRequest.class, isRebuiltDiskLost);
    }

    @Test
    void snapshotsFromTheFirstJoinOfAnEmptyDiskLoseNoWriteIfThatDiskIsLostToo() {
        returnToSnapshotsFromRebuild(JoinGrant.class, true);
    }

    /** The snapshots are from a rebuild that waits for a message of {@code delayedType}. The other follower misses its end. */
    private void returnToSnapshotsFromRebuild(Class<?> delayedType, boolean isRebuiltDiskLost) {
        Fault delay = scenario.network.dropMessages(Scenario.hasType(delayedType));
        otherFollower.replaceImage(new DiskImage());
        otherFollower.startProcess();
        scenario.runForMillis(3_000);
        Runnable restore = takeSnapshots(primary);
        Fault partition = isolateHost(follower);
        delay.endFault();
        writeValue("last");

        restartAllExcept(follower, restore, isRebuiltDiskLost);
        partition.endFault();

        assertLastWriteIsNotLost();
    }

    /** Returns the action that restores the coordinators' disks and that of {@code member}. */
    private Runnable takeSnapshots(StorageHost member) {
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        DiskImage oldImage = member.getImage().createCopy();
        return () -> {
            scenario.cluster.getMetadata().restoreContents(oldMetadata);
            member.replaceImage(oldImage);
        };
    }

    private void restartAllExcept(Host survivor, Runnable restore, boolean isOtherFollowerEmptied) {
        List<Host> failedHosts = scenario.cluster.getHosts().stream()
                .filter(host -> !host.equals(survivor))
                .toList();
        failedHosts.forEach(Host::cutPower);
        scenario.runForMillis(5_000);
        restore.run();
        if (isOtherFollowerEmptied) {
            otherFollower.replaceImage(new DiskImage());
        }
        failedHosts.forEach(Host::startProcess);
    }

    /** A restored host boots, which erases records on tmpfs. The operator must delete those on a restored volume. */
    @ParameterizedTest
    @EnumSource(names = {"BOOT", "PERMANENT"})
    void restoredHostWithoutItsRecordsWaitsForThePrimary(RecordLifetime lifetime) {
        scenario.cluster.setRecordLifetime(lifetime);
        otherFollower.killProcess();
        scenario.runForMillis(5_000);
        DiskImage oldImage = follower.getImage().createCopy();
        ContinuitySnapshot oldRecords = new ContinuitySnapshot(follower);
        List<Fault> faults = List.of(scenario.cutFromCoordinators(primary), scenario.cutFromCoordinators(follower));
        writeValue("last");

        List<Host> failedHosts = List.of(scenario.router, primary, follower);
        failedHosts.forEach(Host::killProcess);
        faults.forEach(Fault::endFault);
        follower.replaceImage(oldImage);
        oldRecords.restoreRecords();
        if (lifetime == RecordLifetime.PERMANENT) {
            follower.eraseContinuityRecords();
        }
        follower.cutPower();
        List.of(scenario.router, follower, otherFollower).forEach(Host::startProcess);

        assertGroupWaitsFor(primary);
    }

    /** The two hosts that boot have the state of a power loss at the time of the snapshot. */
    @Test
    void restoredHostBesideOneThatMissedATermWaitsForTheExcludedMember() {
        otherFollower.killProcess();
        scenario.runForMillis(5_000);
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        DiskImage oldImage = follower.getImage().createCopy();
        primary.cutPower();
        otherFollower.startProcess();
        scenario.awaitFailover(primary);
        writeValue("last");

        scenario.cluster.getHosts().forEach(Host::cutPower);
        scenario.cluster.getMetadata().restoreContents(oldMetadata);
        follower.replaceImage(oldImage);
        scenario.cluster.getHosts().stream()
                .filter(host -> !host.equals(otherFollower))
                .forEach(Host::startProcess);

        assertGroupWaitsFor(otherFollower);
    }

    private void assertGroupWaitsFor(StorageHost missingMember) {
        scenario.runForMillis(30_000);
        assertThat(scenario.runCommand("GET", "sword").toString()).contains("CLUSTERDOWN");

        missingMember.startProcess();

        scenario.runForMillis(30_000);
        assertThat(scenario.runCommand("GET", "sword")).hasToString("last");
    }

    private void assertLastWriteIsNotLost() {
        scenario.runForMillis(30_000);
        Reply reply = scenario.runCommand("GET", "sword");
        if (!reply.isError()) {
            assertThat(reply)
                    .as("a fresh read after the last write was acknowledged")
                    .hasToString("last");
        }
    }
}
