package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.CommandResult;
import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.acceptance.fixture.ServerLogPrinter;
import io.shardgate.transport.Ports;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;

/**
 * A coordinator, a router and one group, whose members advertise host names. As in a container cluster, all storage nodes
 * have the same port, each on its own loopback address. A hosts file replaces the name service.
 */
final class NamedHostCluster implements AutoCloseable {
    record StorageProcess(String nodeId, String ipAddress, Path dataDirectory, RunningCommand command) {}

    private static final List<String> MEMBER_IDS = List.of("a", "b", "c");

    private final Path directory;
    private final Path logDirectory;
    private final int routerPort = Ports.reserveRange(11);
    private final int storagePort = routerPort + 2;
    private final String coordinatorAddress = HOST + ":" + (storagePort + 3);
    private final Map<String, String> hostLinesByNodeId = new HashMap<>(Map.of("", HOST + " localhost"));
    private final Map<String, StorageProcess> processesByNodeId = new HashMap<>();
    private final List<RunningCommand> commands = new ArrayList<>();
    private int lastIpOctet = 1;

    NamedHostCluster(Path directory) {
        this.directory = directory;
        this.logDirectory = Path.of("target", "cluster-logs")
                .resolve(directory.getFileName())
                .toAbsolutePath();
    }

    void startCluster() throws IOException {
        ServerLogPrinter.addArchivedLogDirectory(Files.createDirectories(logDirectory));
        startServer("coordinator", "coordinator", coordinatorAddress, "--data-dir=" + createDataDirectory());
        startServer("router", "router", HOST + ":" + routerPort);
        for (String nodeId : MEMBER_IDS) {
            publishHostName(startStorage(nodeId, allocateIpAddress(), createDataDirectory()));
        }
        runCommand("group", "add", "--nodes", String.join(",", MEMBER_IDS));
        runCommand("cluster", "init", "--shards", 1);
        waitUntilHealthy();
    }

    String allocateIpAddress() {
        return "127.0.0." + ++lastIpOctet;
    }

    Path createDataDirectory() throws IOException {
        return Files.createTempDirectory(directory, "data-");
    }

    /** Returns once the process listens. Its host name keeps its former address until {@link #publishHostName}. */
    StorageProcess startStorage(String nodeId, String ipAddress, Path dataDirectory) {
        RunningCommand command = startServer(
                "storage",
                nodeId,
                ipAddress + ":" + storagePort,
                "--advertise=" + nodeId + ".test:" + storagePort,
                "--data-dir=" + dataDirectory);
        await().atMost(WAIT_TIMEOUT)
                .failFast(() -> !command.isRunning())
                .ignoreExceptionsInstanceOf(IOException.class)
                .untilAsserted(() -> new Socket(ipAddress, storagePort).close());
        processesByNodeId.put(nodeId, new StorageProcess(nodeId, ipAddress, dataDirectory, command));
        return processesByNodeId.get(nodeId);
    }

    void publishHostName(StorageProcess process) throws IOException {
        hostLinesByNodeId.put(process.nodeId(), process.ipAddress() + " " + process.nodeId() + ".test");
        Path newFile = Files.write(directory.resolve("hosts.new"), hostLinesByNodeId.values());
        Files.move(newFile, directory.resolve("hosts"), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Returns the newest process of the node that has {@code role}, such as {@code primary}. */
    StorageProcess getMember(String role) {
        return processesByNodeId.get(getGroupStatus().get(role).asString());
    }

    /** Returns the semi-synchronous and the asynchronous follower from one status, since their roles can swap. */
    List<StorageProcess> listFollowers() {
        JsonNode group = getGroupStatus();
        return Stream.of("syncFollower", "asyncFollower")
                .map(role -> processesByNodeId.get(group.get(role).asString()))
                .toList();
    }

    boolean isHealthy() {
        return getGroupStatus().get("healthy").asBoolean();
    }

    void waitUntilHealthy() {
        await().atMost(WAIT_TIMEOUT).until(this::isHealthy);
    }

    Jedis connectJedis() {
        return new Jedis(HOST, routerPort, (int) WAIT_TIMEOUT.toMillis());
    }

    CommandResult runCommand(Object... arguments) {
        return RunningCommand.runShardgate(
                        Stream.concat(Stream.of(arguments), Stream.of("--coordinator", coordinatorAddress))
                                .toArray())
                .assertSuccess();
    }

    @Override
    public void close() {
        commands.stream()
                .filter(RunningCommand::isRunning)
                .forEach(command -> ProcessHandle.of(command.getPid()).ifPresent(ProcessHandle::destroyForcibly));
        commands.forEach(RunningCommand::close);
    }

    private JsonNode getGroupStatus() {
        return runCommand("status", "--json").parseJson().get("groups").get(0);
    }

    private RunningCommand startServer(String role, String nodeId, String listenAddress, String... options) {
        List<String> command = new ArrayList<>(List.of(
                RunningCommand.LAUNCHER.toString(),
                role,
                "--node-id=" + nodeId,
                "--listen=" + listenAddress,
                "--coordinator=" + coordinatorAddress,
                "--memory=512MiB",
                "--cores=1",
                "--enable-fault-injection",
                "--log-file=" + logDirectory.resolve(nodeId + "-" + commands.size() + ".log")));
        Collections.addAll(command, options);
        commands.add(new RunningCommand(
                command, Map.of("JDK_JAVA_OPTIONS", "-Djdk.net.hosts.file=" + directory.resolve("hosts"))));
        return commands.getLast();
    }
}
