package io.shardgate.coordinator.backup;

import io.shardgate.backup.Retention;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.DamagedArchiveException;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ArchivedLog;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.core.admin.BackupStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The archive's points, as the elected coordinator reads, extends and expires them. Each new point continues the last one. */
final class PointCatalog {
    private static final Logger LOGGER = LoggerFactory.getLogger(PointCatalog.class);
    private static final long RETRY_DELAY_MILLIS = 1_000;
    private static final long MAX_EXPIRY_INTERVAL_MILLIS = 600_000;

    private record Listing(List<PointName> names, @Nullable RestorePoint lastPoint) {}

    private final BackupContext context;
    private @Nullable RestorePoint lastPoint;
    private long lastNumber;
    private long earliestMillis;
    private long latestMillis;
    private boolean hasOwnRestorePoint;

    /** The monotonic time of the last consistent point, or of the start of this backup. */
    private long progressMillis;

    private String problem = "";

    PointCatalog(BackupContext context) {
        this.context = context;
        this.progressMillis = context.getMillis();
    }

    /** Retries until it succeeds. */
    void loadPoints(Runnable callback) {
        context.callArchive(
                PointCatalog::readListing,
                listing -> {
                    lastPoint = listing.lastPoint();
                    listing.names().forEach(this::recordName);
                    hasOwnRestorePoint = findContinuedPoint().isPresent()
                            && listing.names().getLast().isConsistent();
                    if (findContinuedPoint().isPresent() && latestMillis > 0) {
                        progressMillis = context.getMillis()
                                - Math.max(0, context.coordinator.getWallClockMillis() - latestMillis);
                    }
                    problem = "";
                    expirePoints();
                    callback.run();
                },
                reason -> {
                    problem = reason;
                    context.scheduleTask(RETRY_DELAY_MILLIS, () -> loadPoints(callback));
                });
    }

    Optional<RestorePoint> findContinuedPoint() {
        return Optional.ofNullable(lastPoint).filter(point -> point.backupId() == context.settings.backupId());
    }

    void writePoint(
            ClusterCut cut,
            PointName.Kind kind,
            List<ShardChain> shards,
            Map<Integer, Long> logIndexes,
            Runnable callback,
            Consumer<String> failureCallback) {
        PointName name = new PointName(lastNumber + 1, Math.max(1, cut.timeMillis()), kind);
        RestorePoint point = new RestorePoint(
                context.settings.backupId(),
                context.coordinator.writer.getFormatLevel(),
                cut.pools(),
                shards,
                logIndexes.entrySet().stream()
                        .map(log -> new ArchivedLog(log.getKey(), log.getValue()))
                        .toList(),
                lastPoint == null || hasRegression(lastPoint, shards) ? name.number() : lastPoint.regressionNumber());
        context.callArchive(
                archive -> {
                    archive.writePoint(name, point);
                    return true;
                },
                _ -> {
                    lastPoint = point;
                    recordName(name);
                    if (name.isConsistent()) {
                        hasOwnRestorePoint = true;
                        progressMillis = context.getMillis();
                    }
                    callback.run();
                },
                failureCallback);
    }

    long getAgeMillis() {
        return context.getMillis() - progressMillis;
    }

    String getProblem() {
        return problem;
    }

    BackupStatus createStatus(int missingCheckpointCount, String reportedProblem) {
        return new BackupStatus(
                context.settings,
                earliestMillis,
                latestMillis,
                hasOwnRestorePoint,
                missingCheckpointCount,
                reportedProblem);
    }

    /** A damaged last point must not stop the backup, which then continues from new checkpoints. */
    private static Listing readListing(ClusterArchive archive) throws IOException {
        List<PointName> names = archive.listPoints();
        try {
            return new Listing(names, names.isEmpty() ? null : archive.readPoint(names.getLast()));
        } catch (DamagedArchiveException e) {
            LOGGER.warn("the backup continues from new checkpoints: {}", e.getMessage());
            return new Listing(names, null);
        }
    }

    private static boolean hasRegression(RestorePoint previous, List<ShardChain> shards) {
        Map<Integer, Long> firstSequences = RestorePoint.computeFirstSequences(shards);
        return previous.shards().stream()
                .anyMatch(chain -> firstSequences.getOrDefault(chain.shardId(), -1L) < chain.firstSequence());
    }

    private void recordName(PointName name) {
        lastNumber = name.number();
        if (name.isConsistent()) {
            latestMillis = name.timeMillis();
            earliestMillis = earliestMillis == 0 ? latestMillis : earliestMillis;
        }
    }

    private void expirePoints() {
        context.callArchive(
                archive -> Retention.deleteExpiredObjects(archive, context.settings),
                names -> {
                    names.stream()
                            .filter(PointName::isConsistent)
                            .findFirst()
                            .ifPresent(name -> earliestMillis = name.timeMillis());
                    scheduleExpiry("", MAX_EXPIRY_INTERVAL_MILLIS);
                },
                reason -> scheduleExpiry("old objects are not deleted: " + reason, context.settings.intervalMillis()));
    }

    private void scheduleExpiry(String newProblem, long maxDelayMillis) {
        problem = newProblem;
        context.scheduleTask(Math.min(maxDelayMillis, context.settings.retentionMillis() / 2), this::expirePoints);
    }
}
