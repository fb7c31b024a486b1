package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import java.util.List;

/**
 * The source primary's view of a move. It is never stored, so its measurements cover the current term only.
 *
 * @param throttleBytesPerSecond the admitted write rate; 0 if the shard is not throttled
 * @param freezeNanos the time from the source's last admission of writes until it hears of the target's first commit
 * @param reason why the move is blocked or was aborted; otherwise empty
 */
public record MoveProgress(
        @Tag(1) MovePlan plan,
        @Tag(2) Phase phase,
        @Tag(3) long copiedBytes,
        @Tag(4) long totalBytes,
        @Tag(5) long backlogBytes,
        @Tag(6) long writeBytesPerSecond,
        @Tag(7) long drainBytesPerSecond,
        @Tag(8) long throttleBytesPerSecond,
        @Tag(9) List<Long> freezeNanos,
        @Tag(10) String reason) {
    /**
     * {@code SWITCHING}: the handoff is appended. {@code SWITCHED}: it has committed. {@code COMPLETED}: so has the target's
     * activation.
     */
    public enum Phase {
        @Tag(1)
        COPYING,
        @Tag(2)
        CATCHING_UP,
        @Tag(3)
        SWITCHING,
        @Tag(4)
        SWITCHED,
        @Tag(5)
        COMPLETED,
        @Tag(6)
        ABORTED
    }
}
