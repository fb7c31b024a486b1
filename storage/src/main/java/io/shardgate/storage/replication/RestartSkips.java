package io.shardgate.storage.replication;

import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.topology.ClockSequences;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.shard.LostRanges;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayList;
import java.util.List;

/** Keeps a primary from reusing the sequences of writes that its log lacks, after a failover or on restored disks. */
public final class RestartSkips {
    private RestartSkips() {}

    /** Must precede each write to {@code shard}, and each move of it. */
    public static void appendSkipIfDue(Primary primary, ShardState shard) {
        long restartSequence = shard.getRestartSequence();
        if (restartSequence == 0) {
            return;
        }
        ShardReplica replica = shard.getReplica();
        if (shard.recordSkipTerm(primary.getRoute().term())) {
            appendSkip(primary, shard, restartSequence);
        }
        // A write executes before the skip commits, and its watches must fail already.
        List<SequenceRange> ranges = new ArrayList<>(shard.getLostRanges());
        ranges.add(SequenceRange.createRestartRange(shard.getSequence(), replica.getAppendedSequence()));
        replica.setLostHistory(new LostRanges(ranges));
    }

    /** Logs the skip that was due in the source of a move, if any. A later term that lacks this entry skips by itself. */
    public static void appendSkipAfterActivation(Primary primary, ShardState shard, long sourceRestartSequence) {
        if (sourceRestartSequence != 0) {
            shard.recordSkipTerm(primary.getRoute().term());
            appendSkip(primary, shard, Math.max(sourceRestartSequence, shard.getRestartSequence()));
        }
    }

    private static void appendSkip(Primary primary, ShardState shard, long restartSequence) {
        ShardReplica replica = shard.getReplica();
        long lastSequence = replica.getAppendedSequence();
        byte[] payload = ShardWrite.encodeRestartSkip(
                shard.getShardId(),
                lastSequence,
                ClockSequences.computeNextSequence(lastSequence + 2, restartSequence));
        replica.appendWrite(ShardWrite.decodePayload(payload), primary.appendEntry(payload));
    }
}
