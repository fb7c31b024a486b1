package io.shardgate.acceptance.cli;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.ClusterFixture.isProcessRunning;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.transport.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;

class LocalClusterTest {
    private static ClusterFixture cluster;

    @BeforeAll
    static void createCluster() {
        cluster = ClusterFixture.startCluster(1, 1, 1, "--request-id-retention", "2m");
        try (Jedis jedis = cluster.connectJedis(0)) {
            jedis.set("gold", "500");
        }
    }

    @BeforeEach
    void startStoppedNodes() {
        cluster.startAllNodes();
    }

    @AfterAll
    static void closeCluster() {
        cluster.close();
    }

    @Test
    void describesServerProcesses() {
        assertThat(cluster.listProcesses()).hasSize(7);
        JsonNode storage = cluster.getProcess("storage-0-0");
        assertThat(Path.of(storage.get("dataDirectory").asString()))
                .isDirectory()
                .startsWith(cluster.getDirectory());
        ProcessHandle.Info process =
                ProcessHandle.of(storage.get("pid").asLong()).orElseThrow().info();
        assertThat(process.command().orElseThrow()).endsWith("/java");
        assertThat(process.commandLine().orElseThrow()).contains("--request-id-retention=120s");
        assertThat(cluster.readMetric("storage-0-0", "shardgate_stale_epoch_refusals_total"))
                .isNotNegative();
    }

    @Test
    void startsOnlyStoppedProcesses() {
        long routerPid = cluster.getPid("router-0");
        long storagePid = cluster.getPid("storage-0-2");
        cluster.killNode("storage-0-2");

        cluster.startAllNodes();

        assertThat(cluster.getPid("router-0")).isEqualTo(routerPid);
        assertThat(cluster.getPid("storage-0-2")).isNotEqualTo(storagePid).matches(ClusterFixture::isProcessRunning);
    }

    @Test
    void startsNodeWithoutDataDirectory() {
        String nodeId = cluster.getMemberId(0, "primary");
        cluster.runCommand("cluster", "start-node", nodeId).assertFailure("already running");
        cluster.runCommand("cluster", "start-node", "storage-9-9").assertFailure("no node 'storage-9-9'");
        cluster.killNode(nodeId);
        cluster.deleteNodeData(nodeId);

        cluster.startNode(nodeId);

        cluster.waitUntilHealthy();
        assertStoredValue();
    }

    @Test
    void startNodeFailsIfProcessRefusesItsDirectory() throws IOException {
        cluster.waitUntilHealthy();
        Path ownDirectory = cluster.getDirectory().resolve("data/storage-0-1");
        Path otherDirectory = cluster.getDirectory().resolve("data/storage-0-2");
        Path savedDirectory = cluster.getDirectory().resolve("saved");
        cluster.killNode("storage-0-1");
        cluster.killNode("storage-0-2");
        Files.move(ownDirectory, savedDirectory);
        Files.move(otherDirectory, ownDirectory);
        try {
            cluster.runCommand("cluster", "start-node", "storage-0-1")
                    .assertFailure("exited with code 1", "belongs to nodeId=storage-0-2");
        } finally {
            Files.move(ownDirectory, otherDirectory);
            Files.move(savedDirectory, ownDirectory);
            cluster.startAllNodes();
        }
        assertStoredValue();
    }

    @Test
    void refusesConflictingOptions() {
        cluster.runCommand("cluster", "up", "--detach", "--groups", 2).assertFailure("--groups is 2", "created with 1");
        cluster.runCommand("cluster", "up", "--request-id-retention", "1h").assertFailure("running with 120s");
        cluster.runCommand("cluster", "up", "--detach", "--groups", 1, "--request-id-retention", "120s")
                .assertSuccess();
    }

    @Test
    void namesBusyPort() throws IOException {
        cluster.killNode("router-0");
        // The kernel closes the sockets of a killed process after it has removed its command line.
        await().atMost(WAIT_TIMEOUT).until(() -> Ports.isFree(cluster.getBasePort()));
        try (ServerSocket socket = new ServerSocket(cluster.getBasePort(), 1, InetAddress.ofLiteral(HOST))) {
            cluster.runCommand("cluster", "up", "--detach").assertFailure("port " + socket.getLocalPort(), "router-0");
        }
    }

    @Test
    void stopsOnlyItsOwnProcessesAndKeepsData() throws IOException {
        List<Long> pids = listPids();
        long routerPid = cluster.getPid("router-0");
        cluster.killNode("router-0");
        cluster.pauseNode("storage-0-0");
        try (RunningCommand unrelated = new RunningCommand(List.of("sleep", "600"), Map.of())) {
            Path file = cluster.getDirectory().resolve("cluster.json");
            Files.writeString(
                    file, Files.readString(file).replace("\"pid\" : " + routerPid, "\"pid\" : " + unrelated.getPid()));
            assertThat(cluster.getPid("router-0")).isEqualTo(unrelated.getPid());

            cluster.runCommand("cluster", "down").assertSuccess();

            assertThat(unrelated.isRunning()).isTrue();
        }
        assertThat(pids).noneMatch(ClusterFixture::isProcessRunning);
        cluster.runCommand("status").assertFailure("not running");
        cluster.startAllNodes();
        assertStoredValue();
    }

    @Test
    void stopsForegroundClusterOnSignal() {
        try (RunningCommand foreground = cluster.startCommand("cluster", "up")) {
            await().atMost(WAIT_TIMEOUT).until(() -> foreground.readOutput().contains("Ctrl-C"));
            assertThat(isProcessRunning(cluster.getPid("router-0"))).isTrue();
            // Unlike a pid, which the kernel can reuse at once, a handle includes the start time.
            List<ProcessHandle> processes = listPids().stream()
                    .map(pid -> ProcessHandle.of(pid).orElseThrow())
                    .toList();

            RunningCommand.sendSignal(foreground.getPid(), "TERM");

            foreground.waitForExit();
            assertThat(processes)
                    .noneMatch(process -> process.info().commandLine().isPresent());
        }
    }

    @Test
    void retriesAcrossCoordinatorFailover() {
        String electedId = cluster.getStatus().get("coordinator").asString();
        cluster.killNode(electedId);
        assertThat(cluster.getStatus().get("coordinator").asString()).isNotEqualTo(electedId);
    }

    private static List<Long> listPids() {
        return cluster.listProcesses().stream()
                .map(process -> process.get("pid").asLong())
                .toList();
    }

    private static void assertStoredValue() {
        try (Jedis jedis = cluster.connectJedis(0)) {
            assertThat(jedis.get("gold")).isEqualTo("500");
        }
    }
}
