package io.shardgate.backup;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.ConflictName;
import io.shardgate.backup.format.DamagedArchiveException;
import io.shardgate.backup.format.LastPoint;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.core.message.BackupMessage.StoreDifference;
import io.shardgate.protocol.ShardIds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Finds out why the intact objects of a point may yet have other data than its cluster had. Every restore must ask. */
public final class SuspectPoints {
    private SuspectPoints() {}

    /** Returns the reasons for {@code chains} of the point {@code name}, or an empty list. */
    public static List<String> listReasons(ClusterArchive archive, PointName name, List<ShardChain> chains)
            throws IOException {
        List<String> reasons = new ArrayList<>(listConflictReasons(archive, name.number(), name.number()));
        Set<Integer> shardIds = new TreeSet<>();
        chains.stream().filter(ShardChain::hasSuspectCheckpoint).forEach(chain -> shardIds.add(chain.shardId()));
        RestorePoint point = archive.readPoint(name);
        try {
            readKnownDifferences(archive, archive.listPoints(name.number())).stream()
                    .filter(difference -> !point.differences().contains(difference))
                    .map(StoreDifference::shardId)
                    .filter(id -> chains.stream().anyMatch(chain -> ShardIds.haveCommonSlots(chain.shardId(), id)))
                    .forEach(shardIds::add);
        } catch (DamagedArchiveException e) {
            reasons.add("the newest point cannot tell whether a scrub has found differing stores: " + e.getMessage());
        }
        shardIds.forEach(shardId -> reasons.add(describeDifference(shardId, name)));
        return reasons;
    }

    /**
     * Returns every scrub's difference that the archive has learned of. {@code names} end with the newest listed point.
     *
     * @throws DamagedArchiveException if neither that point nor its {@link LastPoint} can be read
     */
    public static List<StoreDifference> readKnownDifferences(ClusterArchive archive, List<PointName> names)
            throws IOException {
        Optional<LastPoint> recorded = MissingPoints.findIntactRecord(archive);
        // A change of coordinator can use a number twice.
        if (recorded.isPresent()
                && (names.isEmpty()
                        || names.getLast().number() < recorded.get().getNumber()
                        || names.getLast().formatName().equals(recorded.get().pointName()))) {
            return recorded.get().differences();
        }
        try {
            return names.isEmpty()
                    ? List.of()
                    : archive.readPoint(names.getLast()).differences();
        } catch (DamagedArchiveException e) {
            // Release 0.3.0 writes no record, and learns of no difference.
            if (names.size() > 1
                    && archive.findRecordedLastPoint().isEmpty()
                    && archive.readPoint(names.get(names.size() - 2)).retention() == null) {
                return List.of();
            }
            throw e;
        }
    }

    /** Adds {@code differences} to the {@link LastPoint} of an archive that gets no further point. Writes only if one is new. */
    public static void recordDifferences(ClusterArchive archive, List<StoreDifference> differences) throws IOException {
        List<PointName> names = archive.listPoints();
        if (names.isEmpty()) {
            return;
        }
        List<StoreDifference> knownDifferences = readKnownDifferences(archive, names);
        if (!knownDifferences.containsAll(differences)) {
            // The record must go on showing that the newest points were deleted.
            PointName lastName = MissingPoints.findIntactRecord(archive)
                    .flatMap(recorded -> PointName.parseName(recorded.pointName()))
                    .filter(name -> name.number() > names.getLast().number())
                    .orElse(names.getLast());
            archive.recordLastPoint(
                    lastName,
                    Stream.concat(knownDifferences.stream(), differences.stream())
                            .distinct()
                            .toList());
        }
    }

    /** Returns why some point from {@code firstNumber} to {@code lastNumber} may be of another copy of the cluster. */
    public static List<String> listConflictReasons(ClusterArchive archive, long firstNumber, long lastNumber)
            throws IOException {
        List<String> reasons = new ArrayList<>();
        for (ConflictName conflict : archive.listConflicts()) {
            if (conflict.overlapsPoints(firstNumber, lastNumber)) {
                reasons.add(conflict.describeProblem()
                        + archive.listPoints().reversed().stream()
                                .filter(name -> name.isConsistent() && name.number() < conflict.firstNumber())
                                .findFirst()
                                .map(name -> ". The last earlier restore point has time=" + name.getTime())
                                .orElse(""));
            }
        }
        return reasons;
    }

    static String describeDifference(int shardId, PointName name) {
        return "a scrub has found differing stores of shardId=" + shardId + ", so the points up to " + name.formatName()
                + " may have wrong rows of it";
    }
}
