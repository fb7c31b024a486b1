package io.shardgate.cli.local;

import io.shardgate.cli.text.CliException;
import io.shardgate.core.topology.Location;
import java.util.List;
import java.util.Set;

/** The spares, zones and regions of a local cluster. Each region has all of the zones. */
public record LocalPlacement(int spareCount, List<String> zones, List<String> regions) {
    static final LocalPlacement NONE = new LocalPlacement(0, List.of(), List.of());

    private static final int MAX_SPARE_COUNT = 1_000;

    public LocalPlacement {
        if (spareCount < 0 || spareCount > MAX_SPARE_COUNT) {
            throw new CliException(
                    "--spares is %d, but must be between 0 and %d".formatted(spareCount, MAX_SPARE_COUNT));
        }
        requireDistinct("--zones", zones);
        requireDistinct("--regions", regions);
    }

    /** Returns the location of the router, coordinator or spare with {@code index}. */
    Location getLocation(int index) {
        return new Location(selectName(regions, index), selectName(zones, getIndexInRegion(index)));
    }

    Location getMemberLocation(int groupId, int position) {
        return new Location(
                selectName(regions, groupId),
                selectName(zones, getIndexInRegion(groupId) * ClusterLayout.MEMBER_COUNT + position));
    }

    private int getIndexInRegion(int index) {
        return index / Math.max(1, regions.size());
    }

    private static String selectName(List<String> names, int index) {
        return names.isEmpty() ? "" : names.get(index % names.size());
    }

    private static void requireDistinct(String optionName, List<String> names) {
        if (Set.copyOf(names).size() != names.size()) {
            throw new CliException(
                    "%s is %s, but must not repeat a name".formatted(optionName, String.join(",", names)));
        }
    }
}
