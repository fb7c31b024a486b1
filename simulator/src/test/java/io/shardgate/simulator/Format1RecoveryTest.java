package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import io.shardgate.coordinator.metadata.GroupRecord;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.MoveMessage.AbortNotice;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * The cluster is upgraded after release 0.1.0 has logged the forced recovery of a move's source, and before the target has
 * activated. That release let such a handoff stand, so the target can hold the only copy.
 */
class Format1RecoveryTest extends RecoveryFixture {
    /** The format version and the type tag of a RecoveryBegin in format 1. */
    private static final byte[] ENTRY_HEADER = HexFormat.of().parseHex("01a38badf4");

    private static final long LAST_LOST_SEQUENCE = 1L << 33;

    Format1RecoveryTest() {
        super(2, 1);
    }

    @Test
    void targetActivatesAfterTheSourceHasDroppedTheShard() throws IOException {
        List<DiskImage> images = copyImages(0);
        String token = incrementCounter();
        Fault noticeLoss = handOffWithoutActivation(1);

        // No kept shard, and the dropped route shardId=0 generation=2 groupId=1 without an owner's roles.
        restartAfterRecovery(0, images, encodeRecoveryBegin(0, 1, 0, 2, 1, 0));
        noticeLoss.endFault();

        assertActivatesAfterGap(token);
    }

    @Test
    void targetSkipsTheSequencesThatFollowedAKeptHandoff() throws IOException {
        String token = incrementCounter();
        Fault noticeLoss = handOffWithoutActivation(1);

        // The kept shardId=0 generation=2 storeMoveId=0 with its lost range, and no dropped shard.
        restartAfterRecovery(0, copyImages(0), encodeRecoveryBegin(1, 0, 2, 0, 2, 2, LAST_LOST_SEQUENCE, 0));
        noticeLoss.endFault();

        assertActivatesAfterGap(token);
    }

    @Test
    void targetKeepsTheOnlyCopyOfAShardThatTheSourceDoesNotKnow() throws IOException {
        List<DiskImage> images = copyImages(1);
        scenario.completeMove(0, 1);
        waitUntilStoresAreDeleted(0);
        String token = incrementCounter();
        Fault noticeLoss = handOffWithoutActivation(0);

        var aborts = scenario.recordMessages(Scenario.hasType(AbortNotice.class));
        restartAfterRecovery(1, images, encodeRecoveryBegin(0, 0));
        // Without the coordinator's notice, neither group knows that the handoff has committed.
        scenario.network.dropMessages(
                Scenario.hasType(HandoffNotice.class).and(envelope -> !(envelope.sender() instanceof StorageHost)));
        noticeLoss.endFault();
        scenario.runForMillis(5_000);

        assertThat(aborts).isEmpty();
        assertThat(scenario.getPrimary(0).getImage().listStores()).hasSize(1);
        assertThat(scenario.fetchShard(0).isServed()).isFalse();
        runRecovery(new RecoverGroup(1));
        assertThat(readValue(token)).isEqualTo("1");
        scenario.checkRecovery();
    }

    @Test
    void moveOfAShardThatTheSourceDoesNotKnowEndsWithoutASecondRecovery() throws IOException {
        List<DiskImage> images = copyImages(1);
        scenario.completeMove(0, 1);
        waitUntilStoresAreDeleted(0);
        String token = incrementCounter();
        Fault noticeLoss = handOffWithoutActivation(0);

        restartAfterRecovery(1, images, encodeRecoveryBegin(0, 0));
        noticeLoss.endFault();

        scenario.checkRecovery();
        assertThat(readValue(token)).isEqualTo("1");
        assertThat(getSequence(incrementCounter())).isGreaterThan(LAST_LOST_SEQUENCE);
    }

    private void assertActivatesAfterGap(String token) {
        assertThat(scenario.awaitMove(1).phase()).isEqualTo(MoveProgress.Phase.COMPLETED);
        assertThat(scenario.fetchShard(0).groupId()).isEqualTo(1);
        assertThat(readValue(token)).isEqualTo("1");
        assertThat(getSequence(incrementCounter())).isGreaterThan(LAST_LOST_SEQUENCE);
        scenario.checkRecovery();
    }

    private Fault handOffWithoutActivation(int targetGroupId) {
        Fault noticeLoss = scenario.network.dropMessages(Scenario.hasType(HandoffNotice.class));
        scenario.startMove(0, targetGroupId);
        scenario.runForMillis(3_000);
        assertThat(scenario.fetchShard(0).groupId()).isEqualTo(targetGroupId);
        return noticeLoss;
    }

    private List<DiskImage> copyImages(int groupId) {
        return scenario.cluster.getGroupHosts(groupId).stream()
                .map(host -> host.getImage().createCopy())
                .toList();
    }

    /** Restarts the group on {@code images}, whose logs then end with {@code payload} in a term of its own. */
    private void restartAfterRecovery(int groupId, List<DiskImage> images, byte[] payload) {
        scenario.cluster.setRecordLifetime(RecordLifetime.PROCESS);
        scenario.cluster.runCommand(new SwitchPrimary(groupId, ""), AdminResult.Done.class);
        LogEntry entry = new LogEntry(scenario.getRoute(groupId).term(), payload);
        List<StorageHost> members = scenario.cluster.getGroupHosts(groupId);
        for (int index = 0; index < members.size(); index++) {
            images.get(index).appendLogEntry(entry);
            members.get(index).replaceImage(images.get(index));
        }
        scenario.checkers.replication().acceptDataLoss(groupId, entry.term() + 1);
        restartCoordinatorsWithoutCommitFloors();
        members.forEach(StorageHost::startProcess);
        scenario.runForMillis(5_000);
    }

    /** Release 0.1.0 stored none. */
    private void restartCoordinatorsWithoutCommitFloors() {
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        Map<String, byte[]> contents =
                new TreeMap<>(scenario.cluster.getMetadata().copyContents());
        for (GroupRecord group : StoredMetadata.decodeEntries(contents).groups()) {
            contents.put(
                    group.getKey(),
                    StoredMetadata.encodeEntry(
                            group.withCommitFloor(new LogPosition(0, 0)), FormatLevels.MIN_SUPPORTED));
        }
        scenario.cluster.getMetadata().restoreContents(contents);
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
    }

    /** Format 1 encodes an integer, a list's size and an absent record's 0 alike, as zigzag varints. */
    private static byte[] encodeRecoveryBegin(long... values) throws IOException {
        ByteArrayOutputStream payload = new ByteArrayOutputStream();
        payload.write(ENTRY_HEADER);
        CodedOutputStream output = CodedOutputStream.newInstance(payload);
        for (long value : values) {
            output.writeSInt64NoTag(value);
        }
        output.flush();
        return payload.toByteArray();
    }
}
