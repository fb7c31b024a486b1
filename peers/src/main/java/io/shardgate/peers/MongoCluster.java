package io.shardgate.peers;

import static io.shardgate.peers.MongoDriver.COLLECTION;
import static io.shardgate.peers.MongoDriver.DATABASE;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.model.Sorts;
import io.shardgate.protocol.Slots;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.Document;
import org.bson.types.MaxKey;
import org.bson.types.MinKey;

/** A MongoDB sharded cluster whose groups are replica sets. Each shard of the benchmark is one chunk. */
final class MongoCluster extends PeerCluster {
    private static final String NAMESPACE = DATABASE + "." + COLLECTION;
    private static final String GROUP_PREFIX = "group-";

    private final Map<Node, MongoClient> clients = new ConcurrentHashMap<>();

    MongoCluster(Manifest manifest) {
        super(manifest);
    }

    @Override
    void initializeCluster() throws IOException, InterruptedException {
        initiateReplicaSet("config", listNodes("coordinator"));
        for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
            initiateReplicaSet(GROUP_PREFIX + groupId, listMembers(groupId));
        }
        for (Node router : listNodes("router")) {
            POLLER.waitUntil(
                    router.id() + " answers",
                    () -> !runCommand(router, new Document("ping", 1)).isEmpty());
        }
        runCommand(getRouter(), new Document("balancerStop", 1));
        for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
            List<Node> members = listMembers(groupId);
            POLLER.waitUntil(
                    "groupId=" + groupId + " has a primary",
                    () -> members.stream().anyMatch(this::isPrimary));
            String seed = GROUP_PREFIX + groupId + "/" + findPrimary(groupId).address();
            runCommand(getRouter(), new Document("addShard", seed));
        }
        // With zones, shardCollection creates each chunk in its group; moving 16 empty chunks would take longer.
        assignZones();
        runCommand(getRouter(), new Document("shardCollection", NAMESPACE).append("key", new Document("_id", 1)));
    }

    @Override
    List<Integer> listShardGroupIds() {
        var config = getClient(getRouter()).getDatabase("config");
        Document collection = Objects.requireNonNull(config.getCollection("collections")
                .find(new Document("_id", NAMESPACE))
                .first());
        return config.getCollection("chunks")
                .find(new Document("uuid", collection.get("uuid")))
                .sort(Sorts.ascending("min"))
                .map(chunk -> Integer.parseInt(chunk.getString("shard").substring(GROUP_PREFIX.length())))
                .into(new ArrayList<>());
    }

    @Override
    boolean isPrimary(Node node) {
        return runCommand(node, new Document("hello", 1)).getBoolean("isWritablePrimary");
    }

    @Override
    void transferShard(int shardId, int targetGroupId) {
        runCommand(
                getRouter(),
                new Document("moveRange", NAMESPACE)
                        .append("min", createBound(shardId))
                        .append("max", createBound(shardId + 1))
                        .append("toShard", GROUP_PREFIX + targetGroupId));
    }

    @Override
    boolean acceptsClients(Node node) {
        return node.role().equals("router");
    }

    @Override
    public void close() {
        clients.values().forEach(MongoClient::close);
    }

    void initiateReplicaSet(String name, List<Node> members) {
        List<Document> memberConfigs = members.stream()
                .map(node -> new Document("_id", members.indexOf(node)).append("host", node.address()))
                .toList();
        members.forEach(node -> runCommand(node, new Document("ping", 1)));
        // Without chaining, no secondary replicates through another one. The defaults have the same ratio of 5 to 1.
        Document settings = new Document("chainingAllowed", false)
                .append("electionTimeoutMillis", manifest.failureTimeoutMillis())
                .append("heartbeatIntervalMillis", manifest.failureTimeoutMillis() / 5);
        Document config = new Document("_id", name)
                .append("configsvr", members.getFirst().role().equals("coordinator"))
                .append("members", memberConfigs)
                .append("settings", settings);
        runCommand(members.getFirst(), new Document("replSetInitiate", config));
    }

    /** Zones bind only the initial placement and the balancer, which is stopped. */
    private void assignZones() {
        for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
            String zone = "shard-" + shardId;
            runCommand(
                    getRouter(),
                    new Document("addShardToZone", GROUP_PREFIX + getInitialGroupId(shardId)).append("zone", zone));
            runCommand(
                    getRouter(),
                    new Document("updateZoneKeyRange", NAMESPACE)
                            .append("min", createBound(shardId))
                            .append("max", createBound(shardId + 1))
                            .append("zone", zone));
        }
    }

    /** Returns the inclusive lower bound of a shard, which is the exclusive upper bound of the previous one. */
    private static Document createBound(int shardId) {
        return new Document(
                "_id",
                switch (shardId) {
                    case 0 -> new MinKey();
                    case SHARD_COUNT -> new MaxKey();
                    default -> MongoDriver.formatSlot(Slots.getFirstSlot(shardId, SHARD_COUNT));
                });
    }

    private Node getRouter() {
        return listNodes("router").getFirst();
    }

    private MongoClient getClient(Node node) {
        return clients.computeIfAbsent(
                node, _ -> MongoClients.create("mongodb://" + node.address() + "/?directConnection=true"));
    }

    private Document runCommand(Node node, Document command) {
        return getClient(node).getDatabase("admin").runCommand(command);
    }
}
