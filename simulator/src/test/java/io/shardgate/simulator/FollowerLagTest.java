package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The verdicts of {@code check-stop}, {@code healthy} and {@code /ready}. */
class FollowerLagTest {
    private final Scenario scenario = new Scenario(2, 2);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost fastFollower = scenario.getSyncFollower(0);
    private final StorageHost slowFollower = scenario.getAsyncFollower(0);

    @ParameterizedTest
    @CsvSource({"5, 0, 0, applying", "0, 5, 0, receiving", "0, 0, 6, syncing"})
    void lagMakesTheOtherMembersIndispensable(int applySeconds, int receiveSeconds, int syncSeconds, String step) {
        slowFollower.injectLag(applySeconds * SECOND, receiveSeconds * SECOND, syncSeconds * SECOND);
        runWrites(5_000);

        String problem = slowFollower.getNodeId() + " is 5 s behind in " + step + " the log";
        assertStopIsRefused(fastFollower, problem);
        assertStopIsRefused(primary, problem);
        assertThat(scenario.fetchGroup(0).isHealthy()).isFalse();
        assertThat(scenario.cluster.fetchStatus().problems()).contains("group 0: " + problem);
        assertThat(checkStop(slowFollower)).isInstanceOf(AdminResult.Done.class);
        assertThat(scenario.cluster.getGroupHosts(0))
                .filteredOn(host -> !host.isReady())
                .containsExactly(slowFollower);

        slowFollower.injectLag(0, 0, 0);
        runWrites(3_500);
        assertThat(slowFollower.isReady()).isTrue();
        assertThat(scenario.fetchGroup(0).isHealthy()).isTrue();
        assertThat(checkStop(fastFollower)).isInstanceOf(AdminResult.Done.class);
    }

    @Test
    void stopCheckFindsASlowDiskInAnIdleGroup() {
        slowFollower.injectLag(0, 0, 5 * SECOND);
        scenario.runForMillis(3_000);
        assertStopIsRefused(fastFollower, "behind in syncing the log");
    }

    /** No entry has shown the lag before the check, and the members confirm their links before it counts as high. */
    @Test
    void stopCheckFindsADiskThatHasJustBecomeSlow() {
        scenario.runForMillis(10_000);
        slowFollower.injectLag(0, 0, 5 * SECOND);
        assertStopIsRefused(fastFollower, "behind in syncing the log");
    }

    @Test
    void shortStallsAndModerateLagLeaveTheGroupHealthy() {
        for (int round = 0; round < 10; round++) {
            slowFollower.injectLag(0, 5 * SECOND, 0);
            assertThat(runWrites(1_300)).containsOnly(true);
            slowFollower.injectLag(0, 300 * MILLISECOND, 0);
            assertThat(runWrites(500)).containsOnly(true);
        }
    }

    @Test
    void fluctuatingLagDoesNotFlapEvenAcrossAnElection() {
        slowFollower.injectLag(0, 5 * SECOND, 0);
        runWrites(3_000);
        for (int round = 0; round < 5; round++) {
            slowFollower.injectLag(0, 0, 0);
            assertThat(runWrites(1_000)).containsOnly(false);
            slowFollower.injectLag(0, 5 * SECOND, 0);
            assertThat(runWrites(1_000)).containsOnly(false);
        }
        scenario.cluster.getMetadata().deposeLeader(MILLISECOND);
        scenario.runForMillis(2_000);
        assertThat(runWrites(5_000)).containsOnly(false);
    }

    @Test
    void moveStartsAndCompletesWhileFollowersOfBothGroupsLag() {
        slowFollower.injectLag(5 * SECOND, 0, 0);
        scenario.getAsyncFollower(1).injectLag(5 * SECOND, 0, 0);
        runWrites(4_000);
        scenario.completeMove(1, 0);
        assertThat(scenario.fetchGroup(0).problem()).contains("behind in applying the log");
    }

    @Test
    void stopCheckAccountsForAnExcludedFollower() {
        scenario.network.dropMessages(Scenario.hasType(ReplicationMessage.class).and(Scenario.hasSender(slowFollower)));
        scenario.runForMillis(3_000);
        assertStopIsRefused(fastFollower, "is excluded from commits");
        assertStopIsRefused(primary, "is excluded from commits");
    }

    @Test
    void stopCheckAccountsForADamagedShard() {
        scenario.submitDeposit();
        new DamageScenario(scenario).damageShardAndHoldRepair(slowFollower, 0);
        assertStopIsRefused(fastFollower, "is repairing shard 0");
    }

    @Test
    void stopCheckAccountsForARebuild() {
        slowFollower.killProcess();
        StorageHost blankHost = scenario.startDuplicate(slowFollower, new DiskImage(), true);
        new DamageScenario(scenario).holdReplication(blankHost);
        scenario.runForMillis(1_000);
        assertStopIsRefused(fastFollower, "is blank");
        assertThat(checkStop(blankHost)).isInstanceOf(AdminResult.Done.class);
    }

    /** Writes to group 0 about every 100 ms, and returns whether it was healthy after each write. */
    private List<Boolean> runWrites(long durationMillis) {
        List<Boolean> healthSamples = new ArrayList<>();
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            RouterConnection.sendSingleCommand(
                    scenario.router, List.of("SET", scenario.player.getProfileKey() + ":lag", "1"), _ -> {});
            scenario.runForMillis(100);
            healthSamples.add(scenario.fetchGroup(0).isHealthy());
        }
        return healthSamples;
    }

    private AdminResult checkStop(StorageHost host) {
        return scenario.awaitResult(callback -> scenario.cluster
                .getAdmin()
                .sendCommand(new AdminCommand.CheckStop(host.getNodeId()), 10 * SECOND, callback));
    }

    private void assertStopIsRefused(StorageHost host, String expectedReason) {
        assertThat(checkStop(host))
                .isInstanceOfSatisfying(
                        AdminResult.Failed.class,
                        failure -> assertThat(failure.reason()).contains(expectedReason));
    }
}
