package io.shardgate.storage.backup;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.backup.store.ObjectStore;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.BackupMessage;
import io.shardgate.core.message.BackupMessage.BackupNotice;
import io.shardgate.core.message.BackupMessage.BackupReport;
import io.shardgate.core.message.BackupMessage.CheckpointContent;
import io.shardgate.core.message.BackupMessage.CutRequest;
import io.shardgate.core.message.BackupMessage.DiscardNotice;
import io.shardgate.core.message.BackupMessage.DownloadRequest;
import io.shardgate.core.message.BackupMessage.LogContent;
import io.shardgate.core.message.BackupMessage.MarkRequest;
import io.shardgate.core.message.BackupMessage.StoreDifference;
import io.shardgate.core.message.BackupMessage.UploadRequest;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.ClusterDiscardedException;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.BackupSettings;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.request.ShardAccess;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.MemberData;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the coordinator's backup requests. No write waits for the archive: the log is kept for it only within a follower's limit. */
public final class BackupService {
    private static final long NOTICE_TIMEOUT_NANOS = 3 * SECOND;

    private final UploadContext context;
    private final RoleManager roles;
    private final CutResponder cuts;
    private final MemberDownload download;
    private final Consumer<Message> coordinator;
    private final SavedBackupSettings saved;
    private long archivedIndex;
    private long reportDeadlineNanos;
    private long loggedMarkId;
    private @Nullable Upload logUpload;
    private @Nullable Upload checkpointUpload;

    public BackupService(
            NodeContext node,
            MemberData data,
            RoleManager roles,
            ObjectStore.Factory stores,
            Consumer<Message> coordinator) {
        this.context = new UploadContext(
                node,
                data,
                stores,
                new CommitTimes(node),
                node.getMetrics()
                        .createCounter("shardgate_backup_bytes_total", "Writes and rows uploaded, before compression"));
        this.roles = roles;
        this.cuts = new CutResponder(node, data, roles);
        this.download = new MemberDownload(node, data, stores);
        this.coordinator = coordinator;
        this.saved = new SavedBackupSettings(node, data.member().getClusterId());
        this.reportDeadlineNanos = node.getNanoTime();
    }

    /** {@code moves} is present on a serving primary. */
    public void handleMessage(Peer sender, BackupMessage message, @Nullable ShardAccess moves) {
        switch (message) {
            case BackupNotice notice
            when notice.settings().version() >= saved.getSettings().version() -> {
                saved.saveSettings(notice.settings());
                archivedIndex = notice.archivedIndex();
                reportDeadlineNanos = context.node().getNanoTime() + NOTICE_TIMEOUT_NANOS;
            }
            case CutRequest request -> {
                reportSettings(sender::sendMessage);
                cuts.handleRequest(sender, request, moves);
            }
            case UploadRequest request -> handleUploadRequest(sender, request);
            case MarkRequest(long markId) -> logMark(markId);
            case DownloadRequest request
            when request.clusterId() == context.data().member().getClusterId() ->
                download.handleRequest(sender, request);
            case DiscardNotice notice -> handleDiscardNotice(notice);
            default -> {}
        }
    }

    /** Returns the first log index that the backup needs. */
    public long getRetainedIndex() {
        return saved.getSettings().isRunning()
                ? context.data().log().limitFollowerPin(archivedIndex + 1)
                : Long.MAX_VALUE;
    }

    public void handleCommit() {
        if (saved.getSettings().isRunning()) {
            context.commitTimes().recordCommit(context.data().state().getCommitIndex());
        }
    }

    public void handleCheckpointMark(long markId) {
        if (checkpointUpload instanceof CheckpointUpload upload) {
            upload.handleMark(markId);
        }
    }

    public void handleTick() {
        context.commitTimes().discardBefore(getRetainedIndex());
        if (context.node().getNanoTime() - reportDeadlineNanos > 0) {
            reportDeadlineNanos = context.node().getNanoTime() + SECOND;
            reportSettings(coordinator);
        }
    }

    private void logMark(long markId) {
        Primary primary = roles.findServingPrimary();
        if (primary != null
                && markId != loggedMarkId
                && context.data().state().getFormatLevel() >= FormatLevels.CONFIRMED_CHECKPOINTS) {
            loggedMarkId = markId;
            primary.appendControlEntry(new ControlEntry.CheckpointMark(markId));
        }
    }

    /** Includes a stop, which old metadata would undo. */
    private void reportSettings(Consumer<Message> receiver) {
        List<StoreDifference> differences = cuts.listDifferencesIfPrimary();
        if (saved.getSettings().version() > 0) {
            receiver.accept(new BackupReport(saved.getSettings(), differences));
        } else if (!differences.isEmpty()) {
            // A member that has joined after a stop has no settings.
            long clusterId = context.data().member().getClusterId();
            receiver.accept(new BackupReport(BackupSettings.NONE.createStopped(clusterId, 0, List.of()), differences));
        }
    }

    /** The member's own check keeps committed writes even from a coordinator that is wrong. */
    private void handleDiscardNotice(DiscardNotice notice) {
        long clusterId = context.data().member().getClusterId();
        if (notice.clusterIds().contains(clusterId)
                && cuts.createCut().shards().stream().noneMatch(shard -> shard.hasWriteAfter(0))) {
            throw new ClusterDiscardedException(clusterId);
        }
    }

    private void handleUploadRequest(Peer sender, UploadRequest request) {
        switch (request.content()) {
            case LogContent content ->
                logUpload = continueUpload(
                        sender, request, logUpload, () -> new LogUpload(context, sender, request, content));
            case CheckpointContent content ->
                checkpointUpload = continueUpload(
                        sender,
                        request,
                        checkpointUpload,
                        () -> new CheckpointUpload(context, sender, request, content));
        }
    }

    /**
     * An upload starts only when the calls of the same backup's previous one have returned, so an archive that hangs takes bounded
     * memory, and delays no later backup.
     */
    private static Upload continueUpload(
            Peer sender, UploadRequest request, @Nullable Upload current, Supplier<Upload> factory) {
        if (current != null && current.getUploadId() == request.uploadId()) {
            current.handlePoll(sender);
            return current;
        } else if (current != null) {
            current.failUpload("another upload has replaced it");
            if (current.hasRunningCall()
                    && current.request.settings().backupId()
                            == request.settings().backupId()) {
                return current;
            }
        }
        Upload upload = factory.get();
        upload.startUpload();
        return upload;
    }
}
