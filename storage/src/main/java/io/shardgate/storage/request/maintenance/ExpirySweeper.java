package io.shardgate.storage.request.maintenance;

import io.shardgate.commands.ExpirySweep;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.storage.replication.RestartSkips;
import io.shardgate.storage.request.write.ExpiryClock;
import io.shardgate.storage.request.write.WriteAppender;
import io.shardgate.storage.request.write.WriteContext;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.ExpiryCursor;
import io.shardgate.storage.shard.StoreView;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/**
 * Deletes the expired keys that no command uses, in one term. A batch is computed at the end of the log on a worker thread, and is logged only
 * if none of its keys has changed since. One batch runs at a time, and the due shards alternate.
 */
final class ExpirySweeper {
    /** Applying a batch delays a member's other requests by less than a millisecond. */
    private static final int MAX_BATCH_KEY_COUNT = 128;

    /** The sweep of a backlog pauses for this multiple of the duration of each batch. */
    private static final int PAUSE_FACTOR = 1;

    private static final long MAX_PAUSE_NANOS = 10 * NodeContext.MILLISECOND;

    private record DueShard(ShardState shard, BooleanSupplier isWritable) {}

    private final WriteContext context;
    private final MemberData data;
    private final WriteAppender appender;
    private final ExpiryClock clock;
    private final SequencedMap<Integer, DueShard> dueShardsById = new LinkedHashMap<>();
    private boolean isRunning;

    /** A conflict halves it, so that clients' writes cannot starve the sweep. */
    private int batchKeyCount = MAX_BATCH_KEY_COUNT;

    ExpirySweeper(WriteContext context, MemberData data, WriteAppender appender, ExpiryClock clock) {
        this.context = context;
        this.data = data;
        this.appender = appender;
        this.clock = clock;
    }

    /** Deletes the expired keys of {@code shard} while {@code isWritable} holds. */
    void startSweep(ShardState shard, BooleanSupplier isWritable) {
        DueShard candidate = new DueShard(shard, isWritable);
        if (isDue(candidate, clock.getExpiryMillis())) {
            dueShardsById.put(shard.getShardId(), candidate);
            if (!isRunning) {
                runNextBatch();
            }
        }
    }

    private static boolean isDue(DueShard candidate, long timeMillis) {
        return timeMillis != 0
                && candidate.isWritable.getAsBoolean()
                && !candidate.shard.isDamaged()
                && candidate.shard.getReplica().getExpiryCursor().isDue(timeMillis);
    }

    private void runNextBatch() {
        long timeMillis = clock.getExpiryMillis();
        while (!dueShardsById.isEmpty() && !isDue(dueShardsById.firstEntry().getValue(), timeMillis)) {
            dueShardsById.pollFirstEntry();
        }
        isRunning = !dueShardsById.isEmpty();
        if (!isRunning) {
            return;
        }
        if (data.replicas().isTailAbove(0.5)
                || appender.primary().getUncommittedBytes()
                        > 2L * context.node().settings().getChunkBytes()) {
            context.node().environment().scheduleTask(MAX_PAUSE_NANOS, this::runNextBatch);
        } else {
            runBatch(dueShardsById.pollFirstEntry().getValue(), timeMillis);
        }
    }

    private void runBatch(DueShard due, long timeMillis) {
        long startNanos = context.node().getNanoTime();
        int shardId = due.shard.getShardId();
        int maxKeyCount = batchKeyCount;
        IntPredicate isOwnSlot = data.getSlots(shardId)::containsSlot;
        ExpiryCursor cursor = due.shard.getReplica().getExpiryCursor();
        byte[] fromRowKey = cursor.takeBound();
        StoreView view = due.shard.getReplica().openAppendedView(Long.MAX_VALUE);
        view.runTask(
                WorkerLane.READ,
                () -> context.engine().sweepExpiredKeys(view, timeMillis, fromRowKey, maxKeyCount, isOwnSlot),
                batch -> {
                    boolean isValid = batch.isPresent()
                            && due.isWritable.getAsBoolean()
                            && context.node()
                                    .space()
                                    .hasSpaceForExpiry(batch.orElseThrow().changes(), true)
                            && !context.locks().isShardLocked(shardId)
                            && view.isUnchangedIn(due.shard.getReplica());
                    cursor.lowerBound(isValid ? logBatch(due.shard, batch.orElseThrow()) : fromRowKey);
                    view.closeView();
                    batchKeyCount = Math.clamp(isValid ? 2L * maxKeyCount : maxKeyCount / 2, 1, MAX_BATCH_KEY_COUNT);
                    // Without space for one key, the next call of startSweep tries again.
                    boolean lacksSpace = !isValid
                            && maxKeyCount == 1
                            && context.node().space().getGroupLevel() == SpaceLevel.FULL;
                    if (cursor.isDue(timeMillis) && !lacksSpace) {
                        dueShardsById.putIfAbsent(shardId, due);
                    }
                    long pauseNanos = Math.clamp(
                            PAUSE_FACTOR * (context.node().getNanoTime() - startNanos),
                            NodeContext.MILLISECOND,
                            MAX_PAUSE_NANOS);
                    context.node().environment().scheduleTask(pauseNanos, this::runNextBatch);
                });
    }

    /** Returns the row at which the next batch starts. */
    private byte[] logBatch(ShardState shard, ExpirySweep batch) {
        if (!batch.changes().isEmpty()) {
            RestartSkips.appendSkipIfDue(appender.primary(), shard);
            appender.logChanges(shard, batch.rebaseChanges(shard.getReplica().getAppendedSequence() + 1));
            context.metrics().sweptKeyCounter().accept(batch.deletedKeyCount());
        }
        return batch.nextRowKey();
    }
}
