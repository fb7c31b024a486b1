package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.CommandResult;
import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.acceptance.fixture.ServerLogPrinter;
import io.shardgate.transport.Ports;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Three coordinators, a router and one group, started as on separate hosts. Each coordinator has its own loopback address
 * and a host name, and a hosts file replaces the name service.
 */
final class CoordinatorCluster implements AutoCloseable {
    static final List<String> COORDINATOR_IDS = List.of("c0", "c1", "c2");
    static final List<String> MEMBER_IDS = List.of("s0", "s1", "s2");

    private final Path directory;
    private final Function<String, Map<String, String>> coordinatorVariables;
    private final List<String> coordinatorOptions;
    private final int coordinatorPort = Ports.reserveRange(17);
    private final int routerPort = coordinatorPort + 6;
    private final Map<String, String> ipAddressesByNodeId = new HashMap<>();
    private final Map<String, Supplier<RunningCommand>> launchersByNodeId = new HashMap<>();
    private final Map<String, RunningCommand> processesByNodeId = new HashMap<>();
    private final List<RunningCommand> processes = new ArrayList<>();
    private int lastIpOctet = 1;

    /** {@code coordinatorVariables} returns further environment variables for a coordinator's node ID. */
    CoordinatorCluster(
            Path directory, Function<String, Map<String, String>> coordinatorVariables, String... coordinatorOptions) {
        this.directory = directory;
        this.coordinatorOptions = List.of(coordinatorOptions);
        this.coordinatorVariables = coordinatorVariables;
    }

    void startCluster() throws IOException {
        for (String nodeId : COORDINATOR_IDS) {
            startCoordinator(nodeId, nodeId, COORDINATOR_IDS);
        }
        startServer("router", "router", HOST + ":" + routerPort, COORDINATOR_IDS);
        for (int index = 0; index < MEMBER_IDS.size(); index++) {
            String nodeId = MEMBER_IDS.get(index);
            startServer(
                    "storage",
                    nodeId,
                    HOST + ":" + (routerPort + 2 + 3 * index),
                    COORDINATOR_IDS,
                    "--data-dir=" + directory.resolve(nodeId));
        }
        runCommand("group", "add", "--nodes", String.join(",", MEMBER_IDS));
        runCommand("cluster", "init", "--shards", "1");
        waitForNoProblems();
    }

    /** Starts a coordinator at a new IP address, to which the host name of {@code nodeId} resolves from now on. */
    void startCoordinator(String nodeId, String directoryName, List<String> coordinatorIds) throws IOException {
        ipAddressesByNodeId.put(nodeId, "127.0.0." + ++lastIpOctet);
        List<String> lines = new ArrayList<>(List.of(HOST + " localhost"));
        ipAddressesByNodeId.forEach((id, ipAddress) -> lines.add(ipAddress + " " + id + ".test"));
        Files.move(
                Files.write(directory.resolve("hosts.new"), lines),
                directory.resolve("hosts"),
                StandardCopyOption.ATOMIC_MOVE);
        startServer(
                "coordinator",
                nodeId,
                ipAddressesByNodeId.get(nodeId) + ":" + coordinatorPort,
                coordinatorIds,
                "--advertise=" + formatAddresses(List.of(nodeId)),
                "--data-dir=" + directory.resolve(directoryName));
    }

    RunningCommand getProcess(String nodeId) {
        return processesByNodeId.get(nodeId);
    }

    void stopNode(String nodeId, String signalName) {
        RunningCommand.sendSignal(getProcess(nodeId).getPid(), signalName);
        getProcess(nodeId).waitForExit();
    }

    /** Uses the node's previous command line. */
    void startNode(String nodeId) {
        processes.add(launchersByNodeId.get(nodeId).get());
        processesByNodeId.put(nodeId, processes.getLast());
    }

    /** Only the leader listens on its quorum port. */
    boolean isZooKeeperLeader(String nodeId) {
        try (Socket _ = new Socket(ipAddressesByNodeId.get(nodeId), coordinatorPort + 3)) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    JsonNode readStatusPage(String nodeId) throws IOException {
        URI uri =
                URI.create("http://" + ipAddressesByNodeId.get(nodeId) + ":" + (coordinatorPort + 1) + "/status.json");
        try (InputStream body = uri.toURL().openStream()) {
            return JsonMapper.shared().readTree(body);
        }
    }

    JsonNode getStatus() {
        return runCommand("status", "--json").parseJson();
    }

    void waitForProblems(String... expectedTexts) {
        await().atMost(WAIT_TIMEOUT)
                .untilAsserted(
                        () -> assertThat(getStatus().get("problems").toString()).contains(expectedTexts));
    }

    void waitForNoProblems() {
        await().atMost(WAIT_TIMEOUT)
                .untilAsserted(() -> assertThat(getStatus().get("problems")).isEmpty());
    }

    /** Returns the first reply that is not an error. */
    String retryCommand(Function<Jedis, String> command) {
        return await().atMost(WAIT_TIMEOUT)
                .ignoreExceptionsInstanceOf(JedisException.class)
                .until(
                        () -> {
                            try (Jedis jedis = new Jedis(HOST, routerPort)) {
                                return command.apply(jedis);
                            }
                        },
                        _ -> true);
    }

    /** Always names the initial coordinators. */
    CommandResult runCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of(RunningCommand.LAUNCHER.toString()));
        Collections.addAll(command, arguments);
        Collections.addAll(
                command,
                "--coordinator=" + formatAddresses(COORDINATOR_IDS),
                "--timeout=" + WAIT_TIMEOUT.toSeconds() + "s");
        return RunningCommand.runProgramWithEnvironment(createVariables(), command.toArray())
                .assertSuccess();
    }

    @Override
    public void close() throws IOException {
        processes.stream()
                .filter(RunningCommand::isRunning)
                .forEach(process -> ProcessHandle.of(process.getPid()).ifPresent(ProcessHandle::destroyForcibly));
        Path logDirectory =
                Files.createDirectories(Path.of("target", "cluster-logs").resolve(directory.getFileName()));
        ServerLogPrinter.addArchivedLogDirectory(logDirectory);
        for (int index = 0; index < processes.size(); index++) {
            Files.writeString(
                    logDirectory.resolve("process-" + index + ".log"),
                    processes.get(index).readOutput());
        }
        processes.forEach(RunningCommand::close);
    }

    private void startServer(
            String role, String nodeId, String listenAddress, List<String> coordinatorIds, String... options) {
        List<String> command = new ArrayList<>(List.of(
                RunningCommand.LAUNCHER.toString(),
                role,
                "--node-id=" + nodeId,
                "--listen=" + listenAddress,
                "--coordinator=" + formatAddresses(coordinatorIds),
                "--memory=512MiB",
                "--cores=1"));
        Collections.addAll(command, options);
        Map<String, String> variables = createVariables();
        if (role.equals("coordinator")) {
            command.addAll(coordinatorOptions);
            variables.putAll(coordinatorVariables.apply(nodeId));
        }
        launchersByNodeId.put(nodeId, () -> new RunningCommand(command, variables));
        startNode(nodeId);
    }

    private Map<String, String> createVariables() {
        return new HashMap<>(Map.of(
                "JDK_JAVA_OPTIONS",
                "-Djdk.net.hosts.file=" + directory.resolve("hosts"),
                "XDG_CACHE_HOME",
                directory.resolve("cache").toString()));
    }

    private String formatAddresses(List<String> coordinatorIds) {
        return coordinatorIds.stream()
                .map(nodeId -> nodeId + ".test:" + coordinatorPort)
                .collect(Collectors.joining(","));
    }
}
