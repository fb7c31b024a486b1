package io.shardgate.simulator;

import static io.shardgate.simulator.DamageScenario.findStoreId;
import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.message.MoveMessage.ActivationNotice;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.runtime.ScrubSettings;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves of shard 0 from group 0 to group 1 that meet damaged stores or failed checkpoints. */
class DamagedMoveTest {
    private final Scenario scenario = DamageScenario.createScenario(2, 1, ScrubSettings.DEFAULT);
    private final DamageScenario damage = new DamageScenario(scenario);
    private boolean isTargetDamaged;

    @BeforeEach
    void depositGold() {
        damage.submitDeposits(5);
    }

    @Test
    void moveReplacesASenderWhoseFileIsDamaged() {
        StorageHost sender = scenario.getAsyncFollower(0);
        sender.damageStore(findStoreId(sender, 0));
        Fault repairHold = damage.holdCopies(sender, 0);

        scenario.completeMove(0, 1);

        damage.waitForProblem("on " + sender + " may be deleted");
        repairHold.endFault();
        sender.getImage()
                .deleteQuarantine(sender.getImage().listQuarantines().getFirst().name());
        checkGold();
        scenario.cluster.waitUntilResolved(() -> damage.listProblems().stream().findFirst());
    }

    @Test
    void moveUsesThePrimaryIfNoFollowerCanCreateACheckpoint() {
        scenario.getSyncFollower(0).setCheckpointFailureProbability(1);
        scenario.getAsyncFollower(0).setCheckpointFailureProbability(1);

        scenario.completeMove(0, 1);

        checkGold();
    }

    @Test
    void moveAbortsIfNoMemberCanCreateACheckpoint() {
        scenario.cluster.getGroupHosts(0).forEach(host -> host.setCheckpointFailureProbability(1));

        assertAborted(scenario.startMove(0, 1), "no source member can create a checkpoint");

        assertThat(scenario.cluster.getGroupHosts(0))
                .allMatch(host -> host.isVerified() && host.getStatus().storeHealth() == null);
        checkGold();
    }

    @Test
    void moveAbortsIfEveryCheckpointHangs() {
        List<Fault> hangs = scenario.cluster.getGroupHosts(0).stream()
                .map(host -> host.getProcess().stallLane(WorkerLane.MAINTENANCE))
                .toList();

        assertAborted(scenario.startMove(0, 1), "no progress");

        hangs.forEach(Fault::endFault);
        checkGold();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveAbortsIfATargetMemberStaysDamaged(boolean isPrimary) {
        StorageHost target = isPrimary ? scenario.getPrimary(1) : scenario.getAsyncFollower(1);
        Predicate<Envelope> isImportReport = envelope -> envelope.message() instanceof ImportStatus status
                && status.committedSequence() >= 0
                && status.blockingReason().isEmpty();
        List<Envelope> handoffs = scenario.recordMessages(hasType(ControlEntry.Handoff.class));
        Fault earlyReportHold = scenario.network.holdMessages(isImportReport.and(_ -> !isTargetDamaged));
        List<Envelope> importReports = scenario.recordMessages(isImportReport);
        long moveId = scenario.startMove(0, 1);
        scenario.awaitFirst(importReports);
        scenario.runForMillis(100);

        Fault repairHold = damage.damageShardAndHoldRepair(target, 0);
        isTargetDamaged = true;

        assertAborted(moveId, "a target member's copy is damaged");
        assertThat(handoffs).isEmpty();
        earlyReportHold.endFault();
        repairHold.endFault();
        checkGold();
    }

    @Test
    void targetCommitsAlthoughBothFollowersLostTheirCheckpoints() {
        List<StorageHost> followers = List.of(scenario.getSyncFollower(1), scenario.getAsyncFollower(1));
        Fault entryLoss = scenario.network.dropMessages(hasType(ControlEntry.MoveInBegin.class));
        List<Envelope> entries = scenario.recordMessages(hasType(ControlEntry.MoveInBegin.class));
        long moveId = scenario.startMove(0, 1);
        scenario.awaitFirst(entries);

        for (StorageHost follower : followers) {
            follower.killProcess();
            follower.getImage().deleteStore(findStoreId(follower, 0));
            follower.startProcess();
        }
        entryLoss.endFault();

        assertThat(scenario.awaitMove(moveId).phase()).isEqualTo(Phase.COMPLETED);
        checkGold();
    }

    @Test
    void targetWhoseFollowersLostTheirDisksActivatesNoShardWithoutAStore() {
        StorageHost primary = scenario.getPrimary(1);
        StorageHost outdatedFollower = scenario.getSyncFollower(1);
        StorageHost blankFollower = scenario.getAsyncFollower(1);
        DiskImage oldImage = outdatedFollower.getImage().createCopy();
        Fault noticeLoss = scenario.network.dropMessages(hasType(HandoffNotice.class));
        List<Envelope> notices = scenario.recordMessages(hasType(HandoffNotice.class));
        List<Envelope> activations = scenario.recordMessages(hasType(ActivationNotice.class));
        scenario.startMove(0, 1);
        scenario.awaitFirst(notices);

        primary.killProcess();
        primary.getImage().deleteStore(findStoreId(primary, 0));
        outdatedFollower.replaceImage(oldImage);
        blankFollower.replaceImage(new DiskImage());
        scenario.cluster.getGroupHosts(1).forEach(StorageHost::startProcess);
        noticeLoss.endFault();
        scenario.runForMillis(15_000);

        assertThat(activations).isEmpty();
        assertThat(scenario.getPrimary(0).getImage().listStores()).hasSize(1);
    }

    @Test
    void damagedTargetPrimaryActivatesOnlyAfterItsRepair() {
        StorageHost primary = scenario.getPrimary(1);
        Fault noticeLoss = scenario.network.dropMessages(hasType(HandoffNotice.class));
        List<Envelope> notices = scenario.recordMessages(hasType(HandoffNotice.class));
        List<Envelope> activations = scenario.recordMessages(hasType(ControlEntry.Activate.class));
        long moveId = scenario.startMove(0, 1);
        scenario.awaitFirst(notices);
        // A coordinator would replace the primary with an intact follower.
        Fault partition = scenario.cutFromCoordinators(primary);
        Fault repairHold = damage.damageShardAndHoldRepair(primary, 0);

        noticeLoss.endFault();
        scenario.runUntilSent(hasType(HandoffNotice.class).and(hasReceiver(primary)));
        scenario.runForMillis(200);

        assertThat(scenario.getPrimary(1)).isEqualTo(primary);
        assertThat(activations).isEmpty();
        repairHold.endFault();
        partition.endFault();
        assertThat(scenario.awaitMove(moveId).phase()).isEqualTo(Phase.COMPLETED);
        assertThat(activations).isNotEmpty();
        checkGold();
    }

    private void assertAborted(long moveId, String expectedReason) {
        MoveStatus move = scenario.awaitMove(moveId);
        assertThat(move.phase()).isEqualTo(Phase.ABORTED);
        assertThat(move.reason()).contains(expectedReason);
    }

    private void checkGold() {
        assertThat(scenario.readGold(scenario.player)).isEqualTo(500);
        scenario.checkRecovery();
    }
}
