package io.shardgate.storage.move;

import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.topology.MoveIdentity;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.state.GroupState;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ends the moves that a forced recovery of format 1 has left open. Such a recovery let a handoff stand even if the source had
 * lost it, and copied nothing back. The target then has the only copy of the shard, which an abort would delete.
 */
final class Format1Handoffs {
    private Format1Handoffs() {}

    /** Returns whether a recovery of format 1 may have lost the committed handoff of {@code move}. */
    static boolean mayHaveLostHandoff(GroupState state, MoveIdentity move) {
        // A later recovery ends the move itself, and records a positive highestMoveId.
        if (move.sourceTerm() >= state.getRecoveryTerm()
                || state.listRecoveries().getLast().highestMoveId() > 0) {
            return false;
        }
        ShardState shard = state.findShard(move.shardId());
        return shard == null
                || shard.getRoute().equals(new ShardRoute(move.shardId(), move.generation() + 1, move.targetGroupId()));
    }

    /**
     * Returns the notice that makes the target activate with the writes that it has, after the sequences that format 1 would
     * have skipped. Returns null while neither group knows that the handoff committed, because the move may have aborted.
     */
    static @Nullable HandoffNotice createNotice(GroupState state, ImportStatus status, long wallClockMillis) {
        if ((state.findShard(status.shardId()) == null && !status.isHandoffKnown()) || status.committedSequence() < 0) {
            return null;
        }
        long first = status.receivedSequence() + 1;
        long next = Math.max(first + (state.getRecoveryTerm() << 32), (wallClockMillis / 1000) << 21);
        ShardWrite gapEnd = ShardWrite.createGapEnd(status.shardId(), new SequenceRange(first, first, next - 1));
        return new HandoffNotice(status.move(), next, List.of(gapEnd.encodePayload()));
    }
}
