package io.shardgate.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.protocol.Slots;
import io.valkey.HostAndPort;
import io.valkey.Jedis;
import io.valkey.Protocol.Command;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/** A Valkey cluster whose groups are a primary and its replicas. Shards move by atomic slot migration. */
final class ValkeyCluster extends PeerCluster {
    private static final int TIMEOUT_MILLIS = 10_000;
    private static final Set<String> FINAL_MIGRATION_STATES = Set.of("success", "failed", "cancelled");

    ValkeyCluster(Manifest manifest) {
        super(manifest);
    }

    @Override
    void initializeCluster() throws IOException, InterruptedException {
        List<Node> nodes = manifest.processes();
        for (Node node : nodes) {
            POLLER.waitUntil(
                    node.id() + " answers", () -> callNode(node, Jedis::ping).equals("PONG"));
            callNode(node, client -> client.clusterSetConfigEpoch(nodes.indexOf(node) + 1L));
        }
        for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
            int[] range = {Slots.getFirstSlot(shardId, SHARD_COUNT), Slots.getLastSlot(shardId, SHARD_COUNT)};
            callNode(listMembers(getInitialGroupId(shardId)).getFirst(), client -> client.clusterAddSlotsRange(range));
        }
        for (Node node : nodes) {
            HostAndPort address = HostAndPort.from(node.address());
            // Without the bus port, MEET would connect to the client port plus 10,000.
            String busPort =
                    callNode(node, client -> client.configGet("cluster-port").get("cluster-port"));
            String[] arguments = {"MEET", address.getHost(), Integer.toString(address.getPort()), busPort};
            for (Node earlierNode : nodes.subList(0, nodes.indexOf(node))) {
                callNode(earlierNode, client -> client.sendCommand(Command.CLUSTER, arguments));
            }
        }
        String library = readLibrary();
        for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
            List<Node> members = listMembers(groupId);
            callNode(members.getFirst(), client -> client.functionLoad(library));
            String primaryId = callNode(members.getFirst(), Jedis::clusterMyId);
            for (Node replica : members.subList(1, members.size())) {
                POLLER.waitUntil(
                        replica.id() + " follows its primary",
                        () -> callNode(replica, client -> client.clusterReplicate(primaryId))
                                .equals("OK"));
            }
        }
        for (Node node : nodes) {
            POLLER.waitUntil(node.id() + " is ready", () -> callNode(node, ValkeyCluster::isReady));
        }
    }

    @Override
    List<Integer> listShardGroupIds() {
        Node node = manifest.processes().stream()
                .filter(PeerCluster::isRunning)
                .findFirst()
                .orElseThrow();
        List<Integer> groupIds = new ArrayList<>(Collections.nCopies(SHARD_COUNT, -1));
        for (Object element : (List<?>) callNode(node, client -> client.sendCommand(Command.CLUSTER, "SLOTS"))) {
            List<?> range = (List<?>) element;
            Object port = ((List<?>) range.get(2)).get(1);
            Node owner = manifest.processes().stream()
                    .filter(candidate -> candidate.address().endsWith(":" + port))
                    .findFirst()
                    .orElseThrow();
            int firstShardId = Slots.getShardId(((Long) range.get(0)).intValue(), SHARD_COUNT);
            int lastShardId = Slots.getShardId(((Long) range.get(1)).intValue(), SHARD_COUNT);
            Collections.fill(groupIds.subList(firstShardId, lastShardId + 1), owner.group());
        }
        return groupIds;
    }

    @Override
    boolean isPrimary(Node node) {
        return callNode(node, client -> client.info("replication")).contains("role:master");
    }

    @Override
    void transferShard(int shardId, int targetGroupId) throws IOException, InterruptedException {
        String targetId = callNode(findPrimary(targetGroupId), Jedis::clusterMyId);
        try (Jedis source = connectNode(findPrimary(listShardGroupIds().get(shardId)))) {
            source.sendCommand(
                    Command.CLUSTER,
                    "MIGRATESLOTS",
                    "SLOTSRANGE",
                    Integer.toString(Slots.getFirstSlot(shardId, SHARD_COUNT)),
                    Integer.toString(Slots.getLastSlot(shardId, SHARD_COUNT)),
                    "NODE",
                    targetId);
            POLLER.waitUntil(
                    "the migration ends",
                    () -> FINAL_MIGRATION_STATES.contains(
                            readNewestMigration(source).get("state")));
            Map<String, String> migration = readNewestMigration(source);
            if (!"success".equals(migration.get("state"))) {
                throw new IOException("the migration failed: " + migration);
            }
        }
        POLLER.waitUntil("the new owner is known", () -> listShardGroupIds().get(shardId) == targetGroupId);
    }

    @Override
    boolean acceptsClients(Node node) {
        return true;
    }

    @Override
    public void close() {}

    private static boolean isReady(Jedis client) {
        String replication = client.info("replication");
        return client.clusterInfo().contains("cluster_state:ok")
                && (replication.contains("role:master") || replication.contains("master_link_status:up"))
                && client.info("persistence").contains("aof_rewrite_in_progress:0");
    }

    private static Map<String, String> readNewestMigration(Jedis client) {
        List<?> fields = (List<?>) ((List<?>) client.sendCommand(Command.CLUSTER, "GETSLOTMIGRATIONS")).getFirst();
        Map<String, String> migration = new HashMap<>();
        for (int index = 0; index < fields.size(); index += 2) {
            if (fields.get(index + 1) instanceof byte[] value) {
                migration.put(new String((byte[]) fields.get(index), UTF_8), new String(value, UTF_8));
            }
        }
        return migration;
    }

    private static String readLibrary() throws IOException {
        try (InputStream input = Objects.requireNonNull(ValkeyCluster.class.getResourceAsStream("game.lua"))) {
            return new String(input.readAllBytes(), UTF_8);
        }
    }

    private static Jedis connectNode(Node node) {
        HostAndPort address = HostAndPort.from(node.address());
        return new Jedis(address.getHost(), address.getPort(), TIMEOUT_MILLIS);
    }

    private static <T> T callNode(Node node, Function<Jedis, T> call) {
        try (Jedis client = connectNode(node)) {
            return call.apply(client);
        }
    }
}
