package io.shardgate.storage.request;

import static java.util.Objects.requireNonNull;

import io.shardgate.commands.CommandEngine;
import io.shardgate.commands.StagedValue;
import io.shardgate.commands.TimeBounds;
import io.shardgate.commands.WriteResult;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.request.LargeWrites.PreparedWrite;
import io.shardgate.storage.runtime.SpaceGuard;
import io.shardgate.storage.shard.PrefetchedRows;
import io.shardgate.storage.shard.RowsNotCached;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Executes and logs the writes of one primary's term, and replies when they have committed. */
final class WriteExecutor {
    private interface Cleanup {
        List<RowChange> listChanges(RowReader reader);
    }

    private final MemberData data;
    private final Primary primary;
    private final CommandEngine engine;
    private final Responder responder;
    private final WriteMetrics metrics;
    private final WorkerQueues workers;
    private final LargeWrites largeWrites;
    private final PendingReplies pendingReplies;
    private final ValueStaging staging;
    private final SpaceGuard space;
    private final RequestIdClock clock;

    WriteExecutor(
            MemberData data,
            Primary primary,
            CommandEngine engine,
            Responder responder,
            WriteMetrics metrics,
            WorkerQueues workers,
            LargeWrites largeWrites,
            PendingReplies pendingReplies,
            ValueStaging staging,
            SpaceGuard space) {
        this.space = space;
        this.pendingReplies = pendingReplies;
        this.staging = staging;
        this.largeWrites = largeWrites;
        this.workers = workers;
        this.data = data;
        this.primary = primary;
        this.engine = engine;
        this.responder = responder;
        this.metrics = metrics;
        this.clock = new RequestIdClock(primary.getGroupClock());
    }

    /**
     * Executes {@code call} and logs it in one step, or else fetches the rows that it needs, or executes it on a
     * worker thread, and passes it to {@code retry}, which repeats every check.
     */
    void executeWrite(
            Call call, ShardState shard, @Nullable PrefetchedRows rows, BiConsumer<Call, PrefetchedRows> retry) {
        ShardReplica replica = shard.getReplica();
        PreparedWrite prepared = call.preparedWrite;
        if (prepared != null && prepared.reader().isCurrent(replica)) {
            if (!prepared.result().changes().isEmpty()) {
                if (refuseWithoutSpace(call)) {
                    return;
                }
                logWrite(replica, prepared.write(), prepared.payload());
            }
            finishWrite(call, shard, prepared.result());
            return;
        }
        boolean isLarge = largeWrites.isLarge(call, rows);
        TimeBounds time = clock.computeBounds(call);
        StagedValue unstagedValue = staging.findIncompleteValue(call);
        if (isLarge && rows == null && unstagedValue == null) {
            // Fetching first keeps the disk out of the time for which the shard's other writes wait.
            fetchAndRetry(call, replica, null, null, time, retry);
        } else if (largeWrites.queueIfShardIsBusy(call, rows)) {
            return;
        } else if (unstagedValue != null) {
            if (refuseWithoutSpace(call)) {
                return;
            }
            try {
                logChanges(shard, unstagedValue.stageNextChunk(replica.createAppendedReader(rows)));
            } catch (RowsNotCached miss) {
                fetchAndRetry(call, replica, rows, miss, time, retry);
                return;
            }
            metrics.chunkCounter().accept(1);
            staging.scheduleNextStep(call, retry);
        } else if (isLarge) {
            metrics.workerWriteCounter().accept(1);
            largeWrites.startWrite(call, requireNonNull(rows), reader -> runEngine(reader, call, time), retry);
        } else {
            WriteResult result;
            try {
                result = runEngine(replica.createAppendedReader(rows), call, time);
            } catch (RowsNotCached miss) {
                fetchAndRetry(call, replica, rows, miss, time, retry);
                return;
            }
            if (!result.changes().isEmpty()) {
                if (refuseWithoutSpace(call)) {
                    return;
                }
                logChanges(shard, result.changes());
            }
            finishWrite(call, shard, result);
        }
    }

    /** Fetches the rows of {@code call} and discards them. Nothing is logged. */
    void fetchWithoutExecuting(Call call, ShardReplica replica) {
        fetchAndRetry(call, replica, null, null, clock.computeBounds(call), (_, _) -> {});
    }

    /**
     * Returns whether {@code call} was refused. This follows the lookup of its request ID, so a retry still gets its stored
     * reply, and precedes the log entry, so a refused ID stays unused.
     */
    private boolean refuseWithoutSpace(Call call) {
        SpaceLevel level = space.getGroupLevel();
        if (level == SpaceLevel.NORMAL
                || (level == SpaceLevel.LOW && !call.getWriteRequest().mayAddData())) {
            return false;
        }
        responder.sendRefusal(call, RefusalReason.NO_SPACE);
        return true;
    }

    private WriteResult runEngine(RowReader reader, Call call, TimeBounds time) {
        return engine.executeWrite(reader, call.getWriteRequest(), time);
    }

    private void fetchAndRetry(
            Call call,
            ShardReplica replica,
            @Nullable PrefetchedRows rows,
            @Nullable RowsNotCached miss,
            TimeBounds time,
            BiConsumer<Call, PrefetchedRows> retry) {
        Consumer<RowReader> trialRun = largeWrites.isLarge(call, null)
                ? reader -> engine.prepareWrite(reader, call.getWriteRequest(), staging.getChunkBytes(), time)
                : reader -> runEngine(reader, call, time);
        Consumer<PrefetchedRows> callback = fetched -> retry.accept(call, fetched);
        if (rows == null) {
            submitPrefetch(
                    call,
                    replica,
                    miss,
                    miss == null ? call.requestBytes : miss.getExpectedBytes(),
                    trialRun,
                    callback);
        } else {
            prefetchRows(rows, requireNonNull(miss), trialRun, callback);
        }
    }

    /** The changes of {@code result}, if any, have been logged. */
    private void finishWrite(Call call, ShardState shard, WriteResult result) {
        if (result.changes().isEmpty()) {
            metrics.duplicateCounter().accept(result.isDuplicate() ? 1 : 0);
        } else {
            shard.countWrite();
            metrics.writeCounter().accept(1);
        }
        metrics.countTimeRefusal(result.reply());
        // A reply without an entry of its own may depend on any uncommitted one.
        pendingReplies.addReply(data.log().getLastIndex(), call, result);
        pendingReplies.sendCommittedReplies(data.state().getCommitIndex());
    }

    /** Frees the shard's expired request records and unused staged values, as long as {@code isWritable} holds. */
    void freeUnusedRows(ShardState shard, BooleanSupplier isWritable) {
        logCleanup(shard, null, isWritable, () -> {
            long discardMillis = clock.getDiscardTimeMillis();
            return reader -> engine.expireRequestIds(reader, discardMillis);
        });
        logCleanup(shard, null, isWritable, () -> {
            List<Long> usedSequences = staging.listUsedSequences(shard.getShardId());
            return reader -> engine.discardStagedValues(reader, usedSequences);
        });
    }

    /** {@code cleanupFactory} captures the present state for each attempt, because a trial run is on another thread. */
    private void logCleanup(
            ShardState shard,
            @Nullable PrefetchedRows rows,
            BooleanSupplier isWritable,
            Supplier<Cleanup> cleanupFactory) {
        if (!isWritable.getAsBoolean() || (rows != null && !rows.belongsTo(shard.getReplica()))) {
            return;
        }
        Cleanup cleanup = cleanupFactory.get();
        try {
            List<RowChange> changes = cleanup.listChanges(shard.getReplica().createAppendedReader(rows));
            if (!changes.isEmpty()) {
                logChanges(shard, changes);
            }
        } catch (RowsNotCached miss) {
            prefetchRows(
                    rows != null ? rows : new PrefetchedRows(shard.getReplica()),
                    miss,
                    cleanup::listChanges,
                    fetched -> logCleanup(shard, fetched, isWritable, cleanupFactory));
        }
    }

    /** Fetches the rows of a write for the first time, in the {@link SizeClass} that they need. */
    private void submitPrefetch(
            Call call,
            ShardReplica replica,
            @Nullable RowsNotCached miss,
            long expectedBytes,
            Consumer<RowReader> trialRun,
            Consumer<PrefetchedRows> callback) {
        SizeClass sizeClass = SizeClass.findClass(expectedBytes);
        Runnable start = () -> {
            PrefetchedRows rows = new PrefetchedRows(replica);
            metrics.prefetchCounter().accept(1);
            rows.fetchRows(
                    miss,
                    sizeClass.maxBytes,
                    trialRun,
                    () -> {
                        callback.accept(rows);
                        rows.runWhenReleased(() -> {
                            call.getWriteRequest().discardSpeculation();
                            workers.finishTask(sizeClass);
                        });
                    },
                    readBytes -> {
                        submitPrefetch(call, replica, miss, readBytes, trialRun, callback);
                        workers.finishTask(sizeClass);
                    });
            replica.releaseStore();
        };
        replica.retainStore();
        workers.submitTask(call, sizeClass, start, reason -> {
            responder.sendRefusal(call, reason);
            replica.releaseStore();
        });
    }

    /** Fetches without waiting, so that the pin of an earlier fetch of {@code rows} continues. */
    private void prefetchRows(
            PrefetchedRows rows, RowsNotCached miss, Consumer<RowReader> trialRun, Consumer<PrefetchedRows> callback) {
        metrics.prefetchCounter().accept(1);
        rows.fetchRows(miss, Long.MAX_VALUE, trialRun, () -> callback.accept(rows), readBytes -> {
            throw new IllegalStateException("readBytes=" + readBytes + " exceeds an unlimited fetch");
        });
    }

    private void logChanges(ShardState shard, List<RowChange> changes) {
        ShardReplica replica = shard.getReplica();
        ShardWrite write = new ShardWrite(shard.getShardId(), replica.getAppendedSequence() + 1, changes);
        logWrite(replica, write, write.encodePayload());
    }

    private void logWrite(ShardReplica replica, ShardWrite write, byte[] payload) {
        replica.appendWrite(write, primary.appendEntry(payload));
        metrics.byteCounter().accept(payload.length);
        space.recordAppend(payload.length);
        for (RowChange change : write.changes()) {
            if (change.kind() == RowChange.Kind.PUT_UNCACHED) {
                metrics.countRequestRecord(change);
            }
        }
    }
}
