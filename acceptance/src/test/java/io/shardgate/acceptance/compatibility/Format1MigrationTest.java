package io.shardgate.acceptance.compatibility;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Starts this build on data directories of release 0.1.0. */
class Format1MigrationTest extends ReleasedDataTestBase {
    Format1MigrationTest() {
        super(ReleasedFormat.FORMAT_1);
    }

    @Test
    void keepsWritesOfKilledClusterThroughKillDuringMigration() throws IOException {
        try (ClusterFixture cluster = openFixture("killed-under-load")) {
            try (RunningCommand _ = cluster.startCommand("cluster", "up", "--detach")) {
                await().atMost(WAIT_TIMEOUT)
                        .pollInterval(Duration.ofMillis(1))
                        .until(() -> Files.exists(cluster.getDirectory().resolve("cluster.json"))
                                && readMemberFileVersion(cluster, "storage-0-1") == 2);
                cluster.killAllNodes();
            }
            cluster.startAllNodes();
            checkContent(cluster);

            cluster.killAllNodes();
            cluster.startAllNodes();
            checkContent(cluster);
        }
    }

    @Test
    void endsMoveWhoseHandoffWasLost() throws IOException {
        endsInterruptedMove("handoff-lost");
    }

    private static int readMemberFileVersion(ClusterFixture cluster, String nodeId) throws IOException {
        Path file = cluster.getDirectory().resolve("data/" + nodeId + "/live/state/member");
        return ByteBuffer.wrap(Files.readAllBytes(file)).getInt(Integer.BYTES);
    }
}
