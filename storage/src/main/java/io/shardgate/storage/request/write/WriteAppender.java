package io.shardgate.storage.request.write;

import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.runtime.SpaceGuard;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends the shard writes that a primary creates to its log and to their replicas. */
public record WriteAppender(Primary primary, WriteMetrics metrics, SpaceGuard space, ExpiryClock clock) {
    public void logChanges(ShardState shard, List<RowChange> changes) {
        if (shard.isSplitAppended()) {
            throw new IllegalStateException("a write of shardId=" + shard.getShardId() + " would follow its Split");
        }
        ShardReplica replica = shard.getReplica();
        ShardWrite write = new ShardWrite(shard.getShardId(), replica.getAppendedSequence() + 1, changes);
        logWrite(replica, write, null);
    }

    /** {@code workerPayload} is an encoding of {@code write} from a worker thread, which may be of an earlier sequence. */
    void logWrite(ShardReplica replica, ShardWrite write, byte @Nullable [] workerPayload) {
        long timeMillis = computeWriteTime();
        byte[] payload = workerPayload == null
                ? write.encodePayload(timeMillis)
                : write.updatePayload(workerPayload, timeMillis);
        replica.appendWrite(write, primary.appendEntry(payload));
        metrics.byteCounter().accept(payload.length);
        space.recordAppend(payload.length);
        for (int i = 0; i < write.changes().size(); i++) {
            RowChange change = write.changes().get(i);
            if (change.kind() == RowChange.Kind.PUT_UNCACHED && RowTables.isRequestRecord(change.key())) {
                metrics.countRequestRecord(change);
            }
        }
    }

    /** No single wrong clock changes this time, so a primary without a majority of clocks logs none. */
    private long computeWriteTime() {
        long timeMillis = clock.computeWriteTime();
        return timeMillis == 0 ? ShardWrite.NO_TIME : timeMillis;
    }
}
