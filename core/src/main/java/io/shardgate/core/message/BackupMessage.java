package io.shardgate.core.message;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.topology.BackupSettings;
import io.shardgate.core.topology.RestoreSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages of the continuous backup, between the elected coordinator and storage nodes. docs/internals/archive.md has the protocol. */
public sealed interface BackupMessage extends Message {
    /** Sent to each member once a second. The member keeps its log after {@code archivedIndex}, as far as its space allows. */
    @Tag(value = 480, level = 4)
    record BackupNotice(
            @Tag(1) BackupSettings settings, @Tag(2) long archivedIndex) implements BackupMessage {}

    /**
     * From a member whose notices have ceased, and before each {@link CutReply}, so that no round runs under outdated settings.
     *
     * @param differences on a serving primary, those of its {@link GroupCut}. No cut is taken while the backup is stopped
     */
    @Tag(value = 481, level = 4)
    record BackupReport(
            @Tag(1) BackupSettings settings, @Tag(1020) List<StoreDifference> differences) implements BackupMessage {}

    /** Asks a member for a {@link CutReply}. A primary then commits nothing for {@code maxHoldNanos}, or until the next request. */
    @Tag(value = 482, level = 4)
    record CutRequest(@Tag(1) long requestId, @Tag(2) long maxHoldNanos) implements BackupMessage {
        /** The hold then ends only with the next request, or with the term. */
        public static final long NO_TIMEOUT = -1;
    }

    /**
     * The state of a verified member when it received a {@link CutRequest}.
     *
     * @param cut present on a serving primary
     * @param isSwitching a shard of the group is changing its owner, so the primary holds no commit
     * @param minTimeMillis a lower bound of the time by the members' clocks, or 0 unless a primary has a majority of them
     * @param maxTimeMillis an upper bound of it, or 0
     * @param disputedTimeMillis the latest of the clocks of a primary without such a majority, or 0
     *
     */
    @Tag(value = 483, level = 4)
    record CutReply(
            @Tag(1) long requestId,
            @Tag(2) int groupId,
            @Tag(3) long term,
            @Tag(4) @Nullable GroupCut cut,
            @Tag(5) boolean isSwitching,
            @Tag(20) long minTimeMillis,
            @Tag(21) long maxTimeMillis,
            @Tag(660) long disputedTimeMillis,
            @Tag(940) @Nullable MemberDirectory directory)
            implements BackupMessage {}

    /** Identifies the data directory in which a member runs. */
    record MemberDirectory(@Tag(1) String nodeId, @Tag(2) long birthTimeNanos) {}

    /**
     * The committed state of each shard of which a group has a store, including those that it imports.
     *
     * @param differences also those of the shards that have since moved away or were split
     */
    record GroupCut(
            @Tag(1) long term,
            @Tag(2) long commitIndex,
            @Tag(3) List<ShardCut> shards,
            @Tag(640) List<StoreDifference> differences) {}

    /** The last scrub that found differing stores of a shard in one group. */
    record StoreDifference(
            @Tag(1) int shardId,
            @Tag(2) int groupId,
            @Tag(3) long logIndex) {}

    /** {@code differenceIndex} is the log index of the last scrub that found differing stores of the shard in this group, or 0. */
    record ShardCut(
            @Tag(1) int shardId,
            @Tag(2) long sequence,
            @Tag(3) List<SequenceRange> lostRanges,
            @Tag(4) boolean isOwner,
            @Tag(5) long differenceIndex) {
        public ShardCut(int shardId, long sequence, List<SequenceRange> lostRanges, boolean isOwner) {
            this(shardId, sequence, lostRanges, isOwner, 0);
        }

        /** Returns whether anything but skips has followed {@code previousSequence}. */
        public boolean hasWriteAfter(long previousSequence) {
            return SequenceRange.skipRanges(lostRanges, previousSequence) < sequence;
        }
    }

    /**
     * Starts an upload on a member of {@code term}, or asks for its {@link UploadReply}. It replaces any other upload of its kind.
     * An upload ends if the request is not repeated.
     *
     * @param pointName the last point, or empty. A member that does not find it has another archive than the coordinator
     */
    @Tag(value = 484, level = 4)
    record UploadRequest(
            @Tag(1) long uploadId,
            @Tag(2) long term,
            @Tag(3) BackupSettings settings,
            @Tag(4) UploadContent content,
            @Tag(5) String pointName)
            implements BackupMessage {}

    sealed interface UploadContent {}

    /** Every write in the log from {@code firstIndex} to {@code lastIndex}. */
    @Tag(1)
    record LogContent(@Tag(1) long firstIndex, @Tag(2) long lastIndex) implements UploadContent {}

    /**
     * The rows of a shard at {@code minSequence} or later, from a member that has committed {@code minIndex}. The upload's ID becomes
     * the checkpoint's.
     *
     * @param markId unless it is 0, the member reads the rows at the log entry of that {@link MarkRequest}
     * @param isDigestOnly the member confirms another's upload, and writes nothing
     */
    @Tag(2)
    record CheckpointContent(
            @Tag(1) int shardId,
            @Tag(2) long minSequence,
            @Tag(3) long minIndex,
            @Tag(value = 1030, level = 6) long markId,
            @Tag(value = 1031, level = 6) boolean isDigestOnly)
            implements UploadContent {
        public CheckpointContent(int shardId, long minSequence, long minIndex) {
            this(shardId, minSequence, minIndex, 0, false);
        }

        public CheckpointContent withMark(long newMarkId, boolean isConfirmation) {
            return new CheckpointContent(shardId, minSequence, minIndex, newMarkId, isConfirmation);
        }
    }

    /** Asks a primary to log the entry at which two members read a checkpoint's rows. */
    @Tag(value = 1030, level = 6)
    record MarkRequest(@Tag(1) long markId) implements BackupMessage {}

    /** Tells a primary that two members' checkpoints of a shard have differed, so that its scrub does not wait for the interval. */
    @Tag(value = 1031, level = 6)
    record ScrubRequest(@Tag(1) int shardId) implements BackupMessage {}

    /**
     * The progress of an upload.
     *
     * @param problem the last failure, or an empty string. A running upload retries
     * @param ranges present once the upload has completed
     * @param digest that of a completed checkpoint's rows
     * @param isAwaitingMark the member will read its rows at the entry of a {@link MarkRequest} that follows this reply
     */
    @Tag(value = 485, level = 4)
    record UploadReply(
            @Tag(1) long uploadId,
            @Tag(2) UploadState state,
            @Tag(3) long objectCount,
            @Tag(4) String problem,
            @Tag(5) List<UploadedRange> ranges,
            @Tag(1030) long digest,
            @Tag(1031) boolean isAwaitingMark)
            implements BackupMessage {}

    enum UploadState {
        @Tag(1)
        RUNNING,
        @Tag(2)
        COMPLETED,
        @Tag(3)
        FAILED,
        /** The member has discarded some of the requested entries. */
        @Tag(4)
        LOG_MISSING
    }

    /**
     * Consecutive writes after {@code previousSequence} that the archive holds. Both sequences of a checkpoint are equal.
     *
     * @param erasureSequence the shard's last write in this upload that has removed rows which must leave the archive too, or 0
     */
    record UploadedRange(
            @Tag(1) int shardId,
            @Tag(2) long previousSequence,
            @Tag(3) long lastSequence,
            @Tag(4) long byteCount,
            @Tag(640) long erasureSequence) {
        public UploadedRange(int shardId, long previousSequence, long lastSequence, long byteCount) {
            this(shardId, previousSequence, lastSequence, byteCount, 0);
        }
    }

    /** A restore has replaced these clusters, none of which has committed a write. Their nodes and routers start again without state. */
    @Tag(value = 486, level = 4)
    record DiscardNotice(@Tag(1) List<Long> clusterIds) implements BackupMessage {}

    /**
     * Asks a member of a group without a term to build its stores, or for its {@link DownloadReply}.
     *
     * @param clockSequence the clock's bound for the sequences of the archived cluster
     */
    @Tag(value = 487, level = 4)
    record DownloadRequest(
            @Tag(1) long clusterId,
            @Tag(2) RestoreSource source,
            @Tag(3) long clockSequence,
            @Tag(4) List<Integer> shardIds)
            implements BackupMessage {}

    /**
     * The progress of a member's download.
     *
     * @param shards those whose stores are complete and durable. The last range of each is the restore's own skip
     * @param problem the failure of a call that is being repeated, or an empty string
     */
    @Tag(value = 488, level = 4)
    record DownloadReply(
            @Tag(1) long clusterId,
            @Tag(2) long incarnation,
            @Tag(3) List<ControlMessage.ShardLoss> shards,
            @Tag(4) long byteCount,
            @Tag(5) String problem)
            implements BackupMessage {}
}
