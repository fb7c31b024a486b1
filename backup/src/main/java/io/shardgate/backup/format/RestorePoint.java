package io.shardgate.backup.format;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.BackupMessage.MemberDirectory;
import io.shardgate.core.message.BackupMessage.StoreDifference;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.topology.BackupSettings;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.PoolDefinition;
import io.shardgate.protocol.ClusterIds;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.protocol.command.UnknownPoolException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the archive holds of each shard after one round of the backup. Every object that it needs was written before it.
 *
 * @param regressionNumber the number of the last point in which a shard's {@code firstSequence} decreased, or 0
 * @param retention the newest that any coordinator has used for this archive; absent in a point of release 0.3.0
 * @param differences all that the archive's coordinators have learned of. One that an earlier point lacks makes that point suspect
 * @param directories the last known one of each member
 * @param groups lets another coordinator continue the backup; a restore does not use it
 */
public record RestorePoint(
        @Tag(1) long backupId,
        @Tag(2) int formatLevel,
        @Tag(3) List<PoolDefinition> pools,
        @Tag(4) List<ShardChain> shards,
        @Tag(5) List<ArchivedLog> groups,
        @Tag(6) long regressionNumber,
        @Tag(20) @Nullable RetentionRule retention,
        @Tag(640) List<StoreDifference> differences,
        @Tag(940) List<MemberDirectory> directories) {

    public RestorePoint(
            long backupId,
            int formatLevel,
            List<PoolDefinition> pools,
            List<ShardChain> shards,
            List<ArchivedLog> groups,
            long regressionNumber) {
        this(backupId, formatLevel, pools, shards, groups, regressionNumber, null, List.of(), List.of());
    }

    /** The settings of one version that decide which points expire. */
    public record RetentionRule(
            @Tag(1) long settingsVersion,
            @Tag(2) long intervalMillis,
            @Tag(3) long retentionMillis) {
        public static RetentionRule fromSettings(BackupSettings settings) {
            return new RetentionRule(settings.version(), settings.intervalMillis(), settings.retentionMillis());
        }

        /** Returns this rule, or if {@code other} is newer, one that expires a point only if both do. */
        public RetentionRule mergeWithNewer(@Nullable RetentionRule other) {
            return other == null || other.settingsVersion <= settingsVersion
                    ? this
                    : new RetentionRule(
                            other.settingsVersion,
                            Math.min(intervalMillis, other.intervalMillis),
                            Math.max(retentionMillis, other.retentionMillis));
        }
    }

    /**
     * The segments hold every write of the shard after {@code firstSequence}, up to {@code sequence}.
     *
     * @param checkpoint the rows at {@code firstSequence}; absent until they are uploaded
     * @param segmentBytes about the size of those writes
     * @param erasureSequence the end of the last segment with a write that has removed rows which must leave the archive too, or 0
     */
    public record ShardChain(
            @Tag(1) int shardId,
            @Tag(2) long firstSequence,
            @Tag(3) long sequence,
            @Tag(4) List<SequenceRange> lostRanges,
            @Tag(5) @Nullable ArchivedCheckpoint checkpoint,
            @Tag(6) long segmentBytes,
            @Tag(640) long erasureSequence) {
        public ShardChain(
                int shardId,
                long firstSequence,
                long sequence,
                List<SequenceRange> lostRanges,
                @Nullable ArchivedCheckpoint checkpoint,
                long segmentBytes) {
            this(shardId, firstSequence, sequence, lostRanges, checkpoint, segmentBytes, 0);
        }

        /** Returns this chain as the start of that of a descendant. */
        public ShardChain passToDescendant(int descendantId) {
            return new ShardChain(
                    descendantId,
                    firstSequence,
                    sequence,
                    lostRanges,
                    checkpoint == null
                            ? null
                            : new ArchivedCheckpoint(
                                    checkpoint.checkpointId(),
                                    checkpoint.byteCount(),
                                    checkpoint.timeMillis(),
                                    checkpoint.ancestorLevel()
                                            + ShardIds.getDepth(descendantId)
                                            - ShardIds.getDepth(shardId),
                                    checkpoint.differenceIndex(),
                                    checkpoint.isSuspect()),
                    segmentBytes,
                    erasureSequence);
        }

        public boolean hasSuspectCheckpoint() {
            return checkpoint != null && checkpoint.isSuspect();
        }

        /** Marks the checkpoint as suspect, unless its upload began after the scrub at {@code differenceIndex}, or that is 0. */
        public ShardChain applyDifference(long differenceIndex) {
            if (checkpoint == null || differenceIndex == 0 || differenceIndex == checkpoint.differenceIndex()) {
                return this;
            }
            ArchivedCheckpoint suspect = new ArchivedCheckpoint(
                    checkpoint.checkpointId(),
                    checkpoint.byteCount(),
                    checkpoint.timeMillis(),
                    checkpoint.ancestorLevel(),
                    checkpoint.differenceIndex(),
                    true);
            return new ShardChain(shardId, firstSequence, sequence, lostRanges, suspect, segmentBytes, erasureSequence);
        }

        /** Returns {@code otherSequence} if it is in this history, and otherwise the last sequence before it that is. */
        public long findKeptSequence(long otherSequence) {
            for (SequenceRange range : lostRanges) {
                if (range.first() <= otherSequence && otherSequence <= range.last()) {
                    return range.first() - 1;
                }
            }
            return otherSequence;
        }

        /** Returns the sequence that the next archived write after {@code previousSequence} continues. No segment has a skip. */
        public long skipLostRanges(long previousSequence) {
            return SequenceRange.skipRanges(lostRanges, previousSequence);
        }
    }

    /**
     * {@code byteCount} is the size of the uncompressed rows.
     *
     * @param ancestorLevel the number of splits between the shard that was uploaded and that of the chain
     * @param differenceIndex that of the shard's last cut before the upload
     * @param isSuspect a later scrub has found differing stores, so the uploaded one may have been wrong
     */
    public record ArchivedCheckpoint(
            @Tag(1) long checkpointId,
            @Tag(2) long byteCount,
            @Tag(3) long timeMillis,
            @Tag(4) int ancestorLevel,
            @Tag(20) long differenceIndex,
            @Tag(21) boolean isSuspect) {
        public ArchivedCheckpoint(long checkpointId, long byteCount, long timeMillis) {
            this(checkpointId, byteCount, timeMillis, 0, 0, false);
        }
    }

    public record ArchivedLog(@Tag(1) int groupId, @Tag(2) long lastIndex) {}

    /** Returns the chain of the shard of {@code key}, unless the cluster lacked the key's pool. */
    public Optional<ShardChain> findChainOfKey(long clusterId, byte[] key) {
        try {
            int shardId = createPoolTable(clusterId).computeShardId(key);
            return shards.stream().filter(chain -> chain.shardId() == shardId).findFirst();
        } catch (UnknownPoolException e) {
            return Optional.empty();
        }
    }

    public List<StoreDifference> listDifferencesSince(RestorePoint earlierPoint) {
        return differences.stream()
                .filter(difference -> !earlierPoint.differences.contains(difference))
                .toList();
    }

    public List<Integer> listShardIds() {
        return shards.stream().map(ShardChain::shardId).toList();
    }

    public PoolTable createPoolTable(long clusterId) {
        return new PoolCatalog(pools, null)
                .extendTable(PoolTable.createInitial(clusterId, ClusterIds.getDefaultShardCount(clusterId)))
                .withShards(listShardIds());
    }

    /** Returns the sequence from which {@code shards} need the objects of each shard, their ancestors included. */
    public static Map<Integer, Long> computeFirstSequences(List<ShardChain> shards) {
        Map<Integer, Long> firstSequences = new TreeMap<>();
        shards.forEach(chain -> ShardIds.streamPath(chain.shardId())
                .forEach(shardId -> firstSequences.merge(shardId, chain.firstSequence(), Math::min)));
        return firstSequences;
    }
}
