package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.command.CommandType;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;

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
}
