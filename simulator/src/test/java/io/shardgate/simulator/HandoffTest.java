package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.MoveMessage.ActivationNotice;
import io.shardgate.core.message.MoveMessage.ChangeBatch;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.workload.SessionWrite;
import io.shardgate.storage.log.ControlEntry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scripts for a write that reaches the source while its Handoff is uncommitted. Shard 0 moves from group 0 to 1. */
class HandoffTest {
    private static final long MOVE_ID = 1;

    private final Scenario scenario = new Scenario(2, 2);
    private final StorageHost source = scenario.getPrimary(0);
    private final SessionWrite write = scenario.createDeposit(scenario.player);

    private long handoffIndex;

    @Test
    void sourceAcknowledgesTheWriteAndRefusesAnAbort() {
        Fault commitDelay = appendHandoff();
        List<Envelope> acknowledgements = recordAcknowledgements();
        List<Reply> replies = scenario.startWrite(write);
        scenario.cluster.getAdmin().sendCommand(new AdminCommand.CancelMove(MOVE_ID), SECOND, _ -> {});
        scenario.runForMillis(300);
        assertThat(source.getStatus().lastIndex()).isEqualTo(handoffIndex + 1);

        commitDelay.endFault();

        assertThat(scenario.awaitFirst(replies).isError()).isFalse();
        assertThat(acknowledgements).singleElement().matches(hasSender(source));
        checkMoveAndDeposit();
    }

    @Test
    void largeWriteWaitsForTheTarget() {
        Fault commitDelay = appendHandoff();
        List<Envelope> acknowledgements = recordAcknowledgements();
        List<Reply> replies = new ArrayList<>();
        RouterConnection.sendSingleCommand(
                scenario.router,
                List.of("SET", scenario.player.getProfileKey() + ":save", "x".repeat(40_000)),
                replies::add);
        scenario.runForMillis(100);
        assertThat(source.getStatus().lastIndex()).isEqualTo(handoffIndex);

        commitDelay.endFault();

        assertThat(scenario.awaitFirst(replies).isError()).isFalse();
        assertThat(acknowledgements).singleElement().matches(hasSender(scenario.getPrimary(1)));
        assertThat(scenario.awaitMove(MOVE_ID).freezeNanos())
                .singleElement()
                .matches(nanos -> nanos > 90 * MILLISECOND);
    }

    @Test
    void nextSourcePrimaryHandsOffTheAcknowledgedWrite() {
        Fault commitDelay = appendHandoff();
        scenario.network.dropMessages(hasType(ChangeBatch.class));
        scenario.network.dropMessages(hasType(HandoffNotice.class).and(hasSender(source)));
        List<Reply> replies = appendWrite();
        commitDelay.endFault();
        assertThat(scenario.awaitFirst(replies).isError()).isFalse();

        source.killProcess();

        checkMoveAndDeposit();
    }

    @Test
    void writeThatOnlyTheTargetCommitsIsDuplicateWhenRetried() {
        Fault commitDelay = appendHandoff();
        dropEntriesAfterHandoff();
        List<Reply> replies = appendWrite();
        commitDelay.endFault();
        scenario.runUntilSent(hasType(ActivationNotice.class));
        assertThat(replies).isEmpty();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);

        source.killProcess();
        scenario.completeWrite(write);

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void noticeOfFormerPrimaryIsIgnoredAfterThatOfItsSuccessor() {
        Fault commitDelay = appendHandoff();
        Fault loss = dropEntriesAfterHandoff();
        Fault noticeDelay =
                scenario.network.holdMessages(hasType(HandoffNotice.class).and(hasSender(source)));
        appendWrite();
        commitDelay.endFault();
        scenario.runUntilSent(hasType(HandoffNotice.class));
        source.setPaused(true);
        assertThat(scenario.awaitMove(MOVE_ID).phase()).isEqualTo(Phase.COMPLETED);
        scenario.completeWrite(write);

        noticeDelay.endFault();
        loss.endFault();
        source.setPaused(false);

        checkMoveAndDeposit();
    }

    @Test
    void coordinatorsNoticeDoesNotActivateTargetThatLacksTheWrite() {
        Fault commitDelay = appendHandoff();
        Fault loss = dropEntriesAfterHandoff();
        Fault noticeLoss =
                scenario.network.dropMessages(hasType(HandoffNotice.class).and(hasSender(source)));
        List<Envelope> activations = scenario.recordMessages(hasType(ControlEntry.Activate.class));
        appendWrite();
        commitDelay.endFault();

        scenario.runUntilSent(hasType(HandoffNotice.class).and(hasSender(scenario.getElectedCoordinator())));
        scenario.runForMillis(100);

        assertThat(activations).isEmpty();
        loss.endFault();
        noticeLoss.endFault();
        scenario.completeWrite(write);
        checkMoveAndDeposit();
    }

    @Test
    void coordinatorRelaysTheWriteIfTheGroupsCannotReachEachOther() {
        Fault commitDelay = appendHandoff();
        List<StorageHost> sources = scenario.cluster.getGroupHosts(0);
        List<StorageHost> targets = scenario.cluster.getGroupHosts(1);
        scenario.network.cutLinks((first, second) -> (sources.contains(first) && targets.contains(second))
                || (sources.contains(second) && targets.contains(first)));
        List<Reply> replies = appendWrite();

        commitDelay.endFault();

        assertThat(scenario.awaitFirst(replies).isError()).isFalse();
        assertThat(scenario.awaitMove(MOVE_ID).phase()).isEqualTo(Phase.COMPLETED);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    /** Returns the fault that keeps the entry from committing. */
    private Fault appendHandoff() {
        Fault commitDelay = scenario.appendUncommittedHandoff();
        handoffIndex = source.getStatus().lastIndex();
        return commitDelay;
    }

    /** A router's probes have call ID 0. */
    private List<Envelope> recordAcknowledgements() {
        return scenario.recordMessages(
                envelope -> envelope.message() instanceof DataReply reply && reply.callId() != 0);
    }

    private List<Reply> appendWrite() {
        List<Reply> replies = scenario.startWrite(write);
        scenario.runUntil(() -> source.getStatus().lastIndex() > handoffIndex);
        return replies;
    }

    private Fault dropEntriesAfterHandoff() {
        return scenario.network.dropMessages(hasSender(source).and(Scenario.hasEntryAfter(handoffIndex)));
    }

    private void checkMoveAndDeposit() {
        assertThat(scenario.awaitMove(MOVE_ID).phase()).isEqualTo(Phase.COMPLETED);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }
}
