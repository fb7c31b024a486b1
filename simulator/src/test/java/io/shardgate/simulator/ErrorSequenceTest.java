package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.protocol.SessionToken;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session that got {@code WRONGTYPE} never reads the replaced value, which a lagging follower still has. */
class ErrorSequenceTest {
    private final Scenario scenario = new Scenario(1, 1);
    private String token;

    @BeforeEach
    void replaceStringWithHashWhileFollowerLags() {
        token = scenario.runCommand("SESSION", "NEW", "REQID", "a", "SET", "k", "1")
                .getElement(0)
                .getText();
        scenario.runForMillis(100);
        scenario.network.holdMessages(hasType(Append.class).and(hasReceiver(scenario.getAsyncFollower(0))));
        scenario.runCommand("TXN", "2", "DEL", "k", "4", "HSET", "k", "field", "1");
        assertThat(scenario.awaitFirst(scenario.probeRead(scenario.getAsyncFollower(0), getSequence(token))))
                .isInstanceOf(DataReply.class);
    }

    @Test
    void sessionErrorEndsWithTheRaisedToken() {
        String errorText =
                scenario.runCommand("SESSION", token, "REQID", "b", "INCR", "k").getText();
        assertThat(errorText).matches("WRONGTYPE .* token=\\S+");
        String raisedToken = errorText.replaceFirst(".* token=", "");

        assertExcludesLaggingFollower(getSequence(raisedToken));
        assertThat(scenario.runCommand("SESSION", raisedToken, "TYPE", "k")
                        .getElement(1)
                        .getText())
                .isEqualTo("hash");
    }

    @Test
    void callErrorCarriesTheRaisedSequence() {
        String sequence = Long.toString(getSequence(token));
        Reply failure = runCall(sequence, "b", "INCR");
        assertThat(failure.getElement(2).getText()).startsWith("WRONGTYPE");
        String raisedSequence = failure.getElement(1).getText();

        assertExcludesLaggingFollower(Long.parseLong(raisedSequence));
        assertThat(runCall(raisedSequence, "", "TYPE").getElement(2).getText()).isEqualTo("hash");
    }

    @Test
    void errorLeavesAMissingEntryMissing() {
        assertThat(runCall("-1", "b", "INCR").getElement(1).getText()).isEqualTo("-1");
        assertThat(scenario.runCommand("SESSION", "NEW", "GET", "k").getText())
                .startsWith("WRONGTYPE")
                .doesNotContain("token=");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sessionThatContinuesWithTheRaisedTokenOrNewReadsNoOlderValueOnAnotherRouter(boolean startsNewSession) {
        String errorText =
                scenario.runCommand("SESSION", token, "REQID", "b", "INCR", "k").getText();
        String nextToken = startsNewSession ? "NEW" : errorText.replaceFirst("WRONGTYPE .* token=", "");

        assertReadsNewValueOnAnotherRouter(nextToken);
    }

    @Test
    void sessionThatDiscardsTheRaisedTokenReadsNoOlderValueOnAnotherRouter() {
        assertThat(scenario.runCommand("SESSION", token, "REQID", "b", "INCR", "k")
                        .getText())
                .startsWith("WRONGTYPE");
        assertReadsNewValueOnAnotherRouter(token);
    }

    @Test
    void laggingFollowerRefusesTheOldTokenAfterTheError() {
        assertThat(scenario.runCommand("SESSION", token, "REQID", "b", "INCR", "k")
                        .getText())
                .startsWith("WRONGTYPE");

        assertThat(scenario.awaitFirst(scenario.probeRead(scenario.getAsyncFollower(0), getSequence(token))))
                .isInstanceOf(DataRefusal.class);
    }

    private void assertReadsNewValueOnAnotherRouter(String readToken) {
        RouterConnection connection =
                new RouterConnection(scenario.cluster.getRouters().getLast());
        for (int index = 0; index < 50; index++) {
            Reply reply = scenario.awaitResult(
                    callback -> connection.sendCommand(List.of("SESSION", readToken, "TYPE", "k"), callback));
            assertThat(reply.getElement(1).getText())
                    .as("the type after the error")
                    .isEqualTo("hash");
        }
    }

    /** The limit of the promise: the follower learns nothing of the error, so only the error's token excludes it. */
    @Test
    void raisedTokenExcludesAFollowerThatTheFirstRouterDoesNotReach() {
        scenario.network.holdMessages(hasType(Ping.class).and(hasReceiver(scenario.getAsyncFollower(0))));
        String errorText =
                scenario.runCommand("SESSION", token, "REQID", "b", "INCR", "k").getText();
        String raisedToken = errorText.replaceFirst("WRONGTYPE .* token=", "");

        // The old token may read its own state, and no earlier one.
        assertThat(scenario.awaitFirst(scenario.probeRead(scenario.getAsyncFollower(0), getSequence(token))))
                .isInstanceOfSatisfying(
                        DataReply.class,
                        reply -> assertThat(reply.hints().committedSequence()).isEqualTo(getSequence(token)));
        assertThat(scenario.runCommand("SESSION", token, "TYPE", "k")
                        .getElement(1)
                        .getText())
                .as("the type through the router that has sent the error")
                .isEqualTo("hash");
        assertExcludesLaggingFollower(getSequence(raisedToken));
        assertReadsNewValueOnAnotherRouter(raisedToken);
    }

    @Test
    void sessionGetsItsErrorWhileAFollowerIsPaused() {
        scenario.getAsyncFollower(0).setPaused(true);
        assertThat(scenario.runCommand("SESSION", token, "REQID", "b", "INCR", "k")
                        .getText())
                .startsWith("WRONGTYPE");
    }

    private Reply runCall(String sequence, String requestId, String commandName) {
        RouterConnection connection = new RouterConnection(scenario.router);
        scenario.<Reply>awaitResult(callback -> connection.sendCommand(List.of("MULTIPLEX"), callback));
        return scenario.awaitResult(callback ->
                connection.sendCommand(List.of("CALL", "1", sequence, "0", requestId, commandName, "k"), callback));
    }

    private void assertExcludesLaggingFollower(long raisedSequence) {
        assertThat(raisedSequence).isGreaterThan(getSequence(token));
        StorageHost follower = scenario.getAsyncFollower(0);
        assertThat(scenario.awaitFirst(scenario.probeRead(follower, raisedSequence)))
                .isInstanceOf(DataRefusal.class);
    }

    private static long getSequence(String tokenText) {
        return SessionToken.parseToken(tokenText.getBytes(US_ASCII)).getSequence(0);
    }
}
