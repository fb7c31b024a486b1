package io.shardgate.acceptance.commands;

import static io.shardgate.acceptance.commands.RespConnection.splitLines;
import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.findProgram;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.protocol.RespWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plain commands while a router or storage nodes are paused, a client does not read, or clients send more than the cluster takes. */
class PipelineFaultTest {
    private static ClusterFixture cluster;

    private final String key = UUID.randomUUID().toString();

    @BeforeAll
    static void startCluster() {
        cluster = ClusterFixture.startCluster(2, 2, 2);
    }

    @BeforeEach
    void waitUntilHealthy() {
        cluster.waitUntilHealthy();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** With padding, the close waits in the client's socket until the router has read the data before it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 300_000})
    void dropsAWriteThatItsClientAbandonedOnAPausedRouter(int paddingBytes) throws Exception {
        try (RespConnection other = connectRouter(1)) {
            cluster.pauseNode("router-0");
            try {
                try (RespConnection abandoned = connectRouter(0)) {
                    abandoned.writeCommands(splitLines("HSET " + key + " sword 1", "ECHO " + "x".repeat(paddingBytes)));
                    Thread.sleep(1_000);
                }
                assertThat(other.sendLines("HSET " + key + " sword 1", "HSET " + key + " sword 0"))
                        .containsExactly(":1", ":0");
            } finally {
                cluster.resumeNode("router-0");
            }
            try (RespConnection later = connectRouter(0)) {
                assertThat(later.sendLines("HSET " + key + " shield 1")).containsExactly(":1");
            }
            waitForNoConnections();
            assertThat(other.sendLines("HGET " + key + " sword")).containsExactly("$0");
        }
    }

    /** The pause exceeds twice the request timeout. */
    @Test
    void waitsForAPausedGroupAndDropsOnlyTheWriteOfAClosedConnection() throws Exception {
        int groupId = cluster.locateKey("b").get("group").asInt();
        List<String> memberIds = cluster.listMemberIdsByRole(groupId);
        try (RespConnection connection = connectRouter(0)) {
            connection.sendLines("SET a 1000", "SET b 0", "SET {b}:abandoned 0", "SET {b}:lock 1");
            memberIds.forEach(cluster::pauseNode);
            try {
                connection.writeCommands(splitLines("GET b", "SET a 900", "SET b 1"));
                try (RespConnection abandoned = connectRouter(0)) {
                    abandoned.writeCommands(splitLines("SET {b}:abandoned 1"));
                    Thread.sleep(2_000);
                }
                connection.writeCommands(splitLines("TXN 2 GET b 2 DEL {b}:lock"));
                Thread.sleep(1_500);
            } finally {
                memberIds.forEach(cluster::resumeNode);
            }

            assertThat(List.of(connection.readValue(), connection.readValue(), connection.readValue()))
                    .map(Object::toString)
                    .containsExactly("$0", "+OK", "+OK");
            assertThat(connection.readValue().toString()).containsSubsequence(":1", "$1", ":1");
            assertThat(connection.sendLines("SET c 1", "GET {b}:abandoned")).containsExactly("+OK", "$0");
        }
    }

    @Test
    void keepsAClientThatHasNotReadTheReplyOfAPlainWrite() throws Exception {
        int readCount = 40;
        try (RespConnection connection = connectRouter(0)) {
            List<List<String>> commands = new ArrayList<>(splitLines("SET " + key + " " + "x".repeat(1_000_000)));
            commands.addAll(Collections.nCopies(readCount, List.of("GET", key)));
            connection.writeCommands(commands);
            // This exceeds twice the router's write timeout.
            Thread.sleep(22_000);
            assertThat(connection.readValue().text()).isEqualTo("+OK");
            for (int i = 0; i < readCount; i++) {
                assertThat(connection.readValue().getContent().length()).isEqualTo(1_000_000);
            }
        }
    }

    @Test
    void survivesThousandsOfConnectionsThatEachQueueAWrite() throws IOException {
        List<List<String>> commands = splitLines("MULTI", "SET " + key + " " + "x".repeat(60_000));
        int port = cluster.getRouterPort(0);
        List<RespConnection> connections = new ArrayList<>();
        try {
            while (connections.size() < 9_000) {
                connections.add(new RespConnection(port));
                connections.getLast().writeCommands(commands);
            }
            for (RespConnection connection : connections) {
                assertThat(connection.readValue().text()).isEqualTo("+OK");
                assertThat(connection.readValue().text()).isEqualTo("+QUEUED");
            }
            try (RespConnection other = connectRouter(0)) {
                assertThat(other.sendLines("SET " + key + " 1", "GET " + key)).containsExactly("+OK", "$1");
            }
        } finally {
            for (RespConnection connection : connections) {
                connection.close();
            }
        }
        waitForNoConnections();
        assertThat(cluster.readMetric("router-0", "shardgate_router_client_buffer_bytes"))
                .isZero();
    }

    @Test
    void loadsLargePlayersWithValkeyCli(@TempDir Path directory) throws IOException {
        findProgram("valkey-cli");
        int playerCount = 400;
        RespWriter commands = new RespWriter();
        for (int playerIndex = 0; playerIndex < playerCount; playerIndex++) {
            commands.writeArrayHeader(6_002).writeBulkString("HSET").writeBulkString(key + ":" + playerIndex);
            for (int itemIndex = 0; itemIndex < 3_000; itemIndex++) {
                commands.writeBulkString("item:" + itemIndex).writeBulkString("x".repeat(90));
            }
        }
        Path file = Files.write(directory.resolve("commands"), commands.takeBytes());
        var result = runProgram(
                "bash", "-c", "valkey-cli -h \"$0\" -p \"$1\" --pipe <\"$2\"", HOST, cluster.getRouterPort(0), file);
        assertThat(result.assertSuccess().stdout()).contains("errors: 0, replies: " + playerCount);
    }

    @Test
    void runsDeepPipelinesOfValkeyBenchmark() {
        findProgram("valkey-benchmark");
        var result = runProgram(splitLines("valkey-benchmark -h %s -p %d -c 50 -P 1000 -n 400000 -r 20000 -t set,get -q"
                        .formatted(HOST, cluster.getRouterPort(0)))
                .getFirst()
                .toArray());
        assertThat(result.assertSuccess().stderr()).isEmpty();
    }

    private static RespConnection connectRouter(int routerIndex) throws IOException {
        return new RespConnection(cluster.getRouterPort(routerIndex));
    }

    private static void waitForNoConnections() {
        await().atMost(WAIT_TIMEOUT)
                .until(() -> cluster.readMetric("router-0", "shardgate_router_client_connections") == 0);
    }
}
