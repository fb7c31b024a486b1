package io.shardgate.storage.request.maintenance;

import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.storage.request.write.WriteContext;
import io.shardgate.storage.request.write.WriteExecutor;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/** Starts the writes that no client has asked for, during one term of a primary. */
public final class PrimaryMaintenance {
    private final WriteContext context;
    private final WriteExecutor writes;
    private final Predicate<ShardState> mayLog;
    private final ShardMaintenance maintenance;
    private final ExpirySweeper sweeper;
    private final TrimScheduler trims;

    /** {@code mayLog} tells whether a shard takes an entry now. It is false once the term has ended. */
    public PrimaryMaintenance(
            WriteContext context, MemberData data, WriteExecutor writes, Predicate<ShardState> mayLog) {
        this.context = context;
        this.writes = writes;
        this.mayLog = mayLog;
        sweeper = new ExpirySweeper(context, data, writes.getAppender(), writes.getExpiryClock());
        trims = new TrimScheduler(context, data, writes.getAppender());
        maintenance = new ShardMaintenance(context, data.replicas(), writes.getAppender());
    }

    /** Frees the shard's expired keys, request records and unused chunks, and converts its keys. */
    public void maintainShard(ShardState shard) {
        BooleanSupplier hasSpace = () -> mayLog.test(shard) && !isGroupFull();
        // What no promise needs in time waits for the end of a move.
        BooleanSupplier isWritable = () -> hasSpace.getAsBoolean() && shard.getPhase() == ShardPhase.OWNED;
        long discardMillis = writes.getDiscardTimeMillis();
        maintenance.logCleanup(shard, hasSpace, reader -> context.engine().expireRequestIds(reader, discardMillis));
        List<Long> usedSequences = writes.listUsedChunkSequences(shard.getShardId());
        maintenance.logCleanup(
                shard, isWritable, reader -> context.engine().discardUnreferencedChunks(reader, usedSequences));
        maintenance.startConversion(shard, isWritable);
        trims.startTrim(shard, isWritable);
        sweeper.startSweep(shard, () -> mayLog.test(shard));
    }

    /** Logs the changes that {@code cleanup} returns, unless the shard takes no such entry now. */
    public void logCleanup(ShardState shard, Function<RecordReader, List<RowChange>> cleanup) {
        if (shard.getPhase() == ShardPhase.OWNED && !isGroupFull()) {
            maintenance.logCleanup(shard, () -> mayLog.test(shard), cleanup);
        }
    }

    /** Returns the time before which request records are freed. */
    public long getRetentionStartMillis() {
        return writes.getDiscardTimeMillis() - context.node().settings().requestIdRetentionMillis();
    }

    private boolean isGroupFull() {
        return context.node().space().getGroupLevel() == SpaceLevel.FULL;
    }
}
