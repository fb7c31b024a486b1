package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What other commands see of a trade, and how they share its keys. */
class TradeIsolationTest extends TradeFixture {
    @Test
    void pipelineIsOrderedOnAllSlotsOfATrade() {
        List<Reply> replies = scenario.startPipeline(
                "SET " + buyerKey + " earlier",
                formatTrade(),
                "GET " + buyerKey,
                "SET " + buyerKey + " later",
                "GET " + buyerKey,
                formatTrade());
        scenario.runUntil(() -> replies.size() == 6);

        assertThat(replies).map(Reply::toString).containsExactly("OK", COMMITTED, "sword", "OK", "later", "[0, 0]");
    }

    @Test
    void pipelinedReadWithAnEarlierTokenSeesTheTrade() {
        String token = runLine("SESSION NEW GET " + buyerKey).getElement(0).getText();
        Fault delay = scenario.network.holdMessages(isCommand(CommandType.TXNRESOLVE));
        List<Reply> replies = scenario.startPipeline(
                "SESSION " + token + " REQID sale " + formatTrade(), "SESSION " + token + " GET " + buyerKey);
        scenario.runForMillis(100);
        delay.endFault();
        scenario.runUntil(() -> replies.size() == 2);

        assertThat(replies.getLast().getElement(1)).hasToString("sword");
    }

    @Test
    void sessionThatHasSeenOneHalfWaitsForTheOther() {
        // The read of an absent key would raise the router's floor to the lock.
        runLine("SET " + buyerKey + " nothing");
        String token = runOnOtherRouter("SESSION NEW MGET " + buyerKey + " " + sellerKey)
                .getElement(0)
                .getText();
        Fault delay = startTradeUntil(CommandType.TXNRESOLVE);
        assertThat(runOnOtherRouter("SESSION " + token + " GET " + buyerKey).getElement(1))
                .as("a session from before the trade reads through the lock")
                .hasToString("nothing");

        // The session's token allows a read from the asynchronous follower, which gets the decision in its next batch.
        scenario.runForMillis(25);
        Reply seller = runOnOtherRouter("SESSION " + token + " EXISTS " + sellerKey);
        scenario.context.scheduler().scheduleAction(50 * Durations.MILLISECOND, delay::endFault);

        assertThat(seller.getElement(1)).hasToString("0");
        assertThat(runOnOtherRouter("SESSION " + seller.getElement(0) + " GET " + buyerKey)
                        .getElement(1))
                .hasToString("sword");
    }

    @Test
    void sessionOfARetriedTradeStillNoticesALaterTrade() {
        String token = runLine("SESSION NEW EXISTS " + sellerKey).getElement(0).getText();
        String sale = "SESSION " + token + " REQID sale " + formatTrade();
        runLine(sale);
        runLine("TXN 3 SET " + buyerKey + ":other new 3 SET " + sellerKey + ":other new");
        waitUntilNoTransactionRows();
        String retryToken = runLine(sale).getElement(0).getText();

        String entriesAfterRead = runLine("SESSION " + retryToken + " GET " + buyerKey + ":other")
                .getElement(0)
                .getText();

        long sellerEntry = SessionToken.parseToken(entriesAfterRead.getBytes(UTF_8))
                .getSequence(scenario.router.getRouter().getPools().computeShardId(sellerKey.getBytes(UTF_8)));
        assertThat(FoldedSequences.discardIfFolded(sellerEntry))
                .as("the entry that a lagging follower could satisfy")
                .isEqualTo(SessionToken.NO_SEQUENCE);
    }

    @Test
    void scanWaitsForAKeyThatAnAcknowledgedTradeCreates() {
        Fault delay = startTradeUntil(CommandType.TXNRESOLVE);
        scenario.context.scheduler().scheduleAction(50 * Durations.MILLISECOND, delay::endFault);

        assertThat(runOnOtherRouter("SCAN 0 MATCH " + buyerKey + "*").getElement(1))
                .hasToString("[" + buyerKey + "]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void watchFailsOnlyAfterACommittedTrade(boolean hasSword) {
        runLine(hasSword ? "PING" : "DEL " + sellerKey);
        RouterConnection connection = new RouterConnection(scenario.router);
        Function<String, Reply> send = line ->
                scenario.awaitResult(callback -> connection.sendCommand(List.of(line.split(" ", -1)), callback));
        assertThat(send.apply("WATCH " + buyerKey)).hasToString("OK");

        runLine(formatTrade());

        assertThat(Stream.of("MULTI", "SET " + buyerKey + " shield", "EXEC")
                        .map(send)
                        .toList()
                        .getLast()
                        .isNull())
                .isEqualTo(hasSword);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lockedKeyExpiresOnlyAfterItsTrade(boolean isPersisted) {
        runLine("SET " + buyerKey + " offer PX 1000");
        Fault delay = scenario.network.dropMessages(isCommand(CommandType.TXNRESOLVE));
        assertThat(runLine("TXN 2 DEL " + sellerKey + " 2 " + (isPersisted ? "PERSIST " : "EXISTS ") + buyerKey))
                .hasToString("[1, [1, 1]]");
        scenario.runForMillis(4_000);
        delay.endFault();
        waitUntilNoTransactionRows();

        scenario.cluster.waitUntilResolved(() -> scenario.getPrimary(1).getDisk().listRows(RowTables.DEADLINES).stream()
                .findFirst()
                .map(_ -> "the sweep has left a deadline"));
        assertThat(runLine("GET " + buyerKey)).hasToString(isPersisted ? "offer" : "null");
    }

    @Test
    void viewRepeatsAReadThatATradeHasOvertaken() {
        List<StorageHost> buyerGroup = scenario.cluster.getGroupHosts(1);
        Fault delay = scenario.network.holdMessages(
                isCommand(CommandType.TXN).and(envelope -> buyerGroup.contains(envelope.receiver())));
        List<Reply> view = scenario.startPipeline("TXN 3 HGET " + sellerKey + " sword 2 GET " + buyerKey);
        scenario.runForMillis(20);
        assertThat(runOnOtherRouter(formatTrade())).hasToString(COMMITTED);
        delay.endFault();

        assertThat(scenario.awaitFirst(view).getElement(1)).hasToString("[null, sword]");
    }

    @Test
    void opposedTradesAndViewsAllFinish() {
        String counterKey = buyerKey + ":gold";
        List<List<Reply>> trades = new ArrayList<>();
        List<List<Reply>> views = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            List<String> keys = index % 2 == 0 ? List.of(sellerKey, counterKey) : List.of(counterKey, sellerKey);
            trades.add(scenario.startPipeline("SESSION NEW REQID id%d TXN 4 HINCRBY %s gold -%d 4 HINCRBY %s gold %3$d"
                    .formatted(index, keys.get(0), index + 1, keys.get(1))));
            if (index % 10 == 0) {
                views.add(scenario.startPipeline("TXN 3 HGET " + sellerKey + " gold 3 HGET " + counterKey + " gold"));
                scenario.runForMillis(5);
            }
        }

        assertThat(trades).allMatch(replies -> !scenario.awaitFirst(replies).isError());
        assertThat(views)
                .allMatch(replies -> scenario.awaitFirst(replies).getElement(1).getElements().stream()
                                .mapToLong(gold -> gold.isNull() ? 0 : Long.parseLong(gold.getText()))
                                .sum()
                        == 0);
        assertThat(runLine("HGET " + sellerKey + " gold")).hasToString("100");
    }

    @Test
    void resolutionOvertakesTheRequestsThatWaitForItsLock() {
        Fault delay = scenario.network.dropMessages(isCommand(CommandType.TXNRESOLVE));
        runLine(formatTrade());
        List<List<Reply>> logins = IntStream.range(0, 1_000)
                .mapToObj(_ -> scenario.startPipeline("SET " + buyerKey + " sword GET"))
                .toList();
        scenario.runForMillis(500);
        assertThat(logins).allMatch(List::isEmpty);
        assertThat(runLine("SET " + buyerKey + ":other 1"))
                .as("another key of the slot")
                .hasToString("OK");

        delay.endFault();

        assertThat(logins)
                .allMatch(replies -> scenario.awaitFirst(replies).toString().equals("sword"));
    }

    @Test
    void requestAboveALimitIsRefusedBeforeAnySend() {
        List<Envelope> requests = scenario.recordMessages(Scenario.hasType(DataRequest.class));
        String home = "TXN 2 DEL " + sellerKey;

        assertThat(runLine(home
                                + IntStream.range(0, 16)
                                        .mapToObj(index -> " 3 SET key" + index + " 1")
                                        .collect(Collectors.joining()))
                        .getText())
                .isEqualTo("TOOLARGE transaction exceeds the limit of 16 slots");
        assertThat(runLine(home + " 3 SET " + buyerKey + " " + "x".repeat(33_000))
                        .getText())
                .startsWith("TOOLARGE one slot's part");
        assertThat(runLine(home + " 3 SET " + buyerKey + " 1 2 KEYVERSION " + buyerKey)
                        .getText())
                .startsWith("ERR TXN step 2: the new version");
        assertThat(runLine("SESSION NEW REQID sale " + home + " 2 GET " + buyerKey)
                        .getText())
                .startsWith("ERR TXN step 1: with a permanent request ID");
        assertThat(runLine(home + " 3 DEL " + sellerKey + " " + buyerKey).getText())
                .startsWith("CROSSSLOT");
        List<Reply> queued = scenario.startPipeline("MULTI", formatTrade(), "EXEC");
        scenario.runUntil(() -> queued.size() == 3);
        assertThat(queued.getLast().getText()).startsWith("CROSSSLOT");
        assertThat(requests).isEmpty();
    }

    @Test
    void watchAfterATradeWaitsForTheParticipantsWrite() {
        Fault delay = startTradeUntil(CommandType.TXNRESOLVE);
        List<Reply> replies = scenario.startPipeline(
                "WATCH %1$s:other %1$s".formatted(buyerKey), "MULTI", "SET " + buyerKey + " sold", "EXEC");
        scenario.runForMillis(20);
        delay.endFault();

        scenario.runUntil(() -> replies.size() == 4);
        assertThat(replies.getLast()).hasToString("[OK]");
    }

    @Test
    void sessionThatAlternatesBetweenShardsStopsReadingFreshAfterTheLastTrade() {
        runLine(formatTrade());
        waitUntilNoTransactionRows();
        String token = readAlternately("NEW", 2);
        List<Envelope> reads = scenario.recordMessages(isCommand(CommandType.TYPE));

        readAlternately(token, 3);

        assertThat(reads)
                .hasSize(6)
                .map(envelope -> (DataRequest) envelope.message())
                .allMatch(read -> !read.isFresh() && read.tokenSequence() >= 0);
    }

    private String readAlternately(String firstToken, int roundCount) {
        String token = firstToken;
        for (int index = 0; index < 2 * roundCount; index++) {
            token = runLine("SESSION " + token + " TYPE " + (index % 2 == 0 ? sellerKey : buyerKey))
                    .getElement(0)
                    .getText();
        }
        return token;
    }
}
