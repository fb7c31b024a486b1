package io.shardgate.coordinator.backup;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.coordinator.membership.GroupSupervisor;
import io.shardgate.coordinator.membership.GroupSupervisors;
import io.shardgate.coordinator.metadata.BackupRecord;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.BackupStatus;
import io.shardgate.core.message.BackupMessage;
import io.shardgate.core.message.BackupMessage.BackupNotice;
import io.shardgate.core.message.BackupMessage.BackupReport;
import io.shardgate.core.message.BackupMessage.CutReply;
import io.shardgate.core.message.BackupMessage.CutRequest;
import io.shardgate.core.message.BackupMessage.StoreDifference;
import io.shardgate.core.message.BackupMessage.UploadReply;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.BackupSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the backup with the newest settings that the metadata or any member has for this cluster ID, and executes its commands. */
public final class BackupManager {
    private static final long DEFAULT_INTERVAL_MILLIS = 10_000;

    /** A hold then lasts for a round trip between regions. */
    private static final long MULTI_REGION_INTERVAL_MILLIS = 60_000;

    private static final long MIN_INTERVAL_MILLIS = 100;
    private static final long MIN_RETENTION_MILLIS = 1_000;
    private static final long MIN_CHECKPOINT_BYTES_PER_SECOND = 1_000_000;
    private static final long LATENESS_MARGIN_MILLIS = 20_000;
    private static final long NOTICE_INTERVAL_MILLIS = 1_000;

    /** The creation of the archive for one request. {@code failure} is absent while it runs, and empty after a success. */
    private record Creation(long requestId, @Nullable String failure) {}

    /** The round that a request for the removal of a group waits for. */
    private record Removal(long requestId, long roundNumber) {}

    /** The backup under one version of the settings. */
    private static final class Activity {
        final BackupContext context;
        final PointCatalog catalog;
        final Map<Integer, Removal> removalsByGroupId = new HashMap<>();

        /** Absent until the catalog is loaded. */
        @Nullable
        BackupRun run;

        Activity(BackupContext context, PointCatalog catalog) {
            this.context = context;
            this.catalog = catalog;
            catalog.loadPoints(() -> {
                run = new BackupRun(context, catalog);
                run.startRound();
            });
        }
    }

    private final CoordinatorContext context;
    private final ClusterState state;
    private final GroupSupervisors supervisors;
    private final StoppedArchives stoppedArchives;
    private final Map<String, Creation> creationsByUrl = new HashMap<>();
    private BackupSettings settings = BackupSettings.NONE;
    private @Nullable Activity activity;

    /** See {@link BackupRecord}. */
    private long lastPointNumber;

    /** A member has reported its settings since the election, as it does before each CutReply. */
    private boolean areSettingsConfirmed;

    /** The archive of the cluster whose directories this one was restored from, until the first start or stop; or empty. */
    private String originalUrl = "";

    public BackupManager(
            CoordinatorContext context,
            ClusterState state,
            GroupSupervisors supervisors,
            BackupSettings stored,
            long storedPointNumber) {
        this.supervisors = supervisors;
        this.context = context;
        this.state = state;
        this.stoppedArchives = new StoppedArchives(context);
        if (stored.clusterId() == state.getClusterId()) {
            lastPointNumber = storedPointNumber;
            applySettings(stored);
        } else if (stored.version() > 0) {
            settings = stored.createStopped(state.getClusterId(), 0, List.of());
            originalUrl = stored.url();
        }
    }

    public void handleMessage(Peer sender, BackupMessage message) {
        switch (message) {
            case CutReply reply -> {
                areSettingsConfirmed = true;
                if (activity != null) {
                    activity.catalog.recordDirectory(reply.directory());
                    activity.context.handleReply(reply.requestId(), reply);
                }
            }
            case UploadReply reply when activity != null -> activity.context.handleReply(reply.uploadId(), reply);
            case BackupReport(BackupSettings reported, List<StoreDifference> differences)
            when reported.clusterId() == state.getClusterId() -> {
                if (reported.version() > settings.version()) {
                    saveSettings(reported);
                } else if (!settings.isRunning()) {
                    sender.sendMessage(new BackupNotice(settings, 0));
                }
                stoppedArchives.addDifferences(differences);
            }
            default -> {}
        }
    }

    /** Returns a pending result while old or lost metadata may hide a running backup or its options, and asks the members. */
    public Optional<AdminResult> awaitSettings() {
        if (areSettingsConfirmed || activity != null || !state.isInitialized() || state.restore.isRunning()) {
            return Optional.empty();
        }
        // The request would end a primary's hold for a restore.
        CutRequest request = new CutRequest(context.createRandomId(), 0);
        for (Group group : state.getGroups().values()) {
            group.listNodes(node -> !node.getId().equals(group.getPrimaryId()))
                    .forEach(node -> node.sendMessage(request));
        }
        return Optional.of(new AdminResult.Pending("no member has confirmed the backup's settings since the election"));
    }

    /** An {@code intervalMillis} of 0 selects the default. */
    public AdminResult startBackup(long requestId, AdminCommand.StartBackup command) throws AdminCommandException {
        checkStart(command);
        String url = command.url();
        Creation creation = creationsByUrl.get(url);
        if (creation == null || (creation.requestId() != requestId && creation.failure() != null)) {
            long clusterId = state.getClusterId();
            boolean isRunning = settings.isRunning();
            creation = new Creation(requestId, null);
            creationsByUrl.put(url, creation);
            context.callArchive(
                    () -> isRunning
                            ? ClusterArchive.openArchive(context.objectStores, url, clusterId)
                            : ClusterArchive.createArchive(context.objectStores, url, clusterId),
                    _ -> creationsByUrl.put(url, new Creation(requestId, "")),
                    reason -> creationsByUrl.put(url, new Creation(requestId, reason)));
        }
        if (creation.failure() == null) {
            return new AdminResult.Pending("the coordinator is opening url=" + url);
        }
        creationsByUrl.remove(url);
        if (!creation.failure().isEmpty()) {
            throw new AdminCommandException(context.settings.nodeId() + ": " + creation.failure());
        }
        long defaultIntervalMillis = new BackupContext(context, state, settings).hasSeveralRegions()
                ? MULTI_REGION_INTERVAL_MILLIS
                : DEFAULT_INTERVAL_MILLIS;
        long version = computeNextVersion();
        saveSettings(new BackupSettings(
                state.getClusterId(),
                version,
                settings.isRunning() ? settings.backupId() : context.createRandomId(),
                url,
                command.intervalMillis() == 0 ? defaultIntervalMillis : command.intervalMillis(),
                command.retentionMillis(),
                command.checkpointBytesPerSecond(),
                settings.isRunning() ? settings.getStartVersion() : version,
                settings.stoppedUrls().stream()
                        .filter(stoppedUrl -> !stoppedUrl.equals(url))
                        .toList()));
        return new AdminResult.Done("The backup to " + url + " has started");
    }

    public AdminResult stopBackup() throws AdminCommandException {
        List<String> failingUrls = stoppedArchives.listFailingUrls();
        if (!state.isInitialized()) {
            throw new AdminCommandException("the cluster is not initialized");
        } else if (!settings.isRunning() && originalUrl.isEmpty() && failingUrls.isEmpty()) {
            return awaitSettings().orElse(new AdminResult.Done("No backup is running"));
        }
        List<String> stoppedUrls = Stream.concat(settings.stoppedUrls().stream(), Stream.of(settings.url()))
                .filter(url -> !url.isEmpty() && !failingUrls.contains(url))
                .toList();
        saveSettings(settings.createStopped(state.getClusterId(), computeNextVersion(), stoppedUrls));
        return new AdminResult.Done("The backup has stopped; its archive stays"
                + (failingUrls.isEmpty()
                        ? ""
                        : ". The points at urls=" + failingUrls
                                + " may have wrong rows, and will not be marked as suspect"));
    }

    public List<String> listStoppedArchiveProblems() {
        return stoppedArchives.listProblems();
    }

    /** Returns why a drained group cannot be removed yet: the log of a move's target lacks the writes from before its copy. */
    public Optional<String> awaitArchivedLog(long requestId, int groupId) {
        Group group = state.getGroups().get(groupId);
        if (activity == null || group == null || !group.getShardIds().isEmpty()) {
            return Optional.empty();
        }
        BackupRun run = activity.run;
        if (run != null) {
            Removal removal = activity.removalsByGroupId.get(groupId);
            if (removal == null || removal.requestId() != requestId) {
                removal = new Removal(requestId, run.requestRound());
                activity.removalsByGroupId.put(groupId, removal);
            }
            if (run.getArchivedRoundNumber(groupId) >= removal.roundNumber()) {
                return Optional.empty();
            }
        }
        return Optional.of("the backup has yet to archive the last writes of groupId=" + groupId
                + "; see 'backup status'. If that group is lost, run 'backup stop' first");
    }

    public BackupStatus getStatus() {
        if (activity == null) {
            return new BackupStatus(settings, 0, 0, false, 0, originalUrl.isEmpty() ? "" : describeMissingBackup());
        }
        BackupRun run = activity.run;
        int missingCount = run == null ? 0 : run.countMissingCheckpoints();
        String problem = run == null || run.findProblem().isEmpty() ? activity.catalog.getProblem() : run.findProblem();
        return activity.catalog.createStatus(
                missingCount,
                problem.isEmpty() && missingCount == 0 && isLate()
                        ? "the archive is slow or does not answer"
                        : problem);
    }

    /** Returns the time since the last restore point or the backup's start, or 0 without a backup. */
    public long getAgeMillis() {
        return activity == null ? 0 : activity.catalog.getAgeMillis();
    }

    public boolean isLate() {
        return !originalUrl.isEmpty() || getAgeMillis() > settings.intervalMillis() + LATENESS_MARGIN_MILLIS;
    }

    public List<String> listProblems() {
        if (!isLate()) {
            String conflict = activity == null ? "" : activity.catalog.getConflictProblem();
            if (!conflict.isEmpty()) {
                return List.of("the backup has suspect points: " + conflict);
            }
            return getMissingObjectProblem().isEmpty()
                    ? List.of()
                    : List.of("the backup repeats an upload: " + getMissingObjectProblem());
        } else if (!originalUrl.isEmpty()) {
            return List.of(describeMissingBackup());
        }
        BackupStatus status = getStatus();
        return List.of("the backup has had no restore point for " + getAgeMillis() / 1000 + " s: "
                + (status.problem().isEmpty()
                        ? status.missingCheckpointCount() + " shards await their checkpoints"
                        : status.problem()));
    }

    private String describeMissingBackup() {
        return "this restored cluster has no backup, and its original had one to url=" + originalUrl
                + "; run 'backup start', or 'backup stop' if it needs none";
    }

    private void checkStart(AdminCommand.StartBackup command) throws AdminCommandException {
        if (!state.isInitialized()) {
            throw new AdminCommandException("the cluster is not initialized");
        } else if (settings.isRunning() && !settings.url().equals(command.url())) {
            throw new AdminCommandException(
                    "a backup to url=" + settings.url() + " is running; run 'backup stop' first");
        } else if (command.intervalMillis() != 0 && command.intervalMillis() < MIN_INTERVAL_MILLIS) {
            throw new AdminCommandException(
                    "interval=" + command.intervalMillis() + " ms must be at least " + MIN_INTERVAL_MILLIS + " ms");
        } else if (command.retentionMillis() < MIN_RETENTION_MILLIS) {
            throw new AdminCommandException(
                    "retention=" + command.retentionMillis() + " ms must be at least " + MIN_RETENTION_MILLIS + " ms");
        } else if (command.checkpointBytesPerSecond() < MIN_CHECKPOINT_BYTES_PER_SECOND) {
            throw new AdminCommandException(
                    "checkpointRate=" + command.checkpointBytesPerSecond() + " bytes/s must be at least 1 MB/s");
        }
    }

    /** The clock puts the version above those that a rollback of the metadata has undone. */
    private long computeNextVersion() {
        long lastVersion = activity == null
                ? settings.version()
                : activity.catalog.getRetentionRule().settingsVersion();
        return Math.max(lastVersion + 1, context.getWallClockMillis());
    }

    private void saveSettings(BackupSettings newSettings) {
        if (newSettings.backupId() != settings.backupId()) {
            lastPointNumber = 0;
        }
        context.writer.putEntry(new BackupRecord(newSettings, lastPointNumber));
        applySettings(newSettings);
    }

    private void savePointNumber(long pointNumber) {
        lastPointNumber = pointNumber;
        context.writer.putEntry(new BackupRecord(settings, pointNumber));
    }

    private String getMissingObjectProblem() {
        return activity == null ? "" : activity.catalog.getMissingObjectProblem();
    }

    private Activity createActivity(long ageMillis) {
        BackupContext backupContext = new BackupContext(context, state, settings);
        return new Activity(
                backupContext,
                new PointCatalog(
                        backupContext,
                        ageMillis,
                        lastPointNumber,
                        this::savePointNumber,
                        () -> applySettings(settings)));
    }

    private void applySettings(BackupSettings newSettings) {
        long ageMillis = newSettings.equals(settings) ? getAgeMillis() : 0;
        String missingObjectProblem = newSettings.backupId() == settings.backupId() ? getMissingObjectProblem() : "";
        if (activity != null) {
            activity.context.stopTasks();
        }
        stoppedArchives.applySettings(newSettings);
        settings = newSettings;
        originalUrl = "";
        activity = settings.isRunning() ? createActivity(ageMillis) : null;
        if (activity != null) {
            activity.catalog.setMissingObjectProblem(missingObjectProblem);
        }
        sendNotices();
    }

    private void sendNotices() {
        BackupRun run = activity == null ? null : activity.run;
        for (Group group : state.getGroups().values()) {
            BackupNotice notice = new BackupNotice(settings, run == null ? 0 : run.getArchivedIndex(group.id));
            group.listNodes(Node::isActive).forEach(member -> member.sendMessage(notice));
        }
        if (activity != null) {
            activity.context.scheduleTask(NOTICE_INTERVAL_MILLIS, () -> {
                sendNotices();
                replaceUnreachablePrimaries();
            });
        }
    }

    /** A primary that has lost only its link to the coordinators keeps taking writes, and answers no cut. */
    private void replaceUnreachablePrimaries() {
        if (isLate()) {
            state.getGroups().values().stream()
                    .map(supervisors::getSupervisor)
                    .filter(GroupSupervisor::isPrimaryHeardOnlyByFollowers)
                    .forEach(supervisor -> supervisor.replaceSlowPrimary("the backup cannot reach the primary"));
        }
    }
}
