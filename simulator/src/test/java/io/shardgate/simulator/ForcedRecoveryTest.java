package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.SessionToken;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Two members lose their disks while the third is behind, and an operator accepts the loss. */
class ForcedRecoveryTest extends RecoveryFixture {
    ForcedRecoveryTest() {
        super(2, 2);
    }

    @Test
    void tokenOfLostHistoryIsRefusedAndNoSequenceIsReused() {
        String keptToken = incrementCounter();
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        incrementCounter();
        String lostToken = incrementCounter();

        recoverFrom(survivor, lag);

        assertThat(readCounter(keptToken).getElement(1).getText()).isEqualTo("1");
        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
        for (int i = 0; i < 3; i++) {
            assertThat(getSequence(incrementCounter())).isGreaterThan(getSequence(lostToken));
        }
        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
        scenario.cluster.waitUntilHealthy();
        scenario.completeMove(0, 1);
        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
        assertThat(readCounter(keptToken).getElement(1).getText()).isEqualTo("4");
        scenario.checkRecovery();
    }

    @Test
    void earlierRepliesOnTheConnectionDoNotChangeWhichTokensAreRefused() {
        RouterConnection connection = new RouterConnection(scenario.router);
        Function<String, Reply> read = token -> scenario.awaitResult(
                callback -> connection.sendCommand(List.of("SESSION", token, "GET", key), callback));
        String keptToken = incrementCounter();
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        String lostToken = incrementCounter();
        assertThat(read.apply(lostToken).getElement(1).getText()).isEqualTo("2");

        recoverFrom(survivor, lag);

        assertThat(read.apply(keptToken).getElement(1).getText()).isEqualTo("1");
        assertThat(read.apply(incrementCounter()).getElement(1).getText()).isEqualTo("2");
        assertThat(read.apply(lostToken).getText()).startsWith("BADTOKEN");
    }

    @Test
    void sourceThatLostItsHandoffDropsTheShard() {
        scenario.submitDeposit();
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        scenario.completeMove(0, 1);
        scenario.submitDeposit();

        recoverFrom(survivor, lag);

        assertThat(scenario.awaitFirst(
                        scenario.probeWrite(survivor, 1, scenario.getRoute(0).term())))
                .isInstanceOfSatisfying(
                        DataRefusal.class,
                        refusal -> assertThat(refusal.shardRoute()).isEqualTo(new ShardRoute(0, 2, 1)));
        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
        scenario.checkRecovery();
    }

    @Test
    void sourceTakesBackAHandoffWhoseLastWritesAreLost() {
        String keptToken = incrementCounter();
        StorageHost source = scenario.getPrimary(0);
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault commitDelay = scenario.appendUncommittedHandoff();
        long handoffIndex = source.getStatus().lastIndex();
        Fault targetLag = scenario.network.dropMessages(
                Scenario.hasSender(source).and(envelope -> envelope.message() instanceof MoveMessage));
        Fault lag =
                scenario.network.dropMessages(Scenario.hasReceiver(survivor).and(Scenario.hasEntryAfter(handoffIndex)));
        scenario.context.scheduler().scheduleAction(10 * Durations.MILLISECOND, commitDelay::endFault);
        String lostToken = incrementCounter();
        scenario.runForMillis(100);

        recoverFrom(survivor, () -> {
            lag.endFault();
            targetLag.endFault();
        });

        assertThat(scenario.awaitMove(1).phase()).isEqualTo(MoveProgress.Phase.ABORTED);
        assertThat(scenario.fetchShard(0).groupId()).isZero();
        assertThat(readCounter(keptToken).getElement(1).getText()).isEqualTo("1");
        assertThat(getSequence(incrementCounter())).isGreaterThan(getSequence(lostToken));
        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
        scenario.cluster.listStorageHosts().forEach(Host::cutPower);
        scenario.checkRecovery();
        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
        assertThat(readCounter(SessionToken.NEW).getElement(1).getText()).isEqualTo("2");
    }

    @Test
    void sourceTakesBackAHandoffThatOnlyTheCoordinatorHeardOf() {
        String keptToken = incrementCounter();
        StorageHost source = scenario.getPrimary(0);
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        Fault commitDelay = scenario.appendUncommittedHandoff();
        Fault targetLag = scenario.network.dropMessages(
                Scenario.hasSender(source).and(envelope -> envelope.message() instanceof MoveMessage));
        scenario.context.scheduler().scheduleAction(10 * Durations.MILLISECOND, commitDelay::endFault);
        String lostToken = incrementCounter();

        scenario.runForMillis(100);
        assertThat(scenario.fetchShard(0).groupId()).isEqualTo(1);

        recoverFrom(survivor, () -> {
            lag.endFault();
            targetLag.endFault();
        });

        assertThat(readCounter(keptToken).getElement(1).getText()).isEqualTo("1");
        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
        assertThat(scenario.awaitMove(1).phase()).isEqualTo(MoveProgress.Phase.ABORTED);
        assertThat(scenario.fetchShard(0).groupId()).isZero();
        scenario.checkRecovery();
    }

    @Test
    void targetThatLostWholeMoveServesTheShardEmptyOnceItIsAbandoned() {
        StorageHost survivor = scenario.getAsyncFollower(1);
        scenario.runForMillis(100);
        DiskImage imageBeforeMove = survivor.getImage().createCopy();
        incrementCounter();
        scenario.completeMove(0, 1);
        waitUntilStoresAreDeleted(0);
        String lostToken = incrementCounter();
        survivor.replaceImage(imageBeforeMove);
        loseOtherDisks(survivor, () -> {});

        assertThat(runRefusedRecovery(new RecoverGroup(1))).endsWith("--abandon-shard 0");
        runRecovery(new RecoverGroup(1, List.of(), List.of(0)));

        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
        assertThat(readCounter(SessionToken.NEW).getElement(1).isNull()).isTrue();
        assertThat(getSequence(incrementCounter())).isGreaterThan(getSequence(lostToken));
        scenario.checkRecovery();
    }

    static Stream<Arguments> listInterruptedMoves() {
        return Stream.of(MoveStep.values())
                .filter(step -> step != MoveStep.FREEZE)
                .flatMap(step -> Stream.of(0, 1)
                        .flatMap(groupId -> Stream.of(false, true)
                                .map(isSurvivorBehind -> Arguments.of(step, groupId, isSurvivorBehind))));
    }

    @ParameterizedTest
    @MethodSource("listInterruptedMoves")
    void recoveryDuringMoveLeavesOneOwner(MoveStep step, int groupId, boolean isSurvivorBehind) {
        String keptToken = incrementCounter();
        StorageHost survivor = scenario.getAsyncFollower(groupId);
        scenario.runForMillis(100);
        DiskImage imageBeforeMove = survivor.getImage().createCopy();
        List<Envelope> triggers = scenario.recordMessages(Scenario.hasType(step.contentType));
        scenario.cluster.getAdmin().sendCommand(new AdminCommand.MoveShard(0, 1), Durations.SECOND, _ -> {});
        Fault slowCopy = scenario.network.holdMessages(Scenario.hasType(CopyReply.class));
        scenario.runUntil(
                () -> !triggers.isEmpty() || scenario.context.coverage().getCount("disk.copyCompleted") > 0);
        if (triggers.isEmpty()) {
            incrementCounter();
        }
        slowCopy.endFault();
        scenario.awaitFirst(triggers);
        if (isSurvivorBehind) {
            survivor.replaceImage(imageBeforeMove);
        }
        loseOtherDisks(survivor, () -> {});

        runRecovery(new RecoverGroup(groupId));

        assertThat(readCounter(keptToken).isError()).isFalse();

        scenario.checkRecovery();
        assertThat(getSequence(incrementCounter())).isGreaterThan(getSequence(keptToken));
        scenario.completeMove(0, 1 - scenario.fetchShard(0).groupId());
        scenario.checkRecovery();
    }
}
