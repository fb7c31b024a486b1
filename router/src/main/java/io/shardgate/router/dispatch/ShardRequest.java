package io.shardgate.router.dispatch;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;

import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import org.jspecify.annotations.Nullable;

/**
 * A command for one shard.
 *
 * @param tokenSequence the session's entry for the shard, or {@code NO_SEQUENCE}
 * @param floorSequence a further sequence that a token read must see, or {@code NO_SEQUENCE}
 * @param requestId the client's request ID. A read ignores it; a write without one gets an ID from the router
 * @param deadlineNanos the time by which the router answers
 * @param isPipelined whether the request is part of a pipeline, which decides its traffic class
 * @param origin null for a request of the router itself
 * @param clientHash equal for all connections of one client, on every router
 * @param clientDeadlineNanos the time after which the client no longer waits, at most {@code deadlineNanos}. The request is
 *     not started later, but no promise depends on that
 * @param participantEntries the session's entries for the other slots of a transaction, or null if it has none
 * @param readId see {@link io.shardgate.core.message.DataMessage.DataRequest}
 */
public record ShardRequest(
        int shardId,
        DataCommand command,
        long tokenSequence,
        long floorSequence,
        boolean isFresh,
        byte @Nullable [] requestId,
        long deadlineNanos,
        boolean isPipelined,
        @Nullable RequestOrigin origin,
        int clientHash,
        long clientDeadlineNanos,
        @Nullable SessionToken participantEntries,

        long readId) {
    public ShardRequest {
        // The session's entry does not cover a write whose reply was lost.
        isFresh |= command.type() == CommandType.GETREPLY;
    }

    public ShardRequest(
            int shardId,
            DataCommand command,
            long tokenSequence,
            long floorSequence,
            boolean isFresh,
            byte @Nullable [] requestId,
            long deadlineNanos,
            boolean isPipelined,
            @Nullable RequestOrigin origin,
            int clientHash,
            long clientDeadlineNanos) {
        this(
                shardId,
                command,
                tokenSequence,
                floorSequence,
                isFresh,
                requestId,
                deadlineNanos,
                isPipelined,
                origin,
                clientHash,
                clientDeadlineNanos,
                null,
                0);
    }

    /** Returns a fresh read or a write of the router itself. */
    public static ShardRequest createInternal(
            int shardId, DataCommand command, long tokenSequence, byte @Nullable [] requestId, long deadlineNanos) {
        return new ShardRequest(
                shardId,
                command,
                tokenSequence,
                NO_SEQUENCE,
                !command.isWrite(),
                requestId,
                deadlineNanos,
                false,
                null,
                0,
                deadlineNanos);
    }

    public boolean isOrdered() {
        return origin != null && origin.slotFence() != null;
    }
}
