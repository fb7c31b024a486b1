package io.shardgate.simulator.cluster;

import io.shardgate.coordinator.runtime.PlacementSettings;
import io.shardgate.core.topology.Location;
import io.shardgate.simulator.runtime.SeededRandom;
import java.util.List;
import java.util.stream.IntStream;

/** Whether a random simulation has zones and spares. */
public enum RandomPlacement {
    NONE,
    /** All groups span the same three zones, over which their primaries are spread. */
    ZONES,
    /** Spares replace members. Each group has its own region, because the checkers assign each host to one group. */
    SPARES,
    /** Groups and routers alternate between two regions. */
    REGIONS;

    public static RandomPlacement choosePlacement(SeededRandom random) {
        return random.chooseElement(List.of(NONE, NONE, NONE, ZONES, SPARES, REGIONS));
    }

    public PlacementSettings createSettings(SeededRandom random) {
        return switch (this) {
            case NONE, REGIONS -> PlacementSettings.DEFAULT;
            case ZONES -> new PlacementSettings(Long.MAX_VALUE, 1_000);
            case SPARES -> new PlacementSettings(random.nextLong(1_000, 3_000), 1_000);
        };
    }

    public void assignLocations(SimulatedCluster cluster) {
        int groupCount = cluster.getSettings().groupCount();
        for (StorageHost host : cluster.listStorageHosts()) {
            host.setLocation(createLocation(
                    host.getGroupId(), cluster.getGroupHosts(host.getGroupId()).indexOf(host)));
        }
        for (int index = 0; index < cluster.getRouters().size(); index++) {
            cluster.getRouters().get(index).setLocation(createLocation(index % groupCount, index));
        }
    }

    public List<String> listRegions(int groupCount) {
        return IntStream.range(0, groupCount)
                .mapToObj(groupId -> createLocation(groupId, 0).region())
                .filter(region -> !region.isEmpty())
                .distinct()
                .toList();
    }

    private Location createLocation(int groupId, int zoneIndex) {
        return switch (this) {
            case NONE -> Location.UNKNOWN;
            case ZONES -> new Location("", "zone-" + zoneIndex);
            case SPARES -> new Location("region-" + groupId, "zone-" + zoneIndex);
            case REGIONS -> new Location("region-" + groupId % 2, "");
        };
    }
}
