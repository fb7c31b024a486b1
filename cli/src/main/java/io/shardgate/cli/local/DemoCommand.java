package io.shardgate.cli.local;

import io.shardgate.cli.text.Units;
import io.shardgate.transport.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

@Command(
        name = "demo",
        description = "Run purchases on a temporary cluster while shards move and followers lag, and check them.")
public final class DemoCommand implements Callable<Integer> {
    private static final int GROUP_COUNT = 2;
    private static final int ROUTER_COUNT = 2;
    private static final int SHARD_COUNT = 16;
    private static final int RATE_PER_CORE = 250;
    private static final int MAX_DEFAULT_RATE = 2000;
    private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(3);

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            defaultValue = "20s",
            description = "Length of the load. Default: ${DEFAULT-VALUE}.")
    private Duration duration;

    @Option(names = "--rate", paramLabel = "N", description = "Operations per second. Default: ${DEFAULT-VALUE}.")
    private int rate = Math.min(RATE_PER_CORE * Runtime.getRuntime().availableProcessors(), MAX_DEFAULT_RATE);

    @Option(names = "--base-port", paramLabel = "PORT", description = "The first port. Default: a free range.")
    private @Nullable Integer requestedPort;

    @ParentCommand
    private CommandLineExecutor parent;

    /** The parent command, through which the demo runs {@code bench}. */
    public interface CommandLineExecutor {
        /** Returns the exit code. */
        int executeCommandLine(String... arguments);
    }

    @Override
    public Integer call() throws IOException {
        Path directory = Files.createTempDirectory("shardgate-demo-");
        LocalCluster cluster = new LocalCluster(ClusterDirectory.createDirectory(directory));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteCluster(cluster, directory)));

        System.out.printf(
                "Starting 3 coordinators, %d groups of 3 storage nodes and %d routers in %s%n",
                GROUP_COUNT, ROUTER_COUNT, directory);
        int basePort = requestedPort != null
                ? requestedPort
                : Ports.reserveRange(ClusterLayout.countPorts(GROUP_COUNT, ROUTER_COUNT));
        LaunchConfiguration configuration = cluster.startCluster(new ClusterRequest(
                GROUP_COUNT,
                ROUTER_COUNT,
                SHARD_COUNT,
                basePort,
                new LocalPlacementOptions(),
                false,
                false,
                false,
                Map.of("--enable-fault-injection", "true"),
                null,
                null));
        new ClusterReadiness(cluster, configuration, STARTUP_TIMEOUT).waitUntilReady();

        System.out.printf(
                "Running %d operations/s for %s while shards move and followers lag%n",
                rate, Units.formatDuration(duration));
        return parent.executeCommandLine(
                "bench",
                "--dir=" + directory,
                "--rate=" + rate,
                "--duration=" + duration.toMillis() + "ms",
                "--moves",
                "--lag=2s",
                "--history=" + directory.resolve("history"));
    }

    private static void deleteCluster(LocalCluster cluster, Path directory) {
        // After Ctrl-C the load is still running, and would report the stopped cluster as a failure.
        System.err.close();
        try {
            cluster.stopCluster();
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.deleteIfExists(path);
                }
            }
            System.out.println("Stopped the cluster and deleted " + directory);
        } catch (IOException exception) {
            System.out.println("shardgate: cannot delete " + directory + ": " + exception);
        }
    }
}
