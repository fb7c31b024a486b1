package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.sendSignal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.transport.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;
import tools.jackson.databind.JsonNode;

/** Processes, disks and groups that return under a name or number that another one has taken. */
class MemberIdentityTest {
    private static final String KEY = "{p1}:profile";
    private static final List<String> NEW_NODE_IDS = List.of("new-a", "new-b", "new-c");

    private final List<RunningCommand> extraNodes = new ArrayList<>();
    private ClusterFixture cluster;

    @AfterEach
    void stopProcesses() {
        extraNodes.stream().filter(RunningCommand::isRunning).forEach(node -> sendSignal(node.getPid(), "KILL"));
        extraNodes.forEach(RunningCommand::close);
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void replacedProcessExitsAndDoesNotVoteInTheNextFailover() throws IOException, InterruptedException {
        cluster = ClusterFixture.startCluster(1, 1, 1);
        cluster.waitUntilHealthy();
        JsonNode roles = cluster.getStatus().at("/groups/0");
        String nodeId = roles.get("asyncFollower").asString();
        String delayedId = roles.get("syncFollower").asString();
        int formerPort = Ports.reserveRange(3);
        int successorPort = Ports.reserveRange(3);
        try (AddressForwarder hostName = new AddressForwarder(formerPort)) {
            cluster.killNode(nodeId);
            RunningCommand former = startStorageNode(nodeId, formerPort, hostName.getAddress());
            waitUntilVerified(former);
            writeGold(100);

            sendSignal(former.getPid(), "STOP");
            hostName.changeTarget(successorPort);
            RunningCommand successor = startStorageNode(nodeId, successorPort, hostName.getAddress());
            waitUntilVerified(successor);

            sendSignal(successor.getPid(), "STOP");

            sendSignal(former.getPid(), "CONT");
            Thread.sleep(1_500);
            sendSignal(successor.getPid(), "CONT");
            cluster.runCommand("fault", "lag", "--node", delayedId, "--receive-delay", "5s")
                    .assertSuccess();
            writeGold(1000);
            cluster.killNode(roles.get("primary").asString());
            cluster.runCommand("fault", "lag", "--node", delayedId, "--receive-delay", "0s")
                    .assertSuccess();

            assertThat(readGold()).isEqualTo("1000");
            await().atMost(WAIT_TIMEOUT).until(() -> !former.isRunning());
            assertThat(former.waitForExit().exitCode()).isEqualTo(1);
            assertThat(former.readOutput()).contains("was superseded by incarnation=");
        }
    }

    @Test
    void restartedPrimaryServesWhileAFollowerIsDead() {
        cluster = ClusterFixture.startCluster(1, 1, 1);
        cluster.waitUntilHealthy();
        String primaryId = cluster.getMemberId(0, "primary");
        String deadId = cluster.getMemberId(0, "syncFollower");
        cluster.killNode(deadId);
        Path logFile = cluster.getDirectory().resolve("logs").resolve(primaryId + ".log");
        await().atMost(WAIT_TIMEOUT).until(() -> Files.readString(logFile).contains("Excluding " + deadId));
        writeGold(100);
        cluster.killNode(primaryId);
        cluster.startNode(primaryId);

        assertThat(readGold()).isEqualTo("100");
        writeGold(1000);
        cluster.startNode(deadId);
        cluster.waitUntilHealthy();
        assertThat(readGold()).isEqualTo("1000");
    }

    @Test
    void stoppedGroupKeepsItsShardsWhenRebuiltCoordinatorsAddAGroup() {
        cluster = ClusterFixture.startCluster(2, 1, 2);
        cluster.waitUntilHealthy();
        assertThat(cluster.locateKey(KEY).get("group").asInt()).isEqualTo(1);
        writeGold(100);
        List<String> stoppedIds = listMemberIds(1);
        stoppedIds.forEach(cluster::killNode);
        rebuildCoordinators();
        addGroup();
        cluster.startAllNodes();

        assertThat(readGold()).isEqualTo("100");
        cluster.waitUntilHealthy();
        assertThat(listMemberIds(1)).isEqualTo(stoppedIds);
        assertThat(listMemberIds(2)).isEqualTo(NEW_NODE_IDS);
    }

    @Test
    void retiredNodeDoesNotExpelTheGroupThatHasItsNumber() {
        cluster = ClusterFixture.startCluster(2, 1, 1);
        cluster.waitUntilHealthy();
        List<String> retiredIds = listMemberIds(1);
        // Each new address raises the list version, so the retired node's is above that of the later group.
        String retiredId = retiredIds.getFirst();
        cluster.killNode(retiredId);
        RunningCommand movedNode = restartAtNewAddress(retiredId);
        waitUntilVerified(movedNode);
        cluster.runCommand("group", "remove", "--group", 1).assertSuccess();
        sendSignal(movedNode.getPid(), "KILL");
        retiredIds.subList(1, 3).forEach(cluster::killNode);
        rebuildCoordinators();
        addGroup();
        writeGold(100);
        cluster.moveShard(0, 1);

        RunningCommand retired = restartAtNewAddress(retiredId);
        cluster.waitForStatus(
                status -> status.get("nodes").findValuesAsString("id").contains(retiredId));

        assertThat(listMemberIds(1)).isEqualTo(NEW_NODE_IDS);
        assertThat(readGold()).isEqualTo("100");
        cluster.waitUntilHealthy();
        await().atMost(WAIT_TIMEOUT).until(() -> retired.readOutput().contains("another group has that number"));
    }

    private void rebuildCoordinators() {
        List<String> coordinatorIds = listCoordinatorValues("id");
        coordinatorIds.forEach(cluster::killNode);
        coordinatorIds.forEach(cluster::deleteNodeData);
        // Each command waits for a quorum, so all three run at once.
        List<RunningCommand> starts = coordinatorIds.stream()
                .map(nodeId -> cluster.startCommand("cluster", "start-node", nodeId))
                .toList();
        for (RunningCommand start : starts) {
            try (start) {
                start.waitForExit().assertSuccess();
            }
        }
        cluster.waitForStatus(status -> status.at("/groups/0/healthy").asBoolean(false)
                && status.at("/shards/0/served").asBoolean(false));
    }

    private RunningCommand restartAtNewAddress(String nodeId) {
        int port = Ports.reserveRange(3);
        return startStorageNode(
                nodeId, DataDirectory.findDirectory(cluster, nodeId).path(), port, HOST + ":" + port);
    }

    private void addGroup() {
        for (String nodeId : NEW_NODE_IDS) {
            int port = Ports.reserveRange(3);
            startStorageNode(nodeId, port, HOST + ":" + port);
        }
        cluster.runCommand("group", "add", "--nodes", String.join(",", NEW_NODE_IDS))
                .assertSuccess();
    }

    private RunningCommand startStorageNode(String nodeId, int port, String advertisedAddress) {
        return startStorageNode(nodeId, cluster.getDirectory().resolve("storage-at-" + port), port, advertisedAddress);
    }

    private RunningCommand startStorageNode(String nodeId, Path dataDirectory, int port, String advertisedAddress) {
        extraNodes.add(RunningCommand.startShardgate(
                "storage",
                "--node-id=" + nodeId,
                "--data-dir=" + dataDirectory,
                "--listen=" + HOST + ":" + port,
                "--advertise=" + advertisedAddress,
                "--coordinator=" + String.join(",", listCoordinatorValues("address")),
                "--memory=512MiB"));
        return extraNodes.getLast();
    }

    private List<String> listCoordinatorValues(String fieldName) {
        return cluster.listProcesses().stream()
                .filter(process -> process.get("role").asString().equals("coordinator"))
                .map(process -> process.get(fieldName).asString())
                .toList();
    }

    private List<String> listMemberIds(int groupIndex) {
        return cluster.getStatus()
                .get("groups")
                .get(groupIndex)
                .get("members")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
    }

    private void waitUntilVerified(RunningCommand node) {
        await().atMost(WAIT_TIMEOUT).until(() -> node.readOutput().contains("Verified at index="));
        cluster.waitUntilHealthy();
    }

    /** Repeats the write under one request ID until it is acknowledged. */
    private void writeGold(int gold) {
        retryCommand(jedis -> jedis.sendCommand(
                () -> "SESSION".getBytes(UTF_8),
                "NEW",
                "REQID",
                "gold-" + gold,
                "HSET",
                KEY,
                "gold",
                String.valueOf(gold)));
    }

    private String readGold() {
        return retryCommand(jedis -> String.valueOf(jedis.hget(KEY, "gold")));
    }

    private <T> T retryCommand(Function<Jedis, T> command) {
        try (Jedis jedis = cluster.connectJedis(0)) {
            return await().atMost(WAIT_TIMEOUT)
                    .ignoreException(JedisDataException.class)
                    .until(() -> command.apply(jedis), Objects::nonNull);
        }
    }
}
