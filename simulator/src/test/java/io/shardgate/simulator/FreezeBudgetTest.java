package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.MICROSECOND;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminCommand.DrainGroup;
import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.AdminCommand.SetBalancer;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.admin.MoveStatus.Initiator;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.MoveMessage.ChangeBatch;
import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.message.MoveMessage.MoveOffer;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.TimingSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves with the default freeze budget between groups that are distant or commit slowly. */
class FreezeBudgetTest {
    private Scenario scenario = createScenario(2, 4);

    @ParameterizedTest
    @CsvSource({"OPERATOR, 12", "OPERATOR, 30", "OPERATOR, 80", "OPERATOR, 150", "DRAIN, 150", "BALANCER, 150"})
    void distantMoveDelaysNoWriteByMoreThan15Millis(Initiator initiator, int roundTripMillis) {
        if (initiator == Initiator.BALANCER) {
            scenario.completeMove(1, 0);
            scenario.completeMove(3, 0);
        }
        separateGroups(roundTripMillis);
        Fault slowCopy = scenario.network.holdMessages(hasType(CopyReply.class));
        List<Envelope> batches = scenario.recordMessages(hasType(ChangeBatch.class));
        List<Envelope> notices = scenario.recordMessages(hasType(HandoffNotice.class));
        MovePlan plan = startMove(
                switch (initiator) {
                    case DRAIN -> new DrainGroup(0);
                    case BALANCER -> new SetBalancer(true);
                    default -> new MoveShard(0, 1);
                });
        connectRouters(plan.shardId());
        HotShardLoad load = new HotShardLoad(scenario, plan.shardId(), 8_000);
        scenario.runForMillis(300);
        slowCopy.endFault();

        MoveStatus move = scenario.awaitMove(plan.moveId());

        assertCompletedWithinBudget(move);
        assertThat(move.durationMillis()).isLessThan(8_000);
        assertThat(load.stopLoad()).isBetween(roundTripMillis * MILLISECOND, (roundTripMillis + 15) * MILLISECOND);
        assertThat(batches.stream()
                        .map(envelope -> ((ChangeBatch) envelope.message()).streamId())
                        .distinct())
                .as("streams; a reordered batch starts a further one")
                .hasSize(1);
        assertThat(notices.stream()
                        .map(envelope -> (HandoffNotice) envelope.message())
                        .filter(notice -> notice.moveId() == plan.moveId())
                        .findFirst()
                        .orElseThrow()
                        .finalWrites())
                .as("the first notice omits the writes that are in flight")
                .hasSizeLessThan(50);
    }

    @Test
    void targetHoldsARedirectedWriteUntilTheNoticeArrives() {
        Fault noticeDelay = scenario.network.holdMessages(hasType(HandoffNotice.class));
        Fault commitDelay = scenario.appendUncommittedHandoff();
        Host target = scenario.getPrimary(1);
        List<Envelope> requests =
                scenario.recordMessages(hasType(DataRequest.class).and(hasReceiver(target)));
        List<Envelope> refusals =
                scenario.recordMessages(hasType(DataRefusal.class).and(hasSender(target)));
        commitDelay.endFault();
        scenario.runForMillis(2);

        List<Reply> replies = scenario.startWrite(scenario.createDeposit(scenario.player));
        scenario.runForMillis(150);
        assertThat(replies).isEmpty();
        noticeDelay.endFault();
        scenario.runForMillis(5);

        assertThat(replies).singleElement().matches(reply -> !reply.isError());
        assertThat(requests).hasSize(1);
        assertThat(refusals).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void drainOfAGroupWith10MillisecondCommitsMeetsTheBudget(boolean isTargetSlow) {
        delaySyncs(0, 10);
        delaySyncs(1, isTargetSlow ? 10 : 0);
        HotShardLoad load = new HotShardLoad(scenario, 0, 2_000);

        MoveStatus move = scenario.awaitMove(startMove(new DrainGroup(0)).moveId());

        assertCompletedWithinBudget(move);
        assertThat(move.durationMillis()).isLessThan(5_000);
        assertThat(load.stopLoad()).isLessThan(50 * MILLISECOND);
        scenario.runForMillis(5_000);
        assertThat(scenario.fetchGroup(0).shardCount()).isZero();
    }

    @Test
    void drainSwitchesAfter20SecondsAndReportsTheMiss() {
        delaySyncs(1, 70);
        HotShardLoad load = new HotShardLoad(scenario, 0, 100);

        MoveStatus move = scenario.awaitMove(startMove(new DrainGroup(0)).moveId());

        load.stopLoad();
        assertThat(move.phase()).isEqualTo(Phase.COMPLETED);
        assertThat(move.durationMillis()).isBetween(20_000L, 22_000L);
        assertThat(move.reason()).endsWith("exceeded its budget of 50.0 ms");
    }

    @Test
    void drainTriesAnotherTargetAfterAFailure() {
        scenario = createScenario(3, 1);
        scenario.network.dropMessages(envelope ->
                envelope.message() instanceof CopyReply reply && reply.move().targetGroupId() == 1);

        MoveStatus firstMove = scenario.awaitMove(startMove(new DrainGroup(0)).moveId());
        scenario.runForMillis(5_000);

        assertThat(firstMove.targetGroupId()).isEqualTo(1);
        assertThat(firstMove.phase()).isEqualTo(Phase.ABORTED);
        assertThat(scenario.fetchGroup(2).shardCount()).isEqualTo(1);
    }

    @Test
    void operatorsMoveAbortsAfter20SecondsWithItsReason() {
        delaySyncs(1, 70);
        HotShardLoad load = new HotShardLoad(scenario, 0, 100);

        MoveStatus move = scenario.awaitMove(scenario.startMove(0, 1));

        assertThat(load.stopLoad()).isLessThan(10 * MILLISECOND);
        assertThat(move.phase()).isEqualTo(Phase.ABORTED);
        assertThat(move.durationMillis()).isBetween(20_000L, 22_000L);
        assertThat(move.reason()).endsWith("not fit the freeze budget of 50.0 ms");
    }

    @Test
    void quietShardMovesOnceTheTargetsCommitsAreFastAgain() {
        delaySyncs(1, 70);
        long moveId = scenario.startMove(0, 1);
        scenario.runForMillis(10_000);
        assertThat(scenario.fetchGroup(0).shardCount()).isEqualTo(2);

        delaySyncs(1, 0);

        assertCompletedWithinBudget(scenario.awaitMove(moveId));
    }

    /** The target imports more slowly than the writes arrive, as one does whose code and caches are cold. */
    @Test
    void slowStartOfTheCatchUpRefusesNoWrite() {
        delaySyncs(1, 100);
        long moveId = scenario.startMove(0, 1);
        HotShardLoad load = new HotShardLoad(scenario, 0, 8_000);
        scenario.runUntilSent(hasType(ChangeBatch.class));
        scenario.runForMillis(1_500);

        delaySyncs(1, 0);

        assertThat(load.stopLoad()).isLessThan(5 * MILLISECOND);
        assertCompletedWithinBudget(scenario.awaitMove(moveId));
    }

    /** Each commit of the target takes 4 ms, and the backlog has 24,000 writes. */
    @Test
    void catchUpTakesAFractionOfTheTimeInWhichItsBacklogArose() {
        delaySyncs(1, 4);
        Fault slowCopy = scenario.network.holdMessages(hasType(CopyReply.class));
        scenario.startMove(0, 1);
        HotShardLoad movingLoad = new HotShardLoad(scenario, 0, 8_000);
        HotShardLoad targetLoad = new HotShardLoad(scenario, 1, 500);
        scenario.runForMillis(3_000);
        long startNanos = scenario.context.scheduler().getNowNanos();

        slowCopy.endFault();
        scenario.runUntilSent(hasType(HandoffNotice.class));

        assertThat(scenario.context.scheduler().getNowNanos() - startNanos).isLessThan(750 * MILLISECOND);
        assertThat(targetLoad.stopLoad()).isLessThan(15 * MILLISECOND);
        movingLoad.stopLoad();
    }

    /** The random duration of worker tasks would otherwise add up to 10 ms to writes without any move. */
    private static Scenario createScenario(int groupCount, int shardCount) {
        TimingSettings timing = new TimingSettings(100 * MICROSECOND, 50 * MICROSECOND, 0.1, 0.02, 10_000);
        return new Scenario(
                1,
                ClusterSettings.createDefault(groupCount, 2, shardCount)
                        .withBehavior(timing, DiskSettings.DEFAULT, StorageLimits.DEFAULT));
    }

    private static void assertCompletedWithinBudget(MoveStatus move) {
        assertThat(move.reason()).isEmpty();
        assertThat(move.phase()).isEqualTo(Phase.COMPLETED);
    }

    /** Returns the plan of the first move that {@code command} causes. */
    private MovePlan startMove(AdminCommand command) {
        List<Envelope> offers = scenario.recordMessages(hasType(MoveOffer.class));
        scenario.cluster.getAdmin().sendCommand(command, SECOND, _ -> {});
        scenario.context.scheduler().runUntil(() -> !offers.isEmpty(), 200 * SECOND);
        return ((MoveOffer) offers.getFirst().message()).plan();
    }

    /** Opening a connection takes round trips of its own. */
    private void connectRouters(int shardId) {
        HotShardLoad load = new HotShardLoad(scenario, shardId, 100);
        scenario.runForMillis(100);
        load.stopLoad();
    }

    /** Puts group 1 and one of the two routers at a distance from all other hosts. */
    private void separateGroups(int roundTripMillis) {
        Set<Host> distantHosts = new HashSet<>(scenario.cluster.getGroupHosts(1));
        distantHosts.add(scenario.router);
        scenario.network.delayLinks(
                (sender, receiver) -> distantHosts.contains(sender) != distantHosts.contains(receiver),
                roundTripMillis * MILLISECOND / 2);
    }

    private void delaySyncs(int groupId, long delayMillis) {
        scenario.cluster.getGroupHosts(groupId).forEach(host -> host.injectLag(0, 0, delayMillis * MILLISECOND));
    }
}
