package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.Appoint;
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
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Two members lose their disks while the third is behind, and an operator accepts the loss. */
class ForcedRecoveryTest {
    private final Scenario scenario = new Scenario(2, 2);
    private final String key = scenario.player.getProfileKey() + ":counter";

    private int requestCount;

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
    void tokenOfLaterTermIsRefusedAtASequenceOfTheSurvivorsUncommittedWrite() {
        String keptToken = incrementCounter();
        StorageHost survivor = scenario.getPrimary(0);
        Fault partition = scenario.network.isolateHosts(
                Set.of(survivor, scenario.cluster.getRouters().getLast()));
        RouterConnection.sendSingleCommand(
                scenario.cluster.getRouters().getLast(), List.of("INCRBY", key, "100"), _ -> {});
        scenario.awaitFailover(survivor);
        scenario.runForMillis(3_000);
        String lostToken = incrementCounter();
        assertThat(getSequence(lostToken)).isEqualTo(getSequence(keptToken) + 1);

        recoverFrom(survivor, () -> {
            scenario.checkers.shards().forgetRows(0, getSequence(lostToken));
            partition.endFault();
        });

        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
        Reply reply = readCounter(keptToken);
        assertThat(reply.getElement(1).getText()).isEqualTo("101");
        assertThat(readCounter(reply.getElement(0).getText()).getElement(1).getText())
                .isEqualTo("101");
        scenario.cluster.getGroupHosts(0).forEach(Host::cutPower);
        scenario.checkRecovery();
        assertThat(readCounter(SessionToken.NEW).getElement(1).getText()).isEqualTo("101");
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
    void targetSkipsTheLostWritesThatFollowedTheHandoff() {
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

        assertThat(scenario.awaitMove(1).phase()).isEqualTo(MoveProgress.Phase.COMPLETED);
        assertThat(readCounter(keptToken).getElement(1).getText()).isEqualTo("1");
        assertThat(getSequence(incrementCounter())).isGreaterThan(getSequence(lostToken));
        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
        scenario.cluster.getGroupHosts(1).forEach(Host::cutPower);
        scenario.checkRecovery();
        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
        assertThat(readCounter(SessionToken.NEW).getElement(1).getText()).isEqualTo("2");
    }

    @Test
    void targetActivatesAfterTheSourceHasLostAHandoffThatOnlyTheCoordinatorHeardOf() {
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
        assertThat(scenario.awaitMove(1).phase()).isEqualTo(MoveProgress.Phase.COMPLETED);
        scenario.checkRecovery();
    }

    @Test
    void targetThatLostWholeMoveServesTheShardEmpty() {
        StorageHost survivor = scenario.getAsyncFollower(1);
        scenario.runForMillis(100);
        DiskImage imageBeforeMove = survivor.getImage().createCopy();
        incrementCounter();
        scenario.completeMove(0, 1);
        String lostToken = incrementCounter();
        survivor.replaceImage(imageBeforeMove);

        recoverFrom(survivor, () -> {});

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

        recoverFrom(survivor, () -> {});

        scenario.checkRecovery();
        assertThat(getSequence(incrementCounter())).isGreaterThan(getSequence(keptToken));
        scenario.completeMove(0, 1 - scenario.fetchShard(0).groupId());
        scenario.checkRecovery();
    }

    private Fault stopReplicationTo(StorageHost follower) {
        scenario.runForMillis(100);
        return scenario.network.dropMessages(
                Scenario.hasReceiver(follower).and(envelope -> envelope.sender() instanceof StorageHost));
    }

    private void recoverFrom(StorageHost survivor, Fault lag) {
        int groupId = survivor.getGroupId();
        List<StorageHost> members = scenario.cluster.getGroupHosts(groupId);
        members.stream().filter(host -> !host.equals(survivor)).forEach(host -> host.replaceImage(new DiskImage()));
        List<Envelope> appointments = scenario.recordMessages(Scenario.hasType(Appoint.class));
        lag.endFault();
        members.forEach(StorageHost::startProcess);
        scenario.runForMillis(10_000);
        // A survivor that was cut off may never have learned that its term ended, so only the coordinator can tell.
        assertThat(scenario.cluster.fetchStatus().groups().get(groupId).isServing())
                .as("a group with two blank members serves")
                .isFalse();
        assertThat(appointments).isEmpty();

        for (StorageHost member : members) {
            member.allowDiscardedHistory();
            member.setExitListener(
                    () -> scenario.context.scheduler().scheduleAction(Durations.SECOND / 10, member::startProcess));
        }
        scenario.checkers.replication().acceptDataLoss(groupId);
        scenario.cluster.runCommand(new AdminCommand.RecoverGroup(groupId), AdminResult.Done.class);
        scenario.runForMillis(500);
    }

    /** Returns the token of the write. */
    private String incrementCounter() {
        return scenario.runCommand("SESSION", "NEW", "REQID", "increment-" + requestCount++, "INCR", key)
                .getElement(0)
                .getText();
    }

    private Reply readCounter(String token) {
        return scenario.runCommand("SESSION", token, "GET", key);
    }

    private static long getSequence(String token) {
        return SessionToken.parseToken(token.getBytes(UTF_8)).getSequence(0);
    }
}
