package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.TransactionStatus;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.router.Router;
import io.shardgate.simulator.check.ConvergenceChecker;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.workload.TradeWorkload;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A trade whose router, primary or disk fails at one of its steps. */
class TradeFaultTest extends TradeFixture {
    private static final int VOLUME_BYTES = 2_000_000;

    @ParameterizedTest
    @EnumSource(names = {"TXNDECIDE", "TXNRESOLVE", "TXNFORGET"})
    void keyOfAKilledRouterIsUsableWithinASecond(CommandType lostCommand) {
        Predicate<Envelope> isLost = isCommand(lostCommand).and(Scenario.hasSender(scenario.router));
        scenario.network.dropMessages(isLost);
        scenario.startPipeline(formatTrade());
        scenario.runUntilSent(isLost);
        scenario.router.killProcess();
        long killNanos = scenario.context.scheduler().getNowNanos();

        assertThat(runOnOtherRouter("EXISTS " + buyerKey))
                .hasToString(lostCommand == CommandType.TXNDECIDE ? "0" : "1");

        assertThat(scenario.context.scheduler().getNowNanos() - killNanos).isLessThan(Durations.SECOND);
        assertTraded(lostCommand != CommandType.TXNDECIDE);
        waitUntilNoTransactionRows();
    }

    @Test
    void decisionThatArrivesAfterTheAbortChangesNothing() {
        Fault delay = startTradeUntil(CommandType.TXNDECIDE);
        scenario.router.setPaused(true);
        assertTraded(false);

        delay.endFault();
        scenario.runForMillis(100);
        assertTraded(false);
    }

    @Test
    void tradeWhoseDecisionIsUnansweredStillCommits() {
        List<StorageHost> home = scenario.cluster.getGroupHosts(0);
        scenario.network.dropMessages(Scenario.hasType(DataReply.class)
                .and(Scenario.hasReceiver(scenario.router))
                .and(envelope -> home.contains(envelope.sender())));

        assertThat(scenario.runCall("sale", formatTrade().split(" ", -1)).getText())
                .startsWith("TIMEOUT");

        assertTraded(true);
    }

    @Test
    void resolvedTimeoutRaisesNoFloorOfAnotherShard() {
        scenario.router.killProcess();
        scenario.router.setOrderedTimeout(200);
        scenario.router.startProcess();
        scenario.runUntil(() -> scenario.router.getRouter().isReady());
        IntStream.range(0, 20).forEach(_ -> runLine("HSET " + sellerKey + " sword 1"));
        List<StorageHost> home = scenario.cluster.getGroupHosts(0);
        Fault loss = scenario.network.dropMessages(
                Scenario.hasType(DataReply.class).and(envelope -> home.contains(envelope.sender())));
        assertThat(runLine(formatTrade()).getText()).startsWith("TIMEOUT");

        loss.endFault();
        scenario.runForMillis(5_000);

        Router router = scenario.router.getRouter();
        assertThat(router.getSequenceFloors()
                        .getFloor(router.getPools().computeClusterSlot(buyerKey.getBytes(US_ASCII))))
                .isZero();
    }

    @Test
    void sessionReadSeesTheTradeAheadOfItThatHasTimedOut() {
        scenario.router.killProcess();
        scenario.router.setOrderedTimeout(200);
        scenario.router.startProcess();
        scenario.runUntil(() -> scenario.router.getRouter().isReady());
        String token = runOnOtherRouter("SESSION NEW REQID setup SET " + buyerKey + " nothing")
                .getElement(0)
                .getText();
        scenario.runForMillis(100);
        scenario.network.dropMessages(Scenario.hasReceiver(scenario.getAsyncFollower(1))
                .and(envelope -> envelope.sender() instanceof StorageHost));
        Fault delay = scenario.network.holdMessages(
                Scenario.hasType(DataReply.class).and(Scenario.hasSender(scenario.getPrimary(0))));
        RouterConnection connection = new RouterConnection(scenario.router);
        Function<String, Reply> execution = line ->
                scenario.awaitResult(callback -> connection.sendCommand(List.of(line.split(" ", -1)), callback));
        assertThat(execution
                        .apply("SESSION " + token + " REQID sale " + formatTrade())
                        .getText())
                .startsWith("TIMEOUT");
        delay.endFault();
        scenario.runForMillis(20);

        // A read may time out at the lock, which stays until its node reports the intent.
        List<String> replies = IntStream.range(0, 10)
                .mapToObj(_ ->
                        execution.apply("SESSION " + token + " GET " + buyerKey).toString())
                .toList();
        assertThat(replies).allMatch(reply -> reply.startsWith("-TIMEOUT") || reply.endsWith("sword]"));
        assertThat(replies.getLast()).endsWith("sword]");
    }

    @Test
    void callWhoseHomeIsReportedDownLeavesNoLock() {
        scenario.getSyncFollower(0).killProcess();
        scenario.getAsyncFollower(0).killProcess();
        scenario.runForMillis(25_000);

        assertThat(scenario.runCall("sale", formatTrade().split(" ", -1)).getText())
                .startsWith("TRYAGAIN");

        assertThat(runOnOtherRouter("GET " + buyerKey).isNull()).isTrue();
    }

    @Test
    void resolutionSurvivesTheMovesOfBothShards() {
        Fault delay = scenario.network.dropMessages(isCommand(CommandType.TXNRESOLVE));
        assertThat(runLine(formatTrade())).hasToString(COMMITTED);

        scenario.completeMove(0, 1);
        scenario.completeMove(1, 0);
        delay.endFault();

        assertTraded(true);
        waitUntilNoTransactionRows();
    }

    @Test
    void intentIsResolvedInAGroupThatNoRouterUses() {
        Predicate<Envelope> isDecision = isCommand(CommandType.TXNDECIDE);
        scenario.network.dropMessages(isDecision);
        scenario.startPipeline(formatTrade());
        scenario.runUntilSent(isDecision);

        scenario.cluster.getRouters().forEach(Host::killProcess);
        scenario.runForMillis(1_000);
        scenario.cluster.getRouters().forEach(Host::startProcess);

        waitUntilNoTransactionRows();
        assertTraded(false);
    }

    @Test
    void resolutionSurvivesTheRestartOfEveryProcess() {
        Fault delay = scenario.network.dropMessages(isCommand(CommandType.TXNRESOLVE));
        assertThat(runLine(formatTrade())).hasToString(COMMITTED);
        ConvergenceChecker.waitUntilConverged(scenario.cluster);

        scenario.cluster.getHosts().forEach(Host::killProcess);
        delay.endFault();
        scenario.cluster.getHosts().forEach(Host::startProcess);

        assertTraded(true);
        waitUntilNoTransactionRows();
    }

    @Test
    void statusListsATransactionUntilItIsResolved() {
        Fault delay = scenario.network.dropMessages(isCommand(CommandType.TXNRESOLVE));
        runLine(formatTrade());
        scenario.runForMillis(5_000);

        assertThat(scenario.cluster.fetchStatus().unresolvedTransactions())
                .allMatch(transaction -> transaction.homeKey().equals(sellerKey)
                        && transaction.participantKeys().equals(List.of(buyerKey)))
                .map(TransactionStatus::isCommitted)
                .containsExactlyInAnyOrder(false, true);

        delay.endFault();
        scenario.cluster.waitUntilResolved(() -> scenario.cluster.fetchStatus().unresolvedTransactions().stream()
                .findFirst()
                .map(Object::toString));
    }

    @Test
    void tradeBetweenDistantGroupsCommits() {
        List<StorageHost> home = scenario.cluster.getGroupHosts(0);
        runOnOtherRouter("SET " + buyerKey + " nothing");
        scenario.network.delayLinks(
                (sender, receiver) -> sender.equals(scenario.router) && home.contains(receiver),
                900 * Durations.MILLISECOND);

        assertThat(runLine("SESSION NEW REQID sale " + formatTrade()).getElement(1))
                .hasToString(COMMITTED);
        assertThat(scenario.context.coverage().getCount("shardgate_router_transaction_retries_total"))
                .isPositive();
    }

    @Test
    void callWithANearAndADistantParticipantCommits() {
        List<StorageHost> distantGroup = scenario.cluster.getGroupHosts(1);
        runLine("SET " + buyerKey + " nothing");
        scenario.network.delayLinks(
                (sender, receiver) -> sender.equals(scenario.router) && distantGroup.contains(receiver),
                700 * Durations.MILLISECOND);
        String nearKey = scenario.players.getShardPlayers(0).getLast().getProfileKey() + ":fee";
        String[] trade = (formatTrade() + " 2 INCR " + nearKey).split(" ", -1);

        assertThat(Stream.generate(() -> scenario.runCall("sale", trade)).limit(4))
                .anyMatch(reply -> !reply.isError());

        assertTraded(true);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void fullGroupRefusesATradeAndLeavesNoLock(int fullGroupId) {
        fillVolumes(fullGroupId);

        List<Reply> replies = scenario.startPipeline(
                "TXN 4 HSET " + sellerKey + " gold 5 3 SET " + buyerKey + " sword",
                "DEL " + buyerKey,
                "DEL " + sellerKey);
        scenario.runUntil(() -> replies.size() == 3);

        assertThat(replies)
                .as("the trade, and the writes behind it on each of its slots")
                .allMatch(reply -> reply.hasErrorPrefix("NOSPACE"));
        assertTraded(false);
        assertThat(scenario.context.coverage().getCount("shardgate_router_transaction_queries_total"))
                .isZero();
    }

    @Test
    void fullGroupsResolveACommittedTradeAndAnswerItsRetry() {
        Fault delay = scenario.network.dropMessages(isCommand(CommandType.TXNRESOLVE));
        runLine("SESSION NEW REQID sale " + formatTrade());
        fillVolumes(0);
        fillVolumes(1);
        delay.endFault();

        assertTraded(true);
        assertThat(runLine("SESSION NEW REQID sale " + formatTrade()).getElement(1))
                .hasToString(COMMITTED);
        scenario.cluster.waitUntilResolved(() -> TradeWorkload.findUnresolvedTransaction(scenario.cluster));
    }

    @Test
    void plainTradeOfAClosedConnectionDoesNotOverwriteANewerValue() {
        Predicate<Envelope> isPrepare = isCommand(CommandType.TXNPREPARE);
        Fault delay = scenario.network.holdMessages(isPrepare);
        RouterConnection connection = new RouterConnection(scenario.router);
        connection.sendCommand(List.of(formatTrade().split(" ", -1)), _ -> {});
        scenario.runUntilSent(isPrepare);
        scenario.runForMillis(1_000);
        connection.closeConnection();
        runOnOtherRouter("SET " + buyerKey + " newer");

        delay.endFault();
        scenario.runForMillis(5_000);

        assertThat(runOnOtherRouter("GET " + buyerKey)).hasToString("newer");
    }

    private void fillVolumes(int groupId) {
        for (StorageHost host : scenario.cluster.getGroupHosts(groupId)) {
            host.setVolumeBytes(VOLUME_BYTES);
            host.setReserveBytes(VOLUME_BYTES / 16);
            host.setForeignBytes(VOLUME_BYTES - host.getImage().getUsedBytes());
        }
        scenario.runForMillis(500);
    }
}
