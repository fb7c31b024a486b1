package io.shardgate.coordinator.admin;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.membership.DirectoryAdvice;
import io.shardgate.coordinator.membership.GroupSupervisors;
import io.shardgate.coordinator.membership.PlacementPolicy;
import io.shardgate.coordinator.metadata.GroupRecord;
import io.shardgate.coordinator.metadata.PoolsRecord;
import io.shardgate.coordinator.metadata.RequestLog;
import io.shardgate.coordinator.metadata.RequestLog.Replacement;
import io.shardgate.coordinator.pool.PoolPlacement;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.CapacityCheck;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.RegionRules;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.admin.AdminCommand.AddGroup;
import io.shardgate.core.admin.AdminCommand.InitCluster;
import io.shardgate.core.admin.AdminCommand.RemoveGroup;
import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.GroupAdded;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.ControlMessage.ShardReport;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.PoolDefinition;
import io.shardgate.protocol.ClusterIds;
import io.shardgate.protocol.command.PoolTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The commands that change which groups and members exist. Each may be executed any number of times. */
public final class TopologyCommands {
    private final CoordinatorContext context;
    private final ClusterState state;
    private final GroupSupervisors supervisors;

    public TopologyCommands(CoordinatorContext context, ClusterState state, GroupSupervisors supervisors) {
        this.context = context;
        this.state = state;
        this.supervisors = supervisors;
    }

    AdminResult initCluster(InitCluster command) throws AdminCommandException {
        int shardCount = command.shardCount();
        int maxShardCount = PoolTable.MAX_SHARD_COUNT - command.pools().size();
        if (shardCount < 1 || shardCount > maxShardCount) {
            throw new AdminCommandException("shardCount=" + shardCount + " must be between 1 and " + maxShardCount);
        } else if (!state.isInitialized()) {
            createCluster(command);
        } else if (ClusterIds.getDefaultShardCount(state.getClusterId()) != shardCount) {
            throw new AdminCommandException("the cluster is already initialized with shardCount="
                    + ClusterIds.getDefaultShardCount(state.getClusterId()));
        }
        for (PoolSpecification requested : command.pools()) {
            PoolTable.Pool pool = state.createPoolTable().findPoolByName(requested.name());
            if (pool == null || pool.shardCount() != requested.shardCount()) {
                throw new AdminCommandException("the cluster is already initialized without the pool " + requested);
            }
        }
        return new Done("The cluster has " + state.getShards().size() + " shards"
                + (state.getGroups().isEmpty() ? "; the first group to be added receives all of them" : ""));
    }

    AdminResult addGroup(AddGroup command) throws AdminCommandException {
        List<String> nodeIds = command.nodeIds();
        if (nodeIds.size() != 3 || new TreeSet<>(nodeIds).size() != 3) {
            throw new AdminCommandException("a group needs three different node IDs, but nodeIds=" + nodeIds);
        }
        Set<Integer> groupIds = new TreeSet<>();
        List<List<String>> newGroups = List.of();
        ProcessGroups processes = ProcessGroups.findProcesses(state, nodeIds);
        if (processes != null) {
            Optional<String> silentId = processes.findSilentMember();
            if (silentId.isPresent()) {
                return awaitHeartbeat(silentId.get());
            }
            groupIds.addAll(processes.listExistingGroupIds());
            newGroups = processes.listNewGroups();
        }
        Group existing = state.findGroupOf(nodeIds.getFirst());
        if (existing != null && existing.listMemberIds().containsAll(nodeIds)) {
            groupIds.add(existing.id);
        } else if (groupIds.isEmpty() && newGroups.isEmpty()) {
            newGroups = List.of(nodeIds);
        }
        List<List<Member>> memberLists = new ArrayList<>();
        for (List<String> memberIds : newGroups) {
            List<Member> members = new ArrayList<>();
            for (String nodeId : memberIds) {
                Member member = findUnusedNode(nodeId);
                if (member == null) {
                    return awaitHeartbeat(nodeId);
                }
                members.add(member);
            }
            PlacementPolicy.requireSeparation(
                    state.hosts, members, command.allowsSharedHost(), command.allowsSharedZone());
            memberLists.add(members);
        }
        if (!memberLists.isEmpty()) {
            groupIds.addAll(createGroups(nodeIds, memberLists));
        }
        List<Integer> sortedIds = List.copyOf(groupIds);
        return new GroupAdded(sortedIds.getFirst(), sortedIds.subList(1, sortedIds.size()));
    }

    /** The groups of one command share the shards that have waited for a first group. */
    private List<Integer> createGroups(List<String> nodeIds, List<List<Member>> memberLists)
            throws AdminCommandException {
        if (state.isInitialized() && !state.getRecord().hasPlacedShards()) {
            PoolPlacement.requireNodeDescriptors(
                    state, nodeIds, state.getShards().size());
        }
        List<Integer> groupIds = new ArrayList<>();
        for (List<Member> members : memberLists) {
            Membership membership = new Membership(
                    1,
                    PlacementPolicy.sortByPrimaryCount(
                            state.hosts, members, state.getGroups().values()),
                    context.createRandomId());
            groupIds.add(state.addGroup(GroupRecord.createInitial(state.getNextGroupId(), membership)).id);
        }
        placeShards();
        return groupIds;
    }

    AdminResult removeGroup(RemoveGroup command) throws AdminCommandException {
        Done done = new Done("Group " + command.groupId() + " is removed; its nodes can be stopped");
        if (state.isRemoved(command.groupId())) {
            return done;
        }
        Group group = state.requireGroup(command.groupId());
        if (!group.getShardIds().isEmpty() || !group.getMoves().isEmpty()) {
            throw new AdminCommandException("groupId=" + group.id + " has shardCount="
                    + group.getShardIds().size() + " and runningMoveCount="
                    + group.getMoves().size() + "; drain it first");
        } else if (state.getRecord().hasPlacedShards()
                && !state.getShards().stream().allMatch(Shard::isActivated)) {
            return new Pending("some shards are not served, so groupId=" + group.id + " may still hold one");
        } else if (Stream.ofNullable(state.getPoolCatalog().proposal())
                .anyMatch(pool -> pool.initialGroupIds().contains(group.id))) {
            return new Pending("a pool that is being added may create shards in groupId=" + group.id);
        } else if (isAwaitedByImport(group)) {
            return new Pending("another group has not yet learned the outcome of a move from groupId=" + group.id);
        }
        state.requestLog.finishRequests(
                new RequestLog.Drain(group.id), new Done("Group " + group.id + " has no shards, and is removed"));
        state.removeGroup(group);
        return done;
    }

    public AdminResult replaceNode(long requestId, ReplaceNode command) throws AdminCommandException {
        if (state.requestLog.findOperation(requestId) instanceof Replacement started) {
            return awaitReplacement(started);
        }
        String oldNodeId = command.oldNodeId();
        String newNodeId = command.newNodeId();
        Group group = state.findGroupOf(oldNodeId);
        if (group == null) {
            Replacement earlier = requireEarlierReplacement(command);
            state.requestLog.startOperation(requestId, earlier);
            return awaitReplacement(earlier);
        }
        if (group.isRebuilding()) {
            return new Pending("groupId=" + group.id + " cannot change its members yet: " + group.describeProblem());
        }
        if (oldNodeId.equals(newNodeId) && command.allowsSharedZone()) {
            return allowSharedZone(oldNodeId);
        }
        Member formerMember = findReturningNode(group, oldNodeId, newNodeId);
        Member newMember = formerMember != null ? formerMember : findUnusedNode(newNodeId);
        if (newMember == null) {
            return awaitHeartbeat(newNodeId);
        }
        String regionRefusal = RegionRules.findMemberRefusal(state, group, oldNodeId, newMember);
        if (!regionRefusal.isEmpty()) {
            throw new AdminCommandException(regionRefusal);
        }
        String shortage = formerMember != null
                ? ""
                : CapacityCheck.findRebuildShortage(
                        state, group, requireNonNull(state.getNodes().get(newNodeId)));
        if (!shortage.isEmpty()) {
            throw new AdminCommandException("the shards of groupId=" + group.id + " do not fit: " + shortage);
        }
        List<Member> members = PlacementPolicy.substituteMember(group, oldNodeId, newMember);
        PlacementPolicy.requireSeparation(state.hosts, members, command.allowsSharedHost(), command.allowsSharedZone());
        if (formerMember == null && group.getAllocatedTerm() > 0 && !group.hasQuorumWithout(oldNodeId)) {
            return new Pending(
                    "the other two members of groupId=" + group.id + " must be verified: " + group.describeProblem());
        } else if (formerMember == null && hasDisputedShard(group)) {
            return new Pending(
                    oldNodeId
                            + " may have the only correct store of a shard whose replicas differ; run 'shard resolve' first, and start a lost member under its own node ID with an empty data directory");
        } else if (formerMember != null && isRebuiltByLonePrimary(group, oldNodeId)) {
            return new Pending("groupId=" + group.id + " could not appoint a primary after the return of " + newNodeId
                    + "; start its third member, or let the rebuild of " + oldNodeId + " finish");
        }
        Replacement replacement = new Replacement(group.id, oldNodeId, newNodeId);
        state.requestLog.startOperation(requestId, replacement);
        supervisors.getSupervisor(group).replaceMember(oldNodeId, newMember);
        return awaitReplacement(replacement);
    }

    /** A former member can report a dispute that has ended, so only active members count. */
    private static boolean hasDisputedShard(Group group) {
        return group.listNodes(Node::isActive).stream()
                .map(node -> node.getHeartbeat().storeHealth())
                .anyMatch(
                        health -> health != null && !health.mismatchedShardIds().isEmpty());
    }

    /** Such a group serves again when the rebuild ends, but a new term would need a forced recovery. */
    private static boolean isRebuiltByLonePrimary(Group group, String nodeId) {
        List<Node> activeNodes = group.listNodes(Node::isActive);
        return activeNodes.size() == 2
                && group.countActivePeers(nodeId) == 1
                && activeNodes.stream().anyMatch(node -> node.isPrimaryOf(group.getAllocatedTerm()));
    }

    /** Lets a member that has moved to the zone of another member join there with its data. */
    private AdminResult allowSharedZone(String nodeId) {
        Node node = state.getNodes().get(nodeId);
        if (node == null || !node.isRunning()) {
            return awaitHeartbeat(nodeId);
        }
        node.setSharedZoneAllowed(true);
        return node.isActive()
                ? new Done(nodeId + " has joined at " + node.getHeartbeat().address())
                : new Pending("nodeId=" + nodeId + " has not joined yet");
    }

    private AdminResult awaitReplacement(Replacement replacement) throws AdminCommandException {
        Group group = state.findGroupOf(replacement.newNodeId());
        if (group == null || group.id != replacement.groupId()) {
            throw new AdminCommandException(
                    "nodeId=" + replacement.newNodeId() + " is no longer a member of groupId=" + replacement.groupId()
                            + (state.isRemoved(replacement.groupId())
                                    ? ", which was removed"
                                    : ": a later replacement has removed it"));
        }
        return group.isHealthy() || !state.isInitialized()
                ? new Done(
                        replacement.newNodeId() + " has replaced " + replacement.oldNodeId() + " in group " + group.id)
                : new Pending("groupId=" + group.id + " is catching up: " + group.describeProblem());
    }

    /** Identifies a replacement by its nodes, so that an operator can run the command again to continue waiting. */
    private Replacement requireEarlierReplacement(ReplaceNode command) throws AdminCommandException {
        List<Replacement> replacements = state.requestLog
                .listOperations(Replacement.class)
                .filter(earlier -> earlier.oldNodeId().equals(command.oldNodeId()))
                .toList();
        return replacements.stream()
                .filter(earlier -> earlier.newNodeId().equals(command.newNodeId()))
                .findFirst()
                .orElseThrow(() ->
                        new AdminCommandException("nodeId=" + command.oldNodeId() + " is not a member of any group"
                                + (replacements.isEmpty()
                                        ? ""
                                        : "; " + replacements.getFirst().newNodeId() + " has replaced it")));
    }

    private void createCluster(InitCluster command) throws AdminCommandException {
        for (Group group : state.getGroups().values()) {
            for (Node node : group.listNodes(_ -> true)) {
                requireFormatLevel(node);
            }
        }
        long clusterId = ClusterIds.createClusterId(
                command.shardCount(), !command.pools().isEmpty(), context.createRandomId());
        List<PoolDefinition> pools = new ArrayList<>();
        for (PoolDefinition pool : PoolPlacement.definePools(
                context, PoolTable.createInitial(clusterId, command.shardCount()), command.pools())) {
            boolean awaitsFirstGroup =
                    state.getGroups().isEmpty() && pool.region().isEmpty();
            pools.add(awaitsFirstGroup ? pool : PoolPlacement.placePool(state, pool));
        }
        PoolPlacement.requireDescriptors(
                state,
                pools,
                Math.ceilDiv(command.shardCount(), Math.max(1, state.getGroups().size())));
        state.saveCluster(state.getRecord().withClusterId(clusterId).withAutomaticSplits(true));
        state.savePools(PoolsRecord.EMPTY.withCatalog(new PoolCatalog(pools, null)));
        placeShards();
    }

    private void placeShards() throws AdminCommandException {
        if (state.isInitialized()
                && !state.getRecord().hasPlacedShards()
                && !state.getGroups().isEmpty()) {
            PoolsRecord placed = PoolsRecord.EMPTY;
            for (PoolDefinition pool : state.getPoolCatalog().pools()) {
                placed = placed.withPlacedPool(PoolPlacement.placePool(state, pool));
            }
            state.savePools(placed);
            state.saveCluster(state.getRecord()
                    .withPlacement(List.copyOf(state.getGroups().keySet())));
        }
    }

    /** A target discards an aborted import only when the source tells it to. */
    private boolean isAwaitedByImport(Group source) {

        return state.getGroups().values().stream()
                .filter(group -> group.id != source.id)
                .flatMap(TopologyCommands::listReports)
                .anyMatch(report -> report.isImporting() && report.route().groupId() == source.id);
    }

    private static Stream<ShardReport> listReports(Group group) {
        return Stream.ofNullable(group.getShardReports()).flatMap(List::stream);
    }

    /**
     * Returns {@code newNodeId} if it is a former member that may return with its data: to the position that still lists
     * its disk, or to a group without a primary, for a forced recovery, in place of a member that is blank or down.
     */
    private @Nullable Member findReturningNode(Group group, String oldNodeId, String newNodeId) {
        Node node = state.getNodes().get(newNodeId);
        if (node == null
                || !node.isRunning()
                || state.findGroupOf(newNodeId) != null
                || !group.equals(state.findGroupOfDisk(node.getHeartbeat()))) {
            return null;
        }
        Node oldNode = state.getNodes().get(oldNodeId);
        boolean isOldDiskAbsent = oldNode == null
                || !oldNode.isRunning()
                || oldNode.getHeartbeat().isBlank();
        boolean isDiskListed =
                group.getMembership().hasDisk(oldNodeId, node.getHeartbeat().diskId());
        return isDiskListed || (isOldDiskAbsent && !group.isServing()) ? node.toMember() : null;
    }

    /** Returns null while the node sends no heartbeats. */
    private @Nullable Member findUnusedNode(String nodeId) throws AdminCommandException {
        Group group = state.findGroupOf(nodeId);
        Node node = state.getNodes().get(nodeId);
        if (group != null) {
            throw new AdminCommandException("nodeId=" + nodeId + " is already a member of groupId=" + group.id);
        } else if (node == null || !node.isRunning()) {
            return null;
        } else if (node.getHeartbeat().clusterId() != 0) {
            throw new AdminCommandException("nodeId=" + nodeId + " is not unused: it has a data directory of clusterId="
                    + node.getHeartbeat().clusterId() + " and groupId="
                    + node.getHeartbeat().groupId() + "; "
                    + DirectoryAdvice.createAdvice(state, node));
        } else if (state.isInitialized()) {
            requireFormatLevel(node);
        }
        return node.toMember();
    }

    /** Release 0.4.0 would run only the first member of a data directory, so the others wait until no rollback is possible. */
    private void requireFormatLevel(Node node) throws AdminCommandException {
        if (node.isFurtherMember() && context.writer.getFormatLevel() < FormatLevels.SHARED_PROCESSES) {
            throw new AdminCommandException(
                    "nodeId=" + node.getId() + " is not the first member of its process, which needs formatLevel="
                            + FormatLevels.SHARED_PROCESSES + "; upgrade every process, and run 'cluster upgrade'");
        }
    }

    private static Pending awaitHeartbeat(String nodeId) {
        return new Pending("nodeId=" + nodeId + " sends no heartbeats to the elected coordinator");
    }
}
