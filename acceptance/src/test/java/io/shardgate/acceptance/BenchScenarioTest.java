package io.shardgate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.CommandResult;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs each scenario briefly at a low rate. It checks answers and counts, and no figure that depends on speed. */
class BenchScenarioTest {
    private static final int MISSED_REQUIREMENT_EXIT_CODE = 3;
    private static final String COMMON_OPTIONS =
            "--json --rate 300 --players 300 --warm-up 1s --duration 2s --operation-timeout 60s --max-freeze 1s";

    private static ClusterFixture cluster;

    @BeforeAll
    static void startCluster() {
        cluster = ClusterFixture.startCluster(2, 2, 8);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void keepsEveryPurchaseThroughMovesAndAKillOfEveryProcess(@TempDir Path directory) {
        Path history = directory.resolve("run.history");
        JsonNode report = runBench("game --driver resp --connections 16 --moves --history " + history);
        assertThat(report.at("/moves/completedCount").asLong()).isPositive();
        assertThat(report.at("/phases/0/servers/cpuSeconds/storage").asDouble()).isPositive();
        cluster.killAllNodes();
        cluster.startAllNodes();
        JsonNode verdict =
                cluster.runCommand("verify", history, "--json").assertSuccess().parseJson();
        assertThat(verdict.get("liveReadCount").asLong()).isPositive();
        cluster.waitUntilHealthy();
    }

    @Test
    void movesAHotShard() {
        JsonNode report =
                runBench("hot-shard --move-count 4 --shard-size 200KB --background-rate 200 --after-switch 200ms");
        assertThat(report.at("/moves/completedCount").asLong()).isEqualTo(4);
        assertThat(report.at("/moves/freeze/count").asLong()).isGreaterThanOrEqualTo(4);
    }

    @Test
    void movesAHotShardOfRealPlayers() {
        JsonNode report = runBench("hot-shard --player-size 100KB --shard-size 5MB --background-rate 0 --move-count 1"
                + " --read-rate 200 --login-rate 10 --trade-share 0.3 --save-share 0.1");
        assertThat(report.at("/moves/completedCount").asLong()).isEqualTo(1);
        assertThat(report.at("/phases/1/streams/0/logins/count").asLong()).isPositive();
        assertThat(report.at("/latencies/writes, control/count").asLong()).isPositive();
    }

    @Test
    void conservesGoldAndItemsInTrades() {
        JsonNode report = runBench("trades");

        assertThat(report.at("/checks/0/value").asLong()).isZero();
        assertThat(report.get("phases"))
                .hasSize(8)
                .allMatch(phase -> phase.at("/streams/0/failures/count").asLong() == 0);
    }

    @Test
    void listsAPlayersKeysInOneCall() {
        assertThat(runBench("key-listing").at("/checks/0/value").asInt()).isEqualTo(1);
    }

    @Test
    void recoversStaleRoutersFromRefusals() {
        JsonNode report = runBench("stale-routers");
        assertThat(report.get("checks")
                        .valueStream()
                        .filter(check -> check.get("name").asString().contains("refusal")))
                .isNotEmpty()
                .allMatch(check -> check.get("isMet").asBoolean());
    }

    @Test
    void measuresTheWriteGapOfEachFault() {
        JsonNode report = runBench("failover --trial-count 1");
        assertThat(report.get("checks")
                        .valueStream()
                        .filter(check -> check.get("name").asString().contains("write gap")))
                .hasSize(4)
                .allMatch(check -> check.get("value").asDouble() > 0);
    }

    @Test
    void readsNothingStaleDuringALagSpike() {
        JsonNode report = runBench("lag-spike --sessions 2000 --lag 1s");
        assertThat(report.get("phases")
                        .valueStream()
                        .map(phase -> phase.get("name").asString()))
                .contains("without lag", "lag apply", "lag receive", "lag both");
    }

    @Test
    void answersEveryCommandThroughBothClients() {
        JsonNode report = runBench("wide --case small,pipelines");
        assertThat(report.get("phases")
                        .valueStream()
                        .map(phase -> phase.get("name").asString()))
                .containsExactly("alone", "small, RESP", "small, Java", "pipelines, RESP", "pipelines, Java");
    }

    private static JsonNode runBench(String arguments) {
        CommandResult result = cluster.runCommand((Object[]) ("bench " + arguments + " " + COMMON_OPTIONS).split(" "));
        assertThat(result.exitCode()).as(result.toString()).isIn(0, MISSED_REQUIREMENT_EXIT_CODE);
        JsonNode report = result.parseJson();
        assertThat(report.at("/verdict/isValid").asBoolean())
                .as(result.stdout())
                .isTrue();
        assertThat(report.get("errorCount").asLong()).as(result.stdout()).isZero();
        assertThat(report.at("/moves/failedCount").asLong()).as(result.stdout()).isZero();
        return report;
    }
}
