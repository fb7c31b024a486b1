package io.shardgate.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.CommandResult;
import io.shardgate.acceptance.fixture.RunningCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Processes on hosts with a low limit on file descriptors, or without a usable temporary directory. */
class HostLimitsTest {
    private static ClusterFixture cluster;

    @BeforeAll
    static void startCluster() {
        cluster = ClusterFixture.startCluster(2, 1, 128);
        cluster.waitUntilHealthy();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void startUpAndDrainNameTheDescriptorLimit() {
        cluster.killNode("storage-1-1");

        startNodeAfter(cluster, "ulimit -n 300", "storage-1-1")
                .assertFailure("64 shards need", "file descriptors, but the limit is 300");
        await().atMost(ClusterFixture.WAIT_TIMEOUT)
                .until(() -> !ClusterFixture.isProcessRunning(cluster.getPid("storage-1-1")));
        assertThat(cluster.getDirectory().resolve("logs/storage-1-1.out"))
                .content()
                .contains("64 shards need", "file descriptors, but the limit is 300");

        startNodeAfter(cluster, "ulimit -n 700", "storage-1-1").assertSuccess();
        cluster.waitUntilHealthy();

        cluster.runCommand("group", "drain", "--group", 0)
                .assertFailure("storage-1-1 needs", "file descriptors, but its limit is 700");
        cluster.runCommand("move", "--shard", 0, "--to-group", 1, "--max-freeze", "100000d")
                .assertSuccess();
    }

    @Test
    void nodesLoadTheirNativeLibrariesWithoutATemporaryDirectory(@TempDir Path directory) throws IOException {
        try (SmallVolumes volumes = new SmallVolumes(directory)) {
            Path readOnlyDirectory = volumes.mountVolume("ro");

            assertThat(restartAndReadMappings("storage-0-1", readOnlyDirectory))
                    .contains("librocksdbjni", "native_epoll");
            assertThat(restartAndReadMappings("storage-1-2", volumes.mountVolume("noexec")))
                    .contains("librocksdbjni", "native_epoll");
            assertThat(restartAndReadMappings("coordinator-0", readOnlyDirectory))
                    .contains("native_epoll");
            cluster.waitUntilHealthy();
        }
    }

    private static String restartAndReadMappings(String nodeId, Path temporaryDirectory) throws IOException {
        cluster.killNode(nodeId);
        startNodeAfter(cluster, "export SHARDGATE_JVM_OPTIONS=-Djava.io.tmpdir=" + temporaryDirectory, nodeId)
                .assertSuccess();
        await().atMost(ClusterFixture.WAIT_TIMEOUT)
                .ignoreExceptions()
                .until(() -> cluster.readPage(nodeId, "/ready"), "ready\n"::equals);
        return Files.readString(Path.of("/proc/" + cluster.getPid(nodeId) + "/maps"));
    }

    static CommandResult startNodeAfter(ClusterFixture cluster, String shellCommand, String nodeId) {
        return RunningCommand.runProgram(
                "bash",
                "-c",
                shellCommand + " && exec \"$0\" \"$@\"",
                RunningCommand.LAUNCHER,
                "cluster",
                "start-node",
                nodeId,
                "--dir",
                cluster.getDirectory());
    }
}
