package io.shardgate.coordinator.backup;

import io.shardgate.backup.SuspectPoints;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.core.message.BackupMessage.StoreDifference;
import io.shardgate.core.topology.BackupSettings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Records each scrub's difference in the archives of the stopped backups, which get no further point that would list it. */
final class StoppedArchives {
    private static final long RETRY_DELAY_MILLIS = 5_000;

    /** It exceeds the timeout of an S3 call, so the stopped backup's last write has ended by then. */
    private static final long REPETITION_DELAY_MILLIS = 120_000;

    private static final class StoppedArchive {
        /** Those from before the backup's start. Its points list one only if its group still reported it. */
        List<StoreDifference> earlierDifferences = List.of();

        List<StoreDifference> recordedDifferences = List.of();
        boolean isCallRunning;

        @Nullable
        String failure;
    }

    private final CoordinatorContext context;
    private final Map<String, StoppedArchive> archivesByUrl = new TreeMap<>();

    /** The last reported one of each shard and group. A point lists no earlier one, which would make it suspect. */
    private final Map<List<Integer>, StoreDifference> differences = new LinkedHashMap<>();

    private long clusterId;
    private String runningUrl = "";

    /** The state with which the running backup's archive begins once it is stopped. */
    private StoppedArchive runningArchive = new StoppedArchive();

    StoppedArchives(CoordinatorContext context) {
        this.context = context;
    }

    void applySettings(BackupSettings settings) {
        clusterId = settings.clusterId();
        for (String url : settings.stoppedUrls()) {
            archivesByUrl.putIfAbsent(url, url.equals(runningUrl) ? runningArchive : new StoppedArchive());
        }
        if (!settings.url().equals(runningUrl)) {
            runningUrl = settings.url();
            StoppedArchive former = archivesByUrl.get(runningUrl);
            runningArchive = new StoppedArchive();
            runningArchive.earlierDifferences = former != null && lacksDifference(former)
                    ? former.earlierDifferences
                    : List.copyOf(differences.values());
        }
        archivesByUrl.keySet().retainAll(settings.stoppedUrls());
        archivesByUrl.forEach(this::updateArchive);
    }

    void addDifferences(List<StoreDifference> reportedDifferences) {
        boolean hasChanged = false;
        for (StoreDifference difference : reportedDifferences) {
            hasChanged |= !difference.equals(
                    differences.put(List.of(difference.shardId(), difference.groupId()), difference));
        }
        if (hasChanged) {
            archivesByUrl.forEach(this::updateArchive);
        }
    }

    /** Returns the URLs of the archives that lack a difference after a failed call. */
    List<String> listFailingUrls() {
        return archivesByUrl.entrySet().stream()
                .filter(entry -> entry.getValue().failure != null)
                .map(Map.Entry::getKey)
                .toList();
    }

    List<String> listProblems() {
        return archivesByUrl.entrySet().stream()
                .filter(entry -> lacksDifference(entry.getValue()))
                .map(entry -> describeProblem(entry.getKey(), entry.getValue().failure))
                .toList();
    }

    private static String describeProblem(String url, @Nullable String failure) {
        return "a scrub has found differing stores, and the points of the stopped backup to url=" + url
                + " may not be marked as suspect"
                + (failure == null
                        ? " yet"
                        : ": " + failure + ". Repair that archive. If it is no longer needed, run 'backup stop'");
    }

    private boolean lacksDifference(StoppedArchive archive) {
        return !archive.recordedDifferences.containsAll(listLaterDifferences(archive));
    }

    private List<StoreDifference> listLaterDifferences(StoppedArchive archive) {
        return differences.values().stream()
                .filter(difference -> !archive.earlierDifferences.contains(difference))
                .toList();
    }

    private void updateArchive(String url, StoppedArchive archive) {
        if (lacksDifference(archive)) {
            writeDifferences(url, archive);
        }
    }

    private void writeDifferences(String url, StoppedArchive archive) {
        if (archive.isCallRunning || !archive.equals(archivesByUrl.get(url))) {
            return;
        }
        List<StoreDifference> writtenDifferences = listLaterDifferences(archive);
        long archiveClusterId = clusterId;
        archive.isCallRunning = true;
        context.callArchive(
                () -> {
                    SuspectPoints.recordDifferences(
                            ClusterArchive.openArchive(context.objectStores, url, archiveClusterId),
                            writtenDifferences);
                    return true;
                },
                _ -> {
                    if (!archive.recordedDifferences.equals(writtenDifferences)) {
                        context.scheduleTask(REPETITION_DELAY_MILLIS, () -> writeDifferences(url, archive));
                    }
                    archive.isCallRunning = false;
                    archive.failure = null;
                    archive.recordedDifferences = writtenDifferences;
                    updateArchive(url, archive);
                },
                reason -> {
                    archive.isCallRunning = false;
                    archive.failure = reason;
                    archive.recordedDifferences = List.of();
                    context.scheduleTask(RETRY_DELAY_MILLIS, () -> updateArchive(url, archive));
                });
    }
}
