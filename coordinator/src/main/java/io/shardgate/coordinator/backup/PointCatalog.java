package io.shardgate.coordinator.backup;

import static java.util.Objects.requireNonNull;

import io.shardgate.backup.ChainExtension;
import io.shardgate.backup.MissingPoints;
import io.shardgate.backup.Retention;
import io.shardgate.backup.SuspectPoints;
import io.shardgate.backup.WriterConflicts;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.ConflictName;
import io.shardgate.backup.format.DamagedArchiveException;
import io.shardgate.backup.format.LastPoint;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ArchivedLog;
import io.shardgate.backup.format.RestorePoint.RetentionRule;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.core.admin.BackupStatus;
import io.shardgate.core.message.BackupMessage.MemberDirectory;
import io.shardgate.core.message.BackupMessage.StoreDifference;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The archive's points, as the elected coordinator reads, extends and expires them. Each new point continues the last one. */
final class PointCatalog {
    private static final Logger LOGGER = LoggerFactory.getLogger(PointCatalog.class);
    private static final int MIN_DIRECTORY_COUNT = 2;
    private static final long RETRY_DELAY_MILLIS = 1_000;
    private static final long MAX_EXPIRY_INTERVAL_MILLIS = 600_000;
    private static final long CONFLICT_POLL_INTERVAL_MILLIS = 30_000;
    private static final long MAX_RELOAD_DELAY_MILLIS = 10_000;

    /** {@code previousChains} are those that {@code lastPoint} continues, or empty if they are unknown. */
    private record Listing(
            List<PointName> names,
            @Nullable RestorePoint lastPoint,
            List<ShardChain> previousChains,
            List<StoreDifference> differences,
            long recordedNumber) {}

    private final BackupContext context;
    private final LongConsumer pointListener;
    private final Runnable changeListener;

    /** The known points with the last number, and the later ones whose writes may have taken effect. */
    private final Set<PointName> recentNames = new HashSet<>();

    /** Those of the members that have answered under these settings, in the order of their last answers. */
    private final SequencedSet<MemberDirectory> directories = new LinkedHashSet<>();

    private List<StoreDifference> knownDifferences = List.of();
    private @Nullable RestorePoint lastPoint;
    private @Nullable PointName lastName;

    /** That of the newest point at the load, even if the archive has lost it. Using it again would hide that loss. */
    private long recordedNumber;

    private long earliestMillis;
    private long latestMillis;
    private boolean hasOwnRestorePoint;

    /** The monotonic time of the last consistent point, or of the start of this backup. */
    private long progressMillis;

    private String problem = "";

    /** What another cluster with this ID had recorded by the last poll, or an empty string. */
    private String conflictProblem = "";

    /** Describes an uploaded object that the archive has lacked since the last restore point, or is empty. */
    private String missingObjectProblem = "";

    /** The shards whose chains in the loaded point lack an object. */
    private Set<Integer> incompleteShardIds = Set.of();

    /**
     * @param pointListener receives the number of each written point
     * @param changeListener runs instead of a write if the archive is no longer the one that was loaded
     */
    PointCatalog(
            BackupContext context,
            long ageMillis,
            long lastPointNumber,
            LongConsumer pointListener,
            Runnable changeListener) {
        this.recordedNumber = lastPointNumber;
        this.pointListener = pointListener;
        this.context = context;
        this.changeListener = changeListener;
        this.progressMillis = context.getMillis() - ageMillis;
    }

    /** Retries until it succeeds. The writer of the last point may have failed before it had found that point's objects. */
    void loadPoints(Runnable callback) {
        Consumer<String> failureCallback = reason -> {
            problem = reason;
            context.scheduleTask(RETRY_DELAY_MILLIS, () -> loadPoints(callback));
        };
        context.callArchive(
                PointCatalog::readListing,
                listing -> {
                    RestorePoint point = listing.lastPoint();
                    ExtensionCheck.startCheck(
                            context,
                            point == null || point.backupId() != context.settings.backupId()
                                    ? List.of()
                                    : ChainExtension.listExtensions(
                                            listing.previousChains(), point.shards(), List.of()),
                            problemsByShardId -> {
                                incompleteShardIds = problemsByShardId.keySet();
                                recordMissingObjects(problemsByShardId);
                                applyListing(listing);
                                callback.run();
                            },
                            failureCallback);
                },
                failureCallback);
    }

    private void applyListing(Listing listing) {
        lastPoint = listing.lastPoint();
        knownDifferences = listing.differences();
        recordedNumber = Math.max(recordedNumber, listing.recordedNumber());
        listing.names().forEach(this::recordName);
        if (findContinuedPoint().isPresent() && latestMillis > 0) {
            progressMillis = context.getMillis() - Math.max(0, context.coordinator.getWallClockMillis() - latestMillis);
        }
        problem = "";
        expirePoints();
        context.scheduleTask(CONFLICT_POLL_INTERVAL_MILLIS, this::pollConflicts);
    }

    /** Returns the chains of {@link #findContinuedPoint} that have their objects. The other shards begin new chains. */
    List<ShardChain> listContinuedChains() {
        return findContinuedPoint().stream()
                .flatMap(point -> point.shards().stream())
                .filter(chain -> !incompleteShardIds.contains(chain.shardId()))
                .toList();
    }

    Optional<RestorePoint> findContinuedPoint() {
        return Optional.ofNullable(lastPoint).filter(point -> point.backupId() == context.settings.backupId());
    }

    /** Returns why this cluster must not continue the last point, or an empty string. */
    String findForeignWrites(ClusterCut cut) {
        Optional<RestorePoint> newerPoint = findPointOfNewerBackup();
        if (lastPoint != null && findContinuedPoint().isEmpty() && !cut.isComplete()) {
            // A new point would not keep the chains of lastPoint, so the absent shards would never be compared.
            return "point=" + context.lastPointName
                    + " is of another run of the backup, and some group or shard has no serving primary";
        }
        Optional<RestorePoint> previous = findContinuedPoint().or(() -> newerPoint);
        if (previous.filter(cut::lacksWritesOf).isPresent()) {
            return "point=" + context.lastPointName + " has writes that this cluster has never had, so a copy of its"
                    + " directories has run, or they were copied back. In a copy, run 'backup stop'. In the"
                    + " original, stop any copy, and run 'backup stop' and 'backup start'";
        } else if (previous.filter(this::isOfOtherDirectories).isPresent()) {
            return "point=" + context.lastPointName + " is from other data directories than those of the members that"
                    + " answer, so this cluster may be a copy. In a copy, run 'backup stop'. In the original, or if the"
                    + " cluster has moved for good, run 'backup stop' and 'backup start'";
        }
        // The replacement of a single listed member would leave the next coordinator without a proof.
        return listDirectories().size() < MIN_DIRECTORY_COUNT ? "only one member has answered" : "";
    }

    void recordDirectory(@Nullable MemberDirectory directory) {
        if (directory != null) {
            directories.addLast(directory);
        }
    }

    /**
     * Records in the archive which points have writes that {@code cut} lacks. Any cut but a consistent one may be that of a
     * deposed primary. The next round repeats a failed call.
     */
    void recordConflict(ClusterCut cut, Runnable callback) {
        if (!cut.isConsistent()) {
            callback.run();
            return;
        }
        PointName foreignName = requireNonNull(lastName);
        context.callArchive(
                archive -> {
                    WriterConflicts.recordConflict(archive, foreignName, cut::lacksWritesOf);
                    return true;
                },
                _ -> callback.run(),
                reason -> {
                    LOGGER.warn("cannot record the points of another copy of the cluster: {}", reason);
                    callback.run();
                });
    }

    List<StoreDifference> listKnownDifferences() {
        return knownDifferences;
    }

    /** Only a listed directory proves that this cluster has written {@code point}. One of release 0.3.0 lists none. */
    private boolean isOfOtherDirectories(RestorePoint point) {
        return Collections.disjoint(directories, point.directories());
    }

    private boolean isOfMember(MemberDirectory directory) {
        return context.state.findGroupOf(directory.nodeId()) != null;
    }

    /** Keeps the directories of absent members, but no former one, because a copy may be put there. */
    private List<MemberDirectory> listDirectories() {
        Map<String, MemberDirectory> directoriesByNodeId = new TreeMap<>();
        Stream.concat(
                        findContinuedPoint().stream().flatMap(point -> point.directories().stream()),
                        directories.stream())
                .filter(this::isOfMember)
                .forEach(directory -> directoriesByNodeId.put(directory.nodeId(), directory));
        return List.copyOf(directoriesByNodeId.values());
    }

    /** Returns the last point if it has another backupId, and a settings version from after this backup's start. */
    private Optional<RestorePoint> findPointOfNewerBackup() {
        return Optional.ofNullable(lastPoint)
                .filter(point -> point.backupId() != context.settings.backupId()
                        && getRetentionRule().settingsVersion() > context.settings.getStartVersion());
    }

    void writePoint(
            ClusterCut cut,
            PointName.Kind kind,
            List<ShardChain> shards,
            List<SegmentName> uploadedSegments,
            Map<Integer, Long> logIndexes,
            Runnable callback,
            Consumer<String> failureCallback) {
        PointName previous = lastName;
        PointName name = new PointName(
                Math.max(recordedNumber, previous == null ? 0 : previous.number()) + 1,
                Math.max(1, cut.timeMillis()),
                kind);
        RestorePoint point = new RestorePoint(
                context.settings.backupId(),
                context.coordinator.writer.getFormatLevel(),
                cut.pools(),
                shards,
                logIndexes.entrySet().stream()
                        .map(log -> new ArchivedLog(log.getKey(), log.getValue()))
                        .toList(),
                lastPoint == null || hasRegression(lastPoint, shards) ? name.number() : lastPoint.regressionNumber(),
                getRetentionRule(),
                cut.mergeDifferences(knownDifferences),
                listDirectories());
        boolean isStarting = lastPoint != null
                && findContinuedPoint().isEmpty()
                && findPointOfNewerBackup().isEmpty();
        List<ChainExtension> extensions =
                ChainExtension.listExtensions(listContinuedChains(), shards, uploadedSegments);
        Runnable confirmation = () -> {
            lastPoint = point;
            incompleteShardIds = Set.of();
            knownDifferences = point.differences();
            conflictProblem = isStarting ? "" : conflictProblem;
            recordName(name);
            pointListener.accept(name.number());
            if (name.isConsistent()) {
                hasOwnRestorePoint = true;
                missingObjectProblem = "";
                progressMillis = context.getMillis();
            }
            callback.run();
        };
        Runnable write = () -> {
            Set<PointName> ownNames = Set.copyOf(recentNames);
            recentNames.add(name);
            context.callArchive(
                    archive -> {
                        boolean isContinuous = canContinue(archive, previous, ownNames);
                        if (isContinuous) {
                            if (isStarting) {
                                WriterConflicts.resolveConflicts(archive, requireNonNull(previous), cut::lacksWritesOf);
                            }
                            archive.writePoint(name, point);
                            archive.recordLastPoint(name, point.differences());
                        }
                        return isContinuous;
                    },
                    isWritten -> {
                        if (isWritten) {
                            // The archive may have returned to an earlier state between the first check and the write.
                            requireObjects(extensions, confirmation, failureCallback);
                        } else {
                            LOGGER.warn(
                                    "the archive has changed since point={}; reading it again", context.lastPointName);
                            changeListener.run();
                        }
                    },
                    failureCallback);
        };
        requireObjects(extensions, write, failureCallback);
    }

    /** After a missing object, the backup continues from the archive's last point, whose later log the members have kept. */
    private void requireObjects(List<ChainExtension> extensions, Runnable callback, Consumer<String> failureCallback) {
        ExtensionCheck.startCheck(
                context,
                extensions,
                problemsByShardId -> {
                    if (problemsByShardId.isEmpty()) {
                        callback.run();
                    } else {
                        recordMissingObjects(problemsByShardId);
                        context.scheduleTask(
                                Math.min(MAX_RELOAD_DELAY_MILLIS, context.settings.intervalMillis()), changeListener);
                    }
                },
                failureCallback);
    }

    private void recordMissingObjects(NavigableMap<Integer, String> problemsByShardId) {
        if (!problemsByShardId.isEmpty()) {
            missingObjectProblem = problemsByShardId.firstEntry().getValue()
                    + " after its upload, so it has returned to an earlier state, or a member writes to another archive";
            LOGGER.warn(
                    "the backup repeats the uploads of shardIds={}: {}",
                    problemsByShardId.keySet(),
                    missingObjectProblem);
        }
    }

    String getMissingObjectProblem() {
        return missingObjectProblem;
    }

    /** Continues the report of the catalog that this one replaces. */
    void setMissingObjectProblem(String missingObjectProblem) {
        this.missingObjectProblem = missingObjectProblem;
    }

    RetentionRule getRetentionRule() {
        return RetentionRule.fromSettings(context.settings)
                .mergeWithNewer(lastPoint == null ? null : lastPoint.retention());
    }

    long getAgeMillis() {
        return context.getMillis() - progressMillis;
    }

    String getProblem() {
        return Stream.of(problem, missingObjectProblem)
                .filter(text -> !text.isEmpty())
                .findFirst()
                .orElse(conflictProblem);
    }

    String getConflictProblem() {
        return conflictProblem;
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

    /**
     * The chains need the objects of {@code previous}, which another file system or an earlier state of this one lacks. A later
     * point that is none of {@code ownNames} is of another coordinator, or of another cluster with this ID.
     */
    private static boolean canContinue(ClusterArchive archive, @Nullable PointName previous, Set<PointName> ownNames)
            throws IOException {
        List<PointName> names = archive.listPoints(previous == null ? 0 : previous.number());
        return (previous == null || names.contains(previous))
                && (names.isEmpty() || ownNames.contains(names.getLast()));
    }

    /** A damaged last point must not stop the backup, which then continues from new checkpoints. */
    private static Listing readListing(ClusterArchive archive) throws IOException {
        long recordedNumber = MissingPoints.findIntactRecord(archive)
                .map(LastPoint::getNumber)
                .orElse(0L);
        List<PointName> names = archive.listPoints();
        if (names.isEmpty()) {
            // Release 0.3.0 wrote the marker without it.
            archive.createDirectory();
        }
        List<StoreDifference> differences = List.of();
        try {
            differences = SuspectPoints.readKnownDifferences(archive, names);
            RestorePoint lastPoint = names.isEmpty() ? null : archive.readPoint(names.getLast());
            List<ShardChain> previousChains =
                    lastPoint == null ? List.of() : readPreviousChains(archive, names, lastPoint);
            return new Listing(names, lastPoint, previousChains, differences, recordedNumber);
        } catch (DamagedArchiveException e) {
            LOGGER.warn("the backup continues from new checkpoints: {}", e.getMessage());
            return new Listing(names, null, List.of(), differences, recordedNumber);
        }
    }

    /** A number can have several points, and then the one that {@code lastPoint} continues is unknown. */
    private static List<ShardChain> readPreviousChains(
            ClusterArchive archive, List<PointName> names, RestorePoint lastPoint) throws IOException {
        List<PointName> previousNames = names.stream()
                .filter(name -> name.number() == names.getLast().number() - 1)
                .toList();
        try {
            RestorePoint previous = previousNames.size() == 1 ? archive.readPoint(previousNames.getFirst()) : null;
            return previous != null && previous.backupId() == lastPoint.backupId() ? previous.shards() : List.of();
        } catch (DamagedArchiveException _) {
            return List.of();
        }
    }

    private static boolean hasRegression(RestorePoint previous, List<ShardChain> shards) {
        Map<Integer, Long> firstSequences = RestorePoint.computeFirstSequences(shards);
        return previous.shards().stream()
                .anyMatch(chain -> firstSequences.getOrDefault(chain.shardId(), -1L) < chain.firstSequence());
    }

    private void recordName(PointName name) {
        lastName = name;
        recentNames.removeIf(recent -> recent.number() < name.number());
        recentNames.add(name);
        context.lastPointName = name.formatName();
        if (name.isConsistent()) {
            latestMillis = name.timeMillis();
            earliestMillis = earliestMillis == 0 ? latestMillis : earliestMillis;
        }
    }

    private void expirePoints() {
        boolean isWriter = hasOwnRestorePoint;
        context.callArchive(
                archive -> {
                    List<PointName> keptNames = Retention.deleteExpiredObjects(archive, context.settings);
                    if (isWriter) {
                        archive.renewMarker();
                    }
                    return keptNames;
                },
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

    private void pollConflicts() {
        Runnable scheduler = () -> context.scheduleTask(CONFLICT_POLL_INTERVAL_MILLIS, this::pollConflicts);
        context.callArchive(
                ClusterArchive::listConflicts,
                conflicts -> {
                    conflictProblem = conflicts.stream()
                            .filter(ConflictName::isUnresolved)
                            .findFirst()
                            .map(ConflictName::describeProblem)
                            .orElse("");
                    scheduler.run();
                },
                _ -> scheduler.run());
    }
}
