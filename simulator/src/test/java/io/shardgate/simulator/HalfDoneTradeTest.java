package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.TransactionCheck;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.TimingSettings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Group 0 is recovered long after its trades with group 1 were confirmed and their decisions deleted. */
@Tag("slow")
class HalfDoneTradeTest extends RecoveryFixture {
    private static final long CONFIRMATION_MILLIS = 5_000;
    private static final long RETENTION_MILLIS = 60_000;

    private final String otherKey =
            scenario.players.getShardPlayers(1).getFirst().getProfileKey() + ":item";

    HalfDoneTradeTest() {
        super(new Scenario(
                1,
                ClusterSettings.createDefault(2, 2, 2)
                        .withBehavior(
                                TimingSettings.DEFAULT,
                                DiskSettings.DEFAULT,
                                new StorageLimits(RETENTION_MILLIS, 1 << 24, 1 << 20, 1 << 20, 1 << 24, 1 << 26)),
                _ -> {}));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checkNamesOnlyTheTradeWhosePartWasLost(boolean isHomeLost) {
        runTrade(isHomeLost);
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        runTrade(isHomeLost);
        scenario.runForMillis(CONFIRMATION_MILLIS);

        recoverFrom(survivor, lag);
        runTrade(isHomeLost);

        assertOneLostPart();
    }

    @Test
    void checkContinuesAfterAFullPage() {
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        for (int count = 0; count < 2_500; count++) {
            runTrade(false);
        }
        scenario.runForMillis(CONFIRMATION_MILLIS);

        recoverFrom(survivor, lag);

        assertThat(checkTransactions().lostParts()).hasSize(2_500);
    }

    @Test
    void checkFindsTheTradeAfterSplitsOfBothShards() {
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        runTrade(false);
        scenario.runForMillis(CONFIRMATION_MILLIS);
        recoverFrom(survivor, lag);
        scenario.cluster.waitUntilHealthy();

        List.of(0, 1)
                .forEach(shardId ->
                        scenario.cluster.runCommand(new AdminCommand.SplitShard(shardId), AdminResult.class));

        assertThat(scenario.cluster.fetchStatus().shards()).hasSize(4);
        assertOneLostPart();
    }

    @Test
    void intentThatHasSurvivedWithoutItsResolutionIsApplied() {
        Fault delay = scenario.network.dropMessages(TradeFixture.isCommand(CommandType.TXNRESOLVE));
        runTrade(false);
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        delay.endFault();
        scenario.runForMillis(2 * CONFIRMATION_MILLIS);

        recoverFrom(survivor, lag);

        assertThat(scenario.awaitFirst(scenario.startPipeline("MGET " + key + " " + otherKey)))
                .hasToString("[traded, traded]");
        assertThat(checkTransactions().lostParts()).isEmpty();
    }

    @Test
    void checkNamesTheShardsThatDoNotAnswer() {
        runTrade(true);
        scenario.cluster.getGroupHosts(1).forEach(StorageHost::killProcess);

        assertThat(checkTransactions().uncheckedShardIds()).containsExactly(1);
    }

    @Test
    void receiptsOutlastTheirRetentionOnlyWhileAMemberIsBehind() {
        runTrade(false);
        scenario.runForMillis(2 * RETENTION_MILLIS);
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        runTrade(false);
        scenario.runForMillis(TimeUnit.MINUTES.toMillis(31));

        recoverFrom(survivor, lag);

        assertOneLostPart();
        assertThat(scenario.getPrimary(1).getDisk().listRows(RowTables.RECEIPTS))
                .hasSize(1);
        assertThat(checkTransactions().watermarkMillis()).isPositive();
    }

    @Test
    void receiptsAreDiscardedAlthoughACoordinatorWasElectedMeanwhile() {
        runTrade(false);
        scenario.runForMillis(TimeUnit.MINUTES.toMillis(10));
        restartElectedCoordinator();

        scenario.runForMillis(TimeUnit.MINUTES.toMillis(25));

        assertThat(scenario.getPrimary(1).getDisk().listRows(RowTables.RECEIPTS))
                .as("the receipts after 35 minutes")
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void receiptsStayForThirtyMinutesAfterARecoveryAcrossElections(boolean isMetadataLost) {
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        runTrade(false);
        scenario.runForMillis(TimeUnit.MINUTES.toMillis(11));
        recoverFrom(survivor, lag);
        scenario.cluster.waitUntilHealthy();
        if (isMetadataLost) {
            scenario.cluster.getCoordinators().forEach(Host::killProcess);
            scenario.cluster.getMetadata().restoreContents(Map.of());
            scenario.cluster.getCoordinators().forEach(Host::startProcess);
            scenario.cluster.waitUntilHealthy();
        }

        runWithElections(30);
        assertOneLostPart();

        runWithElections(4);
        assertThat(scenario.getPrimary(1).getDisk().listRows(RowTables.RECEIPTS))
                .isEmpty();
    }

    @Test
    void checkNamesAThirdSideThatWasLostWithTheHome() {
        String thirdKey = scenario.players.getShardPlayers(0).getLast().getProfileKey() + ":item";
        assertThat(Slots.computeSlot(thirdKey.getBytes(UTF_8))).isNotEqualTo(Slots.computeSlot(key.getBytes(UTF_8)));

        TransactionCheck check = checkAfterLosingTrade(
                "TXN", "3", "SET", key, "traded", "3", "SET", otherKey, "traded", "3", "SET", thirdKey, "traded");

        assertThat(check.lostParts())
                .map(part -> new String(part.key(), UTF_8))
                .containsExactlyInAnyOrder(key, thirdKey);
        assertThat(check.lostParts())
                .allSatisfy(part -> assertThat(part.otherKeys()).contains(otherKey.getBytes(UTF_8)));
    }

    @Test
    void checkOmitsALostPartWithoutWrites() {
        TransactionCheck check = checkAfterLosingTrade("TXN", "3", "SET", otherKey, "traded", "2", "GET", key);

        assertThat(check.lostParts())
                .as("the listed parts of a trade that has all its writes")
                .isEmpty();
    }

    @Test
    void checkOmitsATradeWhoseOnlyWriteWasLost() {
        TransactionCheck check = checkAfterLosingTrade("TXN", "2", "GET", otherKey, "3", "SET", key, "traded");

        assertThat(check.lostParts()).isEmpty();
    }

    @Test
    void checkOmitsALostHomeWithoutWrites() {
        TransactionCheck check = checkAfterLosingTrade("TXN", "2", "GET", key, "3", "SET", otherKey, "traded");

        assertThat(check.lostParts()).isEmpty();
    }

    @Test
    void checkNamesAnIntactSideThatALostHomeHasAborted() {
        String thirdKey = scenario.players.getShardPlayers(1).getLast().getProfileKey() + ":item";
        Fault delay = scenario.network.dropMessages(TradeFixture.isCommand(CommandType.TXNRESOLVE)
                .and(envelope ->
                        new String(((DataRequest) envelope.message()).arguments()[1], UTF_8).equals(thirdKey)));

        TransactionCheck check = checkAfterLosingTrade(
                "TXN", "2", "GET", key, "3", "SET", otherKey, "traded", "3", "SET", thirdKey, "traded");
        delay.endFault();

        assertThat(scenario.awaitFirst(scenario.startPipeline("MGET " + otherKey + " " + thirdKey)))
                .hasToString("[traded, null]");
        assertThat(check.lostParts()).map(part -> new String(part.key(), UTF_8)).containsExactly(thirdKey);
    }

    private void runWithElections(int minuteCount) {
        for (int minute = 0; minute < minuteCount; minute++) {
            restartElectedCoordinator();
            scenario.runForMillis(TimeUnit.MINUTES.toMillis(1));
        }
    }

    private void restartElectedCoordinator() {
        Host coordinator = scenario.getElectedCoordinator();
        coordinator.killProcess();
        coordinator.startProcess();
    }

    private TransactionCheck checkAfterLosingTrade(String... command) {
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        assertThat(scenario.runCommand(command).isError()).isFalse();
        scenario.runForMillis(CONFIRMATION_MILLIS);
        recoverFrom(survivor, lag);
        return checkTransactions();
    }

    private void runTrade(boolean isHomeInGroup0) {
        List<String> keys = isHomeInGroup0 ? List.of(key, otherKey) : List.of(otherKey, key);
        assertThat(scenario.runCommand(
                                "TXN", "3", "SET", keys.getFirst(), "traded", "3", "SET", keys.getLast(), "traded")
                        .isError())
                .isFalse();
    }

    private void assertOneLostPart() {
        TransactionCheck check = checkTransactions();
        assertThat(check.uncheckedShardIds()).isEmpty();
        assertThat(check.lacksEarlyReceipts()).isFalse();
        assertThat(check.lostParts()).singleElement().satisfies(part -> {
            assertThat(new String(part.key(), UTF_8)).isEqualTo(key);
            assertThat(part.otherKeys()).containsExactly(otherKey.getBytes(UTF_8));
        });
    }

    private TransactionCheck checkTransactions() {
        return TransactionCheck.checkAllShards(
                command -> scenario.cluster.runCommand(command, AdminResult.LostParts.class));
    }
}
