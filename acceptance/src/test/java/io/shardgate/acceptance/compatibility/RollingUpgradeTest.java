package io.shardgate.acceptance.compatibility;

import static io.shardgate.acceptance.compatibility.NextRelease.NEXT_LEVEL;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.core.codec.FormatLevels.MAX_SUPPORTED;
import static io.shardgate.core.codec.FormatLevels.MIN_RUNNING;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.faults.BackgroundLoad;
import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operations/upgrades.md under load, between this build and {@link NextRelease}. */
class RollingUpgradeTest {
    private static final String STORAGE_NODE_ID = "storage-0-2";

    @Test
    void rollsForwardAndBackUntilLevelIsRaised(@TempDir Path releaseDirectory) throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 2, 4)) {
            Path nextLauncher = NextRelease.buildRelease(findLibraryDirectory(cluster), releaseDirectory);
            List<String> nodeIds = listNodeIds(cluster);
            try (BackgroundLoad load = BackgroundLoad.startWithoutMoves(cluster)) {
                load.waitForAnswers();

                restartNodes(cluster, nextLauncher, nodeIds);
                assertThat(cluster.getStatus().get("nodes"))
                        .allMatch(node -> node.get("maxFormatLevel").asInt() == NEXT_LEVEL);
                assertThat(readFiles(cluster, "state"))
                        .contains(NextRelease.OPTIONAL_TEXT)
                        .doesNotContain(NextRelease.NEXT_LEVEL_TEXT);

                restartNodes(cluster, RunningCommand.LAUNCHER, nodeIds.reversed());
                load.waitForRecovery();

                restartNodes(cluster, nextLauncher, nodeIds.subList(0, nodeIds.size() - 1));
                cluster.runCommand("cluster", "upgrade")
                        .assertFailure("formatLevel=" + NEXT_LEVEL + " needs a later release on " + STORAGE_NODE_ID);
                restartNodes(cluster, nextLauncher, List.of(STORAGE_NODE_ID));
                raiseLevel(cluster);

                for (String nodeId : List.of(STORAGE_NODE_ID, "coordinator-1", "router-1")) {
                    checkEarlierReleaseStops(cluster, nodeId);
                    cluster.setLauncher(nextLauncher);
                    cluster.startNode(nodeId);
                }
                load.waitForRecovery();
                assertThat(load.stopAndVerify().get("errorCount").asLong()).isZero();
            }
        }
    }

    @Test
    void upgradesFromTheLowestRunningLevel(@TempDir Path releaseDirectory) throws IOException {
        Path formerLauncher;
        try (ClusterFixture current = ClusterFixture.startCluster(1, 1, 1)) {
            formerLauncher = NextRelease.buildLowestLevelRelease(findLibraryDirectory(current), releaseDirectory);
        }
        try (ClusterFixture cluster = ClusterFixture.startCluster(formerLauncher, 1, 2, 4);
                BackgroundLoad load = BackgroundLoad.startWithoutMoves(cluster)) {
            load.waitForAnswers();
            restartNodes(cluster, RunningCommand.LAUNCHER, listNodeIds(cluster));
            assertThat(cluster.getStatus().get("formatLevel").asInt()).isEqualTo(MIN_RUNNING);

            cluster.runCommand("cluster", "upgrade").assertSuccess();

            assertThat(cluster.getStatus().get("formatLevel").asInt()).isEqualTo(MAX_SUPPORTED);
            load.waitForRecovery();
            cluster.restartNodeSafely(STORAGE_NODE_ID);
            assertThat(load.stopAndVerify().get("errorCount").asLong()).isZero();
        }
    }

    private static List<String> listNodeIds(ClusterFixture cluster) {
        return cluster.listProcesses().stream()
                .map(process -> process.get("id").asString())
                .toList();
    }

    private static void raiseLevel(ClusterFixture cluster) {
        assertThat(cluster.getStatus().get("formatLevel").asInt()).isEqualTo(MAX_SUPPORTED);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(cluster.runCommand("cluster", "upgrade").assertSuccess().stdout())
                    .contains("format level " + NEXT_LEVEL);
        }
        assertThat(cluster.getStatus().get("formatLevel").asInt()).isEqualTo(NEXT_LEVEL);
        for (String directoryName : List.of("state", "log")) {
            await().atMost(WAIT_TIMEOUT)
                    .until(() -> readFiles(cluster, directoryName).contains(NextRelease.NEXT_LEVEL_TEXT));
        }
    }

    private static void checkEarlierReleaseStops(ClusterFixture cluster, String nodeId) throws IOException {
        cluster.terminateNode(nodeId);
        cluster.setLauncher(RunningCommand.LAUNCHER);

        // The command succeeds if the process takes more than 3 s to learn the level.
        cluster.runCommand("cluster", "start-node", nodeId);

        await().atMost(WAIT_TIMEOUT).until(() -> !ClusterFixture.isProcessRunning(cluster.getPid(nodeId)));
        Path logDirectory = cluster.getDirectory().resolve("logs");
        assertThat(Files.readString(logDirectory.resolve(nodeId + ".out"))
                        + Files.readString(logDirectory.resolve(nodeId + ".log")))
                .contains("has formatLevel=%d, but this release supports only up to formatLevel=%d"
                        .formatted(NEXT_LEVEL, MAX_SUPPORTED))
                .doesNotContainIgnoringCase("quarantine");
    }

    private static void restartNodes(ClusterFixture cluster, Path launcher, List<String> nodeIds) {
        cluster.setLauncher(launcher);
        nodeIds.forEach(cluster::restartNodeSafely);
    }

    /** Omits temporary files, which the running node may rename. */
    private static String readFiles(ClusterFixture cluster, String directoryName) throws IOException {
        StringBuilder content = new StringBuilder();
        for (Path file : DurableFiles.listDirectory(
                cluster.getDirectory().resolve("data/" + STORAGE_NODE_ID + "/live/" + directoryName))) {
            content.append(file.toString().endsWith(".tmp") ? "" : Files.readString(file, ISO_8859_1));
        }
        return content.toString();
    }

    private static Path findLibraryDirectory(ClusterFixture cluster) {
        List<String> arguments = List.of(ProcessHandle.of(cluster.getPid("router-0"))
                .flatMap(process -> process.info().arguments())
                .orElseThrow());
        return Path.of(arguments.get(arguments.indexOf("-jar") + 1)).getParent();
    }
}
