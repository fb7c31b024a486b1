package io.shardgate.coordinator.metadata;

import io.shardgate.core.admin.MoveStatus.Initiator;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.core.topology.MoveState.Stage;
import java.util.List;

/**
 * The stored state of a move.
 *
 * @param requestId the administrative request that started the move, or 0
 * @param abortReason empty unless an abort has been requested
 * @param durationMillis 0 until the move has ended
 */
@Tag(4)
public record MoveRecord(
        @Tag(1) Summary summary,
        @Tag(2) long requestId,
        @Tag(3) Initiator initiator,
        @Tag(4) long startedAtMillis,
        @Tag(5) long durationMillis,
        @Tag(6) String abortReason)
        implements StoredMetadata.Entry {
    /** What the move history keeps across elections. Rates and backlogs are reported again by the source. */
    public record Summary(
            @Tag(1) MovePlan plan,
            @Tag(2) Stage stage,
            @Tag(3) long copiedBytes,
            @Tag(4) long totalBytes,
            @Tag(9) List<Long> freezeNanos,
            @Tag(10) String reason) {
        public static Summary fromProgress(MoveProgress progress) {
            return new Summary(
                    progress.plan(),
                    Stage.fromPhase(progress.phase()),
                    progress.copiedBytes(),
                    progress.totalBytes(),
                    progress.freezeNanos(),
                    progress.reason());
        }

        public MoveProgress toProgress() {
            return new MoveProgress(plan, stage.toPhase(), copiedBytes, totalBytes, 0, 0, 0, 0, freezeNanos, reason);
        }
    }

    @Override
    public String getKey() {
        return "move-" + summary.plan().moveId() + "-" + summary.plan().shardId();
    }
}
