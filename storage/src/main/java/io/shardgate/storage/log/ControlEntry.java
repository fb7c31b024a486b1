package io.shardgate.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.ControlMessage.ShardLoss;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.migration.Format1Migration;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.MoveState;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.ShardDispute;
import io.shardgate.core.topology.ShardRoute;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A log entry that changes the group's state. It takes effect when it commits, and does nothing if its precondition no
 * longer holds then. The payload is the format version as one byte, and the encoded record.
 */
public sealed interface ControlEntry {
    byte FORMAT_VERSION = 2;
    RecordCodec<ControlEntry> CODEC = new RecordCodec<>(ControlEntry.class);

    /** Throws for an entry that this release does not know, which stops the process: skipping it would change the state. */
    static ControlEntry decodePayload(byte[] payload) {
        byte[] body = Arrays.copyOfRange(payload, 1, payload.length);
        return switch (payload[0]) {
            case FORMAT_VERSION -> CODEC.decodeRecord(body);
            case Format1Migration.FORMAT_VERSION -> CODEC.decodeRecord(Format1Migration.convertControlEntry(body));
            default ->
                throw new IllegalArgumentException("a log entry has formatVersion=" + payload[0]
                        + ", but this release reads up to " + FORMAT_VERSION);
        };
    }

    default byte[] encodePayload(int formatLevel) {
        ByteBuf output = Unpooled.buffer().writeByte(FORMAT_VERSION);
        CODEC.writeRecord(output, this, formatLevel);
        return ByteBufUtil.getBytes(output);
    }

    /**
     * The first entry of each term. The first entry of a group also creates its shards.
     *
     * @param formatLevel acts as a {@link FormatLevelRaise}, and applies to this entry too
     * @param restartSequence if not 0, each shard skips to this clock sequence before its next write or move
     * @param restoredShards the created shards whose stores come from an archive, and continue after their last range
     */
    @Tag(1)
    record TermBegin(
            @Tag(1) List<Integer> createdShardIds,
            @Tag(2) @Nullable PoolCatalog pools,
            @Tag(3) int formatLevel,
            @Tag(value = 4, level = 3) long restartSequence,
            @Tag(value = 86, level = 4) List<ShardLoss> restoredShards)
            implements ControlEntry {}

    /**
     * Merges {@code pools} into the group's catalog, as a TermBegin also does. The group creates its shards of a new pool only if
     * that turns its own proposal into a pool, so a group that is new or has lost its history never creates them again.
     */
    @Tag(40)
    record PoolChange(@Tag(1) PoolCatalog pools) implements ControlEntry {}

    /** Once it has committed, the group may store the tags of {@code formatLevel}. A member that lacks that level stops at it. */
    @Tag(30)
    record FormatLevelRaise(@Tag(1) int formatLevel) implements ControlEntry {}

    /** Measures the commit latency of an idle group. */
    @Tag(2)
    record NoOperation() implements ControlEntry {}

    /**
     * Excludes the follower in {@code excludedPosition} from the commit set of this entry's term, or readmits it with -1.
     * Unlike every other entry, an exclusion takes effect when it is appended.
     */
    @Tag(12)
    record CommitSetChange(@Tag(1) int excludedPosition) implements ControlEntry {}

    /** The first entry of a term that began with a forced recovery. */
    @Tag(3)
    record RecoveryBegin(
            @Tag(1) List<RecoveredShard> keptShards,
            @Tag(2) List<DroppedShard> droppedShards,
            @Tag(3) long highestMoveId)
            implements ControlEntry {}

    /**
     * A shard that continues in the store of {@code storeMoveId}, after the sequences that may be lost.
     *
     * @param allLostRanges those of that store's history, which end with {@code lostRange}; empty in an entry of format 1
     */
    record RecoveredShard(
            @Tag(1) int shardId,
            @Tag(2) long generation,
            @Tag(3) long storeMoveId,
            @Tag(4) SequenceRange lostRange,
            @Tag(5) List<SequenceRange> allLostRanges) {}

    record DroppedShard(
            @Tag(1) ShardRoute route, @Tag(2) @Nullable GroupRoute owner) {}

    /** The members that a backup has asked for a checkpoint with this {@code markId} read its shard as it is at this entry. */
    @Tag(value = 1030, level = 6)
    record CheckpointMark(@Tag(1) long markId) implements ControlEntry {}

    /** A step of one shard's scrub. */
    sealed interface ScrubEntry extends ControlEntry {
        int shardId();
    }

    /** Every member computes the digest of the shard as it is at this entry. It ends any earlier scrub of the group. */
    @Tag(20)
    record ScrubBegin(@Tag(1) int shardId) implements ScrubEntry {}

    /**
     * The three members' digests for the ScrubBegin at {@code beginIndex}.
     *
     * @param hasCopiedMajority exactly two digests are equal, and one of those stores may be a copy of the other
     * @param diskIds the disks of the members that took part
     * @param disputedDiskIds {@code diskIds} if the shard was disputed before this entry, and otherwise empty
     */
    @Tag(21)
    record ScrubEnd(
            @Tag(1) int shardId,
            @Tag(2) long beginIndex,
            @Tag(3) long timeMillis,
            @Tag(4) List<Long> digests,
            @Tag(5) boolean hasCopiedMajority,
            @Tag(6) List<Long> diskIds,
            @Tag(7) List<Long> disputedDiskIds)
            implements ScrubEntry {
        /**
         * Returns whether equal digests alone end no dispute. An entry must have one effect in every release, and a primary of 0.2.0 or earlier
         * ended a dispute with an entry in which the two lists shared at most one disk.
         */
        public boolean requiresDecision() {
            return disputedDiskIds.stream().filter(diskIds::contains).count() > 1;
        }
    }

    /** An operator's choice among the stores of a disputed shard. It replaces an earlier one. */
    @Tag(value = 450, level = ShardDispute.DECISION_FORMAT_LEVEL)
    record DisputeDecision(@Tag(1) int shardId, @Tag(2) ShardDispute.Decision decision) implements ControlEntry {}

    /** Replaces the shard of {@code route} by its children. No write of that shard follows it. */
    @Tag(value = 520, level = FormatLevels.SHARD_SPLITS)
    record Split(@Tag(1) ShardRoute route) implements ControlEntry {}

    /** A step of one shard's move. */
    sealed interface MoveEntry extends ControlEntry {
        int shardId();
    }

    @Tag(4)
    record MoveOutBegin(@Tag(1) MovePlan plan) implements MoveEntry {
        @Override
        public int shardId() {
            return plan.shardId();
        }
    }

    /**
     * Its commit is the atomic owner switch. Until then the primary that appended it takes writes, which follow it in the
     * log and are handed off too.
     *
     * @param sequence that of the last write before this entry
     * @param finalWrites the writes that the target had not committed, so that any source member can complete the move
     */
    @Tag(5)
    record Handoff(
            @Tag(1) MovePlan plan,
            @Tag(2) long sequence,
            @Tag(3) List<byte[]> finalWrites,
            @Tag(4) GroupRoute target) implements MoveEntry {
        @Override
        public int shardId() {
            return plan.shardId();
        }
    }

    @Tag(6)
    record MoveOutEnd(@Tag(1) MovePlan plan) implements MoveEntry {
        @Override
        public int shardId() {
            return plan.shardId();
        }
    }

    /** Ends a move without a handoff, or prevents it from beginning. */
    @Tag(7)
    record MoveOutAbort(
            @Tag(1) int shardId,
            @Tag(2) long moveId,
            @Tag(3) @Nullable MoveState move) implements MoveEntry {}

    /** Records the move before any file is copied, so that the target asks for its outcome and frees its files. */
    @Tag(8)
    record MoveInPrepare(@Tag(1) MovePlan plan, @Tag(2) List<SequenceRange> lostRanges) implements MoveEntry {
        @Override
        public int shardId() {
            return plan.shardId();
        }
    }

    /**
     * Every member holds a checkpoint of the move at or after {@code sequence}; the source's later writes follow.
     *
     * @param addedRanges the ranges below {@code sequence} that the source has skipped since MoveInPrepare
     */
    @Tag(9)
    record MoveInBegin(
            @Tag(1) int shardId,
            @Tag(2) long moveId,
            @Tag(3) long sequence,
            @Tag(4) List<SequenceRange> addedRanges) implements MoveEntry {}

    @Tag(10)
    record Activate(@Tag(1) int shardId, @Tag(2) long moveId) implements MoveEntry {}

    @Tag(11)
    record MoveInAbort(@Tag(1) int shardId, @Tag(2) long moveId) implements MoveEntry {}
}
