package io.shardgate.coordinator.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.coordinator.backup.ArchiveRestore;
import io.shardgate.coordinator.backup.BackupManager;
import io.shardgate.coordinator.metadata.RequestLog;
import io.shardgate.coordinator.pool.PoolCommands;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminCommand.AddGroup;
import io.shardgate.core.admin.AdminCommand.AddPool;
import io.shardgate.core.admin.AdminCommand.AwaitMove;
import io.shardgate.core.admin.AdminCommand.BindPool;
import io.shardgate.core.admin.AdminCommand.CancelDrain;
import io.shardgate.core.admin.AdminCommand.CancelMove;
import io.shardgate.core.admin.AdminCommand.CheckStop;
import io.shardgate.core.admin.AdminCommand.DrainGroup;
import io.shardgate.core.admin.AdminCommand.GetBalancer;
import io.shardgate.core.admin.AdminCommand.GetMove;
import io.shardgate.core.admin.AdminCommand.GetStatus;
import io.shardgate.core.admin.AdminCommand.InitCluster;
import io.shardgate.core.admin.AdminCommand.ListMoves;
import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.AdminCommand.PinShard;
import io.shardgate.core.admin.AdminCommand.PreviewBalancer;
import io.shardgate.core.admin.AdminCommand.PreviewRecovery;
import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.RemoveGroup;
import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.admin.AdminCommand.ResolveShard;
import io.shardgate.core.admin.AdminCommand.RestoreCluster;
import io.shardgate.core.admin.AdminCommand.ResumeGroups;
import io.shardgate.core.admin.AdminCommand.SetBalancer;
import io.shardgate.core.admin.AdminCommand.SetLag;
import io.shardgate.core.admin.AdminCommand.SetLinkFault;
import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.admin.AdminCommand.UnpinShard;
import io.shardgate.core.admin.AdminCommand.UpgradeCluster;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Failed;
import io.shardgate.core.admin.AdminResult.NotElected;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.message.AdminMessage.AdminReply;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Peer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Answers administrative requests. An unfinished command is executed again after each relevant event, until it finishes
 * or its poll ends. A finished one is answered from the {@link RequestLog}.
 * Every reply waits for a write to the store, so it never comes from a deposed coordinator's state.
 */
public final class AdminService {
    private static final long POLL_TIMEOUT_MILLIS = 500;
    private static final long RETRY_INTERVAL_MILLIS = 50;
    private static final int MAX_OPEN_REQUEST_COUNT = 4_096;
    /** The time after an election in which every reachable node finds this coordinator and repairs its metadata. */
    private static final long DISCOVERY_MILLIS = 1_200;

    private record OpenRequest(Peer sender, AdminRequest request, long deadlineMillis) {}

    private final CoordinatorContext context;
    private final RequestLog requestLog;
    private final CoordinatorRegistry coordinators;
    private final PoolCommands pools;
    private final BackupManager backups;
    private final ArchiveRestore restore;
    private final FormatLevelManager formatLevels;
    private final TopologyCommands topology;
    private final MaintenanceCommands maintenance;
    private final RecoveryCommands recovery;
    private final DisputeCommands disputes;
    private final MoveCommands moves;
    private final BalancerCommands balancer;
    private final StatusBuilder statusBuilder;
    private final LinkFaultService linkFaults;
    private final Set<OpenRequest> pollingRequests = new LinkedHashSet<>();
    private final Set<OpenRequest> unansweredRequests = new LinkedHashSet<>();
    private final CoalescedTask timedPollTask;
    private final CoalescedTask deferredPollTask;

    public AdminService(
            CoordinatorContext context,
            RequestLog requestLog,
            CoordinatorRegistry coordinators,
            TopologyCommands topology,
            MaintenanceCommands maintenance,
            RecoveryCommands recovery,
            DisputeCommands disputes,
            MoveCommands moves,
            BalancerCommands balancer,
            StatusBuilder statusBuilder,
            FormatLevelManager formatLevels,
            LinkFaultService linkFaults,
            PoolCommands pools,
            BackupManager backups,
            ArchiveRestore restore) {
        this.restore = restore;
        this.backups = backups;
        this.context = context;
        this.requestLog = requestLog;
        this.coordinators = coordinators;
        this.pools = pools;
        this.formatLevels = formatLevels;
        this.topology = topology;
        this.maintenance = maintenance;
        this.recovery = recovery;
        this.disputes = disputes;
        this.moves = moves;
        this.balancer = balancer;
        this.statusBuilder = statusBuilder;
        this.linkFaults = linkFaults;
        this.timedPollTask = context.createCoalescedTask(this::pollAll);
        this.deferredPollTask = context.createCoalescedTask(this::pollAll);
    }

    public void handleRequest(Peer sender, AdminRequest request) {
        if (unansweredRequests.size() >= MAX_OPEN_REQUEST_COUNT || request.requestId() == 0) {
            String reason = request.requestId() == 0
                    ? "requestId must not be 0"
                    : "the coordinator has reached its limit of " + MAX_OPEN_REQUEST_COUNT + " open requests";
            sender.sendMessage(new AdminReply(request.requestId(), new Failed(reason)));
            return;
        }
        if (request.firstSequence() == AdminRequest.UNKNOWN_SEQUENCE && !isQuery(request.command())) {
            AdminReply reply = new AdminReply(
                    request.requestId(), new Pending("the command has not begun"), requestLog.getNextSequence());
            context.writer.runWhenDurable(() -> sender.sendMessage(reply));
            return;
        }
        OpenRequest open = new OpenRequest(sender, request, context.getMillis() + POLL_TIMEOUT_MILLIS);
        if (unansweredRequests.add(open)) {
            pollRequest(open);
        }
    }

    /** Executes the unfinished commands again, after the current event. */
    public void handleStateChange() {
        if (!pollingRequests.isEmpty()) {
            deferredPollTask.deferRun();
        }
    }

    public void handleDisconnect(Peer peer) {
        for (OpenRequest open : List.copyOf(pollingRequests)) {
            if (open.sender().equals(peer)) {
                pollingRequests.remove(open);
                unansweredRequests.remove(open);
            }
        }
    }

    public void stopService() {
        unansweredRequests.forEach(open -> sendReply(open, new NotElected()));
    }

    private void pollAll() {
        List.copyOf(pollingRequests).forEach(this::pollRequest);
    }

    private void pollRequest(OpenRequest open) {
        AdminCommand command = open.request().command();
        AdminResult result = executeRequest(open.request());
        boolean isUnfinished = result instanceof Pending
                || (command instanceof AwaitMove
                        && result instanceof AdminResult.Move move
                        && !move.move().hasEnded());
        if (isUnfinished && context.getMillis() < open.deadlineMillis()) {
            pollingRequests.add(open);
            scheduleRetry();
        } else {
            pollingRequests.remove(open);
            replyWhenDurable(open, result);
        }
    }

    private void scheduleRetry() {
        timedPollTask.scheduleRun(MILLISECONDS.toNanos(RETRY_INTERVAL_MILLIS));
    }

    private void replyWhenDurable(OpenRequest open, AdminResult result) {
        context.writer.runWhenDurable(() -> {
            unansweredRequests.remove(open);
            sendReply(open, result);
        });
    }

    private static void sendReply(OpenRequest open, AdminResult result) {
        open.sender().sendMessage(new AdminReply(open.request().requestId(), result));
    }

    private AdminResult executeRequest(AdminRequest request) {
        long requestId = request.requestId();
        AdminCommand command = request.command();
        if (request.firstSequence() > 0 && requestLog.mayHaveEvicted(requestId, request.firstSequence())) {
            return new Failed("too many later commands have run to tell whether this one took effect; check 'status'");
        }
        AdminResult result = requestLog.findResult(requestId);
        if (command instanceof DrainGroup(int groupId) && requestLog.findOperation(requestId) == null) {
            // A cancellation must also end a drain that has yet to begin.
            requestLog.startOperation(requestId, new RequestLog.Drain(groupId));
        }
        if (context.getMillis() < DISCOVERY_MILLIS && dependsOnDiscovery(command)) {
            return new Pending("the coordinator was just elected and is collecting heartbeats");
        } else if (result != null) {
            return result;
        }
        try {
            result = executeCommand(requestId, command);
        } catch (AdminCommandException e) {
            result = new Failed(requireNonNull(e.getMessage()));
        }
        // A move has its own record, from which a repeated request gets the current progress.
        if (!(result instanceof Pending) && !(result instanceof AdminResult.Move) && !isQuery(command)) {
            requestLog.finishRequest(requestId, result);
        }
        return result;
    }

    private static boolean isQuery(AdminCommand command) {
        return switch (command) {
            case GetStatus _, PreviewRecovery _, CheckStop _, GetMove _, AwaitMove _, ListMoves _ -> true;
            case AdminCommand.CheckTransactions _ -> true;
            case GetBalancer _, PreviewBalancer _, AdminCommand.GetBackup _, RestoreCluster _ -> true;
            default -> false;
        };
    }

    private AdminResult executeCommand(long requestId, AdminCommand command) throws AdminCommandException {
        if (!isQuery(command)) {
            restore.checkCommand(command);
        }
        return switch (command) {
            case GetStatus _ -> new AdminResult.Status(statusBuilder.buildStatus());
            case InitCluster init -> {
                formatLevels.chooseInitialLevel();
                yield topology.initCluster(init);
            }
            case UpgradeCluster _ -> formatLevels.upgradeCluster();
            case AdminCommand.StartBackup start -> backups.startBackup(requestId, start);
            case AdminCommand.StopBackup _ -> backups.stopBackup();
            case AdminCommand.GetBackup _ ->
                backups.awaitSettings().orElseGet(() -> new AdminResult.Backup(backups.getStatus()));
            case AdminCommand.RestoreArchive archive -> {
                formatLevels.chooseInitialLevel();
                yield restore.restoreArchive(requestId, archive);
            }
            case AddPool add -> pools.addPool(add.pool());
            case BindPool bind -> pools.bindPool(requestId, bind);
            case AddGroup add -> topology.addGroup(add);
            case RemoveGroup remove -> {
                Optional<String> reason = backups.awaitArchivedLog(requestId, remove.groupId());
                yield reason.isPresent() ? new Pending(reason.get()) : topology.removeGroup(remove);
            }
            case ReplaceNode replace
            when coordinators.isCoordinator(replace.oldNodeId()) ->
                coordinators.replaceCoordinator(replace.oldNodeId(), replace.newNodeId());
            case ReplaceNode replace -> topology.replaceNode(requestId, replace);
            case SwitchPrimary switchover -> maintenance.switchPrimary(requestId, switchover);
            case ResumeGroups resume -> maintenance.resumeGroups(resume);
            case RecoverGroup recover -> recovery.recoverGroup(requestId, recover);
            case RestoreCluster restore -> recovery.confirmRestore(restore);
            case PreviewRecovery preview -> recovery.previewRecovery(preview);
            case AdminCommand.CheckTransactions check -> recovery.checkTransactions(requestId, check);
            case CheckStop check -> maintenance.checkStop(requestId, check);
            case ResolveShard resolve -> disputes.resolveShard(requestId, resolve);
            case SetLag lag -> maintenance.setLag(requestId, lag);
            case SetLinkFault fault -> linkFaults.setLinkFault(requestId, fault);
            case DrainGroup drain -> moves.drainGroup(drain);
            case CancelDrain cancel -> moves.cancelDrain(cancel);
            case MoveShard move -> moves.moveShard(requestId, move);
            case AdminCommand.SplitShard split -> moves.splitShard(requestId, split.shardId());
            case AdminCommand.SetAutomaticSplits set -> balancer.setAutomaticSplits(set.isEnabled());
            case GetMove get -> moves.getMove(get.moveId());
            case AwaitMove await -> moves.getMove(await.moveId());
            case ListMoves _ -> moves.listMoves();
            case CancelMove cancel -> moves.cancelMove(cancel);
            case SetBalancer set -> balancer.setBalancer(set);
            case GetBalancer _ -> balancer.getBalancer();
            case AdminCommand.RebalanceGroups _ -> balancer.rebalanceGroups(requestId);
            case PreviewBalancer _ -> balancer.previewBalancer();
            case PinShard pin -> balancer.pinShard(requestId, pin);
            case UnpinShard unpin -> balancer.unpinShard(unpin);
        };
    }

    /** Returns whether the command would draw a wrong conclusion from a node that has not reported yet. */
    private static boolean dependsOnDiscovery(AdminCommand command) {
        return switch (command) {
            case AdminCommand.RestoreArchive _, AdminCommand.SplitShard _ -> true;
            case AdminCommand.RebalanceGroups _ -> true;
            case InitCluster _, UpgradeCluster _, AddGroup _, RemoveGroup _, ReplaceNode _, DrainGroup _ -> true;
            case ResolveShard _, ResumeGroups _, AdminCommand.CheckTransactions _ -> true;
            case SwitchPrimary _, RecoverGroup _, PreviewRecovery _, CheckStop _, MoveShard _ -> true;
            case SetLinkFault _, AddPool _, BindPool _ -> true;
            default -> false;
        };
    }
}
