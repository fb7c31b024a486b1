package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Makes file operations of storage nodes hang, by putting a named pipe where they open a file. */
class HangTest {
    @Test
    void nodesExitWhenAWorkerLaneOrTheStartUpHangs() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 2)) {
            String savingId = cluster.getMemberId(0, "asyncFollower");
            String startingId = cluster.getMemberId(1, "asyncFollower");
            List<String> nodeIds = List.of(savingId, startingId);
            nodeIds.forEach(cluster::killNode);
            Path statePipe =
                    DataDirectory.findDirectory(cluster, savingId).path().resolve("live/state/.group.tmp");
            Path formatFile = DataDirectory.findDirectory(cluster, startingId)
                    .listFiles("live/stores/*/FORMAT")
                    .getFirst();
            List<Path> pipes = List.of(statePipe, formatFile);
            for (Path pipe : pipes) {
                Files.deleteIfExists(pipe);
                RunningCommand.runProgram("mkfifo", pipe).assertSuccess();
            }

            cluster.startNode(savingId);
            try (RunningCommand _ = cluster.startCommand("cluster", "start-node", startingId)) {
                waitForExit(cluster, savingId, "thread maintenance-storage-0 has made no progress");
                waitForExit(cluster, startingId, "the start-up has made no progress");
            }

            assertThat(formatFile.resolveSibling("HUNG")).exists();
            for (Path pipe : pipes) {
                Files.delete(pipe);
            }
            nodeIds.forEach(cluster::startNode);
            cluster.waitUntilHealthy();
        }
    }

    private static void waitForExit(ClusterFixture cluster, String nodeId, String expectedMessage) {
        Path log = cluster.getDirectory().resolve("logs").resolve(nodeId + ".log");
        await().atMost(WAIT_TIMEOUT).until(() -> Files.readString(log).contains(expectedMessage));
        await().atMost(WAIT_TIMEOUT).until(() -> !ClusterFixture.isProcessRunning(cluster.getPid(nodeId)));
    }
}
