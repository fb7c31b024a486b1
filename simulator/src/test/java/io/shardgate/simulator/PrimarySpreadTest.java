package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.runtime.PlacementSettings;
import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.message.ControlMessage;
import io.shardgate.core.topology.Location;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PrimarySpreadTest extends PlacementScenario {
    @Test
    void newClusterIsSpreadWithoutASwitchover() {
        createCluster(4, THREE_ZONES);
        scenario.runForMillis(2 * DELAY_MILLIS);
        assertThat(listPrimaryZones()).containsExactly("a", "b", "c", "a");
        assertThat(cluster.fetchStatus().groups()).extracting(GroupStatus::term).containsOnly(1L);
    }

    @Test
    void primariesReturnOneAtATimeAfterTheLossOfAZone() {
        createCluster(6, THREE_ZONES);
        restartPosition(0);
        scenario.runForMillis(DELAY_MILLIS - 1_000);
        assertThat(listPrimaryZones()).doesNotContain("a");
        assertThat(cluster.fetchStatus().placement().primarySpread())
                .contains("a=0", "waits: the group has been stable for");

        scenario.runUntilSent(hasType(ControlMessage.PrepareSwitchover.class));
        scenario.runForMillis(1_500);
        assertThat(listPrimaryZones()).containsOnlyOnce("a");

        scenario.runForMillis(3 * DELAY_MILLIS);
        assertThat(listPrimaryZones()).containsExactlyInAnyOrder("a", "a", "b", "b", "c", "c");
        assertThat(fetchActions()).hasSize(2);
        scenario.checkRecovery();
    }

    @Test
    void secondReturnOfAPrimaryWaitsTwiceAsLong() {
        createCluster(
                1,
                new PlacementSettings(DELAY_MILLIS, DELAY_MILLIS),
                List.of(new Location("us", "a"), new Location("eu", "b"), new Location("eu", "c")));
        assertThat(scenario.fetchGroup(0).region()).isNull();
        Fault fault = scenario.network.dropMessages(hasType(ControlMessage.SwitchoverReady.class));
        scenario.runUntilSent(hasType(ControlMessage.PrepareSwitchover.class));
        scenario.runForMillis(2_000);
        fault.endFault();

        scenario.runForMillis(2 * DELAY_MILLIS - 3_000);
        assertThat(listPrimaryZones()).containsExactly("a");
        scenario.runForMillis(3_000);
        assertThat(scenario.getPrimary(0).getLocation().region()).isEqualTo("eu");
        assertThat(fetchActions()).hasSize(2).allMatch(action -> action.endsWith("has no follower in its region"));
    }

    @Test
    void zoneThatAnOperatorVacatedStaysSoUntilItsMembersRestart() {
        createCluster(6, THREE_ZONES);
        cluster.runCommand(new SwitchPrimary(0, "storage-0-1"), AdminResult.Done.class);
        cluster.runCommand(new SwitchPrimary(3, "storage-3-1"), AdminResult.Done.class);
        cluster.runCommand(new SwitchPrimary(3, "storage-3-2"), AdminResult.Done.class);
        scenario.getElectedCoordinator().killProcess();
        scenario.runForMillis(3 * DELAY_MILLIS);
        assertThat(listPrimaryZones()).containsExactly("b", "b", "c", "c", "b", "c");
        assertThat(cluster.fetchStatus().placement().primarySpread())
                .isEqualTo("a=0, b=3, c=3; 2 chosen by an operator");

        restartPosition(0);
        scenario.runForMillis(2 * DELAY_MILLIS);
        assertThat(listPrimaryZones()).containsExactlyInAnyOrder("a", "a", "b", "b", "c", "c");
    }

    @Test
    void zoneGetsNoPrimaryWhileRoutersCannotReachIt() {
        createCluster(3, THREE_ZONES);
        Fault fault = scenario.network.cutLinks((sender, receiver) ->
                sender.equals(scenario.router) && receiver.getLocation().zone().equals("a"));
        scenario.submitDeposit();
        scenario.runForMillis(4 * DELAY_MILLIS);
        assertThat(listPrimaryZones()).doesNotContain("a");
        assertThat(fetchActions()).isEmpty();
        assertThat(cluster.fetchStatus().placement().primarySpread()).contains("storage-0-0 in that zone is unfit");

        fault.endFault();
        scenario.runForMillis(6 * DELAY_MILLIS);
        assertThat(listPrimaryZones()).containsExactlyInAnyOrder("a", "b", "c");
    }

    @Test
    void memberWithLowDiskSpaceGetsNoPrimary() {
        createCluster(3, THREE_ZONES);
        streamGroupIds().forEach(groupId -> getHost(groupId, 0).setVolumeBytes(400_000));
        restartPosition(0);
        cluster.waitUntilHealthy();
        streamGroupIds().forEach(groupId -> getHost(groupId, 0).setForeignBytes(385_000));
        scenario.runForMillis(2 * DELAY_MILLIS);
        assertThat(cluster.fetchStatus().groups()).allMatch(GroupStatus::isServing);
        assertThat(getHost(0, 0).getStatus().capacity().spaceLevel()).isEqualTo(SpaceLevel.LOW);
        assertThat(fetchActions()).isEmpty();
    }

    @Test
    void clusterWithoutZonesKeepsItsPrimaries() {
        createCluster(3, NO_ZONES);
        restartPosition(0);
        scenario.runForMillis(2 * DELAY_MILLIS);
        assertThat(fetchActions()).isEmpty();
        assertThat(cluster.fetchStatus().placement().primarySpread()).isEmpty();
    }

    private void restartPosition(int position) {
        List<StorageHost> hosts =
                streamGroupIds().mapToObj(groupId -> getHost(groupId, position)).toList();
        hosts.forEach(Host::cutPower);
        scenario.runForMillis(5_000);
        scenario.submitDeposit();
        hosts.forEach(Host::startProcess);
    }

    private List<String> listPrimaryZones() {
        return streamGroupIds()
                .mapToObj(groupId -> scenario.getPrimary(groupId).getLocation().zone())
                .toList();
    }

    private IntStream streamGroupIds() {
        return IntStream.range(0, cluster.getSettings().groupCount());
    }
}
