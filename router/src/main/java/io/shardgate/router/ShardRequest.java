package io.shardgate.router;

import io.shardgate.protocol.command.DataCommand;
import org.jspecify.annotations.Nullable;

/**
 * A command for one shard.
 *
 * @param tokenSequence the session's entry for the shard, or {@code NO_SEQUENCE}
 * @param floorSequence a further sequence that a token read must see, or {@code NO_SEQUENCE}
 * @param requestId the client's request ID. A read ignores it; a write without one gets an ID from the router
 * @param deadlineNanos the time by which the router answers
 */
public record ShardRequest(
        int shardId,
        DataCommand command,
        long tokenSequence,
        long floorSequence,
        boolean isFresh,
        byte @Nullable [] requestId,
        long deadlineNanos) {}
