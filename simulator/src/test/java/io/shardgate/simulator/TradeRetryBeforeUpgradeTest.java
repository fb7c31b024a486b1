package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import org.junit.jupiter.api.Test;

/** A request record of format level 4 lacks the votes of its trade. */
class TradeRetryBeforeUpgradeTest extends RecoveryFixture {
    TradeRetryBeforeUpgradeTest() {
        super(2, 2, FormatLevels.TRANSACTIONS);
    }

    @Test
    void tokenOfATradeRetriedAfterTheRecoveryIsRefusedWhereItsPartWasLost() {
        String homeKey = scenario.players.getShardPlayers(1).getFirst().getProfileKey() + ":item";
        String trade = "SESSION NEW REQID trade TXN 3 SET " + homeKey + " 1 3 SET " + key + " traded";
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        scenario.awaitFirst(scenario.startPipeline(trade));
        recoverFrom(survivor, lag);

        String token =
                scenario.awaitFirst(scenario.startPipeline(trade)).getElement(0).getText();

        assertThat(scenario.runCommand("GET", key).isNull()).isTrue();
        assertThat(readCounter(token)).asString().startsWith("-BADTOKEN");
    }
}
