package io.shardgate.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Tag("quick")
class CrashRecoveryTest {
    private static final int SHARD_COUNT = 3;

    @Test
    void keepsAcknowledgedWritesAcrossMovesAndKillOfEveryProcess(@TempDir Path directory) {
        Path history = directory.resolve("history");
        try (ClusterFixture cluster = ClusterFixture.startCluster(3, 3, SHARD_COUNT)) {
            JsonNode report = cluster.runCommand(
                            "bench",
                            "--rate=300",
                            "--duration=15s",
                            "--players=500",
                            "--moves",
                            "--history=" + history,
                            "--json")
                    .assertSuccess()
                    .parseJson();
            assertThat(report.get("errorCount").asLong()).isZero();
            assertThat(countCompletedMoves(cluster.getStatus())).isPositive();

            cluster.killAllNodes();
            cluster.startAllNodes();

            JsonNode verdict = cluster.runCommand("verify", history, "--json")
                    .assertSuccess()
                    .parseJson();
            assertThat(verdict.get("acknowledgedPurchaseCount").asLong()).isPositive();
            assertThat(verdict.get("liveReadCount").asLong()).isPositive();
            assertThat(verdict.get("violationCount").asLong()).isZero();
        }
    }

    private static long countCompletedMoves(JsonNode status) {
        return status.get("shards")
                .valueStream()
                .mapToLong(shard -> shard.get("generation").asLong() - 1)
                .sum();
    }
}
