package io.shardgate.cli.local;

import java.util.Map;

/**
 * The content of {@code launch.json}: everything needed to start any process of a local cluster.
 *
 * @param settings the values of the changeable options of {@code cluster up}, by option name
 * @param isInitialized the groups and shards have been created
 */
public record LaunchConfiguration(
        int formatVersion,
        ClusterLayout layout,
        ClusterSizing sizing,
        Map<String, String> settings,
        boolean isInitialized) {
    static final int FORMAT_VERSION = 1;

    LaunchConfiguration withLayout(ClusterLayout newLayout, ClusterSizing newSizing) {
        return new LaunchConfiguration(formatVersion, newLayout, newSizing, settings, isInitialized);
    }

    LaunchConfiguration markInitialized() {
        return new LaunchConfiguration(formatVersion, layout, sizing, settings, true);
    }
}
