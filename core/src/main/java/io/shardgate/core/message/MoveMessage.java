package io.shardgate.core.message;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MoveIdentity;
import io.shardgate.core.topology.MovePlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages of a move. Each follows from its sender's committed state and names the move. */
public sealed interface MoveMessage extends Message {
    MoveIdentity move();

    default int shardId() {
        return move().shardId();
    }

    default long moveId() {
        return move().moveId();
    }

    /** Returns whether this message is meant for the group. An outdated address can deliver it to any other. */
    default boolean isAddressedTo(int groupId, long groupIdentity) {
        MoveIdentity move = move();
        boolean isForSource = this instanceof ExportRequest
                || this instanceof ExportStart
                || this instanceof SlowSenderReport
                || this instanceof ExportReply
                || this instanceof ExportFailure
                || this instanceof ImportStatus
                || this instanceof ActivationNotice;
        return isForSource
                ? groupId == move.sourceGroupId() && groupIdentity == move.sourceGroupIdentity()
                : groupId == move.targetGroupId() && groupIdentity == move.targetGroupIdentity();
    }

    /**
     * Source primary to a source member: create a checkpoint at or after the move's pin.
     *
     * @param minSequence the member replaces an earlier checkpoint, and serves that until then
     */
    @Tag(40)
    record ExportRequest(
            @Tag(15) MoveIdentity move,

            @Tag(value = 1000, level = FormatLevels.FILE_CATCH_UP)
            long minSequence) implements MoveMessage {}

    /** The member does not lag, and is creating the checkpoint. */
    @Tag(146)
    record ExportStart(@Tag(15) MoveIdentity move, @Tag(3) String nodeId) implements MoveMessage {}

    /** Target primary to the source: the sender of a checkpoint, or its link, limits the copy to {@code bytesPerSecond}. */
    @Tag(147)
    record SlowSenderReport(
            @Tag(15) MoveIdentity move,
            @Tag(3) String checkpointId,
            @Tag(4) long bytesPerSecond) implements MoveMessage {}

    /** {@code isLinkable}: the member is verified, and its store is not disputed, so a target member may keep these very files. */
    @Tag(41)
    record ExportReply(
            @Tag(15) MoveIdentity move,
            @Tag(3) String nodeId,
            @Tag(4) CheckpointLocation checkpoint,

            @Tag(value = 1000, level = FormatLevels.SHARED_PROCESSES)
            boolean isLinkable)
            implements MoveMessage {}

    /** The checkpoint of the source member in the process of {@code targetNodeId}; absent while that member creates it. */
    record LocalExport(
            @Tag(1) String targetNodeId, @Tag(2) @Nullable CheckpointLocation checkpoint) {}

    /** The member cannot serve a checkpoint for this move, or no longer. */
    @Tag(59)
    record ExportFailure(
            @Tag(15) MoveIdentity move,
            @Tag(3) String nodeId,
            @Tag(4) String reason) implements MoveMessage {}

    /**
     * Source primary to the target members, repeated until the target imports.
     *
     * @param slowIntervalCount increases with each interval in which the source's commits were slower than without a copy
     * @param minSequence at most that of {@code checkpoint}; a member resumes an uninstalled copy of an earlier one
     * @param isProvisional the target should not install the checkpoint, because a later one may follow
     * @param minBytesPerSecond the adaptive rate that the copy needs in order to outrun the shard's writes, or 0
     * @param localExports what target members may link instead of copying {@code checkpoint}
     */
    @Tag(42)
    record MoveOffer(
            @Tag(15) MoveIdentity move,
            @Tag(3) MovePlan plan,
            @Tag(4) List<SequenceRange> lostRanges,
            @Tag(5) @Nullable CheckpointLocation checkpoint,
            @Tag(6) long slowIntervalCount,

            @Tag(value = 1000, level = FormatLevels.FILE_CATCH_UP)
            long minSequence,

            @Tag(value = 1001, level = FormatLevels.FILE_CATCH_UP)
            boolean isProvisional,

            @Tag(1002) long minBytesPerSecond,

            @Tag(value = 1010, level = FormatLevels.SHARED_PROCESSES)
            List<LocalExport> localExports)
            implements MoveMessage {}

    /**
     * Target primary to a target member: copy the checkpoint, unless the member holds one of this move.
     *
     * @param checkpoint names the sender, which may be another target member
     * @param mayInstall no other member needs this one as a relay, and no later checkpoint follows
     * @param minSequence see {@link MoveOffer}
     * @param mayLink {@code checkpoint} is a {@link LocalExport}
     */
    @Tag(43)
    record CopyRequest(
            @Tag(15) MoveIdentity move,
            @Tag(3) CheckpointLocation checkpoint,
            @Tag(4) long bytesPerSecond,
            @Tag(5) boolean mayInstall,

            @Tag(value = 1000, level = FormatLevels.FILE_CATCH_UP)
            long minSequence,

            @Tag(value = 1010, level = FormatLevels.SHARED_PROCESSES)
            boolean mayLink)
            implements MoveMessage {}

    /** {@code VERIFIED} is complete, but not yet installed. */
    enum CopyState {
        @Tag(1)
        RECEIVING,
        @Tag(2)
        FAILED,
        @Tag(3)
        VERIFIED,
        @Tag(4)
        INSTALLED
    }

    /**
     * A target member's progress.
     *
     * @param sequence that of the member's installed checkpoint, or -1 while it has none
     * @param checkpoint what the member copies, and from which sender
     * @param senderWaitNanos the total time in which that sender or its link has limited the copy
     */
    @Tag(44)
    record CopyReply(
            @Tag(15) MoveIdentity move,
            @Tag(3) String nodeId,
            @Tag(4) long sequence,
            @Tag(5) long copiedBytes,
            @Tag(6) CopyState state,
            @Tag(7) CheckpointLocation checkpoint,
            @Tag(8) long senderWaitNanos)
            implements MoveMessage {}

    /**
     * Target primary to the source, repeated until it learns the outcome.
     *
     * @param committedSequence the last imported sequence that has committed, or -1 during the copy
     * @param streamId changes when the target needs the stream to restart after {@code receivedSequence}
     * @param peakCommitLatencyNanos the slowest recent commit of the target, discounted by its age
     * @param probeNanos repeats that of the {@link ChangeBatch} which this status answers directly; otherwise 0
     * @param isPreloading the target is still loading the shard's active records, and the switch waits for that
     * @param isHandoffKnown the target has received a {@link HandoffNotice}
     * @param provisionalCheckpointId names the provisional checkpoint that all members have copied, or is empty
     * @param needsSamples the target is still executing {@link RequestSamples}
     */
    @Tag(45)
    record ImportStatus(
            @Tag(15) MoveIdentity move,
            @Tag(3) GroupRoute target,
            @Tag(4) long copiedBytes,
            @Tag(5) long committedSequence,
            @Tag(6) long receivedSequence,
            @Tag(7) long streamId,
            @Tag(8) long peakCommitLatencyNanos,
            @Tag(9) String blockingReason,
            @Tag(10) long medianCommitLatencyNanos,
            @Tag(11) long probeNanos,
            @Tag(12) boolean isPreloading,
            @Tag(20) boolean isHandoffKnown,

            @Tag(value = 1000, level = FormatLevels.FILE_CATCH_UP)
            String provisionalCheckpointId,

            @Tag(value = 1001, level = FormatLevels.FILE_CATCH_UP)
            boolean needsSamples)
            implements MoveMessage {}

    /**
     * Source primary to the target primary: the committed writes that follow {@code previousSequence}.
     *
     * @param probeNanos the source's monotonic time if it asks for an immediate status; otherwise 0
     */
    @Tag(46)
    record ChangeBatch(
            @Tag(15) MoveIdentity move,
            @Tag(3) long streamId,
            @Tag(4) long previousSequence,
            @Tag(5) List<byte[]> writes,
            @Tag(6) long probeNanos)
            implements MoveMessage {}

    /**
     * Source primary to the target primary: encoded {@code DataRequest}s of recent writes, which the target executes without effect.
     *
     * @param isShardHot the switch waits for the end of that warm-up
     */
    @Tag(value = 1010, level = FormatLevels.FILE_CATCH_UP)
    record RequestSamples(
            @Tag(15) MoveIdentity move,
            @Tag(3) List<byte[]> requests,
            @Tag(4) boolean isShardHot) implements MoveMessage {}

    /**
     * Source primary or coordinator to the target: the handoff has committed.
     *
     * @param finalWrites end at {@code sequence}, and may be uncommitted on the source; the coordinator's notice has none
     * @param restartSequence if not 0, an earlier term of the source may have logged further writes, so the target skips to this clock sequence
     */
    @Tag(47)
    record HandoffNotice(
            @Tag(15) MoveIdentity move,
            @Tag(3) long sequence,
            @Tag(4) List<byte[]> finalWrites,
            @Tag(760) long restartSequence)
            implements MoveMessage {
        public HandoffNotice(MoveIdentity move, long sequence, List<byte[]> finalWrites) {
            this(move, sequence, finalWrites, 0);
        }
    }

    /** Source primary to the target: the move has ended, and no handoff of it awaits activation. During a forced recovery of the source, the coordinator sends it. */
    @Tag(48)
    record AbortNotice(@Tag(15) MoveIdentity move) implements MoveMessage {}

    /** Target primary or coordinator to the source: the activation has committed. */
    @Tag(49)
    record ActivationNotice(@Tag(15) MoveIdentity move) implements MoveMessage {}

    /**
     * The sequences from {@code first} to {@code last}, inclusive, which a forced recovery or a restart skipped.
     *
     * @param firstRefused at most {@code first}. The writes between the two are kept, but clients may have seen others with
     *     their sequences, so their tokens are refused too
     * @param isRestart no forced recovery gave up writes here; only a history that a restore has undone can have used the range
     */
    record SequenceRange(
            @Tag(1) long firstRefused,
            @Tag(2) long first,
            @Tag(3) long last,
            @Tag(4) boolean isRestart,
            // The time of a forced recovery from format level 4 on, and otherwise 0.
            @Tag(10) long recoveryTimeMillis,
            // From format level 5 on, the cluster whose operator has accepted the loss, and otherwise 0.
            @Tag(760) long clusterId) {
        public SequenceRange(long firstRefused, long first, long last, boolean isRestart) {
            this(firstRefused, first, last, isRestart, 0, 0);
        }

        /** Returns the empty range by which a child continues its parent's {@code lastSequence} without a write. */
        public static SequenceRange createSplitRange(long lastSequence) {
            return createRestartRange(lastSequence, lastSequence + 1);
        }

        public SequenceRange(long firstRefused, long first, long last) {
            this(firstRefused, first, last, false);
        }

        /** Returns the sequence that a shard reaches from {@code sequence} by skipping {@code ranges} alone. */
        public static long skipRanges(List<SequenceRange> ranges, long sequence) {
            long nextSequence = sequence;
            for (SequenceRange range : ranges) {
                nextSequence = range.first == nextSequence + 1 ? range.last + 1 : nextSequence;
            }
            return nextSequence;
        }

        /** Returns the range between two consecutive writes. */
        public static SequenceRange createRestartRange(long previousSequence, long nextSequence) {
            return new SequenceRange(previousSequence + 1, previousSequence + 1, nextSequence - 1, true);
        }
    }
}
