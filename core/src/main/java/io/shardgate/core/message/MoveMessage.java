package io.shardgate.core.message;

import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MovePlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages of a move. Each follows from its sender's committed state and names the move. */
public sealed interface MoveMessage extends Message {
    int shardId();

    long moveId();

    /** Source primary to a source member: create a checkpoint at or after the move's pin. */
    record ExportRequest(int shardId, long moveId) implements MoveMessage {}

    record ExportReply(int shardId, long moveId, String nodeId, CheckpointLocation checkpoint) implements MoveMessage {}

    /** Source primary to the target members, repeated until the target imports. */
    record MoveOffer(
            int shardId,
            long moveId,
            MovePlan plan,
            List<SequenceRange> lostRanges,
            @Nullable CheckpointLocation checkpoint)
            implements MoveMessage {}

    /** Target primary to a target member: copy the checkpoint, unless the member holds one of this move. */
    record CopyRequest(int shardId, long moveId, CheckpointLocation checkpoint, long bytesPerSecond)
            implements MoveMessage {}

    /** {@code sequence} is that of the member's durable checkpoint, or -1 while it has none. */
    record CopyReply(int shardId, long moveId, String nodeId, long sequence, long copiedBytes) implements MoveMessage {}

    /**
     * Target primary to the source, repeated until it learns the outcome.
     *
     * @param committedSequence the last imported sequence that has committed, or -1 during the copy
     * @param streamId changes when the target needs the stream to restart after {@code appendedSequence}
     * @param peakCommitLatencyNanos the slowest recent commit of the target, discounted by its age
     */
    record ImportStatus(
            int shardId,
            long moveId,
            GroupRoute target,
            long copiedBytes,
            long committedSequence,
            long appendedSequence,
            long streamId,
            long peakCommitLatencyNanos,
            String blockingReason)
            implements MoveMessage {}

    /** Source primary to the target primary: the committed writes that follow {@code previousSequence}. */
    record ChangeBatch(int shardId, long moveId, long streamId, long previousSequence, List<byte[]> writes)
            implements MoveMessage {}

    /**
     * Source primary or coordinator to the target: the handoff has committed.
     *
     * @param finalWrites end at {@code sequence}, and may be uncommitted on the source; the coordinator's notice has none
     */
    record HandoffNotice(int shardId, long moveId, long sequence, List<byte[]> finalWrites) implements MoveMessage {}

    /** Source primary to the target: the move has ended, and no handoff of it awaits activation. */
    record AbortNotice(int shardId, long moveId) implements MoveMessage {}

    /** Target primary or coordinator to the source: the activation has committed. */
    record ActivationNotice(int shardId, long moveId) implements MoveMessage {}

    /**
     * The sequences from {@code first} to {@code last}, inclusive, which a forced recovery skipped.
     *
     * @param firstRefused at most {@code first}. The writes between the two are kept, but clients may have seen others with
     *     their sequences, so their tokens are refused too
     */
    record SequenceRange(long firstRefused, long first, long last) {
        /** The term separates recoveries of one group. The clock covers a shard whose sequence is unknown. */
        public static SequenceRange createLostRange(long firstRefused, long first, long term, long wallClockMillis) {
            return new SequenceRange(
                    firstRefused, first, Math.max(first + (term << 32), (wallClockMillis / 1000) << 21) - 1);
        }
    }
}
