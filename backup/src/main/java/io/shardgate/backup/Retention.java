package io.shardgate.backup;

import io.shardgate.backup.format.CheckpointName;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.DamagedArchiveException;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.RetentionRule;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.topology.BackupSettings;
import io.shardgate.protocol.ShardIds;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Deletes old points, and then the objects that no remaining point needs. Each point continues one of the previous number, and
 * a chain's first sequence does not decrease, so the oldest remaining points tell what is needed.
 */
public final class Retention {
    /** A longer interval between two points counts as this many intervals, so that no outage or clock step expires the archive. */
    private static final int MAX_COUNTED_INTERVAL_COUNT = 30;

    private static final int MIN_AGE_INTERVAL_COUNT = 30;
    private static final long MAX_CHECKPOINT_AGE_MILLIS = 24 * 3_600_000L;

    private Retention() {}

    /** Returns the age at which a checkpoint is replaced, even if its shard has had no write. */
    public static long computeMaxCheckpointAgeMillis(long retentionMillis) {
        return Math.min(MAX_CHECKPOINT_AGE_MILLIS, retentionMillis);
    }

    /** Returns the age below which a checkpoint is replaced only for an erasure, so that a small shard is not uploaded in every round. */
    public static long computeMinCheckpointAgeMillis(long intervalMillis) {
        return Math.min(MAX_CHECKPOINT_AGE_MILLIS, MIN_AGE_INTERVAL_COUNT * intervalMillis);
    }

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
        Set<Integer> rewoundShardIds = new TreeSet<>();
        boolean hasConflict = !archive.listConflicts().isEmpty();
        Set<CheckpointName> replacedNames =
                sampleCheckpoints(archive, names.subList(0, names.size() - keptNames.size()), rule);
        for (PointName name : keptNames) {
            if (name.number() == firstNumber) {
                RestorePoint point = archive.readPoint(name);
                RestorePoint.computeFirstSequences(point.shards())
                        .forEach((shardId, sequence) -> firstSequences.merge(shardId, sequence, Math::min));
                point.shards().stream()
                        .filter(chain ->
                                hasConflict || !chain.lostRanges().stream().allMatch(SequenceRange::isRestart))
                        .forEach(chain -> rewoundShardIds.add(chain.shardId()));
                replacedNames.removeAll(listCheckpoints(archive, point));
            }
        }
        boolean isRecorded = tryRecordExpiration(archive, firstNumber);
        archive.deletePointsBefore(firstNumber);
        if (regressionNumber <= firstNumber) {
            for (Map.Entry<Integer, Long> shard : firstSequences.entrySet()) {
                archive.deleteShardObjectsBefore(shard.getKey(), shard.getValue());
                if (rewoundShardIds.contains(shard.getKey())) {
                    deleteUndoneSplit(archive, shard.getKey(), shard.getValue());
                }
            }
            for (CheckpointName name : replacedNames) {
                if (firstSequences.getOrDefault(name.shardId(), -1L) == name.sequence()) {
                    archive.deleteCheckpoint(name);
                }
            }
        }
        if (!isRecorded) {
            archive.recordExpiration(firstNumber);
        }
        return keptNames;
    }

    /** No point names the descendants of a split that a forced recovery has undone. A later split begins after {@code firstSequence}. */
    private static void deleteUndoneSplit(ClusterArchive archive, int shardId, long firstSequence) throws IOException {
        for (int childId : ShardIds.listChildIds(shardId)) {
            if (!archive.listSegments(childId, 0).isEmpty()) {
                deleteUndoneSplit(archive, childId, firstSequence);
            }
            archive.deleteShardObjectsBefore(childId, firstSequence);
        }
    }

    /**
     * Returns the checkpoints of the last of {@code names}, and of two points in each period in which a checkpoint is replaced. The name
     * of a checkpoint does not tell whether it precedes another one at the same sequence.
     */
    private static Set<CheckpointName> sampleCheckpoints(
            ClusterArchive archive, List<PointName> names, RetentionRule rule) throws IOException {
        Set<CheckpointName> checkpoints = new LinkedHashSet<>();
        long spacingMillis = computeMaxCheckpointAgeMillis(rule.retentionMillis()) / 2;
        PointName sampledName = null;
        for (PointName name : names) {
            if (sampledName == null
                    || name.equals(names.getLast())
                    || Math.abs(name.timeMillis() - sampledName.timeMillis()) >= spacingMillis) {
                sampledName = name;
                try {
                    checkpoints.addAll(listCheckpoints(archive, archive.readPoint(name)));
                } catch (DamagedArchiveException _) {
                    // Its checkpoints are deleted once their shards have had a write.
                }
            }
        }
        return checkpoints;
    }

    private static Set<CheckpointName> listCheckpoints(ClusterArchive archive, RestorePoint point) {
        return point.shards().stream()
                .filter(chain -> chain.checkpoint() != null)
                .map(chain -> new ChainReader(archive, chain).getCheckpointName())
                .collect(Collectors.toCollection(LinkedHashSet::new));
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
