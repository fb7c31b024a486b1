package io.shardgate.core.message;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.message.ReplicationMessage.TermStart;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.ShardRoute;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages with which the coordinator finds, and gathers on one member, the data that a forced recovery can keep. */
public sealed interface RecoveryMessage extends Message {
    /**
     * Coordinator to any storage node, which answers with {@link Holdings}.
     *
     * @param includesUncommitted the answer is to include the uncommitted entries that a forced recovery would keep
     * @param appointments those of the node's group, oldest first; needed only for those entries
     */
    @Tag(220)
    record HoldingsRequest(
            @Tag(1) long surveyId,
            @Tag(2) boolean includesUncommitted,
            @Tag(3) List<Appointment> appointments) implements RecoveryMessage {}

    /**
     * What a node holds once its log has taken effect up to {@code keptEnd}.
     *
     * @param firstIndex the first index that the log still has
     * @param keptEnd the log's end, without the entries that a later term is known to have replaced
     * @param isKeptLogCertain no later term can have replaced an entry up to {@code keptEnd}
     * @param termStarts those of the kept log, from a member without a primary
     */
    @Tag(221)
    record Holdings(
            @Tag(1) long surveyId,
            @Tag(2) String nodeId,
            @Tag(3) long incarnation,
            @Tag(4) long term,
            @Tag(5) boolean isServing,
            @Tag(6) long firstIndex,
            @Tag(7) LogPosition logEnd,
            @Tag(8) LogPosition keptEnd,
            @Tag(9) boolean isKeptLogCertain,
            @Tag(10) List<ShardView> shards,
            @Tag(11) List<StoreView> stores,
            @Tag(12) List<TermStart> termStarts,
            @Tag(13) long commitIndex)
            implements RecoveryMessage {}

    /**
     * Coordinator to a member that is fenced in {@code term}: copy a store of {@code holder}. It is repeated until the
     * member's holdings show the copy, whose move ID is the negated term.
     *
     * @param precedesReleasedStore the receiver has reported a {@code releasedSequence}, and need not be fenced. Its log is to
     *     continue the copy, whose move ID precedes that of the released store
     */
    @Tag(222)
    record FetchStore(
            @Tag(1) long incarnation,
            @Tag(2) long term,
            @Tag(3) Member holder,
            @Tag(4) int shardId,
            @Tag(5) long storeMoveId,
            @Tag(6) long sequence,
            @Tag(7) boolean precedesReleasedStore)
            implements RecoveryMessage {}

    /**
     * Coordinator to a member that is fenced in {@code term}: let the log take effect, so that a copy of a store includes it.
     *
     * @param sequence if not 0, the log takes effect only until {@code shardId} has reached it
     */
    @Tag(223)
    record CommitKeptLog(
            @Tag(1) long incarnation,
            @Tag(2) long term,
            @Tag(3) long index,
            @Tag(4) int shardId,
            @Tag(5) long sequence) implements RecoveryMessage {
        public CommitKeptLog(long incarnation, long term, long index) {
            this(incarnation, term, index, 0, 0);
        }
    }

    /** Coordinator to a serving primary, which answers with {@link TermHistoryReply}. */
    @Tag(430)
    record TermHistoryRequest() implements RecoveryMessage {}

    /** The terms of the committed log, oldest first, from the last forced recovery on. */
    @Tag(431)
    record TermHistoryReply(
            @Tag(1) String nodeId,
            @Tag(2) long incarnation,
            @Tag(3) List<TermStart> termStarts) implements RecoveryMessage {}

    /** The primary of {@code term} began with a log that ended at {@code logEnd}. */
    record Appointment(
            @Tag(1) long term,
            @Tag(2) LogPosition logEnd,
            @Tag(3) boolean isForced) {}

    /** What a group does in the unfinished move of a shard. */
    enum MoveRole {
        @Tag(1)
        NONE,
        @Tag(2)
        TARGET,
        @Tag(3)
        SOURCE_BEFORE_HANDOFF,
        @Tag(4)
        SOURCE_AFTER_HANDOFF
    }

    /**
     * A group's state of a shard that it holds or has held.
     *
     * @param sequence the last one in the log, or -1 if the group has no store of the shard
     * @param releasedSequence the last one that the committed log wrote to a move's store before it released that store, or 0
     * @param uniqueSequence the last uncommitted one that no other history can have given to another write, or 0
     */
    record ShardView(
            @Tag(1) ShardRoute route,
            @Tag(2) MoveRole moveRole,
            @Tag(3) @Nullable MovePlan plan,
            @Tag(4) long storeMoveId,
            @Tag(5) long sequence,
            @Tag(6) boolean hasUncommittedWrites,
            @Tag(7) List<SequenceRange> lostRanges,
            @Tag(8) long releasedSequence,
            @Tag(9) long uniqueSequence) {}

    /**
     * An intact store, whether or not the node's log refers to it.
     *
     * @param sequence includes the kept entries that are not known to be committed
     * @param isRetained the node will not delete the store, so a recovery of its group can use it without a copy
     * @param lastUseIndex the index before the kept entry that releases the store, or 0. The store reaches {@code sequence}
     *     once the log has taken effect up to this index.
     */
    record StoreView(
            @Tag(1) int shardId,
            @Tag(2) long storeMoveId,
            @Tag(3) long sequence,
            @Tag(4) long committedSequence,
            @Tag(5) boolean isRetained,
            @Tag(6) long lastUseIndex) {
        /** Stands for a store of an ancestor, or a clone, with a prefix of the shard's history. A fetch gets the holder's best such store. */
        public static final long RELATED_STORE_MOVE_ID = Long.MIN_VALUE;
    }
}
