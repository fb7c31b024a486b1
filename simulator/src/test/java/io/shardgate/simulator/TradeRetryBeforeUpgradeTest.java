package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request record of format level 4 lacks the votes of its trade. */
class TradeRetryBeforeUpgradeTest extends RecoveryFixture {
    private final String homeKey =
            scenario.players.getShardPlayers(1).getFirst().getProfileKey() + ":item";
    private final String trade = "SESSION NEW REQID trade TXN 3 SET " + homeKey + " 1 3 SET " + key + " traded";

    TradeRetryBeforeUpgradeTest() {
        super(2, 2, FormatLevels.TRANSACTIONS);
    }

    @Test
    void tokenOfATradeRetriedAfterTheRecoveryIsRefusedWhereItsPartWasLost() {
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        scenario.awaitFirst(scenario.startPipeline(trade));
        recoverFrom(survivor, lag);

        String token =
                scenario.awaitFirst(scenario.startPipeline(trade)).getElement(0).getText();

        assertThat(scenario.runCommand("GET", key).isNull()).isTrue();
        assertThat(readCounter(token)).asString().startsWith("-BADTOKEN");
    }

    @ParameterizedTest
    @ValueSource(strings = {"GETREPLY", "CANCELREQUEST"})
    void tokenOfALookupIsRefusedWhereThePartOfItsTradeWasLost(String commandName) {
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        runForToken(trade);
        String tokenBeforeRecovery = runForToken("SESSION NEW " + commandName + " " + homeKey + " trade");
        recoverFrom(survivor, lag);
        String currentToken = readCounter("NEW").getElement(0).getText();

        String token = runForToken("SESSION " + currentToken + " " + commandName + " " + homeKey + " trade");

        assertThat(readCounter(tokenBeforeRecovery)).asString().startsWith("-BADTOKEN");
        assertThat(readCounter(token)).asString().startsWith("-BADTOKEN");
    }

    /** A library of 0.3.0 ignores the summary, and keeps the entry that a push gives it. */
    @Test
    void lookupOfAnEarlierLibraryGivesItAnEntryForEachShard() {
        runForToken(trade);

        runCall(EARLIER_HANDSHAKE, "-1 1  GETREPLY " + homeKey + " trade");

        assertThat(formatParticipantPushes()).isEqualTo("[[1, 0, 0]]");
    }

    /** A library of 0.3.0 sends only the entries of a token that it resumes. */
    @Test
    void tokenOfALookupKeepsAnEntryForEachShardThroughAMerge() {
        runForToken(trade);
        String writeToken = runForToken("SESSION NEW REQID plain SET " + key + " 2");

        String token = runForToken("SESSION " + writeToken + " GETREPLY " + homeKey + " trade");

        assertThat(List.of(
                        token,
                        runForToken("SESSION NEW GETREPLY " + homeKey + " trade"),
                        scenario.runCommand("TOKENMERGE", writeToken, token).getText()))
                .map(RecoveryFixture::getSequence)
                .containsOnly(FoldedSequences.foldSequence(0));
    }

    /** The range of a forced recovery at this level names no cluster, like that of a restore. */
    @Test
    @ExpectedFailure("the trade of a session with a lost write")
    void tradeWithoutEntriesIsRefusedAfterALostWriteOnItsParticipant() {
        loseWrite(() -> runCall(EARLIER_HANDSHAKE, "-1 0 lost INCR " + key).toString());

        assertThat(runCall(EARLIER_HANDSHAKE, "-1 0 trade TXN 2 INCR " + homeKey + " 2 INCR " + key)
                        .getElement(2))
                .as("the trade of a session with a lost write")
                .matches(reply -> reply.hasErrorPrefix("BADTOKEN"));
    }

    /** A library of 0.3.0 ignores the pushed entry of a shard for which it has one, and folds its own. */
    @Test
    @ExpectedFailure("the read of a lost part after GETREPLY")
    void lostPartIsRefusedAfterGetReplyWithAnExistingEntry() {
        loseWrite(() -> runForToken(trade));
        Reply firstRead = runCall(EARLIER_HANDSHAKE, "-1 0  GET " + key);
        assertThat(firstRead.getElement(2).isNull()).as("the part is lost").isTrue();

        Reply lookup = runCall(EARLIER_HANDSHAKE, "-1 1  GETREPLY " + homeKey + " trade")
                .getElement(2);
        if (lookup.hasErrorPrefix("BADTOKEN")) {
            return;
        }

        assertThat(lookup.toString()).contains("[1, [OK, OK]]");
        long entry = FoldedSequences.foldSequence(getNewEntry(firstRead));
        assertThat(runCall(EARLIER_HANDSHAKE, entry + " 1  GET " + key).getElement(2))
                .as("the read of a lost part after GETREPLY")
                .matches(reply -> reply.hasErrorPrefix("BADTOKEN"));
    }

    @Test
    void tokenOfTheLookupOfAnotherWriteStaysValid() {
        runForToken(trade);
        runForToken("SESSION NEW REQID plain SET " + homeKey + " 2");
        scenario.runForMillis(2_000);
        recoverFrom(scenario.getAsyncFollower(0), () -> {});

        assertThat(readValue(runForToken("SESSION NEW GETREPLY " + homeKey + " plain")))
                .isEqualTo("traded");
    }

    @Test
    void tokenOfATradeWhoseDecisionWasResentIsRefusedOnlyAfterALaterRecovery() {
        recoverFrom(scenario.getAsyncFollower(0), () -> {});
        scenario.cluster.waitUntilHealthy();
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        StorageHost home = scenario.getPrimary(1);
        scenario.network.dropMessages(Scenario.hasSender(home).and(Scenario.hasReceiver(scenario.router)));
        List<Reply> replies = scenario.startPipeline(trade);
        scenario.runUntilSent(TradeFixture.isCommand(CommandType.TXNDECIDE));
        scenario.runForMillis(50);
        home.killProcess();
        String token = scenario.awaitFirst(replies).getElement(0).getText();
        assertThat(readCounter(token)).asString().endsWith("traded]");

        recoverFrom(survivor, lag);

        assertWriteIsLostAndRefused(token);
    }

    @Test
    @ExpectedFailure("BADTOKEN")
    void tokenOfATradeThatBeganAndWasRetriedAfterTheRecoveryStaysValid() {
        recoverFrom(scenario.getAsyncFollower(0), () -> {});
        runForToken(trade);

        assertThat(readValue(runForToken(trade))).isEqualTo("traded");
    }

    private String runForToken(String command) {
        return scenario.awaitFirst(scenario.startPipeline(command))
                .getElement(0)
                .getText();
    }
}
