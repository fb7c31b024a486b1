package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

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
        String token = scenario.runCommand(
                        "SESSION",
                        incrementCounter(),
                        "REQID",
                        "trade",
                        "TXN",
                        "3",
                        "SET",
                        "d",
                        "1",
                        "3",
                        "SET",
                        "a",
                        "1")
                .getElement(0)
                .getText();
        scenario.runForMillis(2_000);

        recoverFrom(scenario.getAsyncFollower(0), () -> {});
        scenario.cluster.waitUntilHealthy();

        assertThat(scenario.runCommand("GET", key)).hasToString("1");
        assertThat(readValue(token)).isEqualTo("1");
    }
}
