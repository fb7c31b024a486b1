package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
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
    void followerThatLacksTheEndOfATradeReturnsNoExpiredKey() {
        runLine("SET " + buyerKey + " owner PX 1000");
        StorageHost follower = scenario.getAsyncFollower(1);
        Fault decisionDelay = startTradeOnLeaseUntil(CommandType.TXNDECIDE);
        scenario.runForMillis(100);
        scenario.network.holdMessages(Scenario.hasSender(scenario.getPrimary(1)).and(Scenario.hasReceiver(follower)));
        decisionDelay.endFault();
        scenario.runForMillis(100);
        assertThat(scenario.awaitFirst(probeBuyerKey(follower))).isInstanceOf(DataReply.class);

        scenario.runForMillis(1_000);

        assertThat(scenario.awaitFirst(probeBuyerKey(follower)))
                .isInstanceOfSatisfying(
                        DataRefusal.class,
                        refusal -> assertThat(refusal.reason()).isEqualTo(RefusalReason.NEEDS_GROUP_TIME));
    }

    @Test
    void primaryConfirmsItsTermBeforeItReturnsALockedKeyAfterItsDeadline() {
        runLine("SET " + buyerKey + " owner PX 50");
        startTradeOnLeaseUntil(CommandType.TXNDECIDE);
        scenario.runForMillis(100);
        StorageHost primary = scenario.getPrimary(1);
        Fault confirmationDelay =
                scenario.network.holdMessages(Scenario.hasType(Ack.class).and(Scenario.hasReceiver(primary)));

        List<Message> answers = probeBuyerKey(primary);
        scenario.runForMillis(20);
        assertThat(answers).isEmpty();
        confirmationDelay.endFault();

        assertThat(((DataReply) scenario.awaitFirst(answers)).reply())
                .asString()
                .contains("owner");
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

    private Fault startTradeOnLeaseUntil(CommandType type) {
        Fault delay = scenario.network.holdMessages(isCommand(type));
        scenario.startPipeline("TXN 3 HDEL " + sellerKey + " sword 4 REQUIREVALUE " + buyerKey + " EQ owner");
        scenario.runUntilSent(isCommand(type));
        return delay;
    }

    /** Sends a read whose token precedes every lock. */
    private List<Message> probeBuyerKey(StorageHost host) {
        byte[][] arguments = {"GET".getBytes(UTF_8), buyerKey.getBytes(UTF_8)};
        long clusterId = scenario.router.getRouter().getClusterId();
        return scenario.sendProbe(
                host, new DataRequest(1, clusterId, 1, 1, host.getStatus().term(), 0, false, null, arguments));
    }

    private void repeatTrade(List<String> command) {
        RouterConnection.sendSingleCommand(scenario.cluster.getRouters().getLast(), command, _ -> repeatTrade(command));
    }
}
