package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.TransactionCheck;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Only one side of a trade finishes at the format level of receipts. Then group 0 is recovered without a loss. */
class TradeCheckAfterUpgradeTest extends RecoveryFixture {
    private static final long CONFIRMATION_MILLIS = 5_000;

    private final String otherKey =
            scenario.players.getShardPlayers(1).getFirst().getProfileKey() + ":item";

    TradeCheckAfterUpgradeTest() {
        super(2, 2);
    }

    @Test
    void participantThatResolvedBeforeTheUpgradeIsNotListed() {
        runTrade(otherKey, key);

        assertNoPartIsListedAfterRecovery();
    }

    @Test
    void homeThatDeletedItsDecisionBeforeItsUpgradeIsNotListed() {
        runTrade(key, otherKey);

        assertNoPartIsListedAfterRecovery();
    }

    /** Group 1 stays at level 4 for one part, and reaches level 5 before the other. */
    @Test
    void peerThatResolvedBeforeTheUpgradeIsUncertainIfTheHomeIsLost() {
        String peerKey = scenario.players.getShardPlayers(1).getLast().getProfileKey() + ":item";
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault delay = scenario.network.dropMessages(TradeFixture.isCommand(CommandType.TXNRESOLVE)
                .and(envelope ->
                        Arrays.equals(((DataRequest) envelope.message()).arguments()[1], otherKey.getBytes(UTF_8))));
        Fault lag = stopReplicationTo(survivor);
        runThreeSidedTrade(peerKey);
        removeReceipts(1);
        delay.endFault();
        scenario.runForMillis(CONFIRMATION_MILLIS);

        recoverFrom(survivor, lag);

        assertThat(scenario.runCommand("MGET", key, otherKey, peerKey)).hasToString("[null, traded, traded]");
        TransactionCheck check = checkTransactions();
        assertThat(check.lostParts()).map(part -> new String(part.key(), UTF_8)).containsExactly(key);
        assertThat(check.uncertainParts())
                .map(part -> new String(part.key(), UTF_8))
                .containsExactly(peerKey);
    }

    @Test
    void peerThatPreparedAfterTheUpgradeIsListedIfTheLostHomeAbortsIt() {
        String peerKey = scenario.players.getShardPlayers(1).getLast().getProfileKey() + ":item";
        runTrade(key + ":earlier", otherKey + ":earlier");
        removeReceipts(1);
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault delay = scenario.network.dropMessages(TradeFixture.isCommand(CommandType.TXNRESOLVE)
                .and(envelope ->
                        Arrays.equals(((DataRequest) envelope.message()).arguments()[1], peerKey.getBytes(UTF_8))));
        Fault lag = stopReplicationTo(survivor);
        runThreeSidedTrade(peerKey);

        recoverFrom(survivor, lag);
        scenario.cluster.getRouters().forEach(Host::killProcess);
        delay.endFault();
        scenario.cluster.getRouters().forEach(Host::startProcess);
        scenario.runForMillis(CONFIRMATION_MILLIS);

        assertThat(scenario.runCommand("MGET", key, otherKey, peerKey)).hasToString("[null, traded, null]");
        assertThat(checkTransactions().lostParts())
                .map(part -> new String(part.key(), UTF_8))
                .containsExactlyInAnyOrder(key, peerKey);
    }

    private void runThreeSidedTrade(String peerKey) {
        assertThat(scenario.awaitFirst(scenario.startPipeline("TXN 3 SET " + key + " traded 3 SET " + otherKey
                                + " traded 3 SET " + peerKey + " traded"))
                        .isError())
                .isFalse();
        scenario.runForMillis(100);
    }

    private TransactionCheck checkTransactions() {
        return TransactionCheck.checkAllShards(
                command -> scenario.cluster.runCommand(command, AdminResult.LostParts.class));
    }

    private void runTrade(String homeKey, String participantKey) {
        assertThat(scenario.runCommand("TXN", "3", "SET", homeKey, "traded", "3", "SET", participantKey, "traded")
                        .isError())
                .isFalse();
        scenario.runForMillis(CONFIRMATION_MILLIS);
    }

    private void assertNoPartIsListedAfterRecovery() {
        scenario.runForMillis(CONFIRMATION_MILLIS);
        StorageHost survivor = scenario.getAsyncFollower(0);
        recoverFrom(survivor, stopReplicationTo(survivor));
        // Before the recovery, the blank members would replay the receipts from the log.
        removeReceipts(0);

        assertThat(scenario.awaitFirst(scenario.startPipeline("MGET " + key + " " + otherKey)))
                .hasToString("[traded, traded]");
        TransactionCheck check = checkTransactions();
        assertThat(check.uncertainParts()).isEmpty();
        assertThat(check.uncheckedShardIds()).isEmpty();
        assertThat(check.lacksEarlyReceipts()).isTrue();
        assertThat(check.lostParts()).as("the listed parts of a complete trade").isEmpty();
    }
}
