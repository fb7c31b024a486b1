package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.RecoveryMessage.CommitKeptLog;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.FollowReply;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.log.ControlEntry.MoveInBegin;
import io.shardgate.storage.runtime.ScrubSettings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forced recoveries of a group with a member that needs a snapshot. The members keep the log of about ten writes. */
class RecoveryWithSnapshotTest extends RecoveryFixture {
    private final DamageScenario damage = new DamageScenario(scenario);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost syncFollower = scenario.getSyncFollower(0);
    private final StorageHost asyncFollower = scenario.getAsyncFollower(0);

    RecoveryWithSnapshotTest() {
        super(DamageScenario.createScenario(2, 4, ScrubSettings.DEFAULT));
    }

    /** A continuity record would make some of these recoveries unnecessary. */
    @BeforeEach
    void eraseRecordsAtEachStart() {
        scenario.cluster.setRecordLifetime(RecordLifetime.PROCESS);
    }

    /** The group can appoint a primary, but no follower can install its snapshot, so it never commits. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyIntactCopyIsKeptWithTheWritesInItsHoldersLog(boolean isPrimaryRestarted) {
        String token = incrementAfterStateIsSaved();
        scenario.runForMillis(100);
        asyncFollower.cutPower();
        discardLogNeededBy(asyncFollower);
        syncFollower.replaceImage(new DiskImage());
        damage.damageShard(primary, 0);
        if (isPrimaryRestarted) {
            primary.killProcess();
        }
        scenario.cluster.getGroupHosts(0).forEach(Host::startProcess);
        scenario.runForMillis(10_000);
        assertThat(List.of(syncFollower, asyncFollower)).noneMatch(StorageHost::isVerified);
        List<Envelope> commitRequests = scenario.recordMessages(Scenario.hasType(CommitKeptLog.class));

        runRecovery(new RecoverGroup(0));

        assertThat(readValue(token)).isEqualTo("1");
        assertThat(commitRequests).isNotEmpty().allMatch(Scenario.hasReceiver(asyncFollower));
        scenario.checkRecovery();
    }

    /** No follower has the checkpoint of the primary's MoveInBegin, and only the primary is eligible. */
    @ParameterizedTest
    @EnumSource
    void targetWhoseFollowersBothLostTheirCheckpointsReceivesTheShard(DataLoss dataLoss) {
        String token = incrementCounter();
        StorageHost wipedHost = scenario.getSyncFollower(1);
        StorageHost damagedHost = scenario.getAsyncFollower(1);
        Fault loss = scenario.network.dropMessages(Scenario.hasType(MoveInBegin.class));
        List<Envelope> entries = scenario.recordMessages(Scenario.hasType(MoveInBegin.class));
        scenario.startMove(0, 1);
        Host targetPrimary = scenario.awaitFirst(entries).sender();
        wipedHost.killProcess();
        wipedHost.getImage().deleteStore(DamageScenario.findStoreId(wipedHost, 0));
        if (dataLoss != DataLoss.STORES) {
            wipedHost.replaceImage(new DiskImage());
        }
        Fault rebuildDelay = dropAppendsTo(wipedHost);
        if (dataLoss == DataLoss.DISK) {
            startUntilExcluded(wipedHost);
        }
        damage.damageShard(damagedHost, 0);
        targetPrimary.killProcess();
        rebuildDelay.endFault();
        loss.endFault();
        targetPrimary.startProcess();
        wipedHost.startProcess();
        scenario.runForMillis(10_000);

        long moveId = 1;
        if (dataLoss == DataLoss.DISK_DURING_RESTART) {
            recoverFromDoubleFault(1);
            assertThat(scenario.awaitMove(moveId).phase()).isEqualTo(Phase.ABORTED);
            moveId = scenario.startMove(0, 1);
        }
        assertThat(scenario.fetchGroup(1).isServing()).isTrue();
        assertThat(scenario.awaitMove(moveId).phase()).isEqualTo(Phase.COMPLETED);
        assertThat(readValue(token)).isEqualTo("1");
        scenario.checkRecovery();
    }

    /** A repair has put the absent member's store ahead of its log, so the log does not show that it holds a lost write. */
    @Test
    void snapshotQuarantinesAStoreWithLostWrites() {
        String keptToken = incrementCounter();
        scenario.runForMillis(100);
        DiskImage oldImage = syncFollower.getImage().createCopy();
        Fault lag = damage.holdReplication(asyncFollower);
        String lostToken = incrementCounter();
        damage.damageShard(asyncFollower, 0);
        scenario.runUntil(() -> !DamageScenario.isDamaged(asyncFollower, 0));
        assertThat(asyncFollower.getImage().getStoreSequence(new StoreId(0, 0))).isEqualTo(getSequence(lostToken));
        asyncFollower.killProcess();
        lag.endFault();
        primary.replaceImage(new DiskImage());
        syncFollower.replaceImage(oldImage);
        primary.startProcess();
        syncFollower.startProcess();
        scenario.runForMillis(5_000);
        runRecovery(new RecoverGroup(0, List.of(asyncFollower.getNodeId()), List.of()));
        discardLogNeededBy(asyncFollower);

        scenario.checkRecovery();

        assertThat(asyncFollower.getImage().listQuarantines())
                .filteredOn(Quarantine::hasDifferentContent)
                .hasSize(1);
        scenario.cluster.runCommand(new SwitchPrimary(0, asyncFollower.getNodeId()), AdminResult.Done.class);
        assertThat(readValue(keptToken)).isEqualTo("1");
        assertThat(readValue(incrementCounter())).isEqualTo("2");
        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
    }

    /** The blank member's snapshot cannot complete, and keeps the primary's store of the moved shard open. */
    @Test
    void primaryAnswersTheSurveyWhileASnapshotRetainsAMovedShard() {
        incrementCounter();
        asyncFollower.replaceImage(new DiskImage());
        discardLogNeededBy(asyncFollower);
        List<Fault> repairHolds =
                List.of(damage.damageShardAndHoldRepair(syncFollower, 0), damage.damageShardAndHoldRepair(primary, 0));
        repairHolds.forEach(Fault::endFault);
        asyncFollower.startProcess();
        scenario.runForMillis(2_000);
        scenario.completeMove(2, 1);
        scenario.runForMillis(2_000);

        long startNanos = scenario.context.scheduler().getNowNanos();
        assertThat(fetchPreview(0).listShardIdsWithoutCopy()).containsExactly(0);
        assertThat(scenario.context.scheduler().getNowNanos() - startNanos).isLessThan(Durations.SECOND);
        runRecovery(new RecoverGroup(0, List.of(), List.of(0)));

        assertThat(readValue(incrementCounter())).isEqualTo("1");
        scenario.checkRecovery();
    }

    @Test
    void liveGroupRecoversAShardFromAMemberThatItsLogDoesNotContinue() {
        String token = incrementAfterStateIsSaved();
        scenario.runForMillis(100);
        asyncFollower.killProcess();
        discardLogNeededBy(asyncFollower);
        List<Fault> repairHolds =
                List.of(damage.damageShardAndHoldRepair(syncFollower, 0), damage.damageShardAndHoldRepair(primary, 0));
        repairHolds.forEach(Fault::endFault);
        asyncFollower.startProcess();
        scenario.runForMillis(5_000);

        runRecovery(new RecoverGroup(0));

        scenario.checkRecovery();
        assertThat(readValue(token)).isEqualTo("1");
    }

    /** The lagging member has lost the checkpoint of a move, but a snapshot would need its own copy of shard 0. */
    @ParameterizedTest
    @EnumSource
    void memberWithTheOnlyIntactCopyFollowsTheLogInsteadOfASnapshot(DataLoss dataLoss) {
        incrementCounter();
        Fault lag = scenario.network.dropMessages(
                Scenario.hasReceiver(asyncFollower).and(Scenario.hasType(MoveInBegin.class)));
        scenario.completeMove(1, 0);
        String token = incrementCounter();
        Fault rebuildDelay = dropAppendsTo(syncFollower);
        if (dataLoss != DataLoss.STORES) {
            syncFollower.replaceImage(new DiskImage());
        }
        if (dataLoss == DataLoss.DISK) {
            startUntilExcluded(syncFollower);
        }
        scenario.cluster.getGroupHosts(0).forEach(Host::killProcess);
        asyncFollower.getImage().deleteStore(new StoreId(1, 1));
        primary.getImage().deleteStore(new StoreId(0, 0));
        syncFollower.getImage().listStores().forEach(syncFollower.getImage()::deleteStore);
        lag.endFault();
        rebuildDelay.endFault();
        if (dataLoss == DataLoss.DISK_DURING_RESTART) {
            recoverFromDoubleFault(0);
        }

        scenario.checkRecovery();

        assertThat(readValue(token)).isEqualTo("2");
    }

    enum DataLoss {
        STORES,
        DISK,
        /** The primary restarts before it can exclude the member. */
        DISK_DURING_RESTART
    }

    private Fault dropAppendsTo(StorageHost host) {
        return scenario.network.dropMessages(
                Scenario.hasReceiver(host).and(Scenario.hasType(Append.class).or(Scenario.hasType(FollowReply.class))));
    }

    private void startUntilExcluded(StorageHost blankHost) {
        StorageHost groupPrimary = scenario.getPrimary(blankHost.getGroupId());
        blankHost.startProcess();
        scenario.runUntil(() -> groupPrimary.getStatus().excludedPosition() != Membership.NO_POSITION);
        scenario.runForMillis(50);
    }

    /** {@link LostDiskTest#blankFollowerDoesNotConfirmThePrimarysOldDisk} shows the write that any appointment in this state can lose. */
    private void recoverFromDoubleFault(int groupId) {

        scenario.cluster.getGroupHosts(groupId).forEach(Host::startProcess);
        scenario.runForMillis(5_000);
        List<Heartbeat> statuses = scenario.cluster.getGroupHosts(groupId).stream()
                .map(StorageHost::getStatus)
                .toList();
        assertThat(statuses).filteredOn(Heartbeat::isBlank).hasSize(1);
        assertThat(statuses).as("a restarted member").anyMatch(status -> !status.isBlank() && !status.isLogVerified());
        assertThat(statuses).map(Heartbeat::excludedPosition).containsOnly(Membership.NO_POSITION);
        assertThat(scenario.cluster.findPrimary(groupId)).isNull();
        assertThat(scenario.fetchGroup(groupId).problem()).contains("group recover");
        List<Envelope> appointments = scenario.recordMessages(Scenario.hasType(Appoint.class));
        runRecovery(new RecoverGroup(groupId));
        assertThat(((Appoint) appointments.getFirst().message())
                        .recovery()
                        .keptEnd()
                        .index())
                .as("the end of the kept log")
                .isEqualTo(
                        statuses.stream().mapToLong(Heartbeat::lastIndex).max().orElseThrow());
    }

    /** A member that restarts then has the write in its log, and does not know that it has committed. */
    private String incrementAfterStateIsSaved() {
        scenario.runForMillis(1_000);
        return incrementCounter();
    }

    /** Writes to the group's other shard until the primary's log no longer continues that of {@code stoppedHost}. */
    private void discardLogNeededBy(StorageHost stoppedHost) {
        for (int index = 0; index < 100; index++) {
            scenario.completeWrite(
                    scenario.createDeposit(scenario.players.getShardPlayers(2).getFirst()));
        }
        DiskImage primaryImage = scenario.getPrimary(0).getImage();
        scenario.runUntil(
                () -> primaryImage.getFirstLogIndex() > stoppedHost.getImage().getLastLogIndex() + 1);
        scenario.runForMillis(3_000);
    }
}
