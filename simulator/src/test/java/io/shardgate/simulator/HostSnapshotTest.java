package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ReplicationMessage.FollowRequest;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.ContinuitySnapshot;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.disk.StateFileEditor;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts return from snapshots that precede an acknowledged write. A fresh read must fail or return that write. */
class HostSnapshotTest {
    private final Scenario scenario = new Scenario(1, 1);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost follower = scenario.getSyncFollower(0);
    private final StorageHost otherFollower = scenario.getAsyncFollower(0);

    @BeforeEach
    void writeFirstValue() {
        // These checkers would report a loss before the read does.
        scenario.network.removeObserver(scenario.checkers.replication());
        scenario.network.removeObserver(scenario.checkers.shards());
        writeValue("first");
        scenario.runForMillis(1_000);
    }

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

    /** A disk that is kept has not yet stored the member list that names it, so it still calls itself blank. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotsFromARebuildLoseNoWrite(boolean isRebuiltDiskLost) {
        returnToSnapshotsFromRebuild(FollowRequest.class, isRebuiltDiskLost);
    }

    @Test
    @ExpectedFailure("a fresh read after the last write was acknowledged")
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
        DiskImage blankImage = otherFollower.getImage().createCopy();
        delay.endFault();
        writeValue("last");

        restartAllExcept(
                follower,
                () -> {
                    restore.run();
                    if (!isRebuiltDiskLost) {
                        StateFileEditor.copyStateFile(blankImage, otherFollower.getImage(), "member");
                    }
                },
                isRebuiltDiskLost);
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

    private Fault isolateHost(Host host) {
        return scenario.network.dropMessages(Scenario.hasSender(host).or(Scenario.hasReceiver(host)));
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

    @Test
    @ExpectedFailure("a fresh read after the last write was acknowledged")
    void snapshotThatIncludesTheContinuityVolumeLosesNoWrite() {
        scenario.cluster.setRecordLifetime(RecordLifetime.PERMANENT);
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
        List.of(scenario.router, follower, otherFollower).forEach(Host::startProcess);

        assertLastWriteIsNotLost();
    }

    private void writeValue(String value) {
        scenario.retryUntilSuccess(callback -> callback.accept(scenario.runCommand("SET", "sword", value)));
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
