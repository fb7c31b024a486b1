package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.SessionSummaries;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TradeRecoveryTest extends RecoveryFixture {
    private final String otherKey =
            scenario.players.getShardPlayers(1).getFirst().getProfileKey() + ":item";

    TradeRecoveryTest() {
        super(2, 2);
    }

    @Test
    void statusNamesATradeWhoseIntentAForcedRecoveryHasLost() {
        incrementCounter();
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        Fault delay = scenario.network.dropMessages(TradeFixture.isCommand(CommandType.TXNRESOLVE));
        assertThat(scenario.runCommand("TXN", "3", "SET", otherKey, "1", "3", "SET", key, "traded")
                        .isError())
                .isFalse();

        recoverFrom(survivor, lag);
        delay.endFault();
        assertThat(readValue("NEW")).isEqualTo("1");
        scenario.runUntil(
                () -> scenario.context.coverage().getCount("shardgate_router_incomplete_transactions_total") > 0);
        scenario.runForMillis(10_000);

        assertThat(scenario.cluster.fetchStatus().unresolvedTransactions())
                .singleElement()
                .matches(transaction -> transaction.isCommitted()
                        && transaction.participantKeys().equals(List.of(key)));
    }

    @Test
    void keyIsUnlockedAfterAForcedRecoveryHasLostItsDecision() {
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        Fault delay = scenario.network.dropMessages(TradeFixture.isCommand(CommandType.TXNRESOLVE));
        assertThat(scenario.runCommand("TXN", "3", "SET", key, "traded", "3", "SET", otherKey, "1")
                        .isError())
                .isFalse();

        recoverFrom(survivor, lag);
        delay.endFault();

        assertThat(scenario.awaitFirst(scenario.startPipeline("MGET " + key + " " + otherKey)))
                .hasToString("[null, null]");
    }

    @Test
    void sessionIsRefusedAfterAForcedRecoveryHasLostTheParticipantOfItsTrade() {
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        String token = runTrade("NEW", key);
        scenario.runForMillis(2_000);

        recoverFrom(survivor, lag);

        assertThat(scenario.runCommand("SESSION", token, "GET", otherKey).isError())
                .isFalse();
        assertThat(readCounter(token).getText()).startsWith("BADTOKEN");
        assertThat(readCounter("NEW").getElement(1).isNull()).isTrue();
    }

    @Test
    void sessionThatHasReadOneHalfIsRefusedWhereTheOtherWasLost() {
        String firstToken = incrementCounter();
        scenario.runForMillis(1_000);
        String token = loseWrite(() -> readHomeOfAnotherSessionsTrade(firstToken));

        assertThat(readCounter(token))
                .as("the read of the lost half")
                .matches(reply -> reply.hasErrorPrefix("BADTOKEN"));
    }

    /** The transaction's slots are both in shard 1. */
    @ParameterizedTest
    @ValueSource(strings = {"2 GET %s", "3 SET %s 1"})
    void sessionWhoseTransactionHasReadOneHalfIsRefusedWhereTheOtherWasLost(String step) {
        String firstToken = incrementCounter();
        String secondKey = scenario.players.getShardPlayers(1).getLast().getProfileKey() + ":count";
        scenario.runForMillis(1_000);
        String token = loseWrite(() -> {
            runTrade("NEW", key);
            scenario.runForMillis(2_000);
            Reply read = scenario.awaitFirst(scenario.startPipeline(
                    "SESSION " + firstToken + " REQID own TXN 2 GET " + otherKey + " " + step.formatted(secondKey)));
            assertThat(read.getElement(1).getElement(1).getElement(0)).hasToString("1");
            return read.getElement(0).getText();
        });

        assertThat(readCounter(token)).asString().startsWith("-BADTOKEN");
    }

    @Test
    void errorThatRevealsOneHalfMakesAnExactEntryOpenEnded() {
        String exactToken =
                scenario.runCommand("TOKENMERGE", "NEW", incrementCounter()).getText();
        scenario.runForMillis(1_000);
        String error = loseWrite(() -> {
            runTrade("NEW", key);
            scenario.runForMillis(2_000);
            return scenario.runCommand("SESSION", exactToken, "HGETALL", otherKey)
                    .getText();
        });

        assertThat(error).startsWith("WRONGTYPE").contains(" token=");
        assertThat(readCounter(error.split(" token=", -1)[1])).asString().startsWith("-BADTOKEN");
    }

    @Test
    @ExpectedFailure("the read of the lost half")
    void sessionThatHasReadOneHalfIsRefusedOnAShardWithoutAnEntry() {
        String token = loseWrite(() -> readHomeOfAnotherSessionsTrade("NEW"));

        assertThat(readCounter(token))
                .as("the read of the lost half")
                .matches(reply -> reply.hasErrorPrefix("BADTOKEN"));
    }

    @Test
    void tradeAfterAForcedRecoveryDoesNotHideALostWriteOfItsSession() {
        String lostToken = loseWrite(this::incrementCounter);

        String token = runTrade(
                lostToken, scenario.players.getShardPlayers(1).getLast().getProfileKey());

        assertThat(readCounter(token).getText()).startsWith("BADTOKEN");
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET", "INCR"})
    void participantRefusesTheTokenOfALostWrite(String step) {
        String token = loseWrite(this::incrementCounter);

        Reply reply =
                scenario.runCommand("SESSION", token, "REQID", "trade", "TXN", "2", step, otherKey, "2", step, key);

        assertThat(reply.getText()).startsWith("BADTOKEN");
        assertThat(scenario.runCommand("MGET", key, otherKey)).hasToString("[null, null]");
    }

    @Test
    void tokenOfARetriedTradeIsRefusedWhereItsPartWasLost() {
        String token = loseWrite(() -> {
            runTrade("NEW", key);
            return runTrade("NEW", key);
        });

        assertThat(readCounter(token).getText()).startsWith("BADTOKEN");
    }

    @Test
    void tokenOfATradeRetriedWhileItsParticipantIsDownIsRefusedWhereItsPartWasLost() {
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        runTrade("NEW", key);
        scenario.runForMillis(2_000);
        loseOtherDisks(survivor, lag);

        // Unlike runCommand, a pipeline has no reply timeout, so it waits until the router reports the outage.
        Reply retry = scenario.awaitFirst(scenario.startPipeline(
                "SESSION NEW REQID trade TXN 3 SET " + otherKey + " 1 3 SET " + key + " traded"));
        runRecovery(new RecoverGroup(survivor.getGroupId()));

        assertWriteIsLostAndRefused(retry.getElement(0).getText());
    }

    @Test
    void tokenOfATradeRetriedAfterTheRecoveryIsRefusedWhereItsPartWasLost() {
        loseParticipantPart();

        assertWriteIsLostAndRefused(runTrade("NEW", key));
    }

    @Test
    void tokenOfTheStoredReplyOfATradeIsRefusedWhereItsPartWasLost() {
        String token = loseWrite(() -> {
            runTrade("NEW", key);
            scenario.runForMillis(2_000);
            Reply stored = scenario.runCommand("SESSION", "NEW", "GETREPLY", otherKey, "trade");
            assertThat(stored.getElement(1).isNull()).isFalse();
            return stored.getElement(0).getText();
        });

        assertWriteIsLostAndRefused(token);
    }

    @Test
    void mergeWithATokenFromAfterTheRecoveryKeepsTheRefusalOfALostWrite() {
        String lostToken = loseWrite(this::incrementCounter);
        String laterToken = readCounter("NEW").getElement(0).getText();
        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");

        Reply merged = scenario.runCommand("TOKENMERGE", lostToken, laterToken);

        assertWriteIsLostAndRefused(merged.getText());
    }

    @ParameterizedTest
    @ValueSource(strings = {"GETREPLY", "CANCELREQUEST"})
    void lookupOfATradeLowersAnEntryFromAfterTheLossOfItsPart(String commandName) {
        loseParticipantPart();
        String laterToken = readCounter("NEW").getElement(0).getText();

        Reply lookup = scenario.runCommand("SESSION", laterToken, commandName, otherKey, "trade");

        assertWriteIsLostAndRefused(lookup.getElement(0).getText());
    }

    @Test
    void lookupOfAKeptTradeDoesNotHideALaterLostWrite() {
        runTrade("NEW", key);
        String lostToken = loseWrite(() -> scenario.runCommand("SESSION", "NEW", "REQID", "lost", "DEL", key)
                .getElement(0)
                .getText());

        Reply lookup = scenario.runCommand("SESSION", lostToken, "GETREPLY", otherKey, "trade");

        assertThat(readCounter(lookup.getElement(0).getText()).getText()).startsWith("BADTOKEN");
    }

    @Test
    void tokensOfAKeptTradeFromAfterTheRecoveryAreAccepted() {
        runTrade("NEW", key);
        loseWrite(() -> scenario.runCommand("SESSION", "NEW", "REQID", "lost", "DEL", key)
                .getElement(0)
                .getText());

        Reply lookup = scenario.runCommand("SESSION", "NEW", "GETREPLY", otherKey, "trade");

        assertThat(readValue(lookup.getElement(0).getText())).isEqualTo("traded");
        assertThat(readValue(runTrade("NEW", key))).isEqualTo("traded");
    }

    @Test
    void tradeAfterAForcedRecoveryReplacesAKeptEntryOfItsParticipant() {
        String keptToken = incrementCounter();
        loseWrite(this::incrementCounter);

        assertThat(readValue(runTrade(keptToken, key))).isEqualTo("traded");
    }

    @Test
    void tokenThatHasEvictedTheShardOfALostWriteIsRefused() {
        String token = evictEntries(loseWrite(this::incrementCounter));

        assertWriteIsLostAndRefused(token);
        assertWriteIsLostAndRefused(scenario.runCommand(
                        "TOKENMERGE", readCounter("NEW").getElement(0).getText(), token)
                .getText());
        assertThat(scenario.runCommand("SESSION", token, "TXN", "2", "GET", otherKey, "2", "GET", key)
                        .getText())
                .startsWith("BADTOKEN");
    }

    @Test
    void evictionIsRefusedOnlyAfterARecoveryDuringItsSession() {
        loseWrite(this::incrementCounter);
        scenario.cluster.waitUntilHealthy();
        String token = evictEntries(incrementCounter());
        assertThat(readValue(token)).isEqualTo("1");

        loseWrite(this::incrementCounter);

        assertThat(readCounter(token).getText()).startsWith("BADTOKEN");
    }

    @Test
    void evictedParticipantOfAStoredReplyIsRefusedIfItsLossPrecededTheSession() {
        loseParticipantPart();

        assertWriteIsLostAndRefused(evictEntries(scenario.runCommand("SESSION", "NEW", "GETREPLY", otherKey, "trade")
                .getElement(0)
                .getText()));
    }

    @Test
    void evictedParticipantOfAStoredReplyIsRefusedIfItsRouterMissedTheFirstRecovery() {
        Fault partition = disconnectRouterFromCoordinators();
        loseParticipantPart();
        Reply firstRead = scenario.awaitResult(callback -> RouterConnection.sendSingleCommand(
                scenario.cluster.getRouters().getLast(), List.of("SESSION", "NEW", "GET", otherKey), callback));
        String token = scenario.runCommand("SESSION", firstRead.getElement(0).getText(), "GETREPLY", otherKey, "trade")
                .getElement(0)
                .getText();
        partition.endFault();
        scenario.runForMillis(5_000);
        assertWriteIsLostAndRefused(token);

        assertThat(readCounter(evictEntries(token)))
                .as("the read after the eviction")
                .matches(reply -> reply.hasErrorPrefix("BADTOKEN"));
    }

    @Test
    void storedReplyLowersTheSummaryOfACallIfItsRouterMissedTheFirstRecovery() {
        disconnectRouterFromCoordinators();
        loseParticipantPart();

        runCall(PLAIN_HANDSHAKE + " ENTRIES", "-1 1  GETREPLY " + otherKey + " trade");

        assertThat(formatParticipantPushes())
                .endsWith(SessionSummaries.ENTRY_ID + ", " + SessionSummaries.INITIAL + "]]");
    }

    @Test
    void storedReplyDoesNotHideAnEvictedLostWriteIfItsRouterMissedTheFirstRecovery() {
        disconnectRouterFromCoordinators();
        String token = evictEntries(loseWrite(this::incrementCounter));
        runTrade("NEW", key);

        Reply lookup = scenario.runCommand("SESSION", token, "GETREPLY", otherKey, "trade");

        assertThat(readCounter(lookup.getElement(0).getText())).asString().startsWith("-BADTOKEN");
    }

    @Test
    void tokenOfARetriedWriteIsRefusedIfThatWasLost() {
        String token = loseWrite(() -> {
            runOrder();
            return runOrder();
        });

        assertThat(readCounter(token).getText()).startsWith("BADTOKEN");
    }

    @Test
    void retryOfAKeptWriteAfterAForcedRecoveryGetsAnEntryThatIsAccepted() {
        runOrder();
        loseWrite(this::incrementCounter);

        assertThat(readValue(runOrder())).isEqualTo("1");
    }

    /** A library without {@code TRANSACTIONS} gets an open-ended entry for a duplicate. */
    @Test
    void earlierLibrarysRetryOfAKeptWriteGetsAnEntryThatIsAccepted() {
        runOrder();
        loseWrite(this::incrementCounter);
        assertThat(scenario.runCommand("INCR", key)).hasToString("2");

        long entry = getNewEntry(runCall("MULTIPLEX POOLS", "-1 0 order INCR " + key));

        assertThat(FoldedSequences.isFolded(entry)).as("the entry is folded").isTrue();
        assertThat(runCall("MULTIPLEX POOLS", entry + " 0  GET " + key).getElement(2))
                .hasToString("2");
    }

    @Test
    void mergedTokenIsRefusedIfTheWriteOfOneBranchWasLost() {
        String token = loseWrite(() ->
                scenario.runCommand("TOKENMERGE", "NEW", incrementCounter()).getText());

        assertThat(readCounter(token).getText()).startsWith("BADTOKEN");
    }

    @Test
    void tradeAfterAForcedRecoveryGetsEntriesThatAreAccepted() {
        StorageHost survivor = scenario.getAsyncFollower(0);
        recoverFrom(survivor, stopReplicationTo(survivor));

        Reply read = readCounter(runTrade("NEW", key));

        assertThat(read.getElement(1)).hasToString("traded");
        assertThat(FoldedSequences.isFolded(getSequence(read.getElement(0).getText())))
                .as("the entry after a fresh read is folded")
                .isFalse();
    }

    /** Returns the token that follows {@code token} after the read. */
    private String readHomeOfAnotherSessionsTrade(String token) {
        runTrade("NEW", key);
        scenario.runForMillis(2_000);
        Reply read = scenario.runCommand("SESSION", token, "GET", otherKey);
        assertThat(read.getElement(1)).hasToString("1");
        return read.getElement(0).getText();
    }

    private void loseParticipantPart() {
        loseWrite(() -> {
            String token = runTrade("NEW", key);
            scenario.runForMillis(2_000);
            return token;
        });
    }

    private String runOrder() {
        return scenario.runCommand("SESSION", "NEW", "REQID", "order", "INCR", key)
                .getElement(0)
                .getText();
    }

    /** Returns the token of a trade whose home is in shard 1. */
    private String runTrade(String token, String participantKey) {
        return scenario.runCommand(
                        "SESSION",
                        token,
                        "REQID",
                        "trade",
                        "TXN",
                        "3",
                        "SET",
                        otherKey,
                        "1",
                        "3",
                        "SET",
                        participantKey,
                        "traded")
                .getElement(0)
                .getText();
    }
}
