package io.shardgate.core.topology;

import java.util.List;

/**
 * The source primary's view of a move. Measurements cover the current term only.
 *
 * @param throttleBytesPerSecond the admitted write rate; 0 if the shard is not throttled
 * @param freezeNanos the time from the source's last admission of writes until it hears of the target's first commit
 * @param reason why the move is blocked or was aborted; otherwise empty
 */
public record MoveProgress(
        MovePlan plan,
        Phase phase,
        long copiedBytes,
        long totalBytes,
        long backlogBytes,
        long writeBytesPerSecond,
        long drainBytesPerSecond,
        long throttleBytesPerSecond,
        List<Long> freezeNanos,
        String reason) {
    /** Returns the progress of a move that was aborted before anything was measured. */
    public static MoveProgress createAborted(MovePlan plan, String reason) {
        return new MoveProgress(plan, Phase.ABORTED, 0, 0, 0, 0, 0, 0, List.of(), reason);
    }

    public MoveProgress withOutcome(Phase outcome, String outcomeReason) {
        return new MoveProgress(plan, outcome, copiedBytes, totalBytes, 0, 0, 0, 0, freezeNanos, outcomeReason);
    }

    /**
     * {@code SWITCHING}: the handoff is appended. {@code SWITCHED}: it has committed. {@code COMPLETED}: so has the target's
     * activation.
     */
    public enum Phase {
        COPYING,
        CATCHING_UP,
        SWITCHING,
        SWITCHED,
        COMPLETED,
        ABORTED
    }
}
