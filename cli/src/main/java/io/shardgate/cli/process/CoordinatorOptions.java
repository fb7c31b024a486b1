package io.shardgate.cli.process;

import io.shardgate.coordinator.runtime.PlacementSettings;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The settings of a coordinator. */
public final class CoordinatorOptions {
    @Option(
            names = "--replace-after",
            paramLabel = "DURATION",
            description = "Replace a member that is down for this long with a spare. Default: 5m.")
    private Duration replaceAfter = Duration.ofMillis(PlacementSettings.DEFAULT.replaceAfterMillis());

    @Option(
            names = "--spread-after",
            paramLabel = "DURATION",
            description =
                    "Let a group that is healthy for this long switch its primary to a zone with fewer. Default: 1m.")
    private Duration spreadAfter = Duration.ofMillis(PlacementSettings.DEFAULT.spreadAfterMillis());

    @Option(
            names = "--max-copies-per-host",
            paramLabel = "N",
            description = "Start no automatic rebuild or move that involves a host with this many. Default: 8.")
    private int maxCopiesPerHost = PlacementSettings.DEFAULT.maxCopiesPerHost();

    public PlacementSettings createPlacementSettings() {
        return new PlacementSettings(replaceAfter.toMillis(), spreadAfter.toMillis(), maxCopiesPerHost);
    }
}
