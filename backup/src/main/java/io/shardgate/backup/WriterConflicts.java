package io.shardgate.backup;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.ConflictName;
import io.shardgate.backup.format.DamagedArchiveException;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/**
 * Records the points of another cluster with the same ID. The archive cannot tell a copy from its original, so those points are
 * {@linkplain SuspectPoints suspect} until an operator restarts the backup of the cluster that has their writes.
 */
public final class WriterConflicts {
    private WriterConflicts() {}

    /**
     * Called by a cluster that does not continue {@code lastName}.
     *
     * @param isForeign tests for writes that a cut from after {@code lastName} lacks. A later point may be newer than that cut
     */
    public static void recordConflict(ClusterArchive archive, PointName lastName, Predicate<RestorePoint> isForeign)
            throws IOException {
        recordForeignPoints(archive, lastName, isForeign, ConflictName.UNRESOLVED);
    }

    /** Called before the first point of a started backup, whose cluster is thereby the archive's writer. */
    public static void resolveConflicts(ClusterArchive archive, PointName lastName, Predicate<RestorePoint> isForeign)
            throws IOException {
        recordForeignPoints(archive, lastName, isForeign, lastName.number());
        for (ConflictName conflict : archive.listConflicts()) {
            if (conflict.isUnresolved()) {
                archive.deleteConflict(conflict);
            }
        }
    }

    /** Outside the resolved conflicts, each point continues its predecessor, so a binary search finds the first foreign one. */
    private static void recordForeignPoints(
            ClusterArchive archive, PointName lastName, Predicate<RestorePoint> isForeign, long lastNumber)
            throws IOException {
        if (!mayBeForeign(archive, lastName, isForeign)) {
            return;
        }
        List<ConflictName> conflicts = archive.listConflicts();
        List<PointName> names = archive.listPoints().stream()
                .filter(name -> name.number() < lastName.number())
                .filter(name -> conflicts.stream()
                        .noneMatch(
                                known -> !known.isUnresolved() && known.overlapsPoints(name.number(), name.number())))
                .toList();
        int lowIndex = 0;
        int highIndex = names.size();
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (mayBeForeign(archive, names.get(middleIndex), isForeign)) {
                highIndex = middleIndex;
            } else {
                lowIndex = middleIndex + 1;
            }
        }
        long firstNumber = (highIndex == names.size() ? lastName : names.get(highIndex)).number();
        if (conflicts.stream()
                .noneMatch(known -> known.firstNumber() <= firstNumber && known.lastNumber() == lastNumber)) {
            archive.writeConflict(new ConflictName(firstNumber, lastNumber));
        }
    }

    private static boolean mayBeForeign(ClusterArchive archive, PointName name, Predicate<RestorePoint> isForeign)
            throws IOException {
        try {
            return isForeign.test(archive.readPoint(name));
        } catch (DamagedArchiveException _) {
            return true;
        }
    }
}
