package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ControlMessage.DeletionGrant;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.MoveMessage.AbortNotice;
import io.shardgate.core.message.MoveMessage.ActivationNotice;
import io.shardgate.core.message.MoveMessage.ChangeBatch;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.log.ControlEntry.Activate;
import io.shardgate.storage.log.ControlEntry.Handoff;
import io.shardgate.storage.log.ControlEntry.MoveInBegin;
import io.shardgate.storage.log.ControlEntry.MoveOutEnd;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery keeps what either group of a move holds, and leaves the shard with one owner. */
class RecoveryDuringMoveTest extends RecoveryFixture {
    RecoveryDuringMoveTest() {
        super(3, 3);
    }

    @Test
    void sourceKeepsItsCopyForAServingOwnerThatHasNoIntactOne() {
        String token = incrementCounter();
        Fault noticeLoss = scenario.network.dropMessages(Scenario.hasType(ActivationNotice.class));
        scenario.startMove(0, 1);
        scenario.runForMillis(2_000);
        DamageScenario damage = new DamageScenario(scenario);
        scenario.cluster.getGroupHosts(1).stream()
                .map(host -> damage.damageShardAndHoldRepair(host, 0))
                .toList()
                .forEach(Fault::endFault);
        loseOtherDisks(scenario.getAsyncFollower(0), noticeLoss);

        List<AdminResult> results = new ArrayList<>();
        scenario.cluster.getAdmin().sendCommand(new RecoverGroup(0), 60 * SECOND, results::add);
        scenario.runForMillis(5_000);
        assertThat(results).isEmpty();
        runRecovery(new RecoverGroup(1));

        scenario.checkRecovery();
        assertThat(readValue(token)).isEqualTo("1");
    }

    @Test
    void targetRecoveryKeepsWriteThatIsOnThreeIntactSourceDisks() {
        incrementCounter();
        StorageHost survivor = scenario.getAsyncFollower(1);
        Fault commitDelay = scenario.appendUncommittedHandoff();
        Fault noticeLoss = scenario.network.dropMessages(
                Scenario.hasType(HandoffNotice.class).or(Scenario.hasType(ChangeBatch.class)));
        scenario.context.scheduler().scheduleAction(10 * MILLISECOND, commitDelay::endFault);
        String token = incrementCounter();
        scenario.runForMillis(100);

        recoverFrom(survivor, noticeLoss);

        assertThat(readValue(token)).isEqualTo("2");
        assertThat(scenario.awaitMove(1).phase()).isEqualTo(MoveProgress.Phase.COMPLETED);
        scenario.checkRecovery();
    }

    @Test
    void targetRecoveryKeepsCheckpointThatTheSurvivorCopied() {
        String keptToken = incrementCounter();
        StorageHost survivor = scenario.getAsyncFollower(1);
        Fault lag =
                scenario.network.dropMessages(Scenario.hasReceiver(survivor).and(Scenario.hasType(MoveInBegin.class)));
        scenario.completeMove(0, 1);
        String lostToken = incrementCounter();

        recoverFrom(survivor, lag);

        assertThat(readValue(keptToken)).isEqualTo("1");
        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
        scenario.checkRecovery();
    }

    @Test
    void sourceRecoveryKeepsWriteThatOnlyTheTargetHasImported() {
        incrementCounter();
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        String token = incrementCounter();
        Fault commitDelay = scenario.appendUncommittedHandoff();

        recoverFrom(survivor, () -> {
            lag.endFault();
            commitDelay.endFault();
        });

        assertThat(readValue(token)).isEqualTo("2");
        scenario.checkRecovery();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logOfAnAbortedMoveContinuesAnEarlierStoreOfItsTarget(boolean hasGap) {
        checkRecoveryAfterAbortedMove(0, hasGap);
    }

    @Test
    void logOfAnAbortedMoveContinuesAStoreOfAThirdGroup() {
        checkRecoveryAfterAbortedMove(2, false);
    }

    @Test
    void recoveryEndsIfTheLogOfAnAbortedMoveDoesNotContinueTheStoreOfAThirdGroup() {
        checkRecoveryAfterAbortedMove(2, true);
    }

    /** Group 0 keeps the store of shard 0 after its move to group 1. Group 1 is lost during the next move, and so are the imported stores. */
    private void checkRecoveryAfterAbortedMove(int targetGroupId, boolean hasGap) {
        String firstToken = incrementCounter();
        Fault grantLoss = scenario.network.dropMessages(Scenario.hasType(DeletionGrant.class));
        scenario.completeMove(0, 1);
        if (hasGap) {
            incrementCounter();
        }
        Fault statusLoss = scenario.network.dropMessages(
                envelope -> envelope.message() instanceof ImportStatus status && status.committedSequence() >= 0);
        long moveId = scenario.startMove(0, targetGroupId);
        scenario.runForMillis(1_000);
        String lastToken = incrementCounter();
        Fault handoffLoss = scenario.network.dropMessages(Scenario.hasType(Handoff.class));
        statusLoss.endFault();
        scenario.runUntilSent(envelope -> envelope.message() instanceof ImportStatus status
                && status.committedSequence() == getSequence(lastToken));
        ImportStatus lastStatus = (ImportStatus)
                scenario.runUntilSent(Scenario.hasType(ImportStatus.class)).message();
        scenario.cluster.getGroupHosts(1).forEach(host -> host.replaceImage(new DiskImage()));
        scenario.sendProbe(scenario.getPrimary(targetGroupId), new AbortNotice(lastStatus.move()));
        scenario.runForMillis(3_000);
        for (StorageHost host : scenario.cluster.getGroupHosts(targetGroupId)) {
            host.cutPower();
            host.getImage().deleteStore(new StoreId(0, moveId));
        }
        List.of(grantLoss, handoffLoss).forEach(Fault::endFault);
        scenario.cluster.listStorageHosts().forEach(Host::startProcess);
        scenario.runForMillis(5_000);

        runRecovery(new RecoverGroup(1, List.of(), List.of(1)));
        scenario.cluster.listStorageHosts().forEach(Host::cutPower);
        scenario.checkRecovery();

        assertThat(scenario.runCommand("GET", key).getText())
                .as("the recovered counter")
                .isEqualTo(hasGap ? "1" : "2");
        assertThat(readValue(hasGap ? firstToken : lastToken)).isEqualTo(hasGap ? "1" : "2");
    }

    @Test
    void sourceRecoveryWaitsForAStoppedTargetThatActivatedUnreported() {
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        Fault commitDelay = scenario.appendUncommittedHandoff();
        Fault reportLoss = scenario.network.dropMessages(
                envelope -> envelope.message() instanceof Heartbeat heartbeat && heartbeat.shards() != null);
        commitDelay.endFault();
        scenario.runUntilSent(Scenario.hasType(ActivationNotice.class));
        String token = incrementCounter();
        scenario.cluster.getGroupHosts(1).forEach(Host::killProcess);
        loseOtherDisks(survivor, () -> {
            lag.endFault();
            reportLoss.endFault();
        });
        List<AdminResult> results = new ArrayList<>();

        scenario.cluster.getAdmin().sendCommand(new RecoverGroup(0), 60 * SECOND, results::add);
        scenario.runForMillis(10_000);

        assertThat(results).isEmpty();
        assertThat(fetchPreview(0).waitReasons()).singleElement().asString().startsWith("group 1 shares a shard");
        scenario.checkRecovery();
        assertThat(scenario.fetchShard(0).groupId()).isEqualTo(1);
        assertThat(readValue(token)).isEqualTo("1");
    }

    @Test
    void formerOwnerKeepsTheLastCopyWhileTheNewOwnerIsDown() {
        String token = incrementCounter();
        StorageHost sourceSurvivor = scenario.getAsyncFollower(0);
        StorageHost targetSurvivor = scenario.getAsyncFollower(1);
        Fault lag = stopReplicationTo(sourceSurvivor);
        DiskImage imageBeforeMove = targetSurvivor.getImage().createCopy();
        scenario.completeMove(0, 1);
        sourceSurvivor.killProcess();
        loseOtherDisks(sourceSurvivor, lag);
        loseOtherDisks(targetSurvivor, () -> targetSurvivor.replaceImage(imageBeforeMove));

        List<AdminResult> results = new ArrayList<>();
        scenario.cluster.getAdmin().sendCommand(new RecoverGroup(0), 60 * SECOND, results::add);
        scenario.runForMillis(10_000);
        assertThat(results).isEmpty();
        runRecovery(new RecoverGroup(1));

        scenario.checkRecovery();
        assertThat(readValue(token)).isEqualTo("1");
    }

    @Test
    void formerOwnerKeepsTheWritesThatPrecedeTheEndOfTheMoveInItsLog() {
        StorageHost sourceSurvivor = scenario.getAsyncFollower(0);
        StorageHost targetSurvivor = scenario.getAsyncFollower(1);
        DiskImage imageBeforeMove = targetSurvivor.getImage().createCopy();
        Fault lag = stopReplicationTo(sourceSurvivor);
        String token = incrementCounter();
        scenario.completeMove(0, 1);
        scenario.runForMillis(100);
        long endIndex = scenario.getPrimary(0).getImage().getLastLogIndex();
        // The survivor loses power with the write and the end of the move in its log, before either has taken effect.
        lag.endFault();
        scenario.runUntilSent(Scenario.hasSender(sourceSurvivor)
                .and(envelope -> envelope.message() instanceof Ack ack && ack.durableIndex() >= endIndex));
        sourceSurvivor.cutPower();
        loseOtherDisks(sourceSurvivor, () -> {});
        loseOtherDisks(targetSurvivor, () -> targetSurvivor.replaceImage(imageBeforeMove));

        scenario.cluster.getAdmin().sendCommand(new RecoverGroup(0), 60 * SECOND, _ -> {});
        runRecovery(new RecoverGroup(1));

        scenario.checkRecovery();
        assertThat(scenario.runCommand("GET", key).getText()).isEqualTo("1");
        assertThat(readValue(token)).isEqualTo("1");
    }

    /** If the holder has not learned that the write committed, the recovery first waits for it to catch up. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recoveryWaitsForTheHolderOfABetterCopyThatStopsAnswering(boolean isCommitKnown) {
        StorageHost holder = scenario.getAsyncFollower(0);
        StorageHost survivor = scenario.getAsyncFollower(1);
        Fault lag =
                scenario.network.dropMessages(Scenario.hasReceiver(survivor).and(Scenario.hasType(MoveInBegin.class)));
        Fault endLoss =
                scenario.network.dropMessages(Scenario.hasReceiver(holder).and(Scenario.hasType(MoveOutEnd.class)));
        // The write commits after the handoff, so that the holder can learn of only the first commit.
        AtomicLong lastPromptIndex = new AtomicLong(Long.MAX_VALUE);
        Fault writeDelay = scenario.network.holdMessages(Scenario.hasReceiver(scenario.getPrimary(0))
                .and(envelope -> envelope.message() instanceof Ack ack && ack.durableIndex() > lastPromptIndex.get()));
        Fault commitDelay = scenario.appendUncommittedHandoff();
        scenario.context.scheduler().scheduleAction(10 * MILLISECOND, commitDelay::endFault);
        long handoffIndex = scenario.getPrimary(0).getStatus().lastIndex();
        lastPromptIndex.set(handoffIndex);
        scenario.context.scheduler().scheduleAction(15 * MILLISECOND, writeDelay::endFault);
        Fault commitLoss = scenario.network.dropMessages(Scenario.hasReceiver(holder)
                .and(envelope -> !isCommitKnown
                        && envelope.message() instanceof Append append
                        && append.commitIndex() > handoffIndex));
        Fault endDelay = scenario.network.holdMessages(
                Scenario.hasReceiver(scenario.getPrimary(0)).and(Scenario.hasSender(scenario.getPrimary(1))));
        String token = incrementCounter();
        scenario.runUntil(() -> holder.getStatus().lastIndex() > handoffIndex
                && holder.getStatus().commitIndex() == (isCommitKnown ? handoffIndex + 1 : handoffIndex));
        endDelay.endFault();
        scenario.awaitMove(1);
        scenario.runUntil(() -> scenario.cluster.getGroupHosts(0).stream()
                .allMatch(host ->
                        host.equals(holder) || host.getImage().listStores().isEmpty()));
        loseOtherDisks(survivor, lag);
        List<AdminResult> results = new ArrayList<>();
        scenario.cluster.getAdmin().sendCommand(new RecoverGroup(1), 60 * SECOND, results::add);
        scenario.runUntilSent(Scenario.hasType(Fence.class));

        holder.setPaused(true);
        scenario.runForMillis(10_000);
        assertThat(results).isEmpty();
        holder.setPaused(false);
        if (!isCommitKnown) {
            List.of(commitLoss, endLoss).forEach(Fault::endFault);
        }

        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Done.class);
        scenario.runForMillis(500);
        assertThat(readValue(token)).isEqualTo("1");
    }

    @Test
    void delayedNoticeOfALostHandoffActivatesNothing() {
        StorageHost source = scenario.getPrimary(0);
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        List<Envelope> notices =
                scenario.recordMessages(Scenario.hasType(HandoffNotice.class).and(Scenario.hasSender(source)));
        Fault noticeLoss = scenario.network.dropMessages(Scenario.hasType(HandoffNotice.class)
                .or(Scenario.hasType(AbortNotice.class).and(Scenario.hasSender(survivor))));
        scenario.startMove(0, 1);
        Message notice = scenario.awaitFirst(notices).message();
        recoverFrom(survivor, lag);
        List<Envelope> activations = scenario.recordMessages(Scenario.hasType(Activate.class));

        noticeLoss.endFault();
        scenario.sendProbe(scenario.getPrimary(1), notice);
        scenario.runForMillis(1_000);

        assertThat(activations).isEmpty();
        assertThat(scenario.fetchShard(0).groupId()).isZero();
        scenario.checkRecovery();
    }
}
