package io.shardgate.simulator;

import io.shardgate.coordinator.runtime.PlacementSettings;
import io.shardgate.core.topology.Location;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import java.util.List;

/** A cluster whose groups have their members in the given zones, in order of position. */
abstract class PlacementScenario {
    static final List<String> THREE_ZONES = List.of("a", "b", "c");
    static final List<String> NO_ZONES = List.of("", "", "");
    static final long DELAY_MILLIS = 12_000;

    Scenario scenario;
    SimulatedCluster cluster;

    void createCluster(int groupCount, List<String> zones) {
        createCluster(
                groupCount,
                new PlacementSettings(DELAY_MILLIS, DELAY_MILLIS),
                zones.stream().map(zone -> new Location("", zone)).toList());
    }

    void createCluster(int groupCount, PlacementSettings placement, List<Location> locations) {
        scenario = new Scenario(
                1, ClusterSettings.createDefault(groupCount, 1, groupCount).withPlacement(placement), created -> {
                    List<StorageHost> hosts = created.listStorageHosts();
                    for (int index = 0; index < hosts.size(); index++) {
                        hosts.get(index).setLocation(locations.get(index % locations.size()));
                    }
                });
        cluster = scenario.cluster;
        scenario.submitDeposit();
    }

    StorageHost getHost(int groupId, int position) {
        return cluster.getGroupHosts(groupId).get(position);
    }

    /** The checkers expect the spare to join {@code groupId}, if any group. */
    StorageHost startSpare(int groupId, String zone) {
        return startSpare(groupId, new Location("", zone));
    }

    StorageHost startSpare(int groupId, Location location) {
        StorageHost spare = cluster.addStorageHost(groupId);
        spare.setLocation(location);
        spare.startProcess();
        return spare;
    }

    boolean isMember(StorageHost host) {
        return scenario.fetchGroup(host.getGroupId()).memberIds().contains(host.getNodeId());
    }

    String fetchProblems() {
        return String.join("\n", cluster.fetchStatus().problems());
    }

    List<String> fetchActions() {
        return cluster.fetchStatus().placement().recentActions();
    }
}
