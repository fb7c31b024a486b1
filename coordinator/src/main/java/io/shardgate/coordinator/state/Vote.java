package io.shardgate.coordinator.state;

import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.topology.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * A fence reply, with what the coordinator knows of its sender's disk.
 *
 * @param isComplete the log has every entry that its position has acknowledged: it is verified, or continues one that was
 * @param missingLogEnd see {@link Heartbeat#missingLogEnd}
 */
record Vote(FenceReply reply, boolean isComplete, @Nullable LogPosition missingLogEnd) {
    static Vote createVote(FenceReply reply, Heartbeat heartbeat, Group group) {
        return new Vote(
                reply,
                group.completeLogs.isComplete(reply, heartbeat),
                reply.isVerified() ? null : heartbeat.missingLogEnd());
    }

    /** Returns the vote that the sender of {@code heartbeat} would have if it were fenced now. */
    static Vote predictVote(Heartbeat heartbeat, Group group) {
        FenceReply reply = new FenceReply(
                heartbeat.nodeId(),
                heartbeat.incarnation(),
                0,
                0,
                heartbeat.lastTerm(),
                heartbeat.lastIndex(),
                CompleteLogs.isLogVerified(heartbeat),
                heartbeat.isBlank(),
                0,
                heartbeat.excludedPosition());
        return createVote(reply, heartbeat, group);
    }

    LogPosition getLogEnd() {
        return new LogPosition(reply.lastTerm(), reply.lastIndex());
    }

    /** Returns the last term of which the disk is known to have had an entry. */
    long getLastLoggedTerm() {
        return Math.max(reply.lastTerm(), missingLogEnd == null ? 0 : missingLogEnd.term());
    }

    /** Returns whether this log is at least as advanced as {@code position}, or that is null. */
    boolean reachesPosition(@Nullable LogPosition position) {
        return position == null || getLogEnd().compareTo(position) >= 0;
    }

    /** Returns whether this log reaches every entry that the disk of {@code other} is known to have had. */
    boolean coversVote(Vote other) {
        return reachesPosition(other.getLogEnd()) && reachesPosition(other.missingLogEnd);
    }

    /** Returns the vote after an operator has asserted that no disk was restored. A continuity record can disprove that. */
    Vote assumeCurrentDisk() {
        return new Vote(reply, isComplete || missingLogEnd == null, missingLogEnd);
    }
}
