package io.shardgate.coordinator;

import io.shardgate.coordinator.admin.AdminService;
import io.shardgate.coordinator.admin.BalancerCommands;
import io.shardgate.coordinator.admin.CertificateRegistry;
import io.shardgate.coordinator.admin.CoordinatorRegistry;
import io.shardgate.coordinator.admin.CoordinatorStopCheck;
import io.shardgate.coordinator.admin.DisputeCommands;
import io.shardgate.coordinator.admin.ElectionCandidate;
import io.shardgate.coordinator.admin.FormatLevelManager;
import io.shardgate.coordinator.admin.LinkFaultService;
import io.shardgate.coordinator.admin.MaintenanceCommands;
import io.shardgate.coordinator.admin.MoveCommands;
import io.shardgate.coordinator.admin.RecoveryCommands;
import io.shardgate.coordinator.admin.RouterRegistry;
import io.shardgate.coordinator.admin.StatusBuilder;
import io.shardgate.coordinator.admin.StopCheck;
import io.shardgate.coordinator.admin.StopReservations;
import io.shardgate.coordinator.admin.TopologyCommands;
import io.shardgate.coordinator.backup.ArchiveRestore;
import io.shardgate.coordinator.backup.BackupManager;
import io.shardgate.coordinator.balance.Balancer;
import io.shardgate.coordinator.balance.MoveScheduler;
import io.shardgate.coordinator.health.IsolationDetector;
import io.shardgate.coordinator.health.OutageReporter;
import io.shardgate.coordinator.health.ReachabilityMonitor;
import io.shardgate.coordinator.health.SlowPrimaryMonitor;
import io.shardgate.coordinator.membership.DirectoryAdvice;
import io.shardgate.coordinator.membership.GroupSupervisor;
import io.shardgate.coordinator.membership.GroupSupervisors;
import io.shardgate.coordinator.membership.NodeAdmission;
import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.coordinator.move.MoveTracker;
import io.shardgate.coordinator.placement.PlacementManager;
import io.shardgate.coordinator.pool.PoolCommands;
import io.shardgate.coordinator.pool.PoolReplicator;
import io.shardgate.coordinator.recovery.GroupRecoveries;
import io.shardgate.coordinator.relay.CoordinatorMesh;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.MapPublisher;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.NodeRegistry;
import io.shardgate.coordinator.state.ReportedHealth;
import io.shardgate.coordinator.state.ShardAvailability;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.core.message.BackupMessage;
import io.shardgate.core.message.ControlMessage;
import io.shardgate.core.message.ControlMessage.DeletionRequest;
import io.shardgate.core.message.ControlMessage.FaultReply;
import io.shardgate.core.message.ControlMessage.FenceRefusal;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.StallReport;
import io.shardgate.core.message.ControlMessage.SwitchoverReady;
import io.shardgate.core.message.DataMessage.TransactionReport;
import io.shardgate.core.message.FaultMessage.LinkFaultReport;
import io.shardgate.core.message.MapMessage.MapSubscribe;
import io.shardgate.core.message.MapMessage.TrafficReport;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.message.ReceiptMessage;
import io.shardgate.core.message.RecoveryMessage;
import io.shardgate.core.message.RecoveryMessage.Holdings;
import io.shardgate.core.message.SurveyMessage.ObservedCommit;
import io.shardgate.core.message.SurveyMessage.PrimaryAlert;
import io.shardgate.core.message.SurveyMessage.SurveyReply;
import io.shardgate.core.message.TimingMessage.TimingReport;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.LogPosition;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The coordinator between one election and its deposition. It connects the components and dispatches messages. */
final class ElectedCoordinator {
    private final CoordinatorContext context;
    private final MapPublisher publisher;
    private final ClusterState state;
    private final FormatLevelManager formatLevels;
    private final NodeRegistry registry;
    private final CoordinatorRegistry coordinators;
    private final GroupSupervisors supervisors;
    private final NodeAdmission admission;
    private final MoveTracker tracker;
    private final GroupRecoveries recoveries;
    private final PoolReplicator poolReplicator;
    private final Balancer balancer;
    private final BackupManager backups;
    private final ArchiveRestore restore;
    private final StatusBuilder statusBuilder;
    private final LinkFaultService linkFaults;
    private final ReachabilityMonitor reachability;
    private final IsolationDetector isolation;
    private final OutageReporter outages;
    private final PlacementManager placement;
    private final SlowPrimaryMonitor slowPrimaries;
    private final AdminService adminService;

    ElectedCoordinator(
            CoordinatorContext context,
            StoredMetadata stored,
            int formatLevel,
            Supplier<List<ElectionCandidate>> candidates,
            MetadataStore store,
            RouterRegistry routers,
            CertificateRegistry certificates,
            CoordinatorMesh mesh,
            Consumer<List<StoredMetadata.Entry>> clusterReplacer) {
        this.context = context;
        publisher = new MapPublisher(context);
        state = new ClusterState(context, publisher, stored);
        formatLevels = new FormatLevelManager(context, state, formatLevel, candidates);
        coordinators = new CoordinatorRegistry(store, context.writer, candidates, stored.coordinatorNames(), mesh);
        coordinators.recordNames();
        registry = new NodeRegistry(context, state);
        tracker = new MoveTracker(context, state, stored.moves());
        recoveries = new GroupRecoveries(context, state, tracker);
        supervisors = new GroupSupervisors(context, state, recoveries);
        admission = new NodeAdmission(state, registry, supervisors);

        balancer = new Balancer(context, state, tracker);
        TopologyCommands topology = new TopologyCommands(context, state, supervisors);
        placement = new PlacementManager(context, state, supervisors, topology::replaceNode);
        context.scheduleTask(PlacementManager.TICK_MILLIS, this::runTick);
        MoveScheduler scheduler = new MoveScheduler(context, state, tracker, balancer);
        poolReplicator = new PoolReplicator(context, state);
        PoolCommands poolCommands = new PoolCommands(context, state, poolReplicator, scheduler);
        backups = new BackupManager(context, state, supervisors, stored.backup(), stored.lastPointNumber());
        restore = new ArchiveRestore(context, state, backups, clusterReplacer);
        statusBuilder = new StatusBuilder(
                context,
                routers,
                certificates,
                coordinators,
                state,
                tracker,
                balancer,
                publisher,
                formatLevels,
                placement,
                poolCommands,
                backups,
                restore);

        slowPrimaries = new SlowPrimaryMonitor(context, state, supervisors, publisher);
        reachability = new ReachabilityMonitor(context, state, supervisors, slowPrimaries);
        isolation = new IsolationDetector(context, state);
        outages = new OutageReporter(context, state, tracker.conflicts::isContested);
        linkFaults = new LinkFaultService(context);
        adminService = new AdminService(
                context,
                state.requestLog,
                coordinators,
                topology,
                new MaintenanceCommands(
                        state,
                        supervisors,
                        new CoordinatorStopCheck(context, store, coordinators, certificates, mesh),
                        new StopCheck(context, certificates, reachability),
                        new StopReservations(context, stored.stopReservations())),
                new RecoveryCommands(context, state, supervisors, recoveries),
                new DisputeCommands(state),
                new MoveCommands(state, tracker, scheduler),
                new BalancerCommands(state, tracker, balancer, supervisors),
                statusBuilder,
                formatLevels,
                linkFaults,
                poolCommands,
                backups,
                restore);
        tracker.setEndListener(() -> {
            scheduler.requestEvacuationStep();
            adminService.handleStateChange();
        });
    }

    void handleMessage(Peer sender, Message message) {
        switch (message) {
            case Heartbeat heartbeat
            when restore.isDiscarded(heartbeat.clusterId()) -> restore.sendDiscardNotice(sender);
            case Heartbeat heartbeat
            when formatLevels.admitProcess(sender, heartbeat.maxFormatLevel()) -> handleHeartbeat(sender, heartbeat);
            case StallReport report -> registry.recordStall(report);
            case FenceReply reply -> findSupervisor(reply.nodeId()).ifPresent(group -> group.handleFenceReply(reply));
            case FenceRefusal refusal ->
                findSupervisor(refusal.nodeId()).ifPresent(group -> group.handleFenceRefusal(refusal));
            case SwitchoverReady ready ->
                findSupervisor(ready.nodeId()).ifPresent(group -> group.handleSwitchoverReady(ready));
            case DeletionRequest request -> DirectoryAdvice.handleDeletionRequest(state, sender, request);
            case BackupMessage reply -> {
                backups.handleMessage(sender, reply);
                restore.handleMessage(reply);
            }
            case ReceiptMessage.ReceiptReply reply -> {
                recoveries.transactionChecks.handleReply(reply);
                adminService.handleStateChange();
            }
            case Holdings holdings -> recoveries.handleHoldings(holdings);
            case RecoveryMessage.TermHistoryReply reply -> recoveries.appointmentRepair.handleReply(reply);
            case FaultReply reply -> handleFaultReply(sender, reply);
            case LinkFaultReport report -> linkFaults.handleReport(sender, report);
            case MapSubscribe request
            when formatLevels.admitRouter(sender, request.maxFormatLevel()) -> {
                restore.sendDiscardNotice(sender);
                publisher.handleSubscribe(sender, request);
                request.laterRoutes()
                        .forEach(route -> Optional.ofNullable(state.getGroups().get(route.groupId()))
                                .ifPresent(group ->
                                        supervisors.getSupervisor(group).learnFromRouter(route)));
                request.lastCommits().forEach(recoveries::recordCommit);
                reachability.addRouter(sender, request.routerId());
                outages.addRouter(sender);
            }
            case HandoffNotice notice -> tracker.relayHandoff(notice);
            case ControlMessage.SplitReply reply -> tracker.splits.handleReply(reply);
            case TransactionReport report -> {
                statusBuilder.handleTransactionReport(report);
                if (report.needsRouter()) {
                    publisher.sendToRandomSubscriber(report);
                }
            }
            case TrafficReport report -> balancer.handleTrafficReport(sender, report);
            case TimingReport report ->
                Optional.ofNullable(registry.findNode(sender))
                        .ifPresent(node -> slowPrimaries.handleReport(node, report));
            case PrimaryAlert alert -> handleAlert(sender, alert);
            case SurveyReply reply -> reachability.handleReply(sender, reply);
            case AdminRequest request -> adminService.handleRequest(sender, request);
            // A node may answer a relayed move message on the connection that delivered it.
            default -> {}
        }
    }

    void handleDisconnect(Peer peer) {
        publisher.handleDisconnect(peer);
        reachability.handleDisconnect(peer);
        outages.handleDisconnect(peer);
        formatLevels.handleDisconnect(peer);
        adminService.handleDisconnect(peer);
        Group group = registry.handleDisconnect(peer);
        if (group != null) {
            supervisors.getSupervisor(group).evaluateGroup();
        }
    }

    void handleCandidateChange() {
        coordinators.recordNames();
    }

    void stopServices() {
        context.cancelTasks();
        adminService.stopService();
    }

    /** Tells the routers that a restore has replaced this cluster. They would otherwise learn it only after their keep-alive. */
    void announceDiscard() {
        if (state.getClusterId() != 0) {
            publisher.sendToSubscribers(new BackupMessage.DiscardNotice(List.of(state.getClusterId())));
        }
    }

    boolean isEmpty() {
        return !state.isInitialized() && state.getGroups().isEmpty();
    }

    IsolationDetector getIsolationDetector() {
        return isolation;
    }

    BackupManager getBackups() {
        return backups;
    }

    boolean hasCompleteLog(FenceReply reply, Heartbeat heartbeat) {
        Group group = state.findGroupOf(heartbeat.nodeId());
        return group != null && group.completeLogs.isComplete(reply, heartbeat);
    }

    ClusterStatus getStatus() {
        return statusBuilder.buildStatus();
    }

    long countGroups(Predicate<Group> filter) {
        return state.getGroups().values().stream().filter(filter).count();
    }

    /** Counts the groups that cannot commit, or own an activated shard that takes no writes. */
    long countUnavailableGroups() {
        var classifier = ShardAvailability.createClassifier(state, tracker.conflicts::isContested);
        return countGroups(group -> !ReportedHealth.isCommitting(group)
                || group.getShardIds().stream()
                        .map(state::getShard)
                        .anyMatch(
                                shard -> shard.isActivated() && classifier.apply(shard) != ShardAvailability.WRITABLE));
    }

    long getMaxLagMillis() {
        return state.getNodes().values().stream()
                .filter(node -> node.isRunning() && state.findGroupOf(node.getId()) != null)
                .mapToLong(node -> node.lag.getLagMillis())
                .max()
                .orElse(0);
    }

    int countRunningMoves() {
        return tracker.countRunningMoves();
    }

    int countRouters() {
        return publisher.getSubscriberCount();
    }

    double getImbalance() {
        return balancer.getImbalance();
    }

    private void runTick() {
        placement.handleTick();
        outages.reportIfDue();
        recoveries.receiptRetention.handleTick();
        context.scheduleTask(PlacementManager.TICK_MILLIS, this::runTick);
    }

    private void handleHeartbeat(Peer sender, Heartbeat heartbeat) {
        context.metrics.heartbeats.accept(1);
        admission.repairGroup(heartbeat);
        Node node = admission.dismissIfSuperseded(sender, heartbeat) ? null : registry.registerNode(sender, heartbeat);
        if (node == null) {
            return;
        }
        admission.repairCluster(node);
        Group group = admission.admitNode(node);
        boolean needsShardReports = false;
        LogPosition shardBase = null;
        if (group != null) {
            formatLevels.handleMemberHeartbeat(node);
            poolReplicator.handleMemberHeartbeat(group, node);
            supervisors.getSupervisor(group).handleHeartbeat(node);
            if (heartbeat.isServing() && node.isPrimaryOf(group.getAllocatedTerm())) {
                needsShardReports = tracker.handlePrimaryHeartbeat(group, heartbeat);
                shardBase = group.getShardBase();
                recoveries.appointmentRepair.handlePrimaryHeartbeat(group, node);
            }
        }
        registry.acknowledgeHeartbeat(node, needsShardReports, tracker.conflicts.findContestedShardIds(), shardBase);
    }

    private void handleAlert(Peer sender, PrimaryAlert alert) {
        ObservedCommit commit = alert.lastCommit();
        if (commit != null) {
            findSupervisor(commit.nodeId()).ifPresent(group -> group.handleObservedCommit(commit));
        }
        reachability.handleAlert(sender, alert);
    }

    private void handleFaultReply(Peer sender, FaultReply reply) {
        Node node = registry.findNode(sender);
        if (node != null) {
            node.setFaultReply(reply);
            adminService.handleStateChange();
        }
    }

    private Optional<GroupSupervisor> findSupervisor(String nodeId) {
        return Optional.ofNullable(state.findGroupOf(nodeId)).map(supervisors::getSupervisor);
    }
}
