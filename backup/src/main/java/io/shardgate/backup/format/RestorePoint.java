package io.shardgate.backup.format;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.PoolDefinition;
import io.shardgate.protocol.ClusterIds;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.protocol.command.UnknownPoolException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the archive holds of each shard after one round of the backup. Every object that it needs was written before it.
 *
 * @param regressionNumber the number of the last point in which a shard's {@code firstSequence} decreased, or 0
 * @param groups lets another coordinator continue the backup; a restore does not use it
 */
public record RestorePoint(
        @Tag(1) long backupId,
        @Tag(2) int formatLevel,
        @Tag(3) List<PoolDefinition> pools,
        @Tag(4) List<ShardChain> shards,
        @Tag(5) List<ArchivedLog> groups,
        @Tag(6) long regressionNumber) {

    /**
     * The segments hold every write of the shard after {@code firstSequence}, up to {@code sequence}.
     *
     * @param checkpoint the rows at {@code firstSequence}; absent until they are uploaded
     * @param segmentBytes about the size of those writes
     */
    public record ShardChain(
            @Tag(1) int shardId,
            @Tag(2) long firstSequence,
            @Tag(3) long sequence,
            @Tag(4) List<SequenceRange> lostRanges,
            @Tag(5) @Nullable ArchivedCheckpoint checkpoint,
            @Tag(6) long segmentBytes) {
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

    /** {@code byteCount} is the size of the uncompressed rows. */
    public record ArchivedCheckpoint(
            @Tag(1) long checkpointId,
            @Tag(2) long byteCount,
            @Tag(3) long timeMillis) {}

    public record ArchivedLog(@Tag(1) int groupId, @Tag(2) long lastIndex) {}

    /** Returns the chain of the shard of {@code key}, unless the cluster lacked the key's pool. */
    public Optional<ShardChain> findChainOfKey(long clusterId, byte[] key) {
        PoolTable table = new PoolCatalog(pools, null)
                .extendTable(PoolTable.createInitial(clusterId, ClusterIds.getDefaultShardCount(clusterId)));
        try {
            int shardId = table.computeShardId(key);
            return shards.stream().filter(chain -> chain.shardId() == shardId).findFirst();
        } catch (UnknownPoolException e) {
            return Optional.empty();
        }
    }
}
