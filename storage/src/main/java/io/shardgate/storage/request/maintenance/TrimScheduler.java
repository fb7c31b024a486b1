package io.shardgate.storage.request.maintenance;

import io.shardgate.commands.ShardTrim;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.protocol.SlotRange;
import io.shardgate.storage.replication.RestartSkips;
import io.shardgate.storage.request.write.WriteAppender;
import io.shardgate.storage.request.write.WriteContext;
import io.shardgate.storage.request.write.WriteLocks;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.StoreView;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.function.BooleanSupplier;

/** Logs the steps of {@link ShardTrim} in one primary's term, for one shard at a time and only while that shard is writable. */
final class TrimScheduler {
    private static final long STEP_INTERVAL_NANOS = 10 * NodeContext.MILLISECOND;

    /** A step examines one row for this many bytes of the largest log entry, which makes 256 rows by default. */
    private static final int ENTRY_BYTES_PER_ROW = 512;

    private final NodeContext context;
    private final MemberData data;
    private final WriteAppender appender;
    private final WriteLocks locks;
    private boolean isRunning;

    TrimScheduler(WriteContext context, MemberData data, WriteAppender appender) {
        this.context = context.node();
        this.data = data;
        this.appender = appender;
        this.locks = context.locks();
    }

    void startTrim(ShardState shard, BooleanSupplier isWritable) {
        if (!isRunning && shard.isTrimPending()) {
            runStep(shard, isWritable);
        }
    }

    private void runStep(ShardState shard, BooleanSupplier isWritable) {
        isRunning = isWritable.getAsBoolean() && !data.replicas().isTailAbove(0.5);
        if (!isRunning) {
            return;
        }
        int shardId = shard.getShardId();
        SlotRange slots = data.getSlots(shardId);
        int maxRowCount = Math.max(2, context.settings().getChunkBytes() / ENTRY_BYTES_PER_ROW);
        StoreView view = shard.getReplica().openAppendedView(Long.MAX_VALUE);
        view.runTask(WorkerLane.READ, () -> ShardTrim.computeNextStep(view, shardId, slots, maxRowCount), changes -> {
            if (changes.isPresent() && changes.get().isEmpty() && isWritable.getAsBoolean()) {
                shard.markTrimmed();
                isRunning = false;
            } else {
                if (changes.isPresent() && isWritable.getAsBoolean() && !locks.isShardLocked(shardId)) {
                    RestartSkips.appendSkipIfDue(appender.primary(), shard);
                    appender.logChanges(shard, changes.get());
                }
                context.environment().scheduleTask(STEP_INTERVAL_NANOS, () -> runStep(shard, isWritable));
            }
            view.closeView();
        });
    }
}
