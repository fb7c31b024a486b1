package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.SessionToken;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Sends the calls of the client libraries of earlier releases. */
class EarlierClientTest extends RecoveryFixture {
    private final String otherKey =
            scenario.players.getShardPlayers(1).getFirst().getProfileKey() + ":item";

    EarlierClientTest() {
        super(2, 2);
    }

    @Test
    @ExpectedFailure("the participant's value")
    void tokenOfAClientWithoutTransactionsCoversItsTrade() {
        long entry = getNewEntry(runCall("MULTIPLEX POOLS", "-1 0 first SET " + key + " old"));
        stopReplicationTo(scenario.getAsyncFollower(0));
        long homeEntry = getNewEntry(runCall("MULTIPLEX POOLS", "-1 0 trade " + formatTrade()));
        String token = SessionToken.createEmpty(scenario.router.getRouter().getClusterId())
                .raiseEntry(0, entry)
                .raiseEntry(1, homeEntry)
                .toString();

        for (int readIndex = 0; readIndex < 10; readIndex++) {
            assertThat(readValue(token)).as("the participant's value").isEqualTo("traded");
        }
    }

    @Test
    @ExpectedFailure("the trade of a session with a lost write")
    void tradeWithoutEntriesIsRefusedAfterALostWriteOnItsParticipant() {
        String handshake = "MULTIPLEX POOLS TRANSACTIONS SPLITS";
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        assertThat(runCall(handshake, "-1 0 lost INCR " + key).getElement(2)).hasToString("1");
        recoverFrom(survivor, lag);

        assertThat(runCall(handshake, "-1 0 trade " + formatTrade()).getElement(2))
                .as("the trade of a session with a lost write")
                .matches(Reply::isError);
    }

    private String formatTrade() {
        return "TXN 3 SET " + otherKey + " traded 3 SET " + key + " traded";
    }

    private Reply runCall(String handshake, String arguments) {
        RouterConnection connection = new RouterConnection(scenario.router);
        connection.sendCommand(List.of(handshake.split(" ", -1)), _ -> {});
        return scenario.awaitResult(
                callback -> connection.sendCommand(List.of(("CALL 1 " + arguments).split(" ", -1)), callback));
    }

    private static long getNewEntry(Reply callReply) {
        return Long.parseLong(callReply.getElement(1).getText());
    }
}
