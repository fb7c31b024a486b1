package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.command.CommandType;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.runtime.Fault;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TradeSplitTest extends TradeFixture {
    @ParameterizedTest
    @EnumSource(names = {"TXNPREPARE", "TXNDECIDE", "TXNRESOLVE", "TXNFORGET"})
    void tradeCommitsOnceAlthoughBothShardsSplitBeforeOneOfItsCommands(CommandType delayedType) {
        String trade = "SESSION NEW REQID trade " + formatTrade();
        Fault delay = scenario.network.holdMessages(isCommand(delayedType));
        List<Reply> replies = scenario.startPipeline(trade);
        scenario.runUntilSent(isCommand(delayedType));

        scenario.completeSplit(0);
        scenario.completeSplit(1);
        delay.endFault();

        assertThat(scenario.awaitFirst(replies).getElement(1)).hasToString(COMMITTED);
        assertTraded(true);
        waitUntilNoTransactionRows();
        assertThat(runOnOtherRouter(trade).getElement(1)).hasToString(COMMITTED);
    }

    @ParameterizedTest
    @EnumSource(names = {"TXNDECIDE", "TXNRESOLVE"})
    void childrenResolveTheTradeOfADeadRouter(CommandType delayedType) {
        Fault loss = scenario.network.dropMessages(isCommand(delayedType).or(isCommand(CommandType.TXNQUERY)));
        scenario.startPipeline(formatTrade());
        scenario.runUntilSent(isCommand(delayedType));
        scenario.router.killProcess();

        scenario.completeSplit(0);
        scenario.completeSplit(1);
        loss.endFault();

        assertTraded(delayedType == CommandType.TXNRESOLVE);
        waitUntilNoTransactionRows();
    }
}
