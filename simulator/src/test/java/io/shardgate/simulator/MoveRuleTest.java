package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.MoveMessage.AbortNotice;
import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.MoveMessage.MoveOffer;
import io.shardgate.core.message.ReplicationMessage.ReadIndexRequest;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.storage.log.ControlEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scripts for the move rules whose violation needs a long delay at one step. Shard 0 moves from group 0. */
class MoveRuleTest {
    private final Scenario scenario = new Scenario(3, 3);
    private final StorageHost source = scenario.getPrimary(0);

    @Test
    void movesWithoutFaultsShowClientsNoError() {
        scenario.workload.startLoad(SECOND / 1000, 0);
        for (int moveNumber = 1; moveNumber <= 20; moveNumber++) {
            scenario.completeMove(0, moveNumber % 2);
        }
        scenario.checkRecovery();

        assertThat(scenario.context.coverage().getCounts().keySet())
                .contains("client.write", "shardgate_stale_epoch_refusals_total")
                .noneMatch(name -> name.startsWith("shardgate_router_errors_total"));
    }

    @Test
    void importingGroupAnswersNoFreshRead() {
        Fault delay = holdImportProgress();
        scenario.startMove(0, 1);
        scenario.runUntilSent(hasType(ControlEntry.MoveInBegin.class));
        scenario.submitDeposit();

        for (StorageHost member : scenario.cluster.getGroupHosts(1)) {
            assertThat(scenario.awaitFirst(scenario.probeFreshRead(member))).isInstanceOf(DataRefusal.class);
        }
        delay.endFault();
        scenario.checkRecovery();
    }

    @Test
    void freshReadWhoseConfirmationFollowsTheHandoffIsRefused() {
        Fault delay = holdImportProgress();
        scenario.startMove(0, 1);
        scenario.runUntilSent(hasType(ControlEntry.MoveInBegin.class));
        Fault confirmationDelay = scenario.network.holdMessages(hasType(ReadIndexRequest.class));
        Fault activationDelay = scenario.network.holdMessages(hasType(HandoffNotice.class));
        List<Message> answers = scenario.probeFreshRead(scenario.getSyncFollower(0));
        scenario.runForMillis(1);
        delay.endFault();
        scenario.runUntilSent(hasType(HandoffNotice.class));

        confirmationDelay.endFault();

        assertThat(scenario.awaitFirst(answers)).isNotInstanceOf(DataReply.class);
        activationDelay.endFault();
        scenario.checkRecovery();
    }

    @Test
    void targetLearnsOfAbortAfterTheShardHasMovedElsewhere() {
        Fault delay = holdImportProgress();
        Fault loss = scenario.network.dropMessages(hasType(AbortNotice.class));
        long moveId = scenario.startMove(0, 1);
        scenario.runUntilSent(hasType(ControlEntry.MoveInBegin.class));
        scenario.runMoveCommand(new AdminCommand.CancelMove(moveId));
        delay.endFault();
        scenario.completeMove(0, 2);

        loss.endFault();

        scenario.checkRecovery();
    }

    @Test
    void offerOfAbortedMoveDoesNotReplaceImportThatAwaitsActivation() {
        Fault loss = scenario.network.dropMessages(hasType(CopyReply.class));
        Fault recording = scenario.network.replayMessages(
                envelope -> envelope.message() instanceof MoveOffer offer && offer.moveId() == 1);
        long abortedMoveId = scenario.startMove(0, 1);
        scenario.runUntilSent(hasType(CopyReply.class));
        scenario.runMoveCommand(new AdminCommand.CancelMove(abortedMoveId));
        loss.endFault();
        scenario.submitDeposit();
        Fault activationDelay = scenario.network.holdMessages(hasType(HandoffNotice.class));
        scenario.startMove(0, 1);
        scenario.runUntilSent(hasType(HandoffNotice.class));

        recording.endFault();
        scenario.runForMillis(300);
        activationDelay.endFault();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }

    /** The follower holds the files of the move back while its log still ends at the move away. */
    @Test
    void cleanupOfEarlierMoveKeepsTheFilesOfLaterMove() {
        StorageHost follower = scenario.getAsyncFollower(0);
        scenario.submitDeposit();
        scenario.completeMove(0, 1);
        scenario.runForMillis(50);
        long cleanupIndex = source.getStatus().lastIndex();
        Fault delay = scenario.network.holdMessages(hasReceiver(follower).and(Scenario.hasEntryAfter(cleanupIndex)));
        long moveId = scenario.startMove(0, 0);
        assertThat(scenario.awaitMove(moveId).phase()).isEqualTo(Phase.COMPLETED);
        scenario.runForMillis(300);

        assertThat(follower.getStatus().commitIndex()).isEqualTo(cleanupIndex);
        assertThat(follower.getImage().listStores()).containsExactly(new StoreId(0, moveId));
        delay.endFault();
        scenario.checkRecovery();
    }

    private Fault holdImportProgress() {
        return scenario.network.holdMessages(
                envelope -> envelope.message() instanceof ImportStatus status && status.committedSequence() >= 0);
    }
}
