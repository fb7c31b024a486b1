package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.MoveProgress.Phase;
import java.util.List;

/**
 * What a group stores of a move. The measurements are in {@link MoveProgress}, which is never stored, so that they can change
 * without a new format level.
 *
 * @param reason why the move was aborted; otherwise empty
 */
public record MoveState(
        @Tag(1) MovePlan plan, @Tag(2) Stage stage, @Tag(10) String reason) {
    /** The last decision about a move that has committed. */
    public enum Stage {
        @Tag(1)
        RUNNING,
        @Tag(4)
        SWITCHED,
        @Tag(5)
        COMPLETED,
        @Tag(6)
        ABORTED;

        public static Stage fromPhase(Phase phase) {
            return switch (phase) {
                case COPYING, CATCHING_UP, SWITCHING -> RUNNING;
                case SWITCHED -> SWITCHED;
                case COMPLETED -> COMPLETED;
                case ABORTED -> ABORTED;
            };
        }

        public Phase toPhase() {
            return switch (this) {
                case RUNNING -> Phase.COPYING;
                case SWITCHED -> Phase.SWITCHED;
                case COMPLETED -> Phase.COMPLETED;
                case ABORTED -> Phase.ABORTED;
            };
        }
    }

    public static MoveState createAborted(MovePlan plan, String reason) {
        return new MoveState(plan, Stage.ABORTED, reason);
    }

    /** Returns the progress that a primary reports if it has not measured the move. */
    public MoveProgress toProgress() {
        return new MoveProgress(plan, stage.toPhase(), 0, 0, 0, 0, 0, 0, List.of(), reason);
    }
}
