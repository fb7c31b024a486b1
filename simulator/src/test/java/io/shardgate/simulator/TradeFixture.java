package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.simulator.check.ConvergenceChecker;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.workload.TradeWorkload;
import java.util.List;
import java.util.function.Predicate;

/** A seller in shard 0, which is the home of its trades, and a buyer in shard 1. Each shard has its own group. */
abstract class TradeFixture {
    static final String COMMITTED = "[1, [OK, 1, OK]]";

    final Scenario scenario;
    final String sellerKey;
    final String buyerKey;

    TradeFixture() {
        this(new Scenario(2, 2));
    }

    TradeFixture(Scenario scenario) {
        this.scenario = scenario;
        sellerKey = scenario.player.getProfileKey() + ":items";
        buyerKey = scenario.players.getShardPlayers(1).getFirst().getProfileKey() + ":item";
        runLine("HSET " + sellerKey + " sword 1");
    }

    /** Returns the transaction that moves the seller's sword to the buyer. */
    final String formatTrade() {
        return "TXN 4 REQUIRE %1$s sword EXISTS 3 HDEL %1$s sword 3 SET %2$s sword".formatted(sellerKey, buyerKey);
    }

    final Reply runLine(String line) {
        return scenario.awaitFirst(scenario.startPipeline(line));
    }

    final Reply runOnOtherRouter(String line) {
        return scenario.retryUntilSuccess(callback -> RouterConnection.sendSingleCommand(
                scenario.cluster.getRouters().getLast(), List.of(line.split(" ", -1)), callback));
    }

    static Predicate<Envelope> isCommand(CommandType type) {
        return envelope -> envelope.message() instanceof DataRequest request
                && CommandTable.findType(request.arguments()[0]) == type;
    }

    /** Starts the trade, and runs until its router sends a command of {@code type}. The returned fault holds such commands. */
    final Fault startTradeUntil(CommandType type) {
        Predicate<Envelope> isHeld = isCommand(type).and(Scenario.hasSender(scenario.router));
        Fault delay = scenario.network.holdMessages(isHeld);
        scenario.startPipeline(formatTrade());
        scenario.runUntilSent(isHeld);
        return delay;
    }

    final void assertTraded(boolean isTraded) {
        assertThat(runOnOtherRouter("TXN 3 HGET " + sellerKey + " sword 2 GET " + buyerKey)
                        .getElement(1))
                .hasToString(isTraded ? "[null, sword]" : "[1, null]");
    }

    final void waitUntilNoTransactionRows() {
        ConvergenceChecker.waitUntilConverged(scenario.cluster);
        scenario.cluster.waitUntilResolved(() -> TradeWorkload.findUnresolvedTransaction(scenario.cluster));
    }
}
