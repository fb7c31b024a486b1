package io.shardgate.core.message;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.ClockError;
import io.shardgate.core.topology.ClockHistory;
import io.shardgate.core.topology.ClockReading;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.RecoveryPoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages between the members of a group. */
public sealed interface ReplicationMessage extends Message {
    long term();

    /** Primary to a follower without a session: announces the term. */
    @Tag(10)
    record PrimaryAnnouncement(
            @Tag(1) long term,
            @Tag(2) long clusterId,
            @Tag(3) GroupRoute route,
            @Tag(4) Membership membership,
            @Tag(10) List<RecoveryPoint> recoveries)
            implements ReplicationMessage {}

    /**
     * Follower to primary: starts a session, and describes the follower's log.
     *
     * @param membership lists {@code incarnation}, for a primary that cannot reach a coordinator
     * @param clockHistory for a primary that has restarted
     */
    @Tag(11)
    record FollowRequest(
            @Tag(1) long term,
            @Tag(2) String nodeId,
            @Tag(3) long requestId,
            @Tag(4) List<TermStart> termStarts,
            @Tag(5) long lastIndex,
            @Tag(7) long incarnation,
            @Tag(8) long diskId,
            @Tag(9) Membership membership,
            @Tag(960) @Nullable ClockHistory clockHistory)
            implements ReplicationMessage {}

    /**
     * The logs are equal up to {@code matchIndex}, or up to the index of {@code snapshot} once it is installed.
     *
     * @param excludedPosition the follower that the primary excludes, unless an entry after {@code matchIndex} does that;
     *     otherwise {@link Membership#NO_POSITION}
     */
    @Tag(12)
    record FollowReply(
            @Tag(1) long term,
            @Tag(2) long requestId,
            @Tag(3) long sessionId,
            @Tag(4) long matchIndex,
            @Tag(5) long logEndIndex,
            @Tag(6) byte @Nullable [] snapshot,
            @Tag(7) int excludedPosition)
            implements ReplicationMessage {}

    /**
     * Entries from {@code firstIndex}, possibly none.
     *
     * @param probeId a positive one asks for an immediate {@link Ack}. A negative one is a clock probe, which the next one echoes
     * @param clockErrors the outvoted clocks; only a clock probe has them
     * @param clockHistory only a clock probe has it
     */
    @Tag(13)
    record Append(
            @Tag(1) long term,
            @Tag(2) long sessionId,
            @Tag(3) long firstIndex,
            @Tag(4) List<LogEntry> entries,
            @Tag(5) long commitIndex,
            @Tag(6) int roleVersion,
            @Tag(7) boolean isSyncFollower,
            @Tag(8) boolean isAsyncFollowerLagging,
            @Tag(9) long probeId,
            @Tag(660) List<ClockError> clockErrors,
            @Tag(960) @Nullable ClockHistory clockHistory)
            implements ReplicationMessage {}

    /**
     * The follower holds the primary's log durably up to {@code durableIndex}.
     *
     * @param isTailNearlyFull the follower's stores are so far behind its log that it will soon withhold acknowledgements
     */
    @Tag(14)
    record Ack(
            @Tag(1) long term,
            @Tag(2) long sessionId,
            @Tag(3) long durableIndex,
            @Tag(4) long probeId,
            @Tag(6) ClockReading clock,
            @Tag(7) boolean isVerified,
            @Tag(8) boolean isTailNearlyFull)
            implements ReplicationMessage {}

    @Tag(15)
    record ReadIndexRequest(
            @Tag(1) long term,
            @Tag(2) long sessionId,
            @Tag(3) long batchId) implements ReplicationMessage {}

    @Tag(16)
    record ReadIndexReply(
            @Tag(1) long term,
            @Tag(2) long sessionId,
            @Tag(3) long batchId,
            @Tag(4) long commitIndex) implements ReplicationMessage {}

    /** The follower that asked for a read index is blank or excluded, so its exchange with the primary proves nothing. */
    @Tag(20)
    record ReadIndexRefusal(
            @Tag(1) long term,
            @Tag(2) long sessionId,
            @Tag(3) long batchId) implements ReplicationMessage {}

    /** Follower to primary: the reads answered for each shard since the last report. */
    @Tag(19)
    record ReadLoadReport(
            @Tag(1) long term,
            @Tag(2) List<Integer> shardIds,
            @Tag(3) List<Long> readCounts,
            @Tag(4) List<Long> scannedKeyCounts)
            implements ReplicationMessage {}

    record LogEntry(@Tag(1) long term, @Tag(2) byte[] payload) {}

    /** The first log index of {@code term}. */
    record TermStart(@Tag(1) long term, @Tag(2) long index) {}
}
