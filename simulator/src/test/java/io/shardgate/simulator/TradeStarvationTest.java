package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests for two keys of a guild, each of which continuing trades lock in turn. */
class TradeStarvationTest extends TradeFixture {
    private final String goldKey = buyerKey + ":gold";
    private final String itemsKey = buyerKey + ":items";
    private final List<Reply> tradeReplies = new ArrayList<>();
    private boolean isTrading = true;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TXN 2 INCR GOLD 2 INCR ITEMS",
                "TXN 2 INCR GOLD 2 INCR ITEMS 2 INCR SELLER",
                "TXN 2 INCR SELLER 2 INCR GOLD 2 INCR ITEMS",
                "TXN 2 GET SELLER 2 GET GOLD 2 GET ITEMS",
                "MGET GOLD ITEMS"
            })
    void requestForBothKeysEndsWhileTheTradesContinue(String request) {
        for (int index = 0; index < 8; index++) {
            repeatTrade("TXN 2 INCR SELLER" + index + " 2 INCR " + (index % 2 == 0 ? "GOLD" : "ITEMS"));
        }
        scenario.runForMillis(100);

        for (int round = 0; round < 5; round++) {
            List<Reply> replies = scenario.startPipeline(substituteKeys(request));
            scenario.runForMillis(250);
            assertThat(replies).singleElement().matches(reply -> !reply.isError());
        }
        assertThat(tradeReplies).hasSizeGreaterThan(100).noneMatch(Reply::isError);
    }

    /** A node refuses a waiter after 300 ms, and its router sends it again. */
    @ParameterizedTest
    @CsvSource({"100,MGET GOLD ITEMS", "400,TXN 2 INCR GOLD 2 INCR ITEMS"})
    void requestForBothKeysEndsBesideTheTradesOfADistantRouter(int delayMillis, String request) {
        startDistantTrades(delayMillis);

        for (int round = 0; round < 8; round++) {
            List<Reply> replies = scenario.startPipeline(substituteKeys(request));
            scenario.runForMillis(1_900);
            assertThat(replies).singleElement().matches(reply -> !reply.isError());
        }
    }

    /**
     * Of the four traders, two hold a lock, and two may have arrived earlier. A plain write also loses its reservation in each of up to
     * three checks for a closed client, and both keys can then be locked again.
     */
    @ParameterizedTest
    @CsvSource({"'SESSION NEW REQID ID ', 2", "'', 8"})
    void writeOfBothKeysIsOvertakenByFewTradesOfADistantRouter(String prefix, int maxOvertakeCount) {
        startDistantTrades(400);
        List<Envelope> replies = scenario.recordMessages(Scenario.hasSender(scenario.getPrimary(1))
                .and(envelope -> envelope.message() instanceof DataReply reply
                        && reply.callId() != 0
                        && reply.reply()[0] == '*'));

        for (int round = 0; round < 40; round++) {
            replies.clear();
            Reply reply =
                    runLine(prefix.replace(" ID", " write-" + round) + substituteKeys("TXN 2 INCR GOLD 2 INCR ITEMS"));

            assertThat(reply.isError()).isFalse();
            assertThat(replies.stream()
                            .takeWhile(Scenario.hasReceiver(scenario.router).negate())
                            .count())
                    .as("the votes before the write of round %d", round)
                    .isLessThanOrEqualTo(maxOvertakeCount);
            scenario.runForMillis(1_000 + 37L * round);
        }
    }

    private void startDistantTrades(int delayMillis) {
        List<StorageHost> guildGroup = scenario.cluster.getGroupHosts(1);
        Host distantRouter = scenario.cluster.getRouters().getLast();
        scenario.network.delayLinks(
                (sender, receiver) -> sender.equals(distantRouter) && guildGroup.contains(receiver),
                delayMillis * Durations.MILLISECOND);
        for (int index = 0; index < 4; index++) {
            repeatTrade("TXN 2 INCR SELLER" + index + " 2 INCR " + (index % 2 == 0 ? "GOLD" : "ITEMS"));
            scenario.runForMillis(delayMillis * 3L / 2);
        }
        scenario.runForMillis(5_000);
    }

    @Test
    void opposedTradesOfThreeSlotsAllFinishBesideRequestsForBothKeys() {
        String thirdKey = scenario.players.getShardPlayers(0).getLast().getProfileKey() + ":gold";
        List<String> requests = List.of(
                "TXN 2 INCR GOLD 2 INCR ITEMS",
                "TXN 2 INCR SELLER 2 INCR GOLD 2 INCR " + thirdKey,
                "TXN 2 INCR SELLER 2 INCR ITEMS 2 INCR " + thirdKey,
                "TXN 2 INCR " + thirdKey + " 2 INCR SELLER 2 INCR GOLD",
                "TXN 2 INCR GOLD 2 INCR ITEMS 2 INCR SELLER");
        requests.forEach(this::repeatTrade);
        requests.forEach(this::repeatTrade);

        scenario.runForMillis(3_000);
        isTrading = false;
        waitUntilNoTransactionRows();

        assertThat(tradeReplies).hasSizeGreaterThan(100).noneMatch(Reply::isError);
        assertThat(scenario.context.coverage().getCount("shardgate_router_transaction_queries_total"))
                .as("the deadlocks that only a report has ended")
                .isZero();
    }

    @Test
    void releaseOfAContendedLockExecutesOnlyTheNextTrade() {
        for (int index = 0; index < 24; index++) {
            repeatTrade("TXN 2 INCR SELLER" + index + " 2 INCR GOLD");
        }

        scenario.runForMillis(1_000);

        assertThat(tradeReplies).hasSizeGreaterThan(100).noneMatch(Reply::isError);
        assertThat(scenario.context.coverage().getCount("shardgate_key_lock_waits_total"))
                .isLessThan(2L * tradeReplies.size());
    }

    @Test
    void waiterOfAnOverdueLockDelaysNoTradeOfAnUnlockedKey() {
        scenario.network.dropMessages(isCommand(CommandType.TXNRESOLVE));
        runLine(substituteKeys("TXN 2 INCR SELLER 2 INCR GOLD"));
        scenario.startPipeline(substituteKeys("TXN 2 INCR GOLD 2 INCR ITEMS"));
        scenario.runForMillis(400);
        long startNanos = scenario.context.scheduler().getNowNanos();

        assertThat(runLine(substituteKeys("TXN 2 INCR SELLER 2 INCR ITEMS"))).hasToString("[1, [2, 1]]");

        assertThat(scenario.context.scheduler().getNowNanos() - startNanos).isLessThan(50 * Durations.MILLISECOND);
    }

    private void repeatTrade(String request) {
        RouterConnection.sendSingleCommand(
                scenario.cluster.getRouters().getLast(),
                List.of(substituteKeys(request).split(" ", -1)),
                reply -> {
                    tradeReplies.add(reply);
                    if (isTrading) {
                        repeatTrade(request);
                    }
                });
    }

    private String substituteKeys(String request) {
        return request.replace("GOLD", goldKey).replace("ITEMS", itemsKey).replace("SELLER", sellerKey + ":gold");
    }
}
