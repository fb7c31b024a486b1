package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.command.CommandType;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadBesideTradeLocksTest extends TradeFixture {
    @Test
    void tokenReadThroughTheRouterOfATradeDoesNotWaitForItsLaterLock() {
        runLine("SET " + buyerKey + " nothing");
        String token = runLine("SESSION NEW GET " + buyerKey).getElement(0).getText();
        scenario.cluster.getGroupHosts(0).forEach(host -> host.setPaused(true));
        RouterConnection.sendSingleCommand(
                scenario.router, List.of(formatTrade().split(" ", -1)), _ -> {});
        scenario.runUntilSent(isCommand(CommandType.TXNDECIDE));

        List<Reply> replies = scenario.startPipeline("SESSION " + token + " GET " + buyerKey);
        scenario.runForMillis(5_000);

        assertThat(replies)
                .map(reply -> reply.getElement(1).getText())
                .as("a read with a token from before the lock")
                .containsExactly("nothing");
    }

    @Test
    void readOfTwoKeysEndsAlthoughEachLockLastsOver300Milliseconds() {
        List<String> keys = List.of(buyerKey + ":gold", buyerKey + ":items");
        List<StorageHost> buyerGroup = scenario.cluster.getGroupHosts(1);
        Host distantRouter = scenario.cluster.getRouters().getLast();
        long delayMillis = 400;
        scenario.network.delayLinks(
                (sender, receiver) -> sender.equals(distantRouter) && buyerGroup.contains(receiver),
                delayMillis * Durations.MILLISECOND);
        for (int index = 0; index < 4; index++) {
            repeatTrade(List.of("TXN", "2", "INCR", sellerKey + index, "2", "INCR", keys.get(index % 2)));
            scenario.runForMillis(delayMillis * 3 / 2);
        }
        scenario.runForMillis(5_000);

        for (int round = 0; round < 100; round++) {
            List<Reply> replies = scenario.startPipeline("MGET " + String.join(" ", keys));
            scenario.runForMillis(1_900);
            assertThat(replies)
                    .as("a read of two keys that trades lock in turn")
                    .singleElement()
                    .matches(reply -> !reply.isError());
        }
    }

    private void repeatTrade(List<String> command) {
        RouterConnection.sendSingleCommand(scenario.cluster.getRouters().getLast(), command, _ -> repeatTrade(command));
    }
}
