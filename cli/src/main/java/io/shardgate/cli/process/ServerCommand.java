package io.shardgate.cli.process;

import io.shardgate.coordinator.runtime.CoordinatorSettings;
import io.shardgate.core.topology.Location;
import io.shardgate.server.CoordinatorProcess;
import io.shardgate.server.CoordinatorProcessSettings;
import io.shardgate.server.LearnedCoordinators;
import io.shardgate.server.ProcessRunner;
import io.shardgate.server.ProcessSettings;
import io.shardgate.server.RecordedCoordinators;
import io.shardgate.server.RouterProcess;
import io.shardgate.server.ServerProcess;
import io.shardgate.server.StorageProcess;
import io.shardgate.transport.HostPort;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one server process in the foreground, until SIGTERM or a failure. */
public abstract class ServerCommand implements Runnable {
    @Option(names = "--node-id", required = true, paramLabel = "ID", description = "A name unique in the cluster.")
    private String nodeId;

    @Option(
            names = "--listen",
            required = true,
            paramLabel = "HOST:PORT",
            description = "The first of the process's consecutive ports. HTTP is on the next one.")
    private HostPort listenAddress;

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description = "The address at which other processes reach --listen. Default: --listen.")
    private @Nullable HostPort advertisedAddress;

    @Option(
            names = "--coordinator",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The advertised addresses of all coordinators.")
    private List<HostPort> coordinators;

    @Option(
            names = "--zone",
            paramLabel = "NAME",
            converter = LocationNameConverter.class,
            description = "The failure domain of this host, such as an availability zone or a rack.")
    private String zone = "";

    @Option(
            names = "--region",
            paramLabel = "NAME",
            converter = LocationNameConverter.class,
            description = "The region of this host.")
    private String region = "";

    @Option(
            names = "--host",
            paramLabel = "NAME",
            converter = LocationNameConverter.class,
            description = "The machine of this process, for placement and copy limits. Default: the advertised host.")
    private String host = "";

    @Option(names = "--log-file", paramLabel = "FILE", description = "Log to this rotated file instead of stderr.")
    private @Nullable Path logFile;

    @Mixin
    private ResourceOptions resourceOptions;

    @Mixin
    CommonServerOptions commonOptions;

    private final Role role;

    ServerCommand(Role role) {
        this.role = role;
    }

    abstract ServerProcess startProcess(ProcessSettings settings, ProcessResources resources);

    abstract @Nullable Path findDataDirectory();

    int getMemberCount() {
        return 1;
    }

    @Override
    public final void run() {
        Logging.configureServerLog(logFile, commonOptions.logLevel);
        ProcessResources resources = resourceOptions.resolveResources(role, getMemberCount());
        ProcessResources.checkPeakFits(role, Machine.detectMachine());
        NativeLibraryDirectory.selectDirectory(findDataDirectory());
        ProcessSettings settings = commonOptions.createSettings(
                nodeId,
                listenAddress,
                Objects.requireNonNullElse(advertisedAddress, listenAddress),
                coordinators,
                resources,
                new Location(region, zone, host));
        ProcessRunner.runUntilExit(() -> startProcess(settings, resources));
    }

    static final class DataDirectoryOption {
        @Option(names = "--data-dir", required = true, paramLabel = "D", description = "Holds all of the node's state.")
        private Path path;

        @Option(
                names = RecordedCoordinators.ADOPT_OPTION,
                description = "Start although --data-dir was used with other coordinators. Not for a copy.")
        private boolean adoptsCoordinators;

        /** Runs before the process contacts any coordinator. */
        void recordCoordinators(ProcessSettings settings, @Nullable String zooKeeperConnectString) {
            RecordedCoordinators recorded =
                    new RecordedCoordinators(path, settings.coordinatorAddresses(), zooKeeperConnectString);
            if (adoptsCoordinators) {
                recorded.adoptAddresses();
            } else {
                recorded.checkAddresses();
            }
            LearnedCoordinators.locateInDataDirectory(path, settings).recordAdoption(adoptsCoordinators);
        }
    }

    @Command(name = "coordinator", description = "Run a coordinator in the foreground. It uses 6 consecutive ports.")
    public static final class CoordinatorCommand extends ServerCommand {
        @Mixin
        private DataDirectoryOption dataDirectory;

        @Option(
                names = "--zookeeper",
                paramLabel = "CONNECT_STRING",
                description = "Use an existing ZooKeeper ensemble instead of the embedded one.")
        private @Nullable String zooKeeperConnectString;

        @Option(
                names = CoordinatorSettings.AWAIT_RESTORE_OPTION,
                description = "With empty metadata, wait for a restore, and adopt no cluster from the storage nodes.")
        private boolean awaitsRestore;

        @Mixin
        private CoordinatorOptions options;

        CoordinatorCommand() {
            super(Role.COORDINATOR);
        }

        @Override
        Path findDataDirectory() {
            return dataDirectory.path;
        }

        @Override
        ServerProcess startProcess(ProcessSettings settings, ProcessResources resources) {
            dataDirectory.recordCoordinators(settings, zooKeeperConnectString);
            return CoordinatorProcess.startProcess(new CoordinatorProcessSettings(
                    settings,
                    dataDirectory.path,
                    zooKeeperConnectString,
                    options.createPlacementSettings(),
                    awaitsRestore));
        }
    }

    @Command(
            name = "storage",
            description = "Run a storage node in the foreground. It uses 3 consecutive ports for each member.")
    public static final class StorageCommand extends ServerCommand {
        @Mixin
        private DataDirectoryOption dataDirectory;

        @Mixin
        private StorageOptions options;

        @Mixin
        private MembersOption members;

        StorageCommand() {
            super(Role.STORAGE);
        }

        @Override
        int getMemberCount() {
            return members.getMemberCount();
        }

        @Override
        Path findDataDirectory() {
            return dataDirectory.path;
        }

        @Override
        ServerProcess startProcess(ProcessSettings settings, ProcessResources resources) {
            dataDirectory.recordCoordinators(settings, null);
            return StorageProcess.startProcess(
                    options.createSettings(settings, dataDirectory.path, commonOptions, resources.memberCount()));
        }
    }

    @Command(name = "router", description = "Run a router in the foreground. It uses 2 consecutive ports.")
    public static final class RouterCommand extends ServerCommand {
        @Option(
                names = "--data-dir",
                paramLabel = "D",
                description =
                        "Holds the coordinators' addresses, and native libraries if the temporary directory cannot.")
        private @Nullable Path dataDirectory;

        @Mixin
        private RouterOptions options;

        RouterCommand() {
            super(Role.ROUTER);
        }

        @Override
        @Nullable
        Path findDataDirectory() {
            return dataDirectory;
        }

        @Override
        ServerProcess startProcess(ProcessSettings settings, ProcessResources resources) {
            return RouterProcess.startProcess(
                    options.createSettings(settings, resources, commonOptions), dataDirectory);
        }
    }
}
