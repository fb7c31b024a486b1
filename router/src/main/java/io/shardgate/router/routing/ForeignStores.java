package io.shardgate.router.routing;

import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.ShardIds;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the nodes that may answer token reads of a shard which the routing table places in another group. Invariant: a member of a former
 * owner is listed until a report that was requested after the change of the owner shows that its store is gone.
 *
 * <p>A router that has missed a generation, as at its start, does not know the former owners. It then lists every node until that node
 * has reported once.
 */
public final class ForeignStores {
    private static final class Stores {
        final Set<Integer> shardIds = new HashSet<>();
        boolean isUnknown;

        /** A report that was requested before this version may lack a shard. */
        long version;
    }

    private final RoutingTable routes;
    private final Map<Node, Stores> storesByNode = new LinkedHashMap<>();
    private long version;
    private boolean hasMissedGeneration;

    ForeignStores(RoutingTable routes) {
        this.routes = routes;
    }

    /** Returns the value to pass to {@link #recordReport} with the answer to a request that is sent now. */
    public long getVersion() {
        return version;
    }

    /** {@code shard} still has its previous route. */
    void recordRouteChange(Shard shard, ShardRoute route) {
        if (route.generation() != shard.generation + 1) {
            hasMissedGeneration = true;
        } else if (shard.generation > 0) {
            addStores(shard.groupId, route.shardId());
        }
    }

    /** A node that is new to this router may be an old member of a former owner. */
    void recordNewNode() {
        hasMissedGeneration = true;
    }

    public void addStores(int groupId, int shardId) {
        Group group = routes.findGroup(groupId);
        for (Node node : group == null ? List.<Node>of() : group.listNodes()) {
            changeStores(node).shardIds.add(shardId);
        }
    }

    /** Lists no node of unknown stores for a shard in its first generation, which has had no other owner. */
    public List<Node> listNodes(int shardId) {
        boolean hasFormerOwner = routes.getShard(shardId).generation > 1;
        if (hasMissedGeneration && hasFormerOwner) {
            hasMissedGeneration = false;
            routes.listGroups()
                    .forEach(group -> group.listNodes().forEach(node -> changeStores(node).isUnknown = true));
        }
        storesByNode.keySet().removeIf(node -> !isMember(node));
        return storesByNode.entrySet().stream()
                .filter(entry -> (entry.getValue().isUnknown && hasFormerOwner)
                        || entry.getValue().shardIds.stream().anyMatch(id -> ShardIds.haveCommonSlots(id, shardId)))
                .map(Map.Entry::getKey)
                .toList();
    }

    public void recordReport(Node node, List<Integer> storedShardIds, long requestVersion) {
        Stores stores = storesByNode.get(node);
        if (stores == null || stores.version > requestVersion) {
            return;
        }
        stores.isUnknown = false;
        stores.shardIds.clear();
        storedShardIds.stream().filter(shardId -> !isOwner(node, shardId)).forEach(stores.shardIds::add);
        if (stores.shardIds.isEmpty()) {
            storesByNode.remove(node);
        }
    }

    private Stores changeStores(Node node) {
        Stores stores = storesByNode.computeIfAbsent(node, _ -> new Stores());
        stores.version = ++version;
        return stores;
    }

    private boolean isOwner(Node node, int shardId) {
        return ShardIds.getRootId(shardId) < routes.getShardCount()
                && routes.getPools().isLeaf(shardId)
                && routes.getShard(shardId).groupId == node.group.route.groupId();
    }

    private boolean isMember(Node node) {
        Group group = routes.findGroup(node.group.route.groupId());
        return group != null && group.listNodes().contains(node);
    }
}
