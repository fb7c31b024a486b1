package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.runtime.PlacementSettings;
import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.topology.Location;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpareTest extends PlacementScenario {
    private Fault replicationFault;

    @Test
    void replacesAPrimaryThatIsDownForFiveMinutes() {
        createCluster(1, PlacementSettings.DEFAULT, List.of(Location.UNKNOWN));
        StorageHost spare = startSpare(0, "");
        StorageHost failed = scenario.getPrimary(0);
        failed.cutPower();

        scenario.runForMillis(298_000);
        assertThat(cluster.fetchStatus().placement().spareIds()).containsExactly(spare.getNodeId());
        assertThat(fetchProblems()).contains("the replacement of storage-0-0 waits", "--replace-after is 300 s");

        scenario.runForMillis(8_000);
        assertThat(isMember(spare)).isTrue();
        assertThat(fetchProblems()).isEmpty();
        assertThat(fetchActions())
                .singleElement()
                .asString()
                .contains("replaced storage-0-0 with storage-0-3, because it has been down for 300 s");
        cluster.runCommand(new ReplaceNode(failed.getNodeId(), spare.getNodeId(), false), AdminResult.Done.class);
        scenario.checkRecovery();
    }

    @Test
    void resetsTheDowntimeOfAMemberThatCatchesUp() {
        createCluster(1, NO_ZONES);
        startSpare(0, "");
        restartRepeatedly(getHost(0, 2));
        assertThat(fetchActions()).isEmpty();
    }

    @Test
    void replacesAMemberInARestartLoop() {
        createCluster(1, NO_ZONES);
        StorageHost spare = startSpare(0, "");
        blockReplication(getHost(0, 2));
        restartRepeatedly(getHost(0, 2));
        assertThat(isMember(spare)).isTrue();
    }

    @Test
    void keepsAMemberThatOnlyTheCoordinatorCannotReach() {
        createCluster(1, new PlacementSettings(1_000, 1_000), List.of(Location.UNKNOWN));
        startSpare(0, "");
        scenario.cutFromCoordinators(getHost(0, 2));
        scenario.runForMillis(2 * DELAY_MILLIS);
        assertThat(fetchActions()).isEmpty();
        assertThat(fetchProblems()).contains("the primary has not reported it unreachable");
    }

    @Test
    void countsNoDowntimeWhileThePrimaryReachesTheMember() {
        createCluster(1, NO_ZONES);
        StorageHost spare = startSpare(0, "");
        scenario.cutFromCoordinators(getHost(0, 2));
        scenario.runForMillis(2 * DELAY_MILLIS);
        getHost(0, 2).killProcess();
        assertJoinsAfterWholeDelay(spare);
    }

    @Test
    void newlyElectedCoordinatorWaitsForTheWholeDelay() {
        createCluster(1, NO_ZONES);
        StorageHost spare = startSpare(0, "");
        getHost(0, 2).killProcess();
        scenario.runForMillis(DELAY_MILLIS - 2_000);
        scenario.getElectedCoordinator().killProcess();
        assertJoinsAfterWholeDelay(spare);
    }

    @Test
    void replacesAMemberAlthoughNoCoordinatorStaysElectedForTheDelay() {
        createCluster(1, NO_ZONES);
        StorageHost spare = startSpare(0, "");
        getHost(0, 2).killProcess();

        repeatElections(8);

        assertThat(isMember(spare)).isTrue();
    }

    @Test
    void storedDowntimeEndsWhenTheMemberCatchesUp() {
        createCluster(1, NO_ZONES);
        getHost(0, 2).killProcess();
        repeatElections(8);
        getHost(0, 2).startProcess();
        cluster.waitUntilHealthy();
        StorageHost spare = startSpare(0, "");
        scenario.runForMillis(DELAY_MILLIS);

        getHost(0, 2).killProcess();

        assertJoinsAfterWholeDelay(spare);
    }

    @Test
    void nodeThatStartsDuringALongOutageIsNoSpareAtOnce() {
        createCluster(1, NO_ZONES);
        getHost(0, 2).killProcess();
        scenario.runForMillis(4 * DELAY_MILLIS);

        assertJoinsAfterWholeDelay(startSpare(0, ""));
    }

    @Test
    void replacesNothingWhileAZoneIsLostEvenAfterAnElection() {
        createCluster(2, THREE_ZONES);
        StorageHost spare = startSpare(0, "d");
        getHost(0, 2).cutPower();
        getHost(1, 2).cutPower();
        scenario.getElectedCoordinator().cutPower();
        scenario.runForMillis(3 * DELAY_MILLIS);
        assertThat(fetchActions()).isEmpty();
        assertThat(fetchProblems()).contains("mass outage: 2 of the 2 members in zone=c are down");

        getHost(1, 2).startProcess();
        assertJoinsAfterWholeDelay(spare);
        scenario.checkRecovery();
    }

    @Test
    void replacesNothingWhileManyMembersWithoutZonesAreDown() {
        createCluster(3, NO_ZONES);
        startSpare(0, "");
        IntStream.range(0, 3).forEach(groupId -> getHost(groupId, 2).killProcess());
        scenario.runForMillis(2 * DELAY_MILLIS);
        assertThat(fetchActions()).isEmpty();
        assertThat(fetchProblems()).contains("mass outage: 3 of the cluster's 9 members are down");
    }

    @Test
    void waitsUntilTheOtherTwoMembersAreVerified() {
        createCluster(1, NO_ZONES);
        StorageHost spare = startSpare(0, "");
        getHost(0, 1).killProcess();
        getHost(0, 2).killProcess();
        scenario.runForMillis(2 * DELAY_MILLIS);
        assertThat(fetchActions()).isEmpty();
        assertThat(fetchProblems()).contains("the other two members must be verified and intact");

        getHost(0, 1).startProcess();
        cluster.waitUntilHealthy();
        assertThat(scenario.fetchGroup(0).memberIds()).containsExactly("storage-0-0", "storage-0-1", spare.getNodeId());
        scenario.checkRecovery();
    }

    @Test
    void replacesASpareThatFailsDuringItsRebuild() {
        StorageHost firstSpare = startBlockedRebuild();
        StorageHost secondSpare = startSpare(0, "");
        scenario.runForMillis(2 * DELAY_MILLIS);
        firstSpare.killProcess();
        assertJoinsAfterWholeDelay(secondSpare);
        scenario.checkRecovery();
    }

    @Test
    void returnsTheFormerMemberIfTheSpareFailsDuringItsRebuild() {
        StorageHost spare = startBlockedRebuild();
        getHost(0, 2).startProcess();
        scenario.runForMillis(2 * DELAY_MILLIS);
        assertThat(isMember(spare)).isTrue();

        spare.cutPower();
        cluster.waitUntilHealthy();
        assertThat(isMember(getHost(0, 2))).isTrue();
        scenario.checkRecovery();
    }

    @Test
    void formerMemberConfirmsAFailoverDuringTheRebuild() {
        StorageHost spare = startBlockedRebuild();
        scenario.submitDeposit();
        scenario.getPrimary(0).cutPower();
        getHost(0, 2).startProcess();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
        assertThat(isMember(spare)).isFalse();
    }

    @Test
    void finishesTheRebuildIfTheFollowerFailsAndTheFormerMemberRestarts() {
        StorageHost spare = startBlockedRebuild();
        scenario.submitDeposit();
        scenario.getSyncFollower(0).cutPower();
        getHost(0, 2).startProcess();
        scenario.runForMillis(2 * DELAY_MILLIS);
        assertThat(scenario.<AdminResult>awaitResult(callback -> cluster.getAdmin()
                        .sendCommand(new ReplaceNode(spare.getNodeId(), "storage-0-2", false), 2 * SECOND, callback)))
                .isNotInstanceOf(AdminResult.Done.class);
        scenario.runForMillis(1_000);
        spare.killProcess();
        scenario.runForMillis(2 * DELAY_MILLIS);
        assertThat(isMember(spare)).isTrue();

        replicationFault.endFault();
        spare.startProcess();
        scenario.submitDeposit();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(300);
        scenario.checkRecovery();
    }

    @Test
    void formerMemberRejoinsWithoutARestart() {
        createCluster(1, NO_ZONES);
        StorageHost spare = startSpare(0, "");
        blockReplication(spare);
        StorageHost formerMember = getHost(0, 2);
        formerMember.setPaused(true);
        scenario.runUntil(() -> spare.getStatus().hasJoined());
        scenario.submitDeposit();
        formerMember.setPaused(false);

        spare.killProcess();

        cluster.waitUntilHealthy();
        scenario.getPrimary(0).killProcess();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
    }

    @Test
    void returnsTheFormerMemberIfTheGroupRestartsWithoutTheSpare() {
        startBlockedRebuild();
        scenario.submitDeposit();
        cluster.getGroupHosts(0).forEach(Host::cutPower);
        cluster.getGroupHosts(0).subList(0, 3).forEach(Host::startProcess);
        scenario.runUntil(getHost(0, 2)::isVerified);

        scenario.submitDeposit();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(300);
        scenario.checkRecovery();
    }

    @Test
    void usesOnlyASpareThatKeepsTheRegionAndSeparateZones() {
        createCluster(
                1,
                new PlacementSettings(DELAY_MILLIS, DELAY_MILLIS),
                THREE_ZONES.stream().map(zone -> new Location("eu", zone)).toList());
        startSpare(0, new Location("eu", "a"));
        startSpare(0, new Location("us", "c"));
        startSpare(0, new Location("eu", ""));
        getHost(0, 2).killProcess();
        scenario.runForMillis(2 * DELAY_MILLIS);
        assertThat(fetchProblems()).contains("no spare is eligible: storage-0-0 and storage-0-3 share zone=eu/a");

        assertJoinsAfterWholeDelay(startSpare(0, new Location("eu", "c")));
        assertThat(scenario.fetchGroup(0).region()).isEqualTo("eu");
    }

    @Test
    void usesNoSpareThatCannotHoldTheShards() {
        createCluster(1, NO_ZONES);
        startSpare(0, "").setDescriptorLimit(5);
        getHost(0, 2).killProcess();
        scenario.runForMillis(2 * DELAY_MILLIS);
        assertThat(fetchProblems()).contains("no spare is eligible: storage-0-3 needs");
        assertThat(cluster.runCommand(new ReplaceNode("storage-0-2", "storage-0-3", false), AdminResult.Failed.class)
                        .toString())
                .contains("do not fit", "file descriptors");
    }

    private StorageHost startBlockedRebuild() {
        createCluster(1, NO_ZONES);
        StorageHost spare = startSpare(0, "");
        blockReplication(spare);
        getHost(0, 2).killProcess();
        assertJoinsAfterWholeDelay(spare);
        assertThat(spare.isVerified()).isFalse();
        return spare;
    }

    private void blockReplication(StorageHost host) {
        replicationFault =
                scenario.network.dropMessages(hasType(ReplicationMessage.class).and(hasReceiver(host)));
    }

    private void repeatElections(int electionCount) {
        for (int index = 0; index < electionCount; index++) {
            scenario.runForMillis(DELAY_MILLIS - 2_000);
            Host elected = scenario.getElectedCoordinator();
            elected.killProcess();
            elected.startProcess();
        }
    }

    private void restartRepeatedly(StorageHost host) {
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            host.killProcess();
            scenario.runForMillis(DELAY_MILLIS * 2 / 3);
            host.startProcess();
            scenario.runForMillis(3_000);
        }
    }

    private void assertJoinsAfterWholeDelay(StorageHost spare) {
        scenario.runForMillis(DELAY_MILLIS - 1_000);
        assertThat(spare.getStatus().hasJoined())
                .as("the spare has joined before the delay")
                .isFalse();
        scenario.runForMillis(8_000);
        assertThat(isMember(spare)).as("the spare is a member after the delay").isTrue();
    }
}
