package io.shardgate.storage;

import io.shardgate.backup.store.ObjectStore;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.BackupMessage;
import io.shardgate.core.message.ControlMessage;
import io.shardgate.core.message.ControlMessage.AbortMove;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.CommitProbe;
import io.shardgate.core.message.ControlMessage.DeletionGrant;
import io.shardgate.core.message.ControlMessage.FaultReply;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ControlMessage.FormatNotice;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.HeartbeatAck;
import io.shardgate.core.message.ControlMessage.InjectLag;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.JoinOffer;
import io.shardgate.core.message.ControlMessage.JoinRefusal;
import io.shardgate.core.message.ControlMessage.ListFence;
import io.shardgate.core.message.ControlMessage.MembershipUpdate;
import io.shardgate.core.message.ControlMessage.PoolNotice;
import io.shardgate.core.message.ControlMessage.PrepareSwitchover;
import io.shardgate.core.message.ControlMessage.StartMove;
import io.shardgate.core.message.ControlMessage.SwitchoverReady;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RouteReply;
import io.shardgate.core.message.DataMessage.RouteRequest;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.message.MoveMessage.CopyRequest;
import io.shardgate.core.message.MoveMessage.ExportRequest;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.MoveMessage.MoveOffer;
import io.shardgate.core.message.ReceiptMessage;
import io.shardgate.core.message.RecoveryMessage;
import io.shardgate.core.message.RepairMessage;
import io.shardgate.core.message.RepairMessage.StoreReply;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.core.message.TimingMessage.PingReply;
import io.shardgate.core.runtime.CoordinatorRoute;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.storage.backup.BackupService;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.move.CheckpointExports;
import io.shardgate.storage.move.CheckpointImports;
import io.shardgate.storage.move.MoveCompactions;
import io.shardgate.storage.move.MoveManager;
import io.shardgate.storage.move.MoveMetrics;
import io.shardgate.storage.recovery.ReceiptService;
import io.shardgate.storage.recovery.RecoveryService;
import io.shardgate.storage.repair.RepairService;
import io.shardgate.storage.replication.Follower;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.replication.Role;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.request.RequestHandler;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.runtime.TickTimer;
import io.shardgate.storage.scrub.Scrubber;
import io.shardgate.storage.state.GroupState;
import io.shardgate.storage.state.LocalMember;
import io.shardgate.storage.state.LogCompactor;
import io.shardgate.storage.state.LogRotation;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.SavedClockHistory;
import io.shardgate.storage.state.ShardState;
import io.shardgate.storage.state.UnusedStores;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the parts of a storage node that has recovered from its disk, and dispatches its events. */
final class RunningNode implements GroupState.Listener, Role.Listener, TickTimer.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunningNode.class);

    /** Also covers the first writes after a move's switch, for which the followers run cold code. */
    private static final long THIRD_COPY_EXPEDITION_NANOS = 2 * NodeContext.SECOND;

    /** Keeps the reports to the peers well within the silence that those tolerate. */
    private static final int EMPTY_TICKS_PER_MAINTENANCE = 4;

    private record PendingSwitchover(Peer coordinator, String nodeId) {}

    private final NodeContext context;
    private final TickTimer ticks;
    private final MemberData data;
    private final RoleManager roles;
    private final RequestHandler requests;
    private final CheckpointExports exports;
    private final CheckpointImports imports;
    private final CoordinatorLink coordinator;
    private final HeartbeatSchedule heartbeats;
    private final RepairService repairs;
    private final Scrubber scrubber;
    private final TimingReporter timings;
    private final UnusedStores unusedStores;
    private final LogRotation logRotation;
    private final SavedClockHistory savedClockHistory;
    private final PoolUpdater pools;
    private final RecoveryService recovery;
    private final ReceiptService receipts;
    private final BackupService backup;
    private final FormatLevelGate levelGate;
    private final StatusReporter reporter;
    private final MoveMetrics moveMetrics;
    private final Peer self;
    private final List<Runnable> tickTasks;

    /** What an idle member without a store does in most ticks. */
    private final List<Runnable> livenessTasks;
    /** Present exactly while the node is a serving primary. */
    private @Nullable MoveManager moves;

    private @Nullable PendingSwitchover switchover;
    private String loggedJoinRefusal = "";
    private long emptyTickCount;
    private boolean isReportDue;
    private boolean isShuttingDown;
    private boolean areStateFilesDuplicated;

    /** The last verdict of a coordinator, which compares the heartbeats of the members. */
    private boolean isLagging;

    private boolean isSpare;

    RunningNode(NodeContext context, ObjectStore.Factory objectStores) {
        this.context = context;
        this.ticks = new TickTimer(context.environment(), this);
        this.data = MemberData.recoverMember(context, this);
        this.roles = new RoleManager(context, data, this);
        this.requests = new RequestHandler(context, data, roles);
        this.exports = new CheckpointExports(data);
        this.imports = new CheckpointImports(context, data);
        this.coordinator = new CoordinatorLink(context, this::createHeartbeat);
        this.repairs =
                new RepairService(context, data, () -> coordinator.requestHeartbeat(false), coordinator::sendMessage);
        this.heartbeats = new HeartbeatSchedule(context);
        this.scrubber = new Scrubber(context, data, repairs);
        this.logRotation = new LogRotation(context, data);
        this.savedClockHistory = new SavedClockHistory(context);
        this.unusedStores = new UnusedStores(context, data, coordinator::sendMessage);
        this.timings = new TimingReporter(context, data, coordinator);
        this.pools = new PoolUpdater(data, roles);
        this.recovery = new RecoveryService(context, data, roles);
        this.receipts = new ReceiptService(context, data, roles, requests);
        this.levelGate = new FormatLevelGate(data);
        this.reporter = new StatusReporter(context, data, roles, levelGate);
        this.backup = new BackupService(context, data, roles, objectStores, coordinator::sendMessage);
        this.moveMetrics = new MoveMetrics(context.getMetrics());
        this.tickTasks = createTickTasks();
        this.livenessTasks =
                List.of(this::startTick, this::tickRole, requests::handleTick, backup::handleTick, this::finishTick);
        this.self = new Peer() {
            @Override
            public void sendMessage(Message message) {
                context.environment().deferTask(() -> handleMessage(this, message));
            }

            @Override
            public boolean isWritable() {
                return true;
            }
        };
    }

    void startNode() {
        ticks.startTimer();
    }

    Heartbeat createHeartbeat(boolean includesShardReports) {
        return reporter.createHeartbeat(
                includesShardReports,
                moves,
                isShuttingDown,
                repairs.describeHealth(),
                isLagging,
                repairs.getPeerReports().listSilenceMillis());
    }

    boolean isReady() {
        return roles.isReadable()
                && !data.member().isBlank()
                && !repairs.isRebuilding()
                && (moves != null || (roles.getRole() instanceof Follower && !isLagging));
    }

    boolean isRegisteredSpare() {
        return isSpare && getClusterId() == 0 && coordinator.isReachable();
    }

    long getClusterId() {
        return data.member().getClusterId();
    }

    boolean isPrimary() {
        return roles.getRole() instanceof Primary;
    }

    void beginShutdown() {
        isShuttingDown = true;
        coordinator.requestHeartbeat(false);
    }

    LogCompactor getCompactor() {
        return data.compactor();
    }

    CoordinatorRoute getCoordinatorRoute() {
        return coordinator.getRoute();
    }

    void handleMessage(Peer sender, Message message) {
        switch (message) {
            case DataRequest request -> {
                ticks.recordActivity();
                timings.recordActivity();
                requests.handleRequest(sender, request);
            }
            case ReplicationMessage replication -> {
                roles.handleMessage(sender, replication);
                continueSwitchover();
            }
            case StoreReply reply -> {
                repairs.handleMessage(sender, reply);
                recovery.handleStoreReply(reply);
                if (roles.getRole() instanceof Follower follower) {
                    follower.handleStoreReply(reply);
                }
            }
            case Ping ping -> requests.handlePing(sender, ping);
            case PingReply reply when reply.routerTimeMillis() != 0 -> requests.handleRouterTime(sender, reply);
            case PingReply reply -> timings.handlePingReply(sender, reply);
            case BackupMessage.ScrubRequest(int shardId) -> scrubber.requestScrub(shardId);
            case BackupMessage request -> backup.handleMessage(sender, request, moves);
            case RepairMessage repair -> repairs.handleMessage(sender, repair);
            case ReceiptMessage request -> receipts.handleMessage(sender, request);
            case RecoveryMessage request -> recovery.handleMessage(sender, request);
            case MoveMessage move when !isForThisGroup(move) -> {}
            case ExportRequest request -> exports.handleRequest(sender, request);
            case CopyRequest request -> imports.handleRequest(sender, request);
            case MoveMessage move when moves != null -> moves.handleMessage(sender, move);
            case RouteRequest _ -> {
                requests.handleRouteRequest(sender);
                sendRoute(sender);
            }
            // A member that is not the primary names the one that is, which may have joined after the move began.
            case MoveOffer _, ImportStatus _, HandoffNotice _ -> sendRoute(sender);
            case RouteReply reply
            when moves != null && reply.clusterId() == data.member().getClusterId() -> moves.updateRoute(reply.route());
            case InjectLag lag -> injectLag(sender, lag);
            case ControlMessage control -> handleControlMessage(sender, control);
            default -> {}
        }
    }

    private boolean isForThisGroup(MoveMessage message) {
        Membership membership = data.member().getMembership();
        return membership != null && message.isAddressedTo(data.member().getGroupId(), membership.groupIdentity());
    }

    private void sendRoute(Peer receiver) {
        Role role = roles.getRole();
        if (role != null) {
            receiver.sendMessage(new RouteReply(data.member().getClusterId(), role.getRoute()));
        }
    }

    private void handleControlMessage(Peer sender, ControlMessage message) {
        coordinator.recordContact(sender);
        switch (message) {
            case HeartbeatAck ack -> {
                isLagging = ack.isLagging();
                isSpare = ack.isSpare();
                heartbeats.setIntervalMillis(ack.heartbeatIntervalMillis());
                reporter.setShardBase(ack.shardBase());
                if (ack.contestedShardIds() != null) {
                    data.member().setContestedShardIds(ack.contestedShardIds());
                }
                if (ack.needsShardReports() && moves != null) {
                    coordinator.requestHeartbeat(true);
                }
            }
            case DeletionGrant grant -> {
                unusedStores.handleGrant(grant);
                repairs.handleGrant(grant);
            }
            case CommitProbe probe -> appendCommitProbe(probe);
            case MembershipUpdate update -> roles.handleMembershipUpdate(update);
            case JoinOffer offer -> {
                if (data.member().acceptJoinOffer(offer)) {
                    coordinator.requestHeartbeat(false);
                }
            }
            case ListFence fence -> data.member().fenceLists(fence, () -> coordinator.requestHeartbeat(false));
            case JoinGrant grant -> roles.handleJoinGrant(grant);
            case JoinRefusal refusal -> handleJoinRefusal(refusal);
            case Fence fence -> roles.handleFence(sender, fence);
            case Appoint appoint when levelGate.admitAppointment(appoint) -> roles.handleAppoint(appoint);
            case PrepareSwitchover prepare
            when moves != null && prepare.term() == data.member().getTerm() -> {
                requests.holdWrites();
                expediteThirdCopy();
                switchover = new PendingSwitchover(sender, prepare.nodeId());
                continueSwitchover();
            }
            case StartMove start when moves != null -> moves.startMove(start.plan());
            case AbortMove abort when moves != null -> moves.abortMove(abort.plan(), abort.reason());
            case ControlMessage.DecisionNotice notice -> scrubber.logDecision(notice, roles.findServingPrimary());
            case ControlMessage.SplitRequest request ->
                new SplitResponder(context, data, roles).handleRequest(sender, request);
            case ControlMessage.ProbeOutdatedClients _ -> context.environment().probeOutdatedClients();
            case PoolNotice notice -> pools.handleNotice(notice);
            case FormatNotice notice -> adoptFormatLevel(notice.formatLevel());
            default -> {}
        }
    }

    private void handleJoinRefusal(JoinRefusal refusal) {
        if (!refusal.reason().equals(loggedJoinRefusal)) {
            loggedJoinRefusal = refusal.reason();
            LOGGER.error("The coordinator refuses this node: {}", refusal.reason());
        }
        if (refusal.isOutdatedClone() && refusal.incarnation() == data.member().getIncarnation()) {
            data.member().replaceDiskId();
        }
    }

    private void appendCommitProbe(CommitProbe probe) {
        Primary primary = roles.findServingPrimary();
        if (primary != null
                && probe.term() == data.member().getTerm()
                && data.log().getLastIndex() < probe.index()) {
            primary.refreshCommitLatency();
        }
    }

    private void adoptFormatLevel(int formatLevel) {
        FormatLevels.checkSupported(
                "the cluster", formatLevel, context.environment().getMaxFormatLevel());
        if (levelGate.recordClusterLevel(formatLevel)) {
            coordinator.requestHeartbeat(true);
        }
        Primary primary = roles.findServingPrimary();
        if (primary != null) {
            primary.raiseFormatLevel(formatLevel);
        }
    }

    private void injectLag(Peer sender, InjectLag lag) {
        boolean isEnabled = context.settings().isFaultInjectionEnabled();
        if (isEnabled) {
            data.replicas().setApplyDelayNanos(lag.applyDelayNanos());
            roles.setReceiveDelayNanos(lag.receiveDelayNanos());
            data.log().setSyncDelayNanos(lag.syncDelayNanos());
            data.replicas().startApply();
        }
        sender.sendMessage(new FaultReply(lag.callId(), isEnabled));
    }

    private void continueSwitchover() {
        PendingSwitchover pending = switchover;
        if (pending == null) {
            return;
        }
        if (!(roles.getRole() instanceof Primary primary) || !requests.isHoldingWrites()) {
            switchover = null;
        } else if (primary.hasWholeLog(pending.nodeId())) {
            switchover = null;
            primary.suspendSubmission();
            LocalMember member = data.member();
            pending.coordinator()
                    .sendMessage(new SwitchoverReady(member.getGroupId(), member.getTerm(), pending.nodeId()));
        }
    }

    void handleDisconnect(Peer peer) {
        coordinator.handleDisconnect(peer);
        requests.handleDisconnect(peer);
        Role role = roles.getRole();
        if (role != null) {
            role.handleDisconnect(peer);
        }
    }

    @Override
    public List<Runnable> listTickTasks() {
        boolean isEmpty = ticks.isIdle()
                && data.state().listShards().isEmpty()
                && data.replicas().listReplicas().isEmpty();
        emptyTickCount = isEmpty ? emptyTickCount + 1 : 0;
        return emptyTickCount % EMPTY_TICKS_PER_MAINTENANCE == 0 ? tickTasks : livenessTasks;
    }

    private List<Runnable> createTickTasks() {
        return List.of(
                this::startTick,
                this::tickRole,
                requests::handleTick,
                this::reportCommitLatency,
                repairs::handleTick,
                roles::verifyStores,
                recovery::handleTick,
                () -> data.state().getChildStores().handleTick(),
                backup::handleTick,
                () -> scrubber.handleTick(roles.findServingPrimary()),
                exports::updateExports,
                () -> MoveCompactions.updateStores(context, data),
                data.replicas()::startApply,
                this::compactLog,
                this::rotateLog,
                unusedStores::handleTick,
                pools::createProposedStores,
                this::duplicateStateFilesIfDue,
                savedClockHistory::saveIfDue,
                this::finishTick);
    }

    private void startTick() {
        isReportDue = heartbeats.pollReport(isReady() && !isShuttingDown ? roles.getRole() : null);
        if (isReportDue) {
            coordinator.requestHeartbeat(false);
        }
    }

    private void tickRole() {
        context.space().updateLevel(data.replicas().getTailBytes());
        Role role = roles.getRole();
        if (role != null) {
            role.handleTick();
        }
    }

    private void reportCommitLatency() {
        Primary servingPrimary = roles.findServingPrimary();
        repairs.getPeerReports()
                .setCommitLatencyNanos(
                        servingPrimary == null ? 0 : Math.max(1, servingPrimary.getCommitLatencyNanos()));
        if (servingPrimary != null && repairs.getPeerReports().hasRebuildingPeer()) {
            repairs.getPeerReports().setSlowIntervalCount(servingPrimary.pollSlowIntervalCount());
        }
    }

    private void compactLog() {
        long followerIndex = roles.getRole() instanceof Primary primary
                ? primary.getRetainedIndex()
                : repairs.getPeerReports().getRetainedIndex();
        data.compactor()
                .compactLog(
                        Math.min(backup.getRetainedIndex(), followerIndex),
                        Math.min(
                                repairs.getRetainedIndex(),
                                data.state().getChildStores().getRetainedIndex()));
    }

    private void rotateLog() {
        if (context.space().getLevel() == SpaceLevel.NORMAL) {
            data.log().raiseFormatLevel(data.state().getFormatLevel());
        }
        Primary servingPrimary = roles.findServingPrimary();
        if (logRotation.rotateIfDue() && servingPrimary != null) {
            servingPrimary.refreshCommitLatency();
        }
    }

    private void finishTick() {
        timings.handleTick(isReportDue);
        boolean hasRunningMoves = hasRunningMoves();
        if (hasRunningMoves) {
            expediteThirdCopy();
        }
        Role role = roles.getRole();
        if (role == null || !role.isQuiescent() || !isReady() || isShuttingDown || hasRunningMoves) {
            ticks.recordActivity();
        }
    }

    /** A move or a switchover should not wait for a batch of the third copy, or for a stall of one follower. */
    private void expediteThirdCopy() {
        if (roles.getRole() instanceof Primary primary) {
            primary.expediteThirdCopy(THIRD_COPY_EXPEDITION_NANOS);
        }
    }

    private void duplicateStateFilesIfDue() {
        if (!areStateFilesDuplicated && data.state().getFormatLevel() >= FormatLevels.DUPLICATE_STATE_FILES) {
            areStateFilesDuplicated = true;
            context.runBlocking(WorkerLane.MAINTENANCE, context.disk()::duplicateStateFiles, () -> {});
        }
    }

    private boolean hasRunningMoves() {
        for (ShardState shard : data.state().listShards()) {
            if (shard.getPhase().isMoveSource() || shard.getPhase().isMoveTarget()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void handleStep(int step) {
        for (ShardState shard : data.state().listShards()) {
            if (shard.getShardId() % TickTimer.STEPS_PER_SECOND == step) {
                requests.freeUnusedRows(shard);
                requests.createTransactionReport(shard).ifPresent(coordinator::sendMessage);
            }
        }
        // The primary samples these counts once a second, and would otherwise see no report in one sample and two in
        // the next.
        if (step % 2 == 0) {
            reporter.reportReadLoad();
        }
        if (step == 0 || (step % 2 == 0 && moves != null && moves.hasOutgoingMoves())) {
            coordinator.addShardReportsToNextHeartbeat();
        }
    }

    @Override
    public void handleRoleChange() {
        ticks.recordActivity();
        MoveManager formerMoves = moves;
        if (formerMoves != null && roles.findServingPrimary() == null) {
            moves = null;
            requests.stopServing();
            formerMoves.stopMoves();
        }
        requests.handleRoleChange();
        roles.verifyStores();
        coordinator.requestHeartbeat(false);
    }

    @Override
    public void handleReadIndex(long batchId, long readIndex) {
        requests.handleReadIndex(batchId, readIndex);
    }

    @Override
    public boolean isCoordinatorReachable() {
        return coordinator.isReachable();
    }

    @Override
    public RepairService getRepairs() {
        return repairs;
    }

    @Override
    public void handleShardChange(ShardState shard) {
        if (moves != null) {
            moves.handleShardChange(shard);
            coordinator.reportShardChange();
        }
        exports.updateExports();
        requests.retryHeldCalls();
    }

    @Override
    public void handleScrubEntry(ShardState shard, ControlEntry.ScrubEntry entry) {
        scrubber.handleEntry(shard, entry);
    }

    @Override
    public void handleCheckpointMark(long markId) {
        backup.handleCheckpointMark(markId);
    }

    @Override
    public void handleCommit() {
        context.space().updateLevel(data.replicas().getTailBytes());
        ticks.recordActivity();
        Primary primary = roles.findServingPrimary();
        if (moves != null) {
            moves.handleCommit();
        } else if (primary != null) {
            moves = new MoveManager(context, data, primary, requests, moveMetrics, self, coordinator::sendMessage);
            requests.startServing(primary, moves);
            coordinator.requestHeartbeat(true);
        }
        requests.handleCommit();
        backup.handleCommit();
        roles.verifyStores();
        timings.recordActivity();
    }
}
