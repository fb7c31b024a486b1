package io.shardgate.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.core.topology.ShardRoute;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A log entry that changes the group's state. It takes effect when it commits, and does nothing if its precondition no
 * longer holds then. The payload is a byte of value 1 and the encoded record.
 */
public sealed interface ControlEntry {
    RecordCodec<ControlEntry> CODEC = new RecordCodec<>(ControlEntry.class);

    static ControlEntry decodePayload(byte[] payload) {
        return CODEC.readRecord(Unpooled.wrappedBuffer(payload).skipBytes(1));
    }

    default byte[] encodePayload() {
        ByteBuf output = Unpooled.buffer().writeByte(1);
        CODEC.writeRecord(output, this);
        return ByteBufUtil.getBytes(output);
    }

    /** The first entry of each term. The first entry of a group also creates its shards. */
    record TermBegin(List<Integer> createdShardIds) implements ControlEntry {}

    /** Measures the commit latency of an idle group. */
    record NoOperation() implements ControlEntry {}

    /** The first entry of a term that began with a forced recovery. */
    record RecoveryBegin(List<RecoveredShard> keptShards, List<DroppedShard> droppedShards) implements ControlEntry {}

    /** A shard that continues in the store of {@code storeMoveId}, or its handoff, after the sequences that may be lost. */
    record RecoveredShard(int shardId, long generation, long storeMoveId, SequenceRange lostRange) {}

    record DroppedShard(ShardRoute route, @Nullable GroupRoute owner) {}

    /** A step of one shard's move. */
    sealed interface MoveEntry extends ControlEntry {
        int shardId();
    }

    record MoveOutBegin(MovePlan plan) implements MoveEntry {
        @Override
        public int shardId() {
            return plan.shardId();
        }
    }

    /**
     * Its commit is the atomic owner switch. Until then the primary that appended it takes writes, which follow it in the
     * log and are handed off too.
     *
     * @param sequence that of the last write before this entry
     * @param finalWrites the writes that the target had not committed, so that any source member can complete the move
     */
    record Handoff(MoveProgress progress, long sequence, List<byte[]> finalWrites, GroupRoute target)
            implements MoveEntry {
        @Override
        public int shardId() {
            return progress.plan().shardId();
        }
    }

    record MoveOutEnd(MoveProgress progress) implements MoveEntry {
        @Override
        public int shardId() {
            return progress.plan().shardId();
        }
    }

    /** Ends a move without a handoff, or prevents it from beginning. */
    record MoveOutAbort(int shardId, long moveId, @Nullable MoveProgress progress) implements MoveEntry {}

    /** Records the move before any file is copied, so that the target asks for its outcome and frees its files. */
    record MoveInPrepare(MovePlan plan, List<SequenceRange> lostRanges) implements MoveEntry {
        @Override
        public int shardId() {
            return plan.shardId();
        }
    }

    /** Every member holds a checkpoint of the move at or after {@code sequence}; the source's later writes follow. */
    record MoveInBegin(int shardId, long moveId, long sequence) implements MoveEntry {}

    record Activate(int shardId, long moveId) implements MoveEntry {}

    record MoveInAbort(int shardId, long moveId) implements MoveEntry {}
}
