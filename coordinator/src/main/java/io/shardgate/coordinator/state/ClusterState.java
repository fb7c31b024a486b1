package io.shardgate.coordinator.state;

import io.netty.util.collection.IntObjectHashMap;
import io.shardgate.coordinator.metadata.ClusterRecord;
import io.shardgate.coordinator.metadata.GroupRecord;
import io.shardgate.coordinator.metadata.PoolsRecord;
import io.shardgate.coordinator.metadata.RequestLog;
import io.shardgate.coordinator.metadata.ShardPins;
import io.shardgate.coordinator.metadata.SplitSwitches;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.PoolDefinition;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.ClusterIds;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.command.PoolTable;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The groups, nodes and shard map. Each change is stored, and published to the routers if it concerns them. */
public final class ClusterState {
    private static final int SKIPPED_GROUP_ID_COUNT = 1_000;

    final Map<String, Node> nodes = new HashMap<>();
    private final NavigableMap<Integer, Group> groups = new TreeMap<>();
    /** The shards that are not split, by ID. Together they have each slot once. */
    private final NavigableMap<Integer, Shard> shards = new TreeMap<>();
    /** Also has the split shards, which records of moves may still name. The key is {@link ShardIds#computeHashKey}. */
    private final IntObjectHashMap<Shard> knownShards = new IntObjectHashMap<>();

    public final RecoveryRecords recoveryRecords;
    public final AppointmentHistory appointments;
    public final PrimaryPins primaryPins;
    public final ShardPins shardPins;
    public final SplitSwitches splitSwitches;
    public final RestoreState restore;
    public final RequestLog requestLog;
    public final UnfitNodes unfitNodes;
    public final NodeHosts hosts = new NodeHosts(nodes);
    public final TermChanges termChanges = new TermChanges();
    private final Map<String, Group> groupsByNodeId = new HashMap<>();
    private final CoordinatorContext context;
    private final MapPublisher publisher;
    private ClusterRecord cluster;
    private PoolsRecord pools;
    private PoolCatalog durableCatalog;
    private int rootCount;

    public ClusterState(CoordinatorContext context, MapPublisher publisher, StoredMetadata stored) {
        this.context = context;
        this.publisher = publisher;
        this.cluster = stored.cluster();
        this.pools = stored.pools();
        this.durableCatalog = pools.catalog();
        this.recoveryRecords = new RecoveryRecords(context.writer, publisher, stored);
        this.appointments = new AppointmentHistory(context, stored.appointments());
        this.primaryPins = new PrimaryPins(context.writer, stored.primaryPins());
        this.requestLog = new RequestLog(context.writer, stored.requests());
        this.shardPins = new ShardPins(context.writer, stored.shardPins());
        this.splitSwitches = new SplitSwitches(context.writer, stored.splitSwitches());
        this.restore = new RestoreState(context.writer, stored);
        this.unfitNodes = new UnfitNodes(context);
        for (GroupRecord group : stored.groups()) {
            if (!isRemoved(group.groupId())) {
                indexGroup(new Group(group, nodes, context.writer, context.getMetadataEpoch(), context.getUptimeId()));
            }
            if (group.route() != null) {
                publisher.publishGroup(group.route());
            }
        }
        cluster.removedGroupIds().forEach(publisher::publishRemoval);
        createShards();
        stored.shardRoutes().stream()
                .sorted(Comparator.comparingInt(ShardRoute::shardId))
                .forEach(this::applyRoute);
        publisher.publishClusterId(cluster.clusterId());
        publisher.publishPools(durableCatalog);
    }

    public Map<String, Node> getNodes() {
        return Collections.unmodifiableMap(nodes);
    }

    public NavigableMap<Integer, Group> getGroups() {
        return Collections.unmodifiableNavigableMap(groups);
    }

    /** Returns the shards that are not split, in the order of their IDs. */
    public Collection<Shard> getShards() {
        return Collections.unmodifiableCollection(shards.values());
    }

    /** Unlike {@link #findShard}, this also returns a shard that is split, or that has no route yet. */
    public Shard getShard(int shardId) {
        Shard shard = knownShards.get(ShardIds.computeHashKey(shardId));
        if (shard == null) {
            shard = new Shard(shardId);
            knownShards.put(ShardIds.computeHashKey(shardId), shard);
        }
        return shard;
    }

    public ClusterRecord getRecord() {
        return cluster;
    }

    public long getClusterId() {
        return cluster.clusterId();
    }

    public boolean isInitialized() {
        return cluster.clusterId() != 0;
    }

    public boolean isRemoved(int groupId) {
        return cluster.removedGroupIds().contains(groupId);
    }

    /** Stores {@code newCluster}, and derives the shards and their initial placement from it. */
    public void saveCluster(ClusterRecord newCluster) {
        if (newCluster.clusterId() != cluster.clusterId()) {
            shards.clear();
            knownShards.clear();
            groups.values().forEach(group -> group.shardIds.clear());
        }
        cluster = newCluster;
        context.writer.putEntry(cluster);
        createShards();
        context.writer.runWhenDurable(() -> publisher.publishClusterId(newCluster.clusterId()));
    }

    /** Returns whether the operator has started these coordinators for a restore, which has not begun. */
    public boolean isAwaitingRestore() {
        return context.settings.awaitsRestore() && !isInitialized();
    }

    /** Takes the ID that data directories report. Their groups then restore the pools and the shard map. */
    public void adoptClusterId(long clusterId) {
        savePools(PoolsRecord.EMPTY);
        saveCluster(cluster.withClusterId(clusterId).withPlacement(List.of()));
    }

    public PoolsRecord getPoolsRecord() {
        return pools;
    }

    public PoolCatalog getPoolCatalog() {
        return pools.catalog();
    }

    /** Returns the catalog that may be sent to other processes. */
    public PoolCatalog getDurablePoolCatalog() {
        return durableCatalog;
    }

    public PoolTable createPoolTable() {
        PoolTable table = PoolTable.createInitial(getClusterId(), ClusterIds.getDefaultShardCount(getClusterId()));
        return pools.catalog().extendTable(table);
    }

    /** Stores {@code newPools}, and derives their shards and bindings from it. */
    public void savePools(PoolsRecord newPools) {
        if (!newPools.equals(pools)) {
            pools = newPools;
            context.writer.putEntry(pools);
            createShards();
            context.writer.runWhenDurable(() -> {
                durableCatalog = newPools.catalog();
                publisher.publishPools(durableCatalog);
            });
        }
    }

    /** Such an owner reports its own handoff, whereas a third group may remember moves that a restore has undone. */
    public boolean hasOtherKnownOwner(Shard shard, Group reporter) {
        Group owner = groups.get(shard.getRoute().groupId());
        return owner != null && !owner.isRebuilding() && !owner.equals(reporter);
    }

    public List<Shard> listShards(PoolDefinition pool) {
        return shards.values().stream()
                .filter(shard -> pool.containsShard(shard.id))
                .toList();
    }

    public boolean isSpare(Node node) {
        return findGroupOf(node.getId()) == null && node.getHeartbeat().clusterId() == 0;
    }

    /** Returns the groups that have a member in the process of {@code node}, and so use its volume and its descriptors. */
    public List<Group> listGroupsOfProcess(Node node) {
        return node.getProcess().listNodeIds().stream()
                .flatMap(nodeId -> Stream.ofNullable(findGroupOf(nodeId)))
                .distinct()
                .toList();
    }

    public @Nullable Group findGroupOf(String nodeId) {
        return groupsByNodeId.get(nodeId);
    }

    /** Returns the group that wrote the data directory of {@code heartbeat}, whether or not the node is still a member. */
    public @Nullable Group findGroupOfDisk(Heartbeat heartbeat) {
        Group group = heartbeat.clusterId() == getClusterId() ? groups.get(heartbeat.groupId()) : null;
        Membership reported = heartbeat.membership();
        return group != null && reported != null && reported.isSameGroup(group.getMembership()) ? group : null;
    }

    /** Returns the groups that have the number {@code groupId} or a node ID of {@code membership}. */
    public List<Group> listOverlappingGroups(int groupId, Membership membership) {
        return Stream.concat(
                        Stream.ofNullable(groups.get(groupId)),
                        membership.members().stream()
                                .flatMap(member -> Stream.ofNullable(findGroupOf(member.nodeId()))))
                .distinct()
                .toList();
    }

    public @Nullable Shard findShard(int shardId) {
        Shard shard = knownShards.get(ShardIds.computeHashKey(shardId));
        return shard != null && shard.isLeaf ? shard : null;
    }

    public boolean isSplit(int shardId) {
        Shard shard = knownShards.get(ShardIds.computeHashKey(shardId));
        return shard != null && shard.getRoute().isSplit();
    }

    /** Returns the unsplit shards with slots of {@code shardId}: itself, its descendants or one ancestor. An unknown pool has none. */
    public List<Shard> listOverlappingShards(int shardId) {
        if (shardId < 0 || shardId >= ShardIds.ID_LIMIT || ShardIds.getRootId(shardId) >= rootCount) {
            return List.of();
        }
        Shard unsplit = findShard(shardId);
        if (unsplit != null) {
            return List.of(unsplit);
        }
        return ShardIds.streamPath(shardId)
                .filter(id -> shards.containsKey(id) || isSplit(id))
                .limit(1)
                .flatMap(id -> ShardIds.streamLeaves(id, this::isSplit))
                .mapToObj(this::getShard)
                .toList();
    }

    public Shard requireShard(int shardId) throws AdminCommandException {
        Shard shard = findShard(shardId);
        if (isSplit(shardId)) {
            throw new AdminCommandException(
                    "shardId=" + shardId + " was split into the shards " + ShardIds.listChildIds(shardId));
        } else if (shard == null) {
            throw new AdminCommandException("shardId=" + shardId + " does not exist: shardCount=" + shards.size());
        }
        return shard;
    }

    public Group requireGroup(int groupId) throws AdminCommandException {
        Group group = groups.get(groupId);
        if (group == null) {
            throw new AdminCommandException("groupId=" + groupId + " does not exist");
        }
        return group;
    }

    /** A shard without a known owner is in a stopped group that lost metadata has forgotten, so its likely numbers are skipped. */
    public int getNextGroupId() {
        int highestGroupId = Stream.of(
                        groups.keySet().stream(),
                        cluster.removedGroupIds().stream(),
                        shards.values().stream().map(shard -> shard.getRoute().groupId()))
                .flatMap(groupIds -> groupIds)
                .max(Comparator.naturalOrder())
                .orElse(-1);
        boolean isGroupMissing = cluster.hasPlacedShards()
                && shards.values().stream().anyMatch(shard -> shard.getRoute().generation() == 0);
        return highestGroupId + 1 + (isGroupMissing ? SKIPPED_GROUP_ID_COUNT : 0);
    }

    public Group addGroup(GroupRecord initial) {
        Group group = new Group(initial, nodes, context.writer, context.getMetadataEpoch(), context.getUptimeId());
        indexGroup(group);
        shards.values().stream()
                .filter(shard -> shard.getRoute().groupId() == group.id)
                .forEach(shard -> group.shardIds.add(shard.id));
        context.writer.putEntry(initial);
        return group;
    }

    public void removeGroup(Group group) {
        saveCluster(cluster.withRemovedGroup(group.id));
        dropGroup(group);
        publisher.publishRemoval(group.id);
    }

    /** Forgets {@code group}, and leaves its number free. */
    public void dropGroup(Group group) {
        groups.remove(group.id);
        unindexMembers(group);
        context.writer.deleteEntry(group.getRecord());
    }

    public void setMembership(Group group, Membership membership) {
        unindexMembers(group);
        group.confirmation.checkListVersion(membership.version());
        group.updateRecord(stored -> stored.withMembership(membership));
        indexGroup(group);
    }

    /** Keeps {@code route} if it is newer than the group's. */
    public void learnGroupRoute(Group group, GroupRoute route) {
        GroupRoute known = group.getRoute();
        if (known == null || route.isNewerThan(known)) {
            group.updateRecord(stored -> stored.withRoute(route));
            publisher.publishGroup(route);
        }
    }

    /** Keeps {@code route} if it is newer than the shard's. */
    public void learnShardRoute(ShardRoute route) {
        if (applyRoute(route)) {
            context.writer.putEntry(new StoredMetadata.ShardRecord(route));
        }
    }

    /** Returns the shards that the group creates in its first term. Shards that are known to exist are excluded. */
    public List<Integer> listInitialShardIds(Group group) {
        if (group.isCreated() || !cluster.initialGroupIds().contains(group.id)) {
            return List.of();
        }
        return group.getShardIds().stream()
                .filter(shardId -> getShard(shardId).getRoute().generation() == 1)
                .toList();
    }

    private void createShards() {
        rootCount = createPoolTable().getRootCount();
        List<Integer> groupIds = cluster.initialGroupIds();
        for (int shardId = 0; shardId < rootCount; shardId++) {
            if (!isSplit(shardId)) {
                addLeaf(getShard(shardId));
            }
            if (!groupIds.isEmpty() && shardId < ClusterIds.getDefaultShardCount(getClusterId())) {
                applyRoute(new ShardRoute(shardId, 1, groupIds.get(shardId % groupIds.size())));
            }
        }
        for (PoolDefinition pool : pools.catalog().pools()) {
            listShards(pool).forEach(shard -> shard.pool = pool);
            if (pools.placedNames().contains(pool.name())) {
                pool.listInitialRoutes().forEach(this::applyRoute);
            }
        }
    }

    /** The map never undoes a split. The route of a child proves the splits of its ancestors, unless a recovery has undone them. */
    private boolean applyRoute(ShardRoute route) {
        Shard shard = findShard(route.shardId());
        if (shard == null) {
            Shard ancestor =
                    listOverlappingShards(route.shardId()).stream().findFirst().orElse(null);
            if (ancestor == null
                    || isSplit(route.shardId())
                    || route.generation() < Math.max(1, ancestor.getRoute().generation())) {
                return false;
            }
            splitShard(
                    ancestor,
                    new ShardRoute(
                            ancestor.id,
                            Math.max(route.generation(), ancestor.getRoute().generation() + 1),
                            -1,
                            true));
            return applyRoute(route);
        } else if (route.generation() <= shard.getRoute().generation()) {
            return false;
        } else if (route.isSplit()) {
            splitShard(shard, route);
        } else {
            setRoute(shard, route);
        }
        return true;
    }

    private void splitShard(Shard parent, ShardRoute route) {
        shards.remove(parent.id);
        parent.isLeaf = false;
        setRoute(parent, route);
        parent.setActivatedGeneration(route.generation());
        for (int childId : ShardIds.listChildIds(parent.id)) {
            Shard child = getShard(childId);
            child.inheritFrom(parent);
            addLeaf(child);
            if (shardPins.isPinned(parent.id)) {
                shardPins.pinShard(childId);
            }
        }
        shardPins.unpinShard(parent.id);
        route.listChildRoutes().forEach(this::applyRoute);
    }

    private void addLeaf(Shard shard) {
        shard.isLeaf = true;
        shards.put(shard.id, shard);
    }

    private void setRoute(Shard shard, ShardRoute route) {
        Group formerOwner = groups.get(shard.getRoute().groupId());
        if (formerOwner != null) {
            formerOwner.shardIds.remove(shard.id);
        }
        Group owner = groups.get(route.groupId());
        if (owner != null && !route.isSplit()) {
            owner.shardIds.add(shard.id);
        }
        shard.route = route;
        publisher.publishShard(route);
    }

    private void indexGroup(Group group) {
        groups.put(group.id, group);
        group.listMemberIds().forEach(nodeId -> groupsByNodeId.put(nodeId, group));
    }

    private void unindexMembers(Group group) {
        group.listMemberIds().forEach(nodeId -> groupsByNodeId.remove(nodeId, group));
    }
}
