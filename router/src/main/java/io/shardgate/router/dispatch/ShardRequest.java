package io.shardgate.router.dispatch;

import io.shardgate.protocol.command.DataCommand;
import io.shardgate.router.PipelineWindow;
import org.jspecify.annotations.Nullable;

/**
 * A command for one shard.
 *
 * @param tokenSequence the session's entry for the shard, or {@code NO_SEQUENCE}
 * @param floorSequence a further sequence that a token read must see, or {@code NO_SEQUENCE}
 * @param requestId the client's request ID. A read ignores it; a write without one gets an ID from the router
 * @param deadlineNanos the time by which the router answers
 * @param isPipelined whether the request is part of an ordered pipeline, and so waits for an overloaded node instead of
 *     being refused. The {@link PipelineWindow} bounds the number of those
 * @param origin null for a request of the router itself
 * @param clientHash equal for all connections of one client, on every router
 * @param clientDeadlineNanos the time after which the client no longer waits, at most {@code deadlineNanos}. The request is
 *     not started later, but no promise depends on that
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
        long clientDeadlineNanos) {}
