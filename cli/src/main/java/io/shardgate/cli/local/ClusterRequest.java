package io.shardgate.cli.local;

import io.shardgate.cli.process.Machine;
import io.shardgate.cli.process.MembersOption;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Units;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.protocol.Slots;
import io.shardgate.server.RecordedCoordinators;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The options given to {@code cluster up}. An absent one keeps its saved value, or takes its default in a new cluster.
 *
 * @param settings the changeable options, by name
 */
record ClusterRequest(
        @Nullable Integer groupCount,
        @Nullable Integer routerCount,
        @Nullable Integer shardCount,
        @Nullable Integer basePort,
        LocalPlacementOptions placement,
        boolean adoptsCoordinators,
        boolean isRestored,
        boolean isIncompleteAllowed,
        Map<String, String> settings,
        @Nullable List<PoolSpecification> pools,
        @Nullable Integer membersPerProcess) {
    static final String MEMORY_OPTION = "--memory";
    static final String RESTORED_OPTION = "--restored";
    static final int DEFAULT_GROUP_COUNT = 2;
    static final int DEFAULT_ROUTER_COUNT = 1;
    static final int DEFAULT_SHARDS_PER_GROUP = 8;
    static final int DEFAULT_BASE_PORT = 7400;

    LaunchConfiguration resolveConfiguration(@Nullable LaunchConfiguration saved, boolean isRunning) {
        if (isRestored && (saved == null || isRunning)) {
            throw new CliException(RESTORED_OPTION + " needs a stopped cluster in --dir, but "
                    + (saved == null
                            ? "there is none"
                            : "it is running; run 'cluster down' before you restore its directory"));
        }
        if (saved == null) {
            return createConfiguration(createLayout(), settings, false);
        }
        ClusterLayout layout = saved.layout();
        requireUnchanged("--groups", groupCount, layout.groupCount());
        requireUnchanged(MembersOption.NAME, membersPerProcess, layout.membersPerProcess());
        requireUnchanged("--routers", routerCount, layout.routerCount());
        requireUnchanged("--shards", shardCount, layout.shardCount());
        requireUnchanged("--pool", pools, layout.pools());
        placement.requireUnchanged(layout.placement());
        if (basePort != null && basePort != layout.basePort()) {
            if (isRunning || !(adoptsCoordinators || isRestored)) {
                throw new CliException(("--base-port is %d, but the cluster was created with %d; omit it, or use"
                                + " another --dir. A stopped copy takes it with %s, and the stopped original with %s")
                        .formatted(basePort, layout.basePort(), RESTORED_OPTION, RecordedCoordinators.ADOPT_OPTION));
            }
            layout = new ClusterLayout(
                    layout.groupCount(),
                    layout.routerCount(),
                    layout.shardCount(),
                    basePort,
                    layout.placement(),
                    layout.pools(),
                    layout.addedGroups(),
                    layout.membersPerProcess());
        }
        if (isRunning) {
            settings.forEach((name, value) -> {
                if (!value.equals(saved.settings().get(name))) {
                    throw new CliException("%s is %s, but the cluster is running with %s; run 'cluster down' first"
                            .formatted(name, value, saved.settings().getOrDefault(name, "the default")));
                }
            });
            return saved;
        }
        Map<String, String> mergedSettings = new TreeMap<>(saved.settings());
        mergedSettings.putAll(settings);
        return createConfiguration(layout, mergedSettings, saved.isInitialized());
    }

    private ClusterLayout createLayout() {
        int groups = Objects.requireNonNullElse(groupCount, DEFAULT_GROUP_COUNT);
        int members = MembersOption.checkMemberCount(Objects.requireNonNullElse(membersPerProcess, 1));
        return new ClusterLayout(
                groups,
                Objects.requireNonNullElse(routerCount, DEFAULT_ROUTER_COUNT),
                Objects.requireNonNullElse(
                        shardCount, Math.min(groups * members * DEFAULT_SHARDS_PER_GROUP, Slots.SLOT_COUNT)),
                Objects.requireNonNullElse(basePort, DEFAULT_BASE_PORT),
                placement.createPlacement(),
                Objects.requireNonNullElse(pools, List.of()),
                ClusterLayout.AddedGroups.NONE,
                members);
    }

    private static LaunchConfiguration createConfiguration(
            ClusterLayout layout, Map<String, String> settings, boolean isInitialized) {
        String memory = settings.get(MEMORY_OPTION);
        ClusterSizing sizing = ClusterSizing.computeSizing(
                layout, Machine.detectMachine(), memory == null ? null : Units.parseSize(memory));
        return new LaunchConfiguration(LaunchConfiguration.FORMAT_VERSION, layout, sizing, settings, isInitialized);
    }

    static <T> void requireUnchanged(String optionName, @Nullable T requested, T saved) {
        if (requested != null && !requested.equals(saved)) {
            throw new CliException("%s is %s, but the cluster was created with %s; omit it, or use another --dir"
                    .formatted(optionName, requested, saved));
        }
    }
}
