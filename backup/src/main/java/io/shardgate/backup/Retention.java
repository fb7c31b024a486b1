package io.shardgate.backup;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.RetentionRule;
import io.shardgate.core.topology.BackupSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Deletes old points, and then the objects that no remaining point needs. Each point continues one of the previous number, and
 * a chain's first sequence does not decrease, so the oldest remaining points tell what is needed.
 */
public final class Retention {
    /** A longer interval between two points counts as this many intervals, so that no outage or clock step expires the archive. */
    private static final int MAX_COUNTED_INTERVAL_COUNT = 30;

    private Retention() {}

    /** Returns the points that remain. The newest consistent one always does. */
    public static List<PointName> deleteExpiredObjects(ClusterArchive archive, BackupSettings settings)
            throws IOException {
        List<PointName> names = archive.listPoints();
        RetentionRule rule = RetentionRule.fromSettings(settings);
        if (findFirstKeptNumber(names, rule) == 0) {
            return names;
        }
        long regressionNumber = 0;
        for (PointName name : names) {
            if (name.number() == names.getLast().number()) {
                RestorePoint point = archive.readPoint(name);
                regressionNumber = Math.max(regressionNumber, point.regressionNumber());
                // The settings may be from old metadata.
                rule = rule.mergeWithNewer(point.retention());
            }
        }
        long firstNumber = findFirstKeptNumber(names, rule);
        List<PointName> keptNames =
                names.stream().filter(name -> name.number() >= firstNumber).toList();
        // An earlier pass may have failed after it had deleted the points.
        if (keptNames.size() == names.size() && firstNumber <= archive.readFirstKeptNumber()) {
            return names;
        }
        Map<Integer, Long> firstSequences = new TreeMap<>();
        for (PointName name : keptNames) {
            if (name.number() == firstNumber) {
                RestorePoint.computeFirstSequences(archive.readPoint(name).shards())
                        .forEach((shardId, sequence) -> firstSequences.merge(shardId, sequence, Math::min));
            }
        }
        boolean isRecorded = tryRecordExpiration(archive, firstNumber);
        archive.deletePointsBefore(firstNumber);
        if (regressionNumber <= firstNumber) {
            for (Map.Entry<Integer, Long> shard : firstSequences.entrySet()) {
                archive.deleteShardObjectsBefore(shard.getKey(), shard.getValue());
            }
        }
        if (!isRecorded) {
            archive.recordExpiration(firstNumber);
        }
        return keptNames;
    }

    /** The record precedes the deletions, for concurrent readers, unless the archive is too full for it. */
    private static boolean tryRecordExpiration(ClusterArchive archive, long firstNumber) {
        try {
            archive.recordExpiration(firstNumber);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns the number of the newest consistent point that is older than the retention, or 0. */
    private static long findFirstKeptNumber(List<PointName> names, RetentionRule rule) {
        long ageMillis = 0;
        for (int index = names.size() - 2; index >= 0; index--) {
            PointName name = names.get(index);
            ageMillis += Math.clamp(
                    names.get(index + 1).timeMillis() - name.timeMillis(),
                    0,
                    MAX_COUNTED_INTERVAL_COUNT * rule.intervalMillis());
            if (ageMillis >= rule.retentionMillis() && name.isConsistent()) {
                return name.number();
            }
        }
        return 0;
    }
}
