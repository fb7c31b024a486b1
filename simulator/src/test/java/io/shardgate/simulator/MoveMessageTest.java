package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.Message;
import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.message.MoveMessage.AbortNotice;
import io.shardgate.core.message.MoveMessage.ChangeBatch;
import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.MoveMessage.CopyRequest;
import io.shardgate.core.message.MoveMessage.ExportReply;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.MoveMessage.MoveOffer;
import io.shardgate.core.topology.MoveIdentity;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.MoveInAbort;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which groups act on a move's messages, and when the source hands off. */
class MoveMessageTest extends RecoveryFixture {
    MoveMessageTest() {
        super(3, 3);
    }

    @Test
    void groupOutsideTheMoveNeitherAnswersNorActsOnItsMessages() {
        incrementCounter();
        scenario.completeMove(0, 1);
        scenario.runForMillis(500);
        recoverFrom(scenario.getAsyncFollower(0), () -> {});
        scenario.cluster.waitUntilHealthy();
        scenario.completeMove(0, 2);
        List<Envelope> envelopes = scenario.recordMessages(envelope -> envelope.message() instanceof MoveMessage);
        scenario.completeMove(0, 1);
        scenario.runForMillis(500);
        assertThat(envelopes)
                .anyMatch(Scenario.hasType(ImportStatus.class))
                .anyMatch(Scenario.hasType(CopyRequest.class));
        long lastIndex = scenario.getPrimary(0).getStatus().lastIndex();

        List<List<Message>> answers = new ArrayList<>();
        for (Envelope envelope : List.copyOf(envelopes)) {
            scenario.cluster
                    .getGroupHosts(0)
                    .forEach(host -> answers.add(scenario.sendProbe(host, envelope.message())));
        }
        scenario.runForMillis(500);

        assertThat(answers).allMatch(List::isEmpty);
        assertThat(scenario.getPrimary(0).getStatus().lastIndex()).isEqualTo(lastIndex);
        scenario.checkRecovery();
    }

    @Test
    void targetIgnoresANoticeOfAnotherSourceOrGeneration() {
        List<Envelope> offers = scenario.recordMessages(Scenario.hasType(MoveOffer.class));
        Fault commitDelay = scenario.appendUncommittedHandoff();
        MoveIdentity move = ((MoveOffer) offers.getFirst().message()).move();
        List<Envelope> aborts = scenario.recordMessages(Scenario.hasType(MoveInAbort.class));

        for (MoveIdentity other : List.of(
                changeSource(move, move.generation() + 1, move.sourceGroupId(), move.sourceGroupIdentity()),
                changeSource(move, move.generation(), 2, move.sourceGroupIdentity()),
                changeSource(move, move.generation(), move.sourceGroupId(), move.sourceGroupIdentity() + 1))) {
            scenario.sendProbe(scenario.getPrimary(1), new AbortNotice(other));
        }
        scenario.runForMillis(100);
        commitDelay.endFault();

        assertThat(aborts).isEmpty();
        assertThat(scenario.awaitMove(1).phase()).isEqualTo(MoveProgress.Phase.COMPLETED);
    }

    @Test
    void noHandoffPrecedesTheImportOfTheNewestCheckpoint() {
        incrementCounter();
        List<Envelope> handoffs = scenario.recordMessages(Scenario.hasType(ControlEntry.Handoff.class));
        List<Envelope> copies = scenario.recordMessages(
                envelope -> envelope.message() instanceof CopyReply reply && reply.sequence() >= 0);
        List<Envelope> exports = scenario.recordMessages(Scenario.hasType(ExportReply.class));
        Fault copyLoss = scenario.network.dropMessages(
                Scenario.hasType(CopyRequest.class).and(Scenario.hasReceiver(scenario.getAsyncFollower(1))));
        scenario.network.dropMessages(Scenario.hasType(ChangeBatch.class));
        scenario.startMove(0, 1);
        scenario.awaitFirst(copies);
        scenario.runForMillis(200);
        incrementCounter();
        exports.getFirst().sender().killProcess();
        scenario.runForMillis(2_000);
        copyLoss.endFault();
        scenario.runUntilSent(Scenario.hasType(ControlEntry.MoveInBegin.class));
        scenario.runForMillis(30_000);
        assertThat(copies.stream()
                        .map(copy -> ((CopyReply) copy.message()).sequence())
                        .distinct())
                .hasSize(2);
        assertThat(handoffs).isEmpty();
    }

    private static MoveIdentity changeSource(MoveIdentity move, long generation, int groupId, long groupIdentity) {
        return new MoveIdentity(
                move.shardId(),
                move.moveId(),
                generation,
                groupId,
                groupIdentity,
                move.sourceTerm(),
                move.targetGroupId(),
                move.targetGroupIdentity());
    }
}
