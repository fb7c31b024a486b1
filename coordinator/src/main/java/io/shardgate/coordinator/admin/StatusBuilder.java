package io.shardgate.coordinator.admin;

import io.shardgate.coordinator.backup.ArchiveRestore;
import io.shardgate.coordinator.backup.BackupManager;
import io.shardgate.coordinator.balance.Balancer;
import io.shardgate.coordinator.move.MoveTracker;
import io.shardgate.coordinator.placement.PlacementManager;
import io.shardgate.coordinator.pool.PoolCommands;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.CapacityCheck;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.MapPublisher;
import io.shardgate.coordinator.state.MemberLinks;
import io.shardgate.coordinator.state.Move;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.ReportedHealth;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.coordinator.state.ShardAvailability;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.admin.ClusterStatus.NodeStatus;
import io.shardgate.core.admin.ClusterStatus.Role;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.DataMessage.TransactionReport;
import io.shardgate.core.runtime.RelayedPeer;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.protocol.command.PoolTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Builds {@link ClusterStatus} snapshots. */
public final class StatusBuilder {
    static final String RELAY_PROBLEM = " reaches the elected coordinator only through another coordinator";

    private static final int MAX_ENDED_MOVE_COUNT = 200;

    private final CoordinatorContext context;
    private final RouterRegistry routers;
    private final CoordinatorRegistry coordinators;
    private final PoolCommands pools;
    private final BackupManager backups;
    private final ArchiveRestore restore;
    private final TransactionRegistry transactions;
    private final CertificateRegistry certificates;
    private final FormatLevelManager formatLevels;
    private final ClusterState state;
    private final MoveTracker tracker;
    private final Balancer balancer;
    private final MapPublisher publisher;
    private final PlacementManager placement;

    public StatusBuilder(
            CoordinatorContext context,
            RouterRegistry routers,
            CertificateRegistry certificates,
            CoordinatorRegistry coordinators,
            ClusterState state,
            MoveTracker tracker,
            Balancer balancer,
            MapPublisher publisher,
            FormatLevelManager formatLevels,
            PlacementManager placement,
            PoolCommands pools,
            BackupManager backups,
            ArchiveRestore restore) {
        this.restore = restore;
        this.transactions = new TransactionRegistry(context);
        this.certificates = certificates;
        this.backups = backups;
        this.context = context;
        this.routers = routers;
        this.coordinators = coordinators;
        this.pools = pools;
        this.formatLevels = formatLevels;
        this.state = state;
        this.tracker = tracker;
        this.balancer = balancer;
        this.publisher = publisher;
        this.placement = placement;
    }

    public void handleTransactionReport(TransactionReport report) {
        if (report.clusterId() == state.getClusterId()) {
            transactions.recordReport(report.transactions());
        }
    }

    public ClusterStatus buildStatus() {
        PoolTable table = state.createPoolTable();
        Function<Shard, ShardAvailability> classifier =
                ShardAvailability.createClassifier(state, tracker.conflicts::isContested);
        List<ShardStatus> shards = state.getShards().stream()
                .map(shard -> describeShard(shard, table.getPoolOfShard(shard.id), classifier.apply(shard)))
                .toList();
        return new ClusterStatus(
                state.getClusterId(),
                context.settings.nodeId(),
                shards.size(),
                !shards.isEmpty() && shards.stream().allMatch(ShardStatus::isServed),
                publisher.getSubscriberCount(),
                state.getGroups().values().stream().map(this::describeGroup).toList(),
                describeNodes(),
                shards,
                describeMoves(),
                balancer.getStatus(),
                routers.listRouters(),
                coordinators.listCoordinators(),
                listProblems(),
                formatLevels.getFormatLevel(),
                placement.getStatus(),
                state.termChanges.listChanges(),
                pools.listStatuses(),
                transactions.listTransactions());
    }

    private List<String> listProblems() {
        List<String> problems = new ArrayList<>(restore.listProblems());
        problems.addAll(certificates.listProblems(context.getWallClockMillis()));
        if (!state.isInitialized()) {
            problems.add(
                    state.isAwaitingRestore()
                            ? RecoveryCommands.AWAITED_RESTORE_PROBLEM
                            : "the cluster is not initialized");
        }
        for (Group group : state.getGroups().values()) {
            if (state.isInitialized() && !ReportedHealth.isHealthy(group)) {
                problems.add("group " + group.id + ": " + ReportedHealth.describeProblem(group));
            }
            MemberLinks.listProblems(group.listNodes(Node::isActive))
                    .forEach(problem -> problems.add("group " + group.id + ": " + problem));
        }
        problems.addAll(tracker.conflicts.listProblems());
        UnownedShards.findProblem(state).ifPresent(problems::add);
        problems.addAll(new StoreProblems(state).listProblems());
        problems.addAll(CapacityCheck.listProblems(state));
        problems.addAll(pools.listProblems());
        problems.addAll(backups.listProblems());
        problems.addAll(backups.listStoppedArchiveProblems());
        problems.addAll(placement.listProblems());
        state.getNodes().values().stream()
                .filter(node -> node.isRunning() && node.getPeer() instanceof RelayedPeer)
                .forEach(node -> problems.add(node.getId() + RELAY_PROBLEM));
        problems.addAll(coordinators.listProblems());
        problems.addAll(routers.listProblems());
        return problems;
    }

    private GroupStatus describeGroup(Group group) {
        GroupRoute route = group.getRoute();
        return new GroupStatus(
                group.id,
                route == null ? 0 : route.term(),
                group.listMemberIds(),
                route == null ? null : route.primary().nodeId(),
                route == null ? null : route.syncFollower().nodeId(),
                route == null ? null : route.asyncFollower().nodeId(),
                ReportedHealth.isCommitting(group),
                ReportedHealth.isHealthy(group),
                group.isDraining(),
                group.getShardIds().size(),
                state.isInitialized() ? ReportedHealth.describeProblem(group) : "the cluster is not initialized",
                group.findRegion());
    }

    private List<NodeStatus> describeNodes() {
        Map<String, NodeStatus> statuses = new TreeMap<>();
        state.getNodes().forEach((nodeId, node) -> statuses.put(nodeId, describeNode(node)));
        for (Group group : state.getGroups().values()) {
            for (Member member : group.getMembership().members()) {
                Role role = getRole(group, member.nodeId());
                statuses.putIfAbsent(
                        member.nodeId(),
                        new NodeStatus(
                                member.nodeId(),
                                member.address(),
                                group.id,
                                role,
                                false,
                                false,
                                -1,
                                0,
                                0,
                                0,
                                0,
                                0,
                                "",
                                0,
                                member.getLocation(),
                                null,
                                0,
                                null,
                                state.hosts.getProcessId(member.nodeId()),
                                ""));
            }
        }
        return List.copyOf(statuses.values());
    }

    private NodeStatus describeNode(Node node) {
        Heartbeat heartbeat = node.getHeartbeat();
        Group group = state.findGroupOf(node.getId());
        Node primary = group == null ? null : group.findServingPrimary();
        return new NodeStatus(
                node.getId(),
                heartbeat.address(),
                group == null ? -1 : group.id,
                group == null ? Role.NONE : getRole(group, node.getId()),
                node.isRunning(),
                node.isVerified(),
                node.getSilenceMillis(),
                heartbeat.term(),
                heartbeat.lastIndex(),
                heartbeat.commitIndex(),
                primary == null ? 0 : Math.max(0, primary.getHeartbeat().commitIndex() - heartbeat.lastIndex()),
                heartbeat.unappliedEntryCount(),
                node.getRefusalReason(),
                heartbeat.maxFormatLevel(),
                node.toMember().getLocation(),
                node.isRunning() ? node.getStoreHealth().rebuild() : null,
                node.lag.getLagMillis(),
                heartbeat.capacity(),
                node.getProcess().processId(),
                node.getProcess().version());
    }

    private static Role getRole(Group group, String nodeId) {
        GroupRoute route = group.getRoute();
        if (route == null) {
            return Role.NONE;
        } else if (route.primary().nodeId().equals(nodeId)) {
            return Role.PRIMARY;
        } else if (route.syncFollower().nodeId().equals(nodeId)) {
            return Role.SYNC_FOLLOWER;
        }
        return route.asyncFollower().nodeId().equals(nodeId) ? Role.ASYNC_FOLLOWER : Role.NONE;
    }

    private ShardStatus describeShard(Shard shard, PoolTable.Pool pool, ShardAvailability availability) {
        return new ShardStatus(
                shard.id,
                shard.getRoute().groupId(),
                shard.getRoute().generation(),
                pool.getSlots(shard.id).firstSlot(),
                pool.getSlots(shard.id).lastSlot(),
                availability == ShardAvailability.WRITABLE,
                shard.getSequence(),
                shard.getSizeBytes(),
                shard.load.getReadsPerSecond(),
                shard.load.getWritesPerSecond(),
                pool.name(),
                availability == ShardAvailability.OUT_OF_SPACE || availability == ShardAvailability.DAMAGED);
    }

    private List<MoveStatus> describeMoves() {
        int omittedCount = tracker.listMoves().size() - tracker.countRunningMoves() - MAX_ENDED_MOVE_COUNT;
        List<MoveStatus> statuses = new ArrayList<>();
        for (Move move : tracker.listMoves()) {
            if (move.hasEnded() && omittedCount > 0) {
                omittedCount--;
            } else {
                statuses.add(tracker.getStatus(move));
            }
        }
        return statuses;
    }
}
