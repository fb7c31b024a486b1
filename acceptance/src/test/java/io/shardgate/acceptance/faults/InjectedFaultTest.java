package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.CommandResult;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;

/** The {@code fault} commands, and the cluster's reaction to them. */
class InjectedFaultTest {
    private static final String COORDINATORS = "coordinator-0,coordinator-1,coordinator-2";
    private static final String MEMBERS = "storage-0-0,storage-0-1,storage-0-2";
    private static final String ROUTERS = "router-0,router-1";

    private static ClusterFixture cluster;

    @BeforeAll
    static void startCluster() {
        cluster = ClusterFixture.startCluster(1, 2, 2);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void clearLinkFaults() {
        setLinkFault(MEMBERS, String.join(",", COORDINATORS, MEMBERS, ROUTERS)).assertSuccess();
        cluster.waitUntilHealthy();
    }

    @Test
    void linkDelayAppliesToBothDirectionsAndOutlastsARestart() {
        setLinkFault("router-0", MEMBERS, "--delay", "40ms").assertSuccess();
        assertThat(measureFastestWrite()).isGreaterThanOrEqualTo(Duration.ofMillis(80));

        cluster.killNode("router-0");
        cluster.startNode("router-0");
        await().atMost(WAIT_TIMEOUT)
                .ignoreExceptions()
                .until(() -> cluster.readPage("router-0", "/ready"), "ready\n"::equals);
        await().atMost(WAIT_TIMEOUT).until(() -> measureFastestWrite().toMillis() >= 80);
    }

    @Test
    void syncDelayOfAllMembersDelaysEveryWrite() {
        List<String> memberIds = List.of(MEMBERS.split(",", -1));
        memberIds.forEach(nodeId -> setLag(nodeId, "--sync-delay", "150ms"));
        Duration latency = measureFastestWrite();
        memberIds.forEach(nodeId -> setLag(nodeId, "--sync-delay", "0s"));

        assertThat(latency).isGreaterThanOrEqualTo(Duration.ofMillis(150));
    }

    @Test
    void syncDelayOfThePrimaryCausesASwitchover() {
        String primaryId = cluster.getMemberId(0, "primary");
        setLag(primaryId, "--sync-delay", "150ms");
        try {
            await().atMost(WAIT_TIMEOUT).until(() -> measureFastestWrite().toMillis() < 150);

            JsonNode termChanges = cluster.getStatus().get("termChanges");
            assertThat(termChanges.get(termChanges.size() - 1).get("reason").asString())
                    .contains(primaryId + " syncs its log slowly");
        } finally {
            setLag(primaryId, "--sync-delay", "0s");
        }
    }

    @Test
    void partitionOfThePrimaryAndTheElectedCoordinatorCausesAFailoverAndCanBeCleared() {
        JsonNode initialStatus = cluster.getStatus();
        String primaryId = initialStatus.at("/groups/0/primary").asString();
        String minorityIds = primaryId + "," + initialStatus.get("coordinator").asString();
        String majorityIds = cluster.listProcesses().stream()
                .map(process -> process.get("id").asString())
                .filter(nodeId -> !minorityIds.contains(nodeId))
                .collect(Collectors.joining(","));
        setLinkFault(minorityIds, majorityIds, "--drop").assertSuccess();
        cluster.waitForStatus(status -> getProblem(status).equals(primaryId + " sends no heartbeats"));

        setLinkFault(majorityIds, minorityIds).assertSuccess();
        cluster.waitUntilHealthy();
    }

    @Test
    void writesResumeWhenTheRoutersCannotReachThePrimary() throws IOException {
        String primaryId = cluster.getMemberId(0, "primary");
        try (BackgroundLoad load = BackgroundLoad.startWithoutMoves(cluster)) {
            load.waitForAnswers();
            setLinkFault(ROUTERS, primaryId, "--drop").assertSuccess();
            load.waitForAnswers();
            load.stopAndVerify();
        }
        JsonNode status = cluster.getStatus();
        assertThat(status.at("/groups/0/primary").asString()).isNotEqualTo(primaryId);
        assertThat(status.get("termChanges").toString()).contains("of 2 routers cannot reach " + primaryId);
    }

    @Test
    void laggingFollowerIsNotReadyAndPreventsAStopOfTheOther() {
        String fastId = cluster.getMemberId(0, "syncFollower");
        String primaryId = cluster.getMemberId(0, "primary");
        String slowId = Stream.of(MEMBERS.split(",", -1))
                .filter(nodeId -> !List.of(primaryId, fastId).contains(nodeId))
                .findFirst()
                .orElseThrow();
        setLag(slowId, "--sync-delay", "60s");
        try {
            CommandResult result = cluster.runCommand("node", "check-stop", fastId);
            assertThat(result.exitCode()).isEqualTo(1);
            assertThat(result.stderr()).containsPattern(slowId + " is \\d+ s behind in syncing the log");
            cluster.waitForStatus(status -> getProblem(status).contains("s behind"));
            assertThatThrownBy(() -> cluster.readPage(slowId, "/ready")).hasMessageContaining("503");
        } finally {
            setLag(slowId, "--sync-delay", "0s");
        }
    }

    @Test
    void unknownProcessIsRefused() {
        CommandResult result = setLinkFault("router-9", MEMBERS, "--drop");
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains("nodeId=router-9 is not a running process");
    }

    private static String getProblem(JsonNode status) {
        return status.at("/groups/0/problem").asString();
    }

    private static CommandResult setLinkFault(String firstNodeIds, String secondNodeIds, String... options) {
        return cluster.runCommand(Stream.concat(
                        Stream.of("fault", "link", "--between", firstNodeIds, "--and", secondNodeIds),
                        Stream.of(options))
                .toArray());
    }

    private static void setLag(String nodeId, String option, String delay) {
        cluster.runCommand("fault", "lag", "--node", nodeId, option, delay).assertSuccess();
    }

    private static Duration measureFastestWrite() {
        long minNanos = Long.MAX_VALUE;
        try (Jedis client = cluster.connectJedis(0)) {
            for (int i = 0; i < 5; i++) {
                long startNanos = System.nanoTime();
                client.set("latency", "1");
                minNanos = Math.min(minNanos, System.nanoTime() - startNanos);
            }
        }
        return Duration.ofNanos(minNanos);
    }
}
