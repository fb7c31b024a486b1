package io.shardgate.server.fleet;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.transport.AdminClient;
import io.shardgate.transport.CoordinatorDirectory;
import io.shardgate.transport.Deadline;
import io.shardgate.transport.ElectedCoordinatorClient;
import io.shardgate.transport.NettyEnvironment;
import io.shardgate.transport.ProcessIdentity;
import io.shardgate.transport.Service;
import io.shardgate.transport.TransportSettings;
import io.shardgate.transport.metrics.MetricRegistry;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Measures three real coordinator processes with 1,200 synthetic nodes, 300 routers and 16,384 shards. See tools/fleet/coordinator_load.sh. */
final class CoordinatorLoad {
    private static final int GROUP_COUNT = 400;
    private static final int ROUTER_LOOP_COUNT = 600;
    private static final int SHARD_COUNT = 16_384;
    private static final Duration PHASE_DURATION = Duration.ofSeconds(8);

    private final String launcher;
    private final List<String> addresses;
    private final Map<String, Process> coordinatorsById = new HashMap<>();
    private final List<SyntheticNode> nodes = new ArrayList<>();
    private final ElectedCoordinatorClient client;
    private IOException lastFailure;

    private CoordinatorLoad(String launcher, int basePort) {
        this.launcher = launcher;
        addresses = IntStream.range(0, 3)
                .mapToObj(index -> "127.0.0.1:" + (basePort + 10 * index))
                .toList();
        client = new ElectedCoordinatorClient(
                new AdminClient(SecuritySettings.NONE), () -> addresses, Duration.ofSeconds(10));
    }

    /** The arguments are the launcher, an empty directory and the first of 30 ports. */
    public static void main(String[] arguments) {
        CoordinatorLoad load = new CoordinatorLoad(arguments[0], Integer.parseInt(arguments[2]));
        Runtime.getRuntime()
                .addShutdownHook(new Thread(() -> load.coordinatorsById.values().forEach(Process::destroyForcibly)));
        try {
            load.startCoordinators(Path.of(arguments[1]));
            load.createCluster();
            load.printMeasurements();
        } catch (IOException | InterruptedException | RuntimeException failure) {
            exitWithFailure(failure);
        }
        System.exit(0);
    }

    private static void exitWithFailure(Throwable failure) {
        Thread.currentThread().getThreadGroup().uncaughtException(Thread.currentThread(), failure);
        System.exit(1);
    }

    private void startCoordinators(Path directory) throws IOException {
        for (int index = 0; index < addresses.size(); index++) {
            String nodeId = "coordinator-" + index;
            coordinatorsById.put(
                    nodeId,
                    new ProcessBuilder(
                                    launcher,
                                    "coordinator",
                                    "--node-id",
                                    nodeId,
                                    "--listen",
                                    addresses.get(index),
                                    "--coordinator",
                                    String.join(",", addresses),
                                    "--memory",
                                    "2GiB",
                                    "--data-dir",
                                    directory.resolve(nodeId).toString())
                            .redirectErrorStream(true)
                            .redirectOutput(directory.resolve(nodeId + ".log").toFile())
                            .start());
        }
    }

    private void createCluster() {
        fetchStatus();
        for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
            SyntheticNode.SharedGroup group = new SyntheticNode.SharedGroup();
            for (String nodeId : listMemberIds(groupId)) {
                NettyEnvironment environment = createEnvironment(nodeId);
                nodes.add(environment.startStateMachine(() -> new SyntheticNode(environment, group, addresses)));
            }
        }
        IntStream.range(0, GROUP_COUNT)
                .forEach(groupId -> executeCommand(new AdminCommand.AddGroup(listMemberIds(groupId), false)));
        executeCommand(new AdminCommand.InitCluster(SHARD_COUNT));
        for (int index = 0; index < ROUTER_LOOP_COUNT; index++) {
            NettyEnvironment environment = createEnvironment("router-" + index / 2);
            environment.startStateMachine(() -> new SyntheticRouterLoop(environment, addresses));
        }
        waitUntil(() -> fetchStatus().isReady());
    }

    private void printMeasurements() throws IOException, InterruptedException {
        Process elected = coordinatorsById.get(fetchStatus().coordinatorId());
        System.out.println("Process ID of the elected coordinator: " + elected.pid());
        Thread.sleep(PHASE_DURATION.multipliedBy(2));
        // The first rounds include the routers' first maps and the compiler's work.
        for (int round = 0; round < 8; round++) {
            Duration startCpu = elected.info().totalCpuDuration().orElseThrow();
            Thread.sleep(PHASE_DURATION);
            System.out.printf(
                    "Its CPU, cores: %.2f%n",
                    (double) elected.info()
                                    .totalCpuDuration()
                                    .orElseThrow()
                                    .minus(startCpu)
                                    .toMillis()
                            / PHASE_DURATION.toMillis());
        }
        for (int round = 0; round < 3; round++) {
            long startNanos = System.nanoTime();
            int exitCode = new ProcessBuilder(launcher, "status", "--coordinator", String.join(",", addresses))
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start()
                    .waitFor();
            printDuration("Command 'status', with exit code " + exitCode, startNanos);
            startNanos = System.nanoTime();
            fetchStatus();
            printDuration("Status request of a running client", startNanos);
        }
        long termSum = sumTerms();
        long startNanos = System.nanoTime();
        elected.destroyForcibly().waitFor();
        waitUntil(() -> fetchStatus().isReady());
        printDuration("Election, until every shard is reported", startNanos);
        Thread.sleep(PHASE_DURATION);
        System.out.println("Failovers that it caused: " + (sumTerms() - termSum));

        List<SyntheticNode> primaries =
                nodes.stream().filter(node -> node.equals(node.group.primary)).toList();
        startNanos = System.nanoTime();
        primaries.forEach(primary -> Thread.startVirtualThread(primary.environment::close));
        waitUntil(() -> primaries.stream().noneMatch(node -> node.equals(node.group.primary)));
        printDuration("Loss of all " + primaries.size() + " primaries, until the last appointment", startNanos);
    }

    private long sumTerms() {
        return fetchStatus().groups().stream()
                .mapToLong(ClusterStatus.GroupStatus::term)
                .sum();
    }

    private ClusterStatus fetchStatus() {
        return ((AdminResult.Status) executeCommand(new AdminCommand.GetStatus())).status();
    }

    private AdminResult executeCommand(AdminCommand command) {
        var request = ElectedCoordinatorClient.createRequest(command);
        AtomicReference<AdminResult> result = new AtomicReference<>();
        waitUntil(() -> {
            try {
                result.set(client.sendRequest(request));
                return !(result.get() instanceof AdminResult.Pending);
            } catch (IOException failure) {
                lastFailure = failure;
                return false;
            }
        });
        if (result.get() instanceof AdminResult.Failed(String reason)) {
            throw new IllegalStateException(command + " failed: " + reason);
        }
        return result.get();
    }

    private NettyEnvironment createEnvironment(String nodeId) {
        return new NettyEnvironment(
                nodeId,
                new ProcessIdentity(nodeId, CoordinatorDirectory.createInMemory(addresses)),
                Service.COORDINATOR,
                TransportSettings.createDefault(SecuritySettings.NONE),
                new MetricRegistry(),
                CoordinatorLoad::exitWithFailure);
    }

    private static List<String> listMemberIds(int groupId) {
        return IntStream.range(0, 3)
                .mapToObj(position -> "storage-" + groupId + "-" + position)
                .toList();
    }

    private void waitUntil(BooleanSupplier condition) {
        if (!new Deadline(Duration.ofMinutes(1)).waitUntil(condition)) {
            throw new IllegalStateException("the condition is false after a timeout of 60 s", lastFailure);
        }
    }

    private static void printDuration(String name, long startNanos) {
        System.out.printf("%s: %.2f s%n", name, (System.nanoTime() - startNanos) / 1e9);
    }
}
