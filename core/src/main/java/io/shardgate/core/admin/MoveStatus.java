package io.shardgate.core.admin;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.MoveProgress;
import java.util.List;

/**
 * A running or ended move. The measurements are those of {@link MoveProgress}.
 *
 * @param startedAtMillis milliseconds since the Unix epoch on the coordinator's clock
 * @param durationMillis the time so far, or the total of an ended move
 * @param estimatedRemainingMillis -1 if unknown
 * @param freezeNanos the duration of the freeze; empty until it has ended
 * @param reason why the move is blocked or was aborted; otherwise empty
 */
public record MoveStatus(
        @Tag(1) long moveId,
        @Tag(2) int shardId,
        @Tag(3) int sourceGroupId,
        @Tag(4) int targetGroupId,
        @Tag(5) Initiator initiator,
        @Tag(6) MoveProgress.Phase phase,
        @Tag(7) long startedAtMillis,
        @Tag(8) long durationMillis,
        @Tag(9) long estimatedRemainingMillis,
        @Tag(10) long maxFreezeNanos,
        @Tag(11) long copiedBytes,
        @Tag(12) long totalBytes,
        @Tag(13) long backlogBytes,
        @Tag(14) long writeBytesPerSecond,
        @Tag(15) long drainBytesPerSecond,
        @Tag(16) long throttleBytesPerSecond,
        @Tag(17) List<Long> freezeNanos,
        @Tag(18) String reason) {
    /** {@code UNKNOWN}: the coordinator learned of the move from its source group. */
    public enum Initiator {
        @Tag(1)
        OPERATOR,
        @Tag(2)
        DRAIN,
        @Tag(3)
        BALANCER,
        @Tag(4)
        UNKNOWN,
        /** The shard was outside the region of its pool. */
        @Tag(10)
        POOL
    }

    public boolean hasEnded() {
        return phase == MoveProgress.Phase.COMPLETED || phase == MoveProgress.Phase.ABORTED;
    }
}
