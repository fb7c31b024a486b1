package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.faults.CoordinatorCluster.COORDINATOR_IDS;
import static io.shardgate.acceptance.faults.CoordinatorCluster.MEMBER_IDS;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.RunningCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Failover keeps working while a coordinator's disk blocks, and after its host is replaced. */
class CoordinatorFaultTest {
    @TempDir
    Path directory;

    @Test
    void otherCoordinatorsContinueWhileOneDiskBlocks() throws IOException {
        Path library = compileLibrary("disk/src/test/c/file_interceptor.c");
        try (CoordinatorCluster cluster = new CoordinatorCluster(
                directory,
                nodeId -> Map.of(
                        "LD_PRELOAD",
                        library.toString(),
                        "INTERCEPTOR_ROOT",
                        directory.resolve(nodeId).toString(),
                        "INTERCEPTOR_BLOCK_MARKER",
                        getBlockMarker(nodeId).toString()))) {
            cluster.startCluster();
            checkBlockedDisk(cluster, cluster.getStatus().get("coordinator").asString(), () -> {});
            checkBlockedDisk(cluster, findZooKeeperLeader(cluster), () -> {});

            // The follower with the higher server ID wins the election that the leader's restart causes.
            String leaderId = findZooKeeperLeader(cluster);
            checkBlockedDisk(cluster, leaderId.equals("c2") ? "c1" : "c2", () -> {
                cluster.stopNode(leaderId, "KILL");
                cluster.startNode(leaderId);
            });

            String primaryId = cluster.getStatus().at("/groups/0/primary").asString();
            COORDINATOR_IDS.forEach(nodeId -> cluster.stopNode(nodeId, "KILL"));
            cluster.stopNode(primaryId, "KILL");
            Files.createFile(getBlockMarker("c2"));
            COORDINATOR_IDS.forEach(cluster::startNode);
            assertThat(cluster.retryCommand(jedis -> jedis.set("gold", "1"))).isEqualTo("OK");
            cluster.waitForProblems("coordinator c2 is down");
        }
    }

    @Test
    void everyCoordinatorIsReplacedAndUnchangedCommandLinesKeepWorking() throws IOException {
        try (CoordinatorCluster cluster = new CoordinatorCluster(directory, _ -> Map.of())) {
            cluster.startCluster();
            cluster.retryCommand(jedis -> jedis.set("gold", "100"));

            cluster.stopNode("c0", "KILL");
            cluster.startCoordinator("n0", "n0", List.of("n0", "c1", "c2"));
            cluster.waitForProblems("coordinator c0 is down");
            assertThat(cluster.getStatus().at("/coordinators/0").toString())
                    .contains("\"id\":\"c0\",\"running\":false");
            cluster.runCommand("node", "replace", "c0", "--with", "n0");
            cluster.startCoordinator("n1", "n1", List.of("n0", "n1", "c2"));
            cluster.startCoordinator("n2", "n2", List.of("n0", "n1", "n2"));
            cluster.runCommand("node", "replace", "c1", "--with", "n1");
            cluster.runCommand("node", "replace", "c2", "--with", "n2");
            assertThat(cluster.getProcess("c2").waitForExit().stderr()).contains("was replaced");

            // The same host name at a new IP address needs no command, even if the former process still exists.
            RunningCommand paused = cluster.getProcess("n1");
            RunningCommand.sendSignal(paused.getPid(), "STOP");
            cluster.startCoordinator("n1", "n1-successor", List.of("n0", "n1", "c2"));
            cluster.stopNode("router", "KILL");
            cluster.waitForProblems("router router is down");

            MEMBER_IDS.forEach(nodeId -> cluster.stopNode(nodeId, "KILL"));
            MEMBER_IDS.forEach(cluster::startNode);
            cluster.startNode("router");
            assertThat(cluster.retryCommand(jedis -> jedis.get("gold"))).isEqualTo("100");
            cluster.waitForNoProblems();
            RunningCommand.sendSignal(paused.getPid(), "CONT");
            assertThat(paused.waitForExit().stderr()).contains("was replaced");

            cluster.stopNode("router", "TERM");
            JsonNode status = cluster.getStatus();
            String version = status.at("/coordinators/0/version").asString();
            assertThat(status.get("routers").toString())
                    .isEqualTo("[{\"id\":\"router\",\"running\":false,\"version\":\"" + version + "\"}]");
            assertThat(status.get("problems").toString()).doesNotContain("router");

            cluster.stopNode("n0", "KILL");
            cluster.startNode("n0");
            await().atMost(WAIT_TIMEOUT)
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .untilAsserted(() -> {
                        JsonNode page = cluster.readStatusPage("n0");
                        assertThat(page.get("coordinators").findValuesAsString("id"))
                                .containsExactly("n0", "n1", "n2");
                        assertThat(page.get("problems")).isEmpty();
                    });
        }
    }

    @Test
    void coordinatorsWithSlowDisksFormAQuorumAndReplaceAPrimary() throws IOException {
        checkFailoverWithSlowSyncs(400);
    }

    @Test
    void coordinatorsReplaceAPrimaryWithAnySyncBelowOneSecond() throws IOException {
        checkFailoverWithSlowSyncs(950);
    }

    private void checkFailoverWithSlowSyncs(int delayMillis) throws IOException {
        Path library = compileLibrary("acceptance/src/test/c/slow_sync.c");
        Path marker = directory.resolve("slow-syncs");
        try (CoordinatorCluster cluster = new CoordinatorCluster(
                directory,
                nodeId -> COORDINATOR_IDS.contains(nodeId)
                        ? Map.of(
                                "LD_PRELOAD",
                                library.toString(),
                                "SLOW_SYNC_MARKER",
                                marker.toString(),
                                "SLOW_SYNC_MILLIS",
                                String.valueOf(delayMillis))
                        : Map.of())) {
            cluster.startCluster();
            String primaryId = cluster.getStatus().at("/groups/0/primary").asString();
            String leaderId = findZooKeeperLeader(cluster);

            Files.createFile(marker);
            cluster.stopNode(leaderId, "KILL");
            cluster.startNode(leaderId);
            cluster.stopNode(primaryId, "KILL");

            assertThatCode(() -> assertThat(cluster.retryCommand(jedis -> jedis.set("gold", "1")))
                            .isEqualTo("OK"))
                    .as("the failover")
                    .doesNotThrowAnyException();
        }
    }

    private Path compileLibrary(String sourcePath) {
        Path library = directory.resolve("preload.so");
        RunningCommand.runProgram(
                        RunningCommand.findProgram("gcc"),
                        "-Wall",
                        "-Werror",
                        "-shared",
                        "-fPIC",
                        "-o",
                        library,
                        RunningCommand.CHECKOUT_DIRECTORY.resolve(sourcePath),
                        "-ldl",
                        "-pthread")
                .assertSuccess();
        return library;
    }

    private void checkBlockedDisk(CoordinatorCluster cluster, String nodeId, Runnable furtherFault) throws IOException {
        Files.createFile(getBlockMarker(nodeId));
        furtherFault.run();
        cluster.waitForProblems("coordinator " + nodeId + " is down", "disk of coordinator " + nodeId + " is blocked");
        cluster.runCommand("group", "switchover", "--group=0");
        Files.delete(getBlockMarker(nodeId));
        cluster.waitForNoProblems();
    }

    private static String findZooKeeperLeader(CoordinatorCluster cluster) {
        return await().atMost(WAIT_TIMEOUT)
                .until(
                        () -> COORDINATOR_IDS.stream()
                                .filter(cluster::isZooKeeperLeader)
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow();
    }

    private Path getBlockMarker(String nodeId) {
        return directory.resolve("block-" + nodeId);
    }
}
