package io.shardgate.router;

import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MapChecksums;
import io.shardgate.core.topology.ShardRoute;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A router's cache of the shard map. Each update costs O(1), and a route is only ever replaced by a newer one. */
final class RoutingTable {
    private final Environment environment;
    private final Map<Integer, Group> groupsById = new HashMap<>();
    private final Map<Peer, Node> nodesByPeer = new HashMap<>();
    private final MapChecksums checksums = new MapChecksums();
    private Shard[] shards = new Shard[0];
    private long clusterId;

    RoutingTable(Environment environment) {
        this.environment = environment;
    }

    /** Binds the table to the first cluster that it is offered. Returns whether the arguments match that cluster. */
    boolean bindCluster(long offeredClusterId, int shardCount) {
        if (shards.length == 0) {
            clusterId = offeredClusterId;
            shards = new Shard[shardCount];
            Arrays.setAll(shards, shardId -> new Shard());
        }
        return clusterId == offeredClusterId && shards.length == shardCount;
    }

    long getClusterId() {
        return clusterId;
    }

    List<Integer> listChecksums() {
        return checksums.listChecksums();
    }

    int getShardCount() {
        return shards.length;
    }

    Shard getShard(int shardId) {
        return shards[shardId];
    }

    @Nullable
    Group findGroup(int groupId) {
        return groupsById.get(groupId);
    }

    @Nullable
    Node findNode(Peer peer) {
        return nodesByPeer.get(peer);
    }

    /** Returns whether {@code route} was newer than the known one. */
    boolean updateShard(ShardRoute route) {
        if (route.shardId() < 0 || route.shardId() >= shards.length) {
            return false;
        }
        Shard shard = shards[route.shardId()];
        if (route.generation() <= shard.generation) {
            return false;
        }
        checksums.replaceShard(route.shardId(), shard.generation, route.generation());
        shard.generation = route.generation();
        shard.groupId = route.groupId();
        return true;
    }

    /** Returns whether {@code route} was newer than the known one. */
    boolean updateGroup(GroupRoute route) {
        Group known = groupsById.get(route.groupId());
        if (known != null && !route.isNewerThan(known.route)) {
            return false;
        }
        checksums.replaceGroup(route.groupId(), known == null ? null : known.route, route);
        long nowNanos = environment.getNanoTime();
        Group group = known != null ? known : new Group(route, nowNanos);
        groupsById.put(route.groupId(), group);
        group.setRoute(
                route,
                (member, role) -> nodesByPeer.computeIfAbsent(
                        environment.getPeer(member.nodeId(), member.address()),
                        peer -> new Node(peer, group, role, nowNanos)));
        return true;
    }

    void removeGroup(int groupId) {
        Group removed = groupsById.remove(groupId);
        checksums.replaceGroup(groupId, removed == null ? null : removed.route, null);
    }
}
