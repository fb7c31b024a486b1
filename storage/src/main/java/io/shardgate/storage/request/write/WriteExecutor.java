package io.shardgate.storage.request.write;

import static java.util.Objects.requireNonNull;

import io.shardgate.commands.WriteResult;
import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.commands.keyspace.ChunkedValue;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.replication.RestartSkips;
import io.shardgate.storage.shard.CacheMissException;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Executes and logs the writes of one primary's term, and replies when they have committed. */
public final class WriteExecutor {
    /** Below this, the event loop decodes a cached page itself, which takes less CPU time in total than a hand-off. */
    private static final double MAX_DECODING_UTILIZATION = 0.4;

    private final WriteContext context;
    private final MemberData data;
    private final PendingReplies pendingReplies;
    private final WriteAppender appender;
    private final WriteRehearsals rehearsals;
    private final RequestIdClock clock;
    private final ExpiryClock expiryClock;
    /** The unanswered writes that have logged a chunk. Each repeats its checks for each chunk, so it stays within this term. */
    private final Set<WriteOperation> chunkOwners = new LinkedHashSet<>();

    public WriteExecutor(WriteContext context, MemberData data, Primary primary, PendingReplies pendingReplies) {
        this.context = context;
        this.data = data;
        this.pendingReplies = pendingReplies;
        rehearsals = new WriteRehearsals(context);
        expiryClock = new ExpiryClock(primary.getGroupClock());
        appender = new WriteAppender(primary, context.metrics(), context.node().space(), expiryClock);
        clock = new RequestIdClock(context.node(), primary.getGroupClock(), expiryClock);
    }

    /** Logs {@code call}, which has just passed its checks, or else starts the next wait of its {@link WriteOperation}. */
    public void executeWrite(WriteCall call, ShardState shard) {
        RestartSkips.appendSkipIfDue(appender.primary(), shard);
        call.getWriteRequest().setFormatLevel(data.state().getFormatLevel());
        WriteLocks.Lock lock = context.locks().findLock(call);
        if (lock != null && !getOperation(call).holdsLock(lock)) {
            getOperation(call).waitForLock(lock);
            return;
        }
        ShardReplica replica = shard.getReplica();
        SpeculativeResult speculative = call.operation == null ? null : call.operation.getResult();
        if (speculative != null && speculative.isValidIn(replica)) {
            finishWrite(call, shard, requireNonNull(speculative.result()), speculative.payload());
            return;
        }
        TimeBounds time = clock.computeBounds(call);
        if (time.lacksGroupTime() && !call.getWriteRequest().isResolution()) {
            // The write would take an expired key for a live one. Without a follower, it could not commit either.
            context.responder().sendRefusal(call, RefusalReason.UNAVAILABLE);
            return;
        }
        ChunkedValue incompleteValue = call.getWriteRequest().findIncompleteValue();
        RecordReader reader = createReader(replica, speculative);
        try {
            if (incompleteValue != null) {
                logNextChunk(call, shard, incompleteValue, reader);
            } else if (context.isLarge(call)) {
                context.metrics().workerWriteCounter().accept(1);
                getOperation(call).executeOnWorker(replica, time, null);
            } else {
                finishWrite(call, shard, context.engine().executeWrite(reader, call.getWriteRequest(), time), null);
            }
        } catch (CacheMissException miss) {
            context.metrics().prefetchCounter().accept(1);
            getOperation(call).executeOnWorker(replica, time, miss);
        }
    }

    /** See {@link WriteCall#isRehearsal}. */
    public void rehearseWrite(WriteCall call, ShardReplica replica) {
        call.getWriteRequest().setFormatLevel(data.state().getFormatLevel());
        rehearsals.rehearseWrite(call, replica, clock.computeBounds(call), createReader(replica, null));
    }

    /** Returns the sequences of the shard's chunked values whose writes may still execute. */
    public List<Long> listUsedChunkSequences(int shardId) {
        return chunkOwners.stream()
                .map(WriteOperation::getCall)
                .filter(call -> call.getShardId() == shardId)
                .flatMap(call -> call.getWriteRequest().getChunkedValues().stream())
                .map(ChunkedValue::getSequence)
                .toList();
    }

    /** Returns the time by which request records are freed. */
    public long getDiscardTimeMillis() {
        return clock.getDiscardTimeMillis();
    }

    public WriteAppender getAppender() {
        return appender;
    }

    public ExpiryClock getExpiryClock() {
        return expiryClock;
    }

    private RecordReader createReader(ShardReplica replica, @Nullable SpeculativeResult speculative) {
        return speculative == null && isEventLoopBusy()
                ? replica.createNonDecodingReader()
                : replica.createAppendedReader(speculative == null ? null : speculative.view());
    }

    private boolean isEventLoopBusy() {
        return context.node().environment().getUtilization() > MAX_DECODING_UTILIZATION;
    }

    private WriteOperation getOperation(WriteCall call) {
        if (call.operation == null) {
            call.operation = new WriteOperation(context, call);
        }
        return call.operation;
    }

    private void logNextChunk(WriteCall call, ShardState shard, ChunkedValue value, RecordReader reader) {
        if (!refuseWithoutSpace(call, List.of())) {
            appender.logChanges(shard, value.createNextEntry(reader));
            context.metrics().chunkCounter().accept(1);
            getOperation(call).waitAfterChunk(chunkOwners);
        }
    }

    /** {@code workerPayload} is the entry of a result from a worker thread, which may be of an earlier sequence. */
    private void finishWrite(WriteCall call, ShardState shard, WriteResult executed, byte @Nullable [] workerPayload) {
        if (executed.blockingLock() != null) {
            context.blockedWriteHandler().accept(call, executed.blockingLock());
            return;
        } else if (call.getWriteRequest().lacksStartTime()) {
            context.responder().sendRefusal(call, RefusalReason.NEEDS_GROUP_TIME);
            return;
        }
        WriteResult result = executed.rebaseResult(shard.getReplica().getAppendedSequence() + 1);
        if (!result.changes().isEmpty()) {
            if (refuseWithoutSpace(call, result.changes())) {
                return;
            }
            ShardWrite write = new ShardWrite(shard.getShardId(), result.sequence(), result.changes());
            appender.logWrite(shard.getReplica(), write, workerPayload);
            shard.countWrite();
            context.metrics().writeCounter().accept(1);
        } else if (result.isDuplicate()) {
            context.metrics().duplicateCounter().accept(1);
        }
        context.metrics().countTimeRefusal(result.reply());
        call.transactionSequence = shard.getReplica().getTransactions().getLastSequence();
        // A reply without an entry of its own may depend on any uncommitted one.
        pendingReplies.addReply(data.log().getLastIndex(), call, shard.getReplica(), result);
        pendingReplies.sendCommittedReplies(data.state().getCommitIndex());
    }

    /**
     * Returns whether {@code call} was refused. This follows the lookup of its request ID, so a retry still gets its stored
     * reply, and precedes the log entry, so a refused ID stays unused.
     */
    private boolean refuseWithoutSpace(WriteCall call, List<RowChange> changes) {
        SpaceLevel level = context.node().space().getGroupLevel();
        if (level == SpaceLevel.NORMAL
                || (level == SpaceLevel.LOW && !call.getWriteRequest().mayAddData())) {
            return false;
        }
        if (call.getWriteRequest().isResolution()) {
            // No new intent is accepted, so these writes are few. Without them, keys would stay locked even for reads.
            return false;
        }
        if (call.getWriteRequest().isExpiry() && context.node().space().hasSpaceForExpiry(changes, false)) {
            return false;
        }
        context.responder().sendRefusal(call, RefusalReason.NO_SPACE);
        return true;
    }
}
