package io.shardgate.cli.local;

import io.shardgate.cli.process.LocationNameConverter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code cluster up} that define a {@link LocalPlacement}. */
final class LocalPlacementOptions {
    @Option(
            names = "--spares",
            paramLabel = "N",
            description = "Storage nodes without a group, which replace members that stay down. Default: 0.")
    private @Nullable Integer spareCount;

    @Option(
            names = "--zones",
            paramLabel = "NAME",
            split = ",",
            converter = LocationNameConverter.class,
            description = "Assign each group's members, and the other processes, to these zones in turn.")
    private @Nullable List<String> zones;

    @Option(
            names = "--regions",
            paramLabel = "NAME",
            split = ",",
            converter = LocationNameConverter.class,
            description = "Assign groups, routers, coordinators and spares to these regions in turn.")
    private @Nullable List<String> regions;

    LocalPlacement createPlacement() {
        return new LocalPlacement(
                Objects.requireNonNullElse(spareCount, 0),
                Objects.requireNonNullElse(zones, List.of()),
                Objects.requireNonNullElse(regions, List.of()));
    }

    void requireUnchanged(LocalPlacement saved) {
        ClusterRequest.requireUnchanged("--spares", spareCount, saved.spareCount());
        ClusterRequest.requireUnchanged("--zones", zones, saved.zones());
        ClusterRequest.requireUnchanged("--regions", regions, saved.regions());
    }
}
