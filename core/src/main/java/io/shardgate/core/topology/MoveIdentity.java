package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/**
 * Names a move in its messages. The move ID is not enough, because a group that is outside the move, or that has lost its
 * history, cannot tell from it whether the move is its own.
 *
 * @param generation the shard's generation on the source
 * @param sourceTerm the source's term when the move was planned
 */
public record MoveIdentity(
        @Tag(1) int shardId,
        @Tag(2) long moveId,
        @Tag(3) long generation,
        @Tag(4) int sourceGroupId,
        @Tag(5) long sourceGroupIdentity,
        @Tag(6) long sourceTerm,
        @Tag(7) int targetGroupId,
        @Tag(8) long targetGroupIdentity) {}
