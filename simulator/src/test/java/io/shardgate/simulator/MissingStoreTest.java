package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ControlMessage.CommitProbe;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.log.ControlEntry.MoveInBegin;
import io.shardgate.storage.runtime.ScrubSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that has the log, but lacks a store, is not verified and commits no write. */
class MissingStoreTest {
    private final Scenario scenario = DamageScenario.createScenario(2, 1, ScrubSettings.DEFAULT);
    private final DamageScenario damage = new DamageScenario(scenario);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost syncFollower = scenario.getSyncFollower(0);
    private final StorageHost asyncFollower = scenario.getAsyncFollower(0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeWaitsForTheStoreThatASnapshotHasDeleted(boolean isRestarted) {
        // A primary without a coordinator excludes no follower.
        scenario.cutFromCoordinators(primary);
        Fault loss = scenario.network.dropMessages(hasReceiver(asyncFollower).and(hasType(ReplicationMessage.class)));
        damage.submitDeposits(100);
        syncFollower.killProcess();
        List<Message> answers =
                scenario.probeWrite(primary, 1, primary.getStatus().term());
        Fault copyHold = damage.holdCopies(asyncFollower, 0);
        loss.endFault();
        scenario.runUntil(() -> asyncFollower.getImage().listStores().isEmpty());
        if (isRestarted) {
            scenario.runForMillis(100);
            asyncFollower.killProcess();
            asyncFollower.startProcess();
        }
        scenario.runForMillis(2_000);

        assertThat(asyncFollower.getStatus().durableIndex())
                .isEqualTo(primary.getStatus().lastIndex());
        assertThat(answers).isEmpty();
        assertThat(asyncFollower.isVerified()).isFalse();

        copyHold.endFault();

        assertThat(scenario.awaitFirst(answers)).isInstanceOf(DataReply.class);
        assertThat(asyncFollower.getImage().listStores()).hasSize(1);
    }

    @Test
    void storeOfASilentFollowerIsNoSecondCopy() {
        Fault repairHold = damage.damageShardAndHoldRepair(asyncFollower, 0);
        scenario.submitDeposit();
        syncFollower.replaceImage(new DiskImage());
        scenario.runForMillis(4_000);

        List<Message> answers =
                scenario.probeWrite(primary, 1, primary.getStatus().term());
        scenario.runForMillis(2_000);

        assertThat(answers).noneMatch(DataReply.class::isInstance);
        repairHold.endFault();
        scenario.submitDeposit();
    }

    @Test
    void diskFromBeforeAMoveIsVerifiedOnlyWithTheMovedStore() {
        List<StorageHost> targets = scenario.cluster.getGroupHosts(1);
        List<DiskImage> oldImages =
                targets.stream().map(host -> host.getImage().createCopy()).toList();
        scenario.submitDeposit();
        scenario.completeMove(0, 1);
        scenario.runUntil(() -> primary.getImage().listStores().isEmpty());

        for (StorageHost target : targets) {
            target.replaceImage(oldImages.get(targets.indexOf(target)));
            Fault copyHold = damage.holdCopies(target, 0);
            List<Envelope> verifiedHeartbeats = recordVerifiedHeartbeats(target);
            target.startProcess();
            scenario.runForMillis(3_000);
            assertThat(verifiedHeartbeats).isEmpty();
            copyHold.endFault();
            scenario.runUntil(target::isVerified);
        }

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveThatBeginsWithoutItsCheckpointWithdrawsTheVerification(boolean hasEarlierCheckpoint) {
        DiskImage earlierImage = primary.getImage().createCopy();
        damage.submitDeposits(20);
        StorageHost targetPrimary = scenario.getPrimary(1);
        StorageHost target = scenario.getSyncFollower(1);
        StorageHost otherTarget = scenario.getAsyncFollower(1);
        Fault loss = scenario.network.dropMessages(hasType(MoveInBegin.class));
        scenario.startMove(0, 1);
        scenario.runUntilSent(hasType(MoveInBegin.class));
        otherTarget.killProcess();
        target.killProcess();
        target.getImage().deleteStore(new StoreId(0, 1));
        if (hasEarlierCheckpoint) {
            target.getImage().copyStore(earlierImage, new StoreId(0, 0), new StoreId(0, 1));
        }
        Fault copyHold = damage.holdCopies(target, 0);
        loss.endFault();
        target.startProcess();
        scenario.runUntil(() -> DamageScenario.isDamaged(target, 0));
        scenario.runForMillis(500);
        scenario.sendProbe(
                targetPrimary, new CommitProbe(targetPrimary.getStatus().term(), Long.MAX_VALUE));
        scenario.runForMillis(500);

        assertThat(target.isVerified()).isFalse();
        assertThat(target.getImage().listQuarantines()).isEmpty();
        assertThat(targetPrimary.getStatus().commitIndex())
                .isLessThan(target.getStatus().durableIndex());
        copyHold.endFault();
        scenario.checkRecovery();
    }

    @Test
    void appointeeIsVerifiedOnlyWithEveryStore() {
        scenario.cluster.setRecordLifetime(RecordLifetime.PROCESS);
        scenario.submitDeposit();
        damage.submitDeposits(20);
        syncFollower.killProcess();
        asyncFollower.killProcess();
        Fault repairHold = damage.damageShardAndHoldRepair(primary, 0);
        // The longest log makes the damaged member the only eligible one.
        scenario.sendProbe(primary, new CommitProbe(primary.getStatus().term(), Long.MAX_VALUE));
        scenario.runForMillis(100);
        primary.killProcess();
        List<Envelope> verifiedHeartbeats = recordVerifiedHeartbeats(primary);
        scenario.cluster.getGroupHosts(0).forEach(Host::startProcess);
        scenario.runUntil(() -> primary.getStatus().isServing());
        scenario.runForMillis(3_000);

        assertThat(verifiedHeartbeats).isEmpty();
        repairHold.endFault();
        scenario.checkRecovery();
    }

    @Test
    void logOfAMemberWithoutAStoreCountsInAFailover() {
        damage.submitDeposits(20);
        Fault repairHold = damage.damageShardAndHoldRepair(asyncFollower, 0);
        asyncFollower.killProcess();
        asyncFollower.startProcess();
        scenario.runForMillis(1_000);

        primary.killProcess();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(2_000);
        repairHold.endFault();
        scenario.submitDeposit();
    }

    private List<Envelope> recordVerifiedHeartbeats(StorageHost host) {
        return scenario.recordMessages(Scenario.hasSender(host)
                .and(envelope -> envelope.message() instanceof Heartbeat heartbeat && heartbeat.isVerified()));
    }
}
