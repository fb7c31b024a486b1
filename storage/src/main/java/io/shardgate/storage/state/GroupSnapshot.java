package io.shardgate.storage.state;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.message.ReplicationMessage.TermStart;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.MoveState;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.RecoveryPoint;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.storage.log.TermHistory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A group's committed state at log {@code index}, without the rows. It is the content of the state file, and the first
 * part of a snapshot for another member.
 *
 * @param replayIndex the first log index whose write may be missing from a store
 * @param recoveryTerm the term of the last forced recovery, or 0
 * @param recoveries oldest first; format 1 did not record them
 * @param formatLevel 0 if the state was migrated from format 1
 * @param pools absent if the state was migrated from format 1
 * @param exclusion may be absent, which only prevents an appointment
 */
public record GroupSnapshot(
        @Tag(1) long index,
        @Tag(2) List<TermStart> termStarts,
        @Tag(3) long replayIndex,
        @Tag(4) long recoveryTerm,
        @Tag(5) List<Shard> shards,
        @Tag(10) List<RecoveryPoint> recoveries,
        @Tag(30) int formatLevel,
        @Tag(40) @Nullable PoolCatalog pools,
        @Tag(50) @Nullable Exclusion exclusion) {
    private static final RecordCodec<GroupSnapshot> CODEC = new RecordCodec<>(GroupSnapshot.class);
    public static final String FILE_NAME = "group";

    /** The fields of a {@link ShardState}. */
    public record Shard(
            @Tag(1) ShardRoute route,
            @Tag(2) @Nullable GroupRoute owner,
            @Tag(3) ShardPhase phase,
            @Tag(4) long highestMoveId,
            @Tag(5) long storeMoveId,
            @Tag(6) long sequence,
            @Tag(7) List<SequenceRange> lostRanges,
            @Tag(8) @Nullable MovePlan plan,
            @Tag(9) long pinIndex,
            @Tag(10) List<byte[]> finalWrites,
            @Tag(11) @Nullable MoveState lastMove,
            @Tag(20) @Nullable ScrubResult scrubResult,
            @Tag(value = 30, level = 3) long restartSequence) {
        public StoreId getStoreId() {
            return new StoreId(route.shardId(), storeMoveId);
        }
    }

    /** A recovery of format 1 counts as one that kept nothing, because the end of its log is unknown. */
    public List<RecoveryPoint> listAllRecoveries() {
        return recoveries.isEmpty() && recoveryTerm > 0
                ? List.of(new RecoveryPoint(recoveryTerm, new LogPosition(0, 0), Long.MIN_VALUE))
                : recoveries;
    }

    /** Refuses a state above {@code maxFormatLevel}, whose unknown fields the next save would lose. */
    public static GroupSnapshot decodeSnapshot(byte[] content, int maxFormatLevel) {
        GroupSnapshot snapshot = CODEC.decodeRecord(content);
        FormatLevels.checkSupported("the group state", snapshot.formatLevel(), maxFormatLevel);
        return snapshot;
    }

    public byte[] encodeSnapshot() {
        return CODEC.encodeRecord(this, formatLevel);
    }

    public long getTerm() {
        return new TermHistory(termStarts).getTerm(index);
    }

    public List<Shard> listStoredShards() {
        return shards.stream().filter(shard -> shard.phase().hasStore()).toList();
    }
}
