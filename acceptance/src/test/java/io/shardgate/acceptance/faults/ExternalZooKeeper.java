package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.transport.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** An ensemble of three stock ZooKeeper servers, each in its own process. */
final class ExternalZooKeeper implements AutoCloseable {
    private static final List<Integer> SERVER_IDS = List.of(1, 2, 3);

    private final Path directory;
    private final int basePort = Ports.reserveRange(3 * SERVER_IDS.size());
    private final Map<Integer, RunningCommand> processesByServerId = new HashMap<>();

    ExternalZooKeeper(Path directory) {
        this.directory = directory;
    }

    void startEnsemble() throws IOException {
        for (int serverId : SERVER_IDS) {
            startServer(serverId);
        }
        waitForLeaderId();
    }

    void startServer(int serverId) throws IOException {
        Path dataDirectory = Files.createDirectories(directory.resolve("zookeeper-" + serverId));
        Files.writeString(dataDirectory.resolve("myid"), Integer.toString(serverId));
        List<String> lines = new ArrayList<>(List.of(
                "tickTime=2000",
                "initLimit=10",
                "syncLimit=5",
                "admin.enableServer=false",
                "dataDir=" + dataDirectory,
                "clientPortAddress=" + HOST,
                "clientPort=" + getClientPort(serverId)));
        SERVER_IDS.forEach(id ->
                lines.add("server.%d=%s:%d:%d".formatted(id, HOST, getClientPort(id) + 1, getClientPort(id) + 2)));
        Path configuration = Files.write(dataDirectory.resolve("zoo.cfg"), lines);
        RunningCommand formerProcess = processesByServerId.put(
                serverId,
                new RunningCommand(
                        RunningCommand.createJavaCommand(
                                "", "org.apache.zookeeper.server.quorum.QuorumPeerMain", configuration.toString()),
                        Map.of()));
        if (formerProcess != null) {
            formerProcess.close();
        }
    }

    RunningCommand getProcess(int serverId) {
        return processesByServerId.get(serverId);
    }

    String formatConnectString() {
        return SERVER_IDS.stream().map(id -> HOST + ":" + getClientPort(id)).collect(Collectors.joining(","));
    }

    /** Waits until all servers are in the quorum. */
    int waitForLeaderId() {
        List<String> reports = await().atMost(WAIT_TIMEOUT)
                .until(
                        () -> SERVER_IDS.stream().map(this::fetchReport).toList(),
                        texts -> texts.stream().allMatch(text -> text.contains("Mode: ")));
        return SERVER_IDS.stream()
                .filter(id -> reports.get(id - 1).contains("Mode: leader"))
                .findFirst()
                .orElseThrow();
    }

    @Override
    public void close() {
        processesByServerId.values().forEach(RunningCommand::close);
        Ports.releaseRange(basePort);
    }

    private String fetchReport(int serverId) {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), getClientPort(serverId))) {
            socket.setSoTimeout(10_000);
            socket.getOutputStream().write("srvr".getBytes(US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), US_ASCII);
        } catch (IOException e) {
            return e.toString();
        }
    }

    private int getClientPort(int serverId) {
        return basePort + 3 * (serverId - 1);
    }
}
