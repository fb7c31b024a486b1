package io.shardgate.acceptance.compatibility;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.util.SafeEncoder;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Starts this build on data directories of an earlier release. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ReleasedDataTestBase {
    private static final JsonMapper JSON = JsonMapper.shared();
    private static final Set<String> RETRYABLE_ERRORS = Set.of("CLUSTERDOWN", "TIMEOUT");

    private final ReleasedFormat format;
    private FileChannel portLock;

    ReleasedDataTestBase(ReleasedFormat format) {
        this.format = format;
    }

    /** Keeps the test runs of other checkouts away from the fixtures' fixed ports. */
    @BeforeAll
    void lockPorts() throws IOException {
        Path lockFile = Path.of(
                System.getProperty("java.io.tmpdir"),
                "shardgate-fixture-ports-" + format.basePort + "-" + System.getProperty("user.name"));
        portLock = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        portLock.lock();
    }

    @AfterAll
    void unlockPorts() throws IOException {
        portLock.close();
    }

    @Test
    void keepsContentAndMoveHistoryOfStoppedCluster() throws IOException {
        try (ClusterFixture cluster = openFixture("stopped")) {
            cluster.startAllNodes();
            checkContent(cluster);
            JsonNode move = waitForMoveEnd(cluster, 1);
            assertThat(move.get("phase").asString()).isEqualTo("completed");
            assertThat(move.get("totalBytes").asLong()).isPositive();
            assertThat(waitForMoveEnd(cluster, 2).get("phase").asString()).isEqualTo("aborted");

            cluster.runCommand("move", "--shard", 1, "--to-group", 0, "--max-freeze", "10s")
                    .assertSuccess();
            cluster.killNode("storage-1-0");
            cluster.deleteNodeData("storage-1-0");
            cluster.startNode("storage-1-0");
            cluster.waitUntilHealthy();
            cluster.runCommand("group", "switchover", "--group", 1, "--to", "storage-1-0")
                    .assertSuccess();
            checkContent(cluster);
        }
    }

    /** Without continuity records, the group needs a recovery, which waits for every other group's primary. */
    void resumeGroupWithBlankMember(ClusterFixture cluster) {
        cluster.waitForStatus(status -> status.get("problems").toString().contains("start each member"));
        cluster.startNode("storage-1-0");
        cluster.runCommand("group", "recover", "--group", 0, "--accept-data-loss")
                .assertSuccess();
    }

    @Test
    void keepsWritesWithOneMemberBlankAndOneAbsent() throws IOException {
        try (ClusterFixture cluster = openFixture("killed-under-load")) {
            // The primary of group 0 is lost, so its last acknowledged writes remain on one follower only.
            removeDataDirectory(cluster, "storage-0-0");
            for (int index = 0; index < 3; index++) {
                cluster.startNode("coordinator-" + index);
                cluster.startNode("storage-0-" + index);
            }
            List.of("storage-1-1", "storage-1-2").forEach(cluster::startNode);
            cluster.waitForStatus(status -> status.get("problems").toString().contains("start storage-1-0"));
            resumeGroupWithBlankMember(cluster);
            cluster.startAllNodes();
            checkContent(cluster);
        }
    }

    @Test
    void rebuildsEmptyCoordinatorsDuringAHandoff() throws IOException {
        try (ClusterFixture cluster = openFixture("move-switched")) {
            for (int index = 0; index < 3; index++) {
                removeDataDirectory(cluster, "coordinator-" + index);
            }
            cluster.startAllNodes();
            checkContent(cluster);
            assertThat(cluster.getStatus().at("/shards/0/group").asInt()).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"move-copying", "move-catching-up", "move-switching", "move-switched", "recovered"})
    void endsInterruptedMove(String fixtureName) throws IOException {
        try (ClusterFixture cluster = openFixture(fixtureName)) {
            cluster.startAllNodes();

            // Until its handoff has committed, a move may also abort, for example if the target starts slowly.
            boolean isCompleted =
                    waitForMoveEnd(cluster, 1).get("phase").asString().equals("completed");
            if (Set.of("move-switched", "recovered", "handoff-lost").contains(fixtureName)) {
                assertThat(isCompleted).isTrue();
            }
            assertThat(cluster.getStatus().at("/shards/0/group").asInt()).isEqualTo(isCompleted ? 1 : 0);
            checkContent(cluster);
        }
    }

    void checkContentAcrossKill(String fixtureName) throws IOException {
        try (ClusterFixture cluster = openFixture(fixtureName)) {
            cluster.startAllNodes();
            checkContent(cluster);

            cluster.killAllNodes();
            cluster.startAllNodes();
            checkContent(cluster);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed-under-load", "move-switching"})
    void restoresBackupAsANewCluster(String fixtureName) throws IOException {
        try (ClusterFixture cluster = openFixture(fixtureName)) {
            if (format.compareTo(ReleasedFormat.FORMAT_3) < 0) {
                assertThat(cluster.runCommand("backup", "inspect").stdout()).contains("before release 0.2.0");
                cluster.runCommand("cluster", "up", "--detach", "--restored", "--allow-incomplete")
                        .assertSuccess();
            } else {
                cluster.runCommand("backup", "inspect").assertSuccess();
                cluster.runCommand("cluster", "up", "--detach", "--restored").assertSuccess();
            }

            checkRestoredContent(cluster, readExpectedContent(cluster));
        }
    }

    static void checkRestoredContent(ClusterFixture cluster, ObjectNode expected) throws IOException {
        JsonNode clusterId = cluster.getStatus().get("clusterId");
        assertThat((Object) expected.replace("clusterId", clusterId)).isNotEqualTo(clusterId);
        // The tokens are of the original cluster, so only the checks that need none remain.
        ArrayNode checks = (ArrayNode) expected.get("checks");
        checks.removeIf(check -> check.at("/reply/error").asString("").equals("BADTOKEN"));
        checks.forEach(check -> ((ArrayNode) check.get("command")).set(1, "NEW"));
        checkContent(cluster, expected);
    }

    static ObjectNode readExpectedContent(ClusterFixture cluster) {
        return (ObjectNode) JSON.readTree(cluster.getDirectory().resolve("expected.json"));
    }

    ClusterFixture openFixture(String name) throws IOException {
        ClusterFixture cluster = ClusterFixture.createUnstarted(format.basePort);
        cluster.isolateContinuityRecords();
        format.extractArchive(name, cluster.getDirectory());
        return cluster;
    }

    private static void removeDataDirectory(ClusterFixture cluster, String nodeId) throws IOException {
        Files.move(
                cluster.getDirectory().resolve("data/" + nodeId),
                cluster.getDirectory().resolve("lost-" + nodeId));
    }

    private static JsonNode waitForMoveEnd(ClusterFixture cluster, int moveId) {
        return await().atMost(WAIT_TIMEOUT)
                .until(
                        () -> cluster.runCommand("move", "status", moveId, "--json")
                                .assertSuccess()
                                .parseJson(),
                        move -> Set.of("completed", "aborted")
                                .contains(move.get("phase").asString()));
    }

    /** Checks the values, key versions, tokens and stored replies, and that no member has been rebuilt for damage. */
    static void checkContent(ClusterFixture cluster) throws IOException {
        checkContent(cluster, readExpectedContent(cluster));
    }

    private static void checkContent(ClusterFixture cluster, JsonNode expected) throws IOException {
        assertThat(expected.get("checks").size()).isGreaterThan(200);
        try (Jedis jedis = cluster.connectJedis(0)) {
            for (JsonNode check : expected.get("checks")) {
                assertThat(executeWithRetries(jedis, check.get("command")).toString())
                        .as("reply to %.300s", check.get("command"))
                        .isEqualTo(check.get("reply").toString());
            }
        }
        cluster.waitUntilHealthy();
        assertThat((Object) cluster.getStatus().get("clusterId")).isEqualTo(expected.get("clusterId"));
        for (JsonNode process : cluster.listProcesses()) {
            assertThat(Files.readString(Path.of(process.get("logFile").asString())))
                    .doesNotContainIgnoringCase("quarantine");
        }
    }

    private static JsonNode executeWithRetries(Jedis jedis, JsonNode command) {
        JsonNode reply = executeCommand(jedis, command);
        Predicate<JsonNode> isFinal =
                candidate -> !RETRYABLE_ERRORS.contains(candidate.path("error").asString(""));
        return isFinal.test(reply)
                ? reply
                : await().atMost(WAIT_TIMEOUT).until(() -> executeCommand(jedis, command), isFinal);
    }

    private static JsonNode executeCommand(Jedis jedis, JsonNode command) {
        String[] arguments =
                command.valueStream().skip(1).map(JsonNode::asString).toArray(String[]::new);
        try {
            List<?> tokenAndReply =
                    (List<?>) jedis.sendCommand(() -> command.get(0).asString().getBytes(UTF_8), arguments);
            return JSON.valueToTree(SafeEncoder.encodeObject(tokenAndReply.get(1)));
        } catch (JedisDataException error) {
            return JSON.createObjectNode().put("error", error.getMessage().split(" ", 2)[0]);
        }
    }
}
