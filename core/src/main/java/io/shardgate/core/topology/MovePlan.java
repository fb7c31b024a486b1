package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/**
 * The parameters of a move, fixed when it begins.
 *
 * @param moveId greater than the ID of every earlier move of the shard
 * @param generation the shard's generation on the source
 * @param copyBytesPerSecond limit of each target member's checkpoint copy; 0 for none, or {@link #ADAPTIVE_COPY_RATE}
 * @param catchUpBytesPerSecond limit of the change stream; 0 for none
 * @param isMandatory the move switches even if the freeze does not fit {@code maxFreezeNanos} after a timeout
 */
public record MovePlan(
        @Tag(1) long moveId,
        @Tag(2) int shardId,
        @Tag(3) long generation,
        @Tag(4) GroupRoute source,
        @Tag(5) GroupRoute target,
        @Tag(6) long maxFreezeNanos,
        @Tag(7) long copyBytesPerSecond,
        @Tag(8) long catchUpBytesPerSecond,
        @Tag(9) boolean isMandatory) {
    /** The limit follows the commit latency of both groups. */
    public static final long ADAPTIVE_COPY_RATE = -1;

    public MoveIdentity getIdentity() {
        return new MoveIdentity(
                shardId,
                moveId,
                generation,
                source.groupId(),
                source.groupIdentity(),
                source.term(),
                target.groupId(),
                target.groupIdentity());
    }
}
