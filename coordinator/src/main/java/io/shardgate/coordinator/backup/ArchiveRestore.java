package io.shardgate.coordinator.backup;

import io.shardgate.coordinator.metadata.RestoreRecord;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.BackupMessage;
import io.shardgate.core.message.BackupMessage.CutReply;
import io.shardgate.core.message.BackupMessage.CutRequest;
import io.shardgate.core.message.BackupMessage.DiscardNotice;
import io.shardgate.core.message.BackupMessage.DownloadReply;
import io.shardgate.core.message.BackupMessage.ShardCut;
import io.shardgate.core.message.MapMessage.OutageNotice;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.BackupSettings;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a cluster without writes by one from an archive. Every primary holds its commits from its report until the metadata
 * is replaced, so the discarded cluster acknowledges no write. If the coordinator fails before that, the next term ends the hold.
 */
public final class ArchiveRestore {
    /** Exceeds the time in which a node deletes its files and starts again. */
    private static final long PROBLEM_TIMEOUT_MILLIS = 15_000;

    /** The check of the cluster for one request. */
    private static final class Check {
        final long requestId;
        final boolean isRepetition;
        boolean isRunning = true;

        @Nullable
        AdminResult result;

        Check(long requestId, boolean isRepetition) {
            this.requestId = requestId;
            this.isRepetition = isRepetition;
        }
    }

    private final BackupContext context;
    private final ClusterState state;
    private final BackupManager backups;
    private final RestoreDownloads downloads;
    private final Consumer<List<StoredMetadata.Entry>> clusterReplacer;
    private @Nullable Check check;
    private long problemFreeMillis;
    private long unservedMillis;

    /** {@code clusterReplacer} stops this coordinator at once, and stores the entries in place of the present ones. */
    public ArchiveRestore(
            CoordinatorContext coordinator,
            ClusterState state,
            BackupManager backups,
            Consumer<List<StoredMetadata.Entry>> clusterReplacer) {
        this.context = new BackupContext(coordinator, state, BackupSettings.NONE);
        this.state = state;
        this.backups = backups;
        this.clusterReplacer = clusterReplacer;
        this.downloads = new RestoreDownloads(coordinator, state);
        downloads.pollMembers();
    }

    public void handleMessage(BackupMessage message) {
        switch (message) {
            case CutReply reply -> context.handleReply(reply.requestId(), reply);
            case DownloadReply reply -> downloads.handleReply(reply);
            default -> {}
        }
    }

    public boolean isDiscarded(long clusterId) {
        RestoreRecord restore = state.restore.findRecord();
        return restore != null && restore.discardedClusterIds().contains(clusterId);
    }

    public void sendDiscardNotice(Peer process) {
        RestoreRecord restore = state.restore.findRecord();
        if (restore != null) {
            process.sendMessage(new DiscardNotice(restore.discardedClusterIds()));
        }
    }

    public List<String> listProblems() {
        return state.restore.isRunning()
                ? List.of("the cluster is being restored: "
                        + downloads.findProblem().orElseGet(downloads::describeProgress))
                : List.of();
    }

    /** Refuses a change that would give a member other shards than it is restoring. */
    public void checkCommand(AdminCommand command) throws AdminCommandException {
        if (state.restore.isRunning()
                && !(command instanceof AdminCommand.RestoreArchive || command instanceof AdminCommand.ReplaceNode)) {
            throw new AdminCommandException("the cluster is being restored: " + downloads.describeProgress());
        }
    }

    public AdminResult restoreArchive(long requestId, AdminCommand.RestoreArchive command)
            throws AdminCommandException {
        RestoreRecord restore = state.restore.findRecord();
        boolean isRepetition = restore != null && restore.source().isSamePoint(command.source());
        // A lower level would permit the return to a release that misreads the point's rows.
        int requiredLevel = command.formatLevel();
        if (restore != null && isRepetition && (!restore.isDownloaded() || restore.requestId() == requestId)) {
            if (restore.requestId() != requestId) {
                problemFreeMillis = context.getMillis();
            }
            state.restore.saveRecord(restore.withRequest(command.source(), requestId));
            return awaitRestore();
        } else if (hasOnlyEmptyGroups()) {
            throw new AdminCommandException(
                    "no group has a shard; see 'status'. If the coordinators have lost their"
                            + " disks before this restore had ended, stop every process, empty the data directories, and create the cluster again");
        } else if (context.coordinator.writer.getFormatLevel() < requiredLevel) {
            throw new AdminCommandException("this restore needs formatLevel=" + requiredLevel
                    + " on every process; run 'cluster upgrade' first");
        } else if (check != null && check.requestId == requestId && check.result != null) {
            return check.result;
        } else if (check == null || !check.isRunning) {
            List<StoredMetadata.Entry> entries =
                    RestorePlan.createEntries(context.coordinator, state, requestId, command);
            Check started = new Check(requestId, isRepetition);
            check = started;
            context.scheduleTask(0, () -> startCheck(started, entries));
        }
        return new AdminResult.Pending("every group must confirm that it has no writes"
                + state.getGroups().values().stream()
                        .filter(group -> !group.isLive())
                        .findFirst()
                        .map(group -> "; groupId=" + group.id + ": " + group.describeProblem())
                        .orElse(""));
    }

    /** Members learn their restored shards only with their first term, so rebuilt metadata does not find them. */
    private boolean hasOnlyEmptyGroups() {
        return state.isInitialized()
                && !state.getGroups().isEmpty()
                && state.getGroups().values().stream()
                        .allMatch(group -> group.isLive() && group.getShardIds().isEmpty());
    }

    private AdminResult awaitRestore() throws AdminCommandException {
        if (!state.restore.isRunning()) {
            if (!state.getShards().stream().allMatch(Shard::isActivated)
                    || !state.getGroups().values().stream().allMatch(Group::isLive)) {
                unservedMillis = context.getMillis();
            }
            // The routers refuse commands until the next report of outages.
            return context.getMillis() - unservedMillis > 2 * OutageNotice.INTERVAL_MILLIS
                    ? createSummary()
                    : new AdminResult.Pending("the groups are starting");
        }
        Optional<String> problem = downloads.findProblem();
        if (problem.isEmpty()) {
            problemFreeMillis = context.getMillis();
        } else if (context.getMillis() - problemFreeMillis > PROBLEM_TIMEOUT_MILLIS) {
            throw new AdminCommandException(
                    problem.get()
                            + ". The cluster serves nothing. The restore continues once that is repaired; or restore another time");
        }
        return new AdminResult.Pending(downloads.describeProgress());
    }

    private AdminResult createSummary() {
        return new AdminResult.Done("Cluster " + Long.toHexString(state.getClusterId()) + " serves "
                + state.getShards().size() + " restored shards");
    }

    /** The first pass holds nothing, so a command for the wrong cluster does not disturb that. */
    private void startCheck(Check current, List<StoredMetadata.Entry> entries) {
        if (!state.isInitialized() || state.restore.isRunning()) {
            clusterReplacer.accept(entries);
            return;
        }
        CutPass.startPass(context, 0, false, probe -> {
            Map<Integer, Long> firstSequences = current.isRepetition ? state.restore.listFirstSequences() : Map.of();
            Optional<ShardCut> writtenShard = probe.streamShards()
                    .filter(shard -> shard.hasWriteAfter(firstSequences.getOrDefault(shard.shardId(), 0L)))
                    .findFirst();
            if (writtenShard.isPresent()) {
                // Expiry and the completion of trades are writes too.
                current.result = current.isRepetition
                        ? new AdminResult.Done("Cluster " + Long.toHexString(state.getClusterId())
                                + " has changed since its restore ended, and this command has undone nothing. It began with "
                                + firstSequences.size() + " restored shards")
                        : new AdminResult.Failed("the cluster is not empty: shardId="
                                + writtenShard.get().shardId() + " has had writes. Restore into a new cluster");
            } else if (probe.isComplete()) {
                if (current.isRepetition) {
                    current.result = createSummary();
                } else if (backups.getStatus().settings().isRunning()) {
                    current.result =
                            new AdminResult.Failed("the cluster has a running backup; run 'backup stop' first");
                } else {
                    CutPass.startPass(
                            context, CutRequest.NO_TIMEOUT, true, held -> replaceIfEmpty(current, held, entries));
                    return;
                }
            }
            current.isRunning = false;
        });
    }

    private void replaceIfEmpty(Check current, CutPass held, List<StoredMetadata.Entry> entries) {
        if (held.hasAllReplies()
                && held.isComplete()
                && !held.isSwitching()
                && held.streamShards().noneMatch(shard -> shard.hasWriteAfter(0))) {
            clusterReplacer.accept(entries);
        } else {
            CutPass.startPass(context, 0, false, _ -> current.isRunning = false);
        }
    }
}
