package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.FoldedSequences;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Each shard has its own group. The counter is in shard 0, and the keys "d" and "a" are in shards 2 and 3. */
class LosslessRecoveryTokenTest extends RecoveryFixture {
    LosslessRecoveryTokenTest() {
        super(4, 4);
    }

    @Test
    @ExpectedFailure("BADTOKEN")
    void tokenWithATradeOnOtherShardsStaysValid() {
        assertTokenStaysValid(runTrade(incrementCounter(), "a"));
    }

    /** The participant reports the resolution of the session's own trade like that of any other. */
    @Test
    @ExpectedFailure("BADTOKEN")
    void tokenThatHasReadTheParticipantOfItsTradeStaysValid() {
        String token = runTrade(incrementCounter(), "a");

        assertTokenStaysValid(
                scenario.runCommand("SESSION", token, "GET", "a").getElement(0).getText());
    }

    @Test
    @ExpectedFailure("BADTOKEN")
    void tokenThatHasReadAShardWithAnotherSessionsTradeStaysValid() {
        String token = incrementCounter();
        runTrade("NEW", "a");

        assertTokenStaysValid(
                scenario.runCommand("SESSION", token, "GET", "a").getElement(0).getText());
    }

    @Test
    void tokenStaysValidAfterARetriedWriteOnAnotherShard() {
        String token = incrementCounter();
        scenario.runCommand("SESSION", "NEW", "REQID", "order", "INCR", "a");

        assertTokenStaysValid(scenario.runCommand("SESSION", token, "REQID", "order", "INCR", "a")
                .getElement(0)
                .getText());
    }

    @Test
    void tokenOfARetriedWriteStaysValid() {
        scenario.runCommand("SESSION", "NEW", "REQID", "order", "INCR", key);

        assertTokenStaysValid(scenario.runCommand("SESSION", "NEW", "REQID", "order", "INCR", key)
                .getElement(0)
                .getText());
    }

    @Test
    void mergedTokenStaysValid() {
        assertTokenStaysValid(
                scenario.runCommand("TOKENMERGE", "NEW", incrementCounter()).getText());
    }

    @Test
    @ExpectedFailure("BADTOKEN")
    void tokenThatHasNotUsedTheParticipantOfItsTradeAgainStaysValid() {
        assertTokenStaysValid(runTrade("NEW", key));
    }

    @Test
    void tokenOfAReadOnlyTransactionStaysValid() {
        incrementCounter();

        assertTokenStaysValid(scenario.runCommand("SESSION", "NEW", "TXN", "2", "GET", "d", "2", "GET", key)
                .getElement(0)
                .getText());
    }

    /** The trade that the home shows may take effect in the participant after its read. */
    @Test
    void participantOfAReadOnlyTransactionThatMayShowATradeIsOpenEnded() {
        incrementCounter();
        runTrade("NEW", "a");

        Reply read = scenario.runCommand("SESSION", "NEW", "TXN", "2", "GET", "d", "2", "GET", key);

        assertThat(getSequence(read.getElement(0).getText())).matches(FoldedSequences::isOpenEnded);
    }

    @Test
    void tokenOfAReadOnlyTransactionIsRefusedIfItHasSeenALostWrite() {
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        incrementCounter();
        Reply read = scenario.awaitFirst(scenario.startPipeline("SESSION NEW TXN 2 GET d 2 GET " + key));

        recoverFrom(survivor, lag);

        assertThat(readCounter(read.getElement(0).getText()).getText()).startsWith("BADTOKEN");
    }

    @Test
    @ExpectedFailure("BADTOKEN")
    void tokenThatWasMergedAcrossAFailoverStaysValid() {
        String earlierToken =
                scenario.runCommand("SESSION", "NEW", "GET", key).getElement(0).getText();
        StorageHost primary = scenario.getPrimary(0);
        primary.killProcess();
        scenario.awaitFailover(primary);
        primary.startProcess();
        scenario.cluster.waitUntilHealthy();

        assertTokenStaysValid(scenario.runCommand("TOKENMERGE", earlierToken, incrementCounter())
                .getText());
    }

    private String runTrade(String token, String participantKey) {
        return scenario.runCommand(
                        "SESSION",
                        token,
                        "REQID",
                        "trade",
                        "TXN",
                        "3",
                        "SET",
                        "d",
                        "1",
                        "3",
                        "SET",
                        participantKey,
                        "1")
                .getElement(0)
                .getText();
    }

    private void assertTokenStaysValid(String token) {
        scenario.runForMillis(2_000);

        recoverFrom(scenario.getAsyncFollower(0), () -> {});
        scenario.cluster.waitUntilHealthy();

        assertThat(scenario.runCommand("GET", key)).hasToString("1");
        assertThat(readValue(token)).isEqualTo("1");
    }
}
