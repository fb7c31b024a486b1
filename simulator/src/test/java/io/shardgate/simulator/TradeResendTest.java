package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Transactions of which the router sends a command twice. */
class TradeResendTest extends TradeFixture {
    @Test
    void retryOfACommittedTradeGetsItsReplyAlthoughAParticipantNowExceedsALimit() {
        String trade = "TXN 2 INCR " + sellerKey + ":gold" + (" 5 REQUIRE " + buyerKey + " save NE none").repeat(130);
        runLine("HSET " + buyerKey + " save small");
        String reply = runLine("SESSION NEW REQID sale " + trade).getElement(1).toString();
        runLine("HSET " + buyerKey + " save " + "x".repeat(512 << 10));

        assertThat(runLine("SESSION NEW REQID sale " + trade).toString()).endsWith(reply + "]");

        assertThat(runLine("SESSION NEW REQID other " + trade).getText()).startsWith("TOOLARGE");
        runLine("HSET " + buyerKey + " save small");
        assertThat(runLine("SESSION NEW REQID other " + trade).getText())
                .as("a delayed attempt of the refused trade")
                .startsWith("TOOLARGE");
        assertThat(runLine("GET " + sellerKey + ":gold")).hasToString("1");
    }

    @Test
    void viewDoesNotUseTheLateVoteOfADroppedIntent() {
        runLine("SET " + buyerKey + " nothing");
        Predicate<Envelope> isPrepare = isCommand(CommandType.TXNPREPARE).and(Scenario.hasSender(scenario.router));
        Predicate<Envelope> isBuyerPrepare = isPrepare.and(Scenario.hasReceiver(scenario.getPrimary(1)));
        Fault sellerDelay = scenario.network.holdMessages(isPrepare.and(isBuyerPrepare.negate()));
        List<Envelope> prepares = scenario.recordMessages(isBuyerPrepare);
        Fault voteDelay = scenario.network.holdMessages(envelope -> envelope.message() instanceof DataReply reply
                && prepares.stream().anyMatch(prepare -> ((DataRequest) prepare.message()).callId() == reply.callId()));
        List<Reply> view = scenario.startPipeline("TXN 3 HGET " + sellerKey + " sword 2 GET " + buyerKey);
        for (int conflictCount = 0; conflictCount < 3; conflictCount++) {
            Fault validationDelay = scenario.network.holdMessages(isCommand(CommandType.SHARDEXEC));
            scenario.runUntilSent(isCommand(CommandType.SHARDEXEC));
            runOnOtherRouter("SET " + buyerKey + " nothing");
            validationDelay.endFault();
        }
        scenario.runUntil(() -> prepares.size() == 1);
        scenario.runForMillis(10);
        // The trade waits until the view's intent is reported and dropped.
        assertThat(runOnOtherRouter(formatTrade())).hasToString(COMMITTED);
        scenario.runUntil(() -> prepares.size() == 2);
        scenario.runForMillis(10);

        voteDelay.endFault();
        sellerDelay.endFault();

        assertThat(scenario.awaitFirst(view).getElement(1)).hasToString("[null, sword]");
    }

    @Test
    void committedTradeWhoseReplyWasErasedIsNotReportedAsRefused() {
        Fault resolutionLoss = scenario.network.dropMessages(isCommand(CommandType.TXNRESOLVE));
        Predicate<Envelope> isHomeReply = Scenario.hasType(DataReply.class)
                .and(Scenario.hasSender(scenario.getPrimary(0)))
                .and(Scenario.hasReceiver(scenario.router));
        Fault replyLoss = scenario.network.dropMessages(isHomeReply);
        List<Reply> replies = scenario.startPipeline(formatTrade());
        scenario.runUntilSent(isHomeReply);
        runOnOtherRouter("ERASETAG " + new String(Slots.getHashTag(sellerKey.getBytes(UTF_8)), UTF_8));
        replyLoss.endFault();

        assertThat(scenario.awaitFirst(replies).getText()).startsWith("TIMEOUT the transaction has committed");

        resolutionLoss.endFault();
        assertTraded(true);
    }
}
