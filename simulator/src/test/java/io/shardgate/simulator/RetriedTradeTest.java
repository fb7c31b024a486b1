package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only from format level 5 does the record of a trade have its original votes. */
class RetriedTradeTest extends TradeFixture {
    RetriedTradeTest() {
        super(new Scenario(2, 2));
    }

    @Test
    void sessionSeesBothHalvesOfALaterTradeBesideALaggingFollower() {
        String token = runLine("SESSION NEW EXISTS " + sellerKey).getElement(0).getText();
        String sale = "SESSION " + token + " REQID sale " + formatTrade();
        runLine(sale);
        waitUntilNoTransactionRows();
        stopReplicationTo(scenario.getAsyncFollower(0));
        runLine("TXN 3 SET " + buyerKey + ":other new 3 SET " + sellerKey + ":other new");
        scenario.runForMillis(10);
        // The release of the retry's intent would make the session fold its other entries anyway.
        scenario.network.dropMessages(isCommand(CommandType.TXNRESOLVE));

        String retryToken = runLine(sale).getElement(0).getText();
        Reply buyer = runLine("SESSION " + retryToken + " GET " + buyerKey + ":other");

        assertThat(buyer.getElement(1)).hasToString("new");
        for (int readIndex = 0; readIndex < 10; readIndex++) {
            assertThat(runOnOtherRouter("SESSION " + buyer.getElement(0) + " GET " + sellerKey + ":other")
                            .getElement(1))
                    .hasToString("new");
        }
    }

    @Test
    void pipelinedReadSeesAResentTradeWhoseParticipantHasNotVoted() {
        String token = runOnOtherRouter("SESSION NEW REQID setup SET " + buyerKey + " nothing")
                .getElement(0)
                .getText();
        StorageHost follower = scenario.getAsyncFollower(1);
        List<StorageHost> buyerGroup = scenario.cluster.getGroupHosts(1);
        scenario.network.dropMessages(Scenario.hasSender(scenario.router)
                .and(envelope -> buyerGroup.contains(envelope.receiver()) && !follower.equals(envelope.receiver())));
        Fault partition = scenario.network.dropMessages(
                Scenario.hasSender(scenario.router).and(Scenario.hasReceiver(follower)));
        assertThat(runLine("GET " + buyerKey).getText()).startsWith("CLUSTERDOWN");
        stopReplicationTo(follower);
        String sale = "SESSION " + token + " REQID sale " + formatTrade();
        runOnOtherRouter(sale);
        partition.endFault();
        scenario.retryUntilSuccess(callback -> RouterConnection.sendSingleCommand(
                scenario.router, List.of("SESSION", token, "GET", buyerKey), callback));

        List<Reply> replies = scenario.startPipeline(sale, "SESSION " + token + " GET " + buyerKey);
        scenario.runUntil(() -> replies.size() == 2);

        assertThat(replies.getFirst().getElement(1)).hasToString(COMMITTED);
        assertThat(SessionToken.parseToken(
                                replies.getFirst().getElement(0).getText().getBytes(UTF_8))
                        .getSequence(1))
                .matches(FoldedSequences::isOpenEnded);
        assertThat(replies.getLast().toString()).doesNotContain("nothing");
    }

    private void stopReplicationTo(StorageHost follower) {
        scenario.network.dropMessages(
                Scenario.hasReceiver(follower).and(envelope -> envelope.sender() instanceof StorageHost));
    }
}
