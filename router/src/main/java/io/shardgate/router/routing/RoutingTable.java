package io.shardgate.router.routing;

import io.shardgate.core.message.MapMessage.MapUpdate;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MapChecksums;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.PoolDefinition;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.PoolTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A router's cache of the shard map. Each update costs O(1). A route is replaced by a newer one, and by any route from a
 * coordinator that was elected after it was learned: a restore from a backup takes terms and generations back, and always
 * starts a new stream. If that coordinator is merely behind, the first refusal corrects the route again.
 */
public final class RoutingTable {
    private final Environment environment;
    private final Map<Integer, Group> groupsById = new HashMap<>();
    private final Map<Peer, Node> nodesByPeer = new HashMap<>();
    private final MapChecksums checksums = new MapChecksums();
    private final ForeignStores foreignStores = new ForeignStores(this);
    /** The root shards, by ID. */
    private Shard[] shards = new Shard[0];

    private final Map<Integer, Shard> childrenByHashKey = new HashMap<>();
    private final Set<Integer> splitShardIds = new HashSet<>();

    /** Whether {@link #pools} lacks a change of {@link #splitShardIds}. */
    private boolean haveSplitsChanged;

    private PoolTable pools = PoolTable.createInitial(0, 0);
    private PoolCatalog catalog = PoolCatalog.EMPTY;
    private long clusterId;
    private long streamId;
    private long minRecoveryTimeMillis;
    private long highestRecoveryTimeMillis;

    public RoutingTable(Environment environment) {
        this.environment = environment;
    }

    /** Binds the table to the first cluster that it is offered. Returns whether the arguments match that cluster. */
    public boolean bindCluster(long offeredClusterId, int shardCount) {
        if (shards.length == 0) {
            clusterId = offeredClusterId;
            setPools(PoolTable.createInitial(clusterId, shardCount));
        }
        return clusterId == offeredClusterId && pools.getPool(0).shardCount() == shardCount;
    }

    public PoolTable getPools() {
        if (haveSplitsChanged) {
            haveSplitsChanged = false;
            pools = pools.withSplitShards(splitShardIds);
        }
        return pools;
    }

    /**
     * Adds the pools of {@code offered} that the table lacks, and returns them. Their shards have no routes yet. A conflict, as
     * after a restore from an older backup, stops the process, because its clients would read and write the wrong shards.
     */
    public List<PoolDefinition> learnPools(PoolCatalog offered) {
        int formerCount = catalog.pools().size();
        catalog = catalog.mergeWith(offered.withoutProposal());
        if (catalog.pools().size() > formerCount) {
            setPools(catalog.extendTable(pools));
        }
        return catalog.pools().subList(formerCount, catalog.pools().size());
    }

    /** Returns a random shard, if possible one whose primary is responsive and in this router's region. */
    public int selectNearShardId() {
        int firstShardId = environment.getRandom().nextInt(shards.length);
        int selectedId = firstShardId;
        int slot = splitShardIds.isEmpty() ? 0 : environment.getRandom().nextInt(Slots.SLOT_COUNT);
        for (int offset = 0; offset < shards.length; offset++) {
            int shardId = getPools().findLeafId((firstShardId + offset) % shards.length, slot);
            Group group = findGroup(getShard(shardId).groupId);
            if (group != null && group.getNode(Role.PRIMARY).health == Node.Health.RESPONSIVE) {
                selectedId = shardId;
                if (group.getNode(Role.PRIMARY).distance != Distance.OTHER_REGION) {
                    break;
                }
            }
        }
        return selectedId;
    }

    boolean hasSeveralRegions() {
        return groupsById.values().stream()
                        .map(group -> group.route.primary().getLocation().region())
                        .distinct()
                        .count()
                > 1;
    }

    private void setPools(PoolTable newPools) {
        Shard[] formerShards = shards;
        pools = newPools;
        shards = new Shard[newPools.getRootCount()];
        Arrays.setAll(shards, shardId -> shardId < formerShards.length ? formerShards[shardId] : new Shard());
    }

    public ForeignStores getForeignStores() {
        return foreignStores;
    }

    public long getClusterId() {
        return clusterId;
    }

    public List<Integer> listChecksums() {
        return checksums.listChecksums();
    }

    public int getShardCount() {
        return shards.length;
    }

    public Shard getShard(int shardId) {
        return ShardIds.isRoot(shardId)
                ? shards[shardId]
                : childrenByHashKey.computeIfAbsent(ShardIds.computeHashKey(shardId), _ -> new Shard());
    }

    public @Nullable Group findGroup(int groupId) {
        return groupsById.get(groupId);
    }

    public List<Group> listGroups() {
        return new ArrayList<>(groupsById.values());
    }

    public @Nullable Node findNode(Peer peer) {
        return nodesByPeer.get(peer);
    }

    /** Returns the group after {@code previous} in a cyclic order, or a random one. Returns null without any group. */
    public @Nullable Group findNextGroup(@Nullable Group previous) {
        List<Group> groups = listGroups();
        if (groups.isEmpty()) {
            return null;
        }
        int index = previous == null ? environment.getRandom().nextInt(groups.size()) : groups.indexOf(previous) + 1;
        return groups.get(index % groups.size());
    }

    /** See {@link MapUpdate}. */
    public long getMinRecoveryTimeMillis() {
        return minRecoveryTimeMillis;
    }

    public void setMinRecoveryTimeMillis(long timeMillis) {
        minRecoveryTimeMillis = timeMillis;
        highestRecoveryTimeMillis = Math.max(highestRecoveryTimeMillis, timeMillis);
    }

    /** Returns whether the last map update shows a forced recovery. */
    public boolean hasHadRecovery() {
        return minRecoveryTimeMillis > MapUpdate.NO_RECOVERY_TIME_MILLIS;
    }

    public void setStreamId(long streamId) {
        this.streamId = streamId;
    }

    /** Returns whether {@code route} replaced the known one. {@code isPublished} marks a route of the current stream. */
    public boolean updateShard(ShardRoute route, boolean isPublished) {
        if (route.shardId() < 0 || ShardIds.getRootId(route.shardId()) >= shards.length) {
            return false;
        }
        Shard shard = getShard(route.shardId());
        route.listChildRoutes().forEach(childRoute -> updateShard(childRoute, false));
        if (route.generation() <= shard.generation && !(isPublished && shard.streamId != streamId)) {
            return false;
        }
        checksums.replaceShard(new ShardRoute(route.shardId(), shard.generation, shard.groupId), route);
        haveSplitsChanged |=
                route.isSplit() ? splitShardIds.add(route.shardId()) : splitShardIds.remove(route.shardId());
        foreignStores.recordRouteChange(shard, route);
        if (isPublished) {
            boolean lacksRecovery = minRecoveryTimeMillis < highestRecoveryTimeMillis;
            shard.minGeneration = lacksRecovery ? Math.max(shard.minGeneration, shard.generation) : 0;
        }
        shard.generation = route.generation();
        shard.groupId = route.groupId();
        shard.streamId = streamId;
        return true;
    }

    /**
     * Marks the ancestors of the shard of {@code route} as split, unless one has a later route, as after a forced recovery. They get the lowest
     * generation that their splits can have, so any later route replaces the inferred one.
     */
    public void inferSplits(ShardRoute route) {
        if (route.shardId() < 0 || ShardIds.getRootId(route.shardId()) >= shards.length) {
            return;
        }
        for (int levelCount = ShardIds.getDepth(route.shardId()); levelCount > 0; levelCount--) {
            int ancestorId = ShardIds.getAncestorId(route.shardId(), levelCount);
            Shard ancestor = getShard(ancestorId);
            if (!splitShardIds.contains(ancestorId)) {
                if (ancestor.generation >= route.generation()) {
                    return;
                }
                updateShard(new ShardRoute(ancestorId, ancestor.generation + 1, -1, true), false);
                // The published route replaces it, even with the same generation.
                ancestor.streamId = 0;
            }
        }
    }

    /** Like {@link #updateShard}. Only the coordinator knows which of two groups with one ID is the live one. */
    public boolean updateGroup(GroupRoute route, boolean isPublished) {
        Group known = groupsById.get(route.groupId());
        if (known != null && !route.isNewerThan(known.route)) {
            boolean isComparable = known.streamId == streamId && known.route.groupIdentity() == route.groupIdentity();
            if (!isPublished || isComparable || route.equals(known.route)) {
                return false;
            }
        }
        checksums.replaceGroup(route.groupId(), known == null ? null : known.route, route);
        long nowNanos = environment.getNanoTime();
        Group group = known != null ? known : new Group(route, nowNanos);
        groupsById.put(route.groupId(), group);
        group.streamId = streamId;
        int nodeCount = nodesByPeer.size();
        group.setRoute(
                route,
                (member, role) -> nodesByPeer.computeIfAbsent(
                        environment.getPeer(member.nodeId(), member.address()),
                        peer -> new Node(peer, group, role, nowNanos)));
        if (nodesByPeer.size() > nodeCount) {
            foreignStores.recordNewNode();
        }
        for (Role role : Role.values()) {
            group.getNode(role).distance = Distance.computeDistance(
                    environment.getLocation(),
                    route.listMembers().get(role.ordinal()).getLocation());
        }
        return true;
    }

    public void removeGroup(int groupId) {
        Group removed = groupsById.remove(groupId);
        checksums.replaceGroup(groupId, removed == null ? null : removed.route, null);
    }
}
