package io.shardgate.storage.request.maintenance;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.commands.migration.Format1Conversion.Cursor;
import io.shardgate.commands.migration.Format1Conversion.Step;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.storage.replication.RestartSkips;
import io.shardgate.storage.request.write.WriteAppender;
import io.shardgate.storage.request.write.WriteContext;
import io.shardgate.storage.request.write.WriteLocks;
import io.shardgate.storage.shard.CacheMissException;
import io.shardgate.storage.shard.ReplicaSet;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.shard.StoreView;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the writes that a primary starts by itself in one term: cleanups, and the conversion of keys from format 1. */
final class ShardMaintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardMaintenance.class);

    /** A step then converts nearly every player whole, and delays the commits behind it by a few milliseconds. */
    private static final int CHUNKS_PER_CONVERSION_STEP = 8;

    private static final long CONVERSION_PAUSE_NANOS = 4 * MILLISECOND;

    private final WriteContext context;
    private final ReplicaSet replicas;
    private final WriteAppender appender;
    /** One shard is converted at a time. */
    private boolean isConverting;

    ShardMaintenance(WriteContext context, ReplicaSet replicas, WriteAppender appender) {
        this.context = context;
        this.replicas = replicas;
        this.appender = appender;
    }

    /** Logs the changes of {@code cleanup}, if there are any. One that another write outdates is left to the next call. */
    void logCleanup(ShardState shard, BooleanSupplier isWritable, Function<RecordReader, List<RowChange>> cleanup) {
        if (!isWritable.getAsBoolean() || context.locks().isShardLocked(shard.getShardId())) {
            return;
        }
        try {
            logUnlessEmpty(shard, cleanup.apply(shard.getReplica().createAppendedReader(null)));
        } catch (CacheMissException miss) {
            StoreView view = shard.getReplica().openAppendedView(Long.MAX_VALUE);
            view.runTask(WorkerLane.READ, () -> cleanup.apply(view), changes -> {
                if (changes.isPresent() && isWritable.getAsBoolean() && view.isUnchangedIn(shard.getReplica())) {
                    logUnlessEmpty(shard, changes.get());
                }
                view.cacheRecordsAndClose(() -> {});
            });
        }
    }

    void startConversion(ShardState shard, BooleanSupplier isWritable) {
        if (!isConverting && canConvert(shard, isWritable)) {
            LOGGER.info("Converting the rows of shardId={} from format 1", shard.getShardId());
            isConverting = true;
            // The converted rows depend on the sequence at which they are computed.
            RestartSkips.appendSkipIfDue(appender.primary(), shard);
            new Conversion(shard, isWritable).runStep(false);
        }
    }

    /** The converted rows take space before compaction frees that of the former ones. */
    private boolean canConvert(ShardState shard, BooleanSupplier isWritable) {
        return isWritable.getAsBoolean()
                && shard.getReplica().mayHaveFormat1Rows()
                && context.node().space().getGroupLevel() == SpaceLevel.NORMAL;
    }

    private void logUnlessEmpty(ShardState shard, List<RowChange> changes) {
        if (!changes.isEmpty()) {
            RestartSkips.appendSkipIfDue(appender.primary(), shard);
            appender.logChanges(shard, changes);
        }
    }

    /** Converts one shard until it is done or no longer writable. */
    private final class Conversion {
        private final ShardState shard;
        private final BooleanSupplier isWritable;
        private final ShardReplica replica;
        private Cursor cursor = Cursor.START;

        Conversion(ShardState shard, BooleanSupplier isWritable) {
            this.shard = shard;
            this.isWritable = isWritable;
            replica = shard.getReplica();
        }

        /** After a client's write has outdated a step, a shorter one runs while the shard's writes wait. */
        void runStep(boolean isExclusive) {
            int chunkBytes = context.node().settings().getChunkBytes();
            int stepBytes = isExclusive ? chunkBytes : CHUNKS_PER_CONVERSION_STEP * chunkBytes;
            if (!canContinue()) {
                isConverting = false;
                return;
            } else if (replicas.isTailAbove(0.25)
                    || appender.primary().getUncommittedBytes() > CHUNKS_PER_CONVERSION_STEP / 2L * chunkBytes
                    || context.locks().isShardLocked(shard.getShardId())) {
                scheduleStep(isExclusive);
                return;
            }
            WriteLocks.Lock lock = isExclusive ? context.locks().lockShard(shard.getShardId()) : null;
            StoreView view = replica.openAppendedView(Long.MAX_VALUE);
            Cursor start = cursor;
            view.runTask(WorkerLane.WRITE, () -> context.engine().convertNextRows(view, start, stepBytes), step -> {
                boolean isValid = step.isPresent()
                        && canContinue()
                        && view.isUnchangedIn(replica)
                        && (isExclusive || !context.locks().isShardLocked(shard.getShardId()));
                if (!isValid || logStep(step.orElseThrow())) {
                    scheduleStep(!isValid);
                }
                view.closeView();
                if (lock != null) {
                    lock.releaseLock();
                }
            });
        }

        /** Returns whether another step follows. */
        private boolean logStep(Step step) {
            logUnlessEmpty(shard, step.changes());
            context.metrics().convertedKeyCounter().accept(step.convertedKeyCount());
            if (step.nextCursor() == null) {
                LOGGER.info("Converted the last rows of shardId={} from format 1", shard.getShardId());
                isConverting = false;
                return false;
            }
            cursor = step.nextCursor();
            return true;
        }

        private boolean canContinue() {
            return canConvert(shard, isWritable) && replica.equals(shard.getReplica());
        }

        private void scheduleStep(boolean isExclusive) {
            context.node().environment().scheduleTask(CONVERSION_PAUSE_NANOS, () -> runStep(isExclusive));
        }
    }
}
