package io.shardgate.coordinator;

import io.shardgate.core.admin.MoveStatus.Initiator;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.MoveProgress;

/**
 * The stored state of a move.
 *
 * @param requestId the administrative request that started the move, or 0
 * @param abortReason empty unless an abort has been requested
 * @param durationMillis 0 until the move has ended
 */
@Tag(4)
record MoveRecord(
        @Tag(1) MoveProgress progress,
        @Tag(2) long requestId,
        @Tag(3) Initiator initiator,
        @Tag(4) long startedAtMillis,
        @Tag(5) long durationMillis,
        @Tag(6) String abortReason)
        implements StoredMetadata.Entry {
    @Override
    public String getKey() {
        return "move-" + progress.plan().moveId() + "-" + progress.plan().shardId();
    }
}
