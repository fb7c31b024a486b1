package io.shardgate.cli.local;

import io.shardgate.cli.process.CommonServerOptions;
import io.shardgate.cli.process.CoordinatorOptions;
import io.shardgate.cli.process.MembersOption;
import io.shardgate.cli.process.PoolConverter;
import io.shardgate.cli.process.ProcessResources;
import io.shardgate.cli.process.ResourceOptions;
import io.shardgate.cli.process.Role;
import io.shardgate.cli.process.RouterOptions;
import io.shardgate.cli.process.StorageOptions;
import io.shardgate.cli.text.Output;
import io.shardgate.cli.text.Units;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.core.topology.Location;
import io.shardgate.server.ProcessSettings;
import io.shardgate.server.RecordedCoordinators;
import io.shardgate.transport.Deadline;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "up",
        description = {
            "Create or restart a local cluster, one process per node.",
            "A restart keeps the options given before. It does not restart a process that exits later."
        })
public final class ClusterUpCommand implements Callable<Integer> {
    private static final int LISTED_ROUTER_COUNT = 4;
    private static final List<String> SERVER_OPTION_MIXINS =
            List.of("commonOptions", "coordinatorOptions", "storageOptions", "routerOptions");

    @Spec
    private CommandSpec spec;

    @Mixin
    private DirectoryOption directory;

    @Option(
            names = "--groups",
            paramLabel = "N",
            description = "Storage groups of three nodes. Default: " + ClusterRequest.DEFAULT_GROUP_COUNT + ".")
    private @Nullable Integer groupCount;

    @Option(
            names = MembersOption.NAME,
            paramLabel = "N",
            description = "Members in each storage process, which multiplies the groups. Default: 1.")
    private @Nullable Integer membersPerProcess;

    @Option(
            names = "--routers",
            paramLabel = "N",
            description = "Routers. Default: " + ClusterRequest.DEFAULT_ROUTER_COUNT + ".")
    private @Nullable Integer routerCount;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description =
                    "Shards of the default pool. Default: " + ClusterRequest.DEFAULT_SHARDS_PER_GROUP + " per group.")
    private @Nullable Integer shardCount;

    @Option(
            names = "--pool",
            paramLabel = PoolConverter.LABEL,
            converter = PoolConverter.class,
            description = PoolConverter.DESCRIPTION)
    private @Nullable List<PoolSpecification> pools;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The first port, which is router-0's. Default: " + ClusterRequest.DEFAULT_BASE_PORT + ".")
    private @Nullable Integer basePort;

    @Option(
            names = ClusterRequest.MEMORY_OPTION,
            paramLabel = "SIZE",
            converter = Units.SizeConverter.class,
            description = "Memory of all processes together. Default: chosen from the available memory.")
    private @Nullable Long memoryBytes;

    @Option(
            names = RecordedCoordinators.ADOPT_OPTION,
            description = "Let a stopped cluster, such as a copy of another one, take a new --base-port.")
    private boolean adoptsCoordinators;

    @Option(
            names = ClusterRequest.RESTORED_OPTION,
            description =
                    "Verify the backup in --dir, and start it as a new cluster. Pass it once after copying the backup there.")
    private boolean isRestored;

    @Mixin
    private IncompleteBackupOption incompleteBackup;

    @Option(names = "--detach", description = "Return once every shard takes writes, and leave the cluster running.")
    private boolean isDetached;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "3m",
            description = "Limit on waiting for the shards. Default: ${DEFAULT-VALUE}.")
    private Duration timeout;

    @Mixin
    private Output output;

    @Mixin
    private LocalPlacementOptions placementOptions;

    @Mixin
    private CommonServerOptions commonOptions;

    @Mixin
    private CoordinatorOptions coordinatorOptions;

    @Mixin
    private StorageOptions storageOptions;

    @Mixin
    private RouterOptions routerOptions;

    @Override
    public Integer call() throws IOException {
        checkServerSettings();
        LocalCluster cluster = new LocalCluster(ClusterDirectory.createDirectory(directory.getPath()));
        if (!isDetached) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stopIfStarted(cluster)));
        }
        ClusterLayout layout = startCluster(cluster);
        output.printResult(cluster.getDirectory().readProcessList(), describeCluster(cluster, layout));
        if (!isDetached) {
            waitUntilStopped(cluster);
        }
        return 0;
    }

    /** Throws for a value that a server would refuse. Once saved, it would also make every later start fail. */
    private void checkServerSettings() {
        HostPort address = new HostPort(Ports.LOOPBACK_HOST, ClusterRequest.DEFAULT_BASE_PORT);
        ProcessResources resources = new ProcessResources(ResourceOptions.MIN_MEMORY_BYTES, 1, false);
        ProcessSettings process =
                commonOptions.createSettings("local", address, address, List.of(address), resources, Location.UNKNOWN);
        coordinatorOptions.createPlacementSettings();
        storageOptions.createSettings(process, directory.getPath(), commonOptions, 1);
        routerOptions.createSettings(process, resources, commonOptions);
    }

    private ClusterLayout startCluster(LocalCluster cluster) throws IOException {
        boolean wasRunning = !cluster.findRunningProcesses().isEmpty();
        try {
            LaunchConfiguration configuration = cluster.startCluster(new ClusterRequest(
                    groupCount,
                    routerCount,
                    shardCount,
                    basePort,
                    placementOptions,
                    adoptsCoordinators,
                    isRestored,
                    incompleteBackup.isAllowed(),
                    collectSettings(),
                    pools,
                    membersPerProcess));
            new ClusterReadiness(cluster, configuration, timeout).waitUntilReady();
            return configuration.layout();
        } catch (IOException | RuntimeException failure) {
            // A cluster that has data keeps running, so that it can be inspected and recovered.
            if (!wasRunning
                    && cluster.isLaunched()
                    && !cluster.getDirectory().readConfiguration().isInitialized()) {
                cluster.stopCluster();
            }
            throw failure;
        }
    }

    private Map<String, String> collectSettings() {
        Map<String, String> settings = new TreeMap<>();
        if (memoryBytes != null) {
            settings.put(ClusterRequest.MEMORY_OPTION, memoryBytes.toString());
        }
        spec.mixins().forEach((name, mixin) -> {
            if (SERVER_OPTION_MIXINS.contains(name)) {
                mixin.options().stream()
                        .filter(spec.commandLine().getParseResult()::hasMatchedOption)
                        .forEach(option -> settings.put(option.longestName(), formatValue(option)));
            }
        });
        return settings;
    }

    private static String formatValue(OptionSpec option) {
        Object value = option.getValue();
        return switch (value) {
            case Path path -> path.toAbsolutePath().toString();
            case Duration duration -> Units.formatExactDuration(duration);
            default -> value.toString();
        };
    }

    private String describeCluster(LocalCluster cluster, ClusterLayout layout) throws IOException {
        boolean usesTls = cluster.getDirectory()
                .readConfiguration()
                .settings()
                .containsKey(CommonServerOptions.CERTIFICATE_OPTION);
        LocalNode coordinator = layout.listNodes().stream()
                .filter(node -> node.role() == Role.COORDINATOR)
                .findFirst()
                .orElseThrow();
        List<String> routers = layout.listAddresses(Role.ROUTER);
        return """
                Cluster ready in %s: %d groups, %d shards
                Routers:      %s
                Coordinators: %s
                Status page:  %s%s""".formatted(
                        cluster.getDirectory().getRoot(),
                        layout.countAllGroups() * layout.membersPerProcess(),
                        layout.shardCount()
                                + layout.pools().stream()
                                        .mapToInt(PoolSpecification::shardCount)
                                        .sum(),
                        routers.size() <= LISTED_ROUTER_COUNT
                                ? String.join(",", routers)
                                : routers.getFirst() + " and " + (routers.size() - 1) + " more in cluster.json",
                        String.join(",", layout.listAddresses(Role.COORDINATOR)),
                        (usesTls ? "https://" : "http://") + coordinator.getHttpAddress() + "/",
                        isDetached ? "" : "\nPress Ctrl-C to stop it.");
    }

    private static void waitUntilStopped(LocalCluster cluster) {
        Collection<ProcessHandle> running = cluster.findRunningProcesses().values();
        while (!running.isEmpty()) {
            ProcessHandle process = running.iterator().next();
            new Deadline(Duration.ofDays(1)).waitUntil(() -> !NodeProcesses.isRunning(process));
            running = cluster.findRunningProcesses().values();
        }
    }

    private static void stopIfStarted(LocalCluster cluster) {
        try {
            if (cluster.isLaunched()) {
                cluster.stopCluster();
            }
        } catch (IOException exception) {
            System.err.println("shardgate: cannot stop the cluster: " + exception);
        }
    }
}
