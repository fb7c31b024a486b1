package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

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
        super(2, 2);
    }

    @Test
    void tokenOfATradeRetriedAfterTheRecoveryIsRefusedWhereItsPartWasLost() {
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        runTradeWithoutVotes();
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
        runTradeWithoutVotes();
        String tokenBeforeRecovery = runForToken("SESSION NEW " + commandName + " " + homeKey + " trade");
        recoverFrom(survivor, lag);
        String currentToken = readCounter("NEW").getElement(0).getText();

        String token = runForToken("SESSION " + currentToken + " " + commandName + " " + homeKey + " trade");

        assertThat(readCounter(tokenBeforeRecovery)).asString().startsWith("-BADTOKEN");
        assertThat(readCounter(token)).asString().startsWith("-BADTOKEN");
    }

    @Test
    void tokenOfTheLookupOfAnotherWriteStaysValid() {
        runTradeWithoutVotes();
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
        runTradeWithoutVotes();

        assertThat(readValue(runForToken(trade))).isEqualTo("traded");
    }

    private void runTradeWithoutVotes() {
        runForToken(trade);
        removeReceipts(1);
    }

    private String runForToken(String command) {
        return scenario.awaitFirst(scenario.startPipeline(command))
                .getElement(0)
                .getText();
    }
}
