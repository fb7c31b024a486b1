package io.shardgate.storage.request.write;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.commands.WriteRequest;
import io.shardgate.commands.WriteResult;
import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.request.call.RequestPhase;
import io.shardgate.storage.request.queue.SizeClass;
import io.shardgate.storage.request.queue.WorkerQueues.Permit;
import io.shardgate.storage.request.write.WriteLocks.Lock;
import io.shardgate.storage.shard.CacheMissException;
import io.shardgate.storage.shard.CommandTimer;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.shard.StoreView;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A write that could not execute at once on the event loop. Each of its waits ends in the dispatcher, which repeats every check:
 * a write is logged only in the same step as the check of its epoch.
 */
final class WriteOperation {
    /** A fixed interval, unlike a wait for each commit, bounds the duration of a write in a group with slow commits. */
    private static final long CHUNK_INTERVAL_NANOS = MILLISECOND;

    /** Late chunks follow each other at once, up to this delay. One in each slow iteration of the event loop would time out. */
    private static final long MAX_CHUNK_DELAY_NANOS = 7 * CHUNK_INTERVAL_NANOS;

    /** With the lock of its slot, only the rare changes of the shard's own rows can invalidate a result. */
    private static final int MAX_SLOT_REPETITION_COUNT = 2;

    /** One execution on a worker thread. {@code miss} is null if the write is too large for the event loop. */
    private record Attempt(
            ShardReplica replica,
            TimeBounds time,
            @Nullable CacheMissException miss,
            @Nullable Lock lock) {
        void releaseLock() {
            if (lock != null) {
                lock.releaseLock();
            }
        }
    }

    private final WriteContext context;
    private final WriteCall call;
    private int repetitionCount;
    /** Whether another write held the lock when a result was ready. Without the lock, every later result could meet the same. */
    private boolean hasDiscardedResult;

    private long nextChunkNanos;
    /** The set that lists this operation for as long as its logged chunks are in use. */
    private @Nullable Set<WriteOperation> chunkOwners;

    // These are set only while the dispatcher runs after an execution on a worker thread.
    private @Nullable SpeculativeResult result;
    private @Nullable Lock heldLock;
    private @Nullable Permit heldPermit;

    WriteOperation(WriteContext context, WriteCall call) {
        this.context = context;
        this.call = call;
    }

    WriteCall getCall() {
        return call;
    }

    @Nullable
    SpeculativeResult getResult() {
        return result;
    }

    boolean holdsLock(Lock lock) {
        return lock.equals(heldLock);
    }

    void waitForLock(Lock lock) {
        hasDiscardedResult |= heldPermit != null;
        call.transitionTo(RequestPhase.WAITING_FOR_WRITE);
        lock.addWaiter(context.node().environment(), call, this::dispatchAgain);
    }

    /** Dispatches the write again when its next chunk or its execution is due. */
    void waitAfterChunk(Set<WriteOperation> owners) {
        call.transitionTo(RequestPhase.PACED);
        call.recordProgress(context.node().getNanoTime());
        long nowNanos = context.node().getNanoTime();
        long delayNanos = chunkOwners == null ? 0 : Math.min(nowNanos - nextChunkNanos, MAX_CHUNK_DELAY_NANOS);
        long waitNanos = CHUNK_INTERVAL_NANOS - delayNanos;
        nextChunkNanos = nowNanos + waitNanos;
        chunkOwners = owners;
        owners.add(this);
        if (waitNanos > 0) {
            context.node().environment().scheduleTask(waitNanos, this::dispatchAgain);
        } else {
            context.node().environment().deferTask(this::dispatchAgain);
        }
    }

    /**
     * Executes the write on a worker thread. If the result of its last execution there has just proved outdated, it takes over the
     * permit so that it starts at once, and a wider lock: that of its slot, and then that of the shard, with which it succeeds.
     */
    void executeOnWorker(ShardReplica replica, TimeBounds time, @Nullable CacheMissException miss) {
        Permit permit = heldPermit;
        heldPermit = null;
        if (permit == null) {
            // The lookup of a request ID caches nothing for the hash tag's other writes, so those need not wait for it.
            // But the next transaction would lock a contended key during each such lookup.
            Lock lock = miss == null || !miss.isRequestRecord() || call.wasBlocked || hasDiscardedResult
                    ? context.locks().lockHashTag(call)
                    : null;
            waitForWorker(new Attempt(replica, time, miss, lock), SizeClass.findClass(call.requestBytes));
            return;
        }
        boolean isExclusive =
                ++repetitionCount > MAX_SLOT_REPETITION_COUNT || (result != null && result.dependsOnSequence());
        Lock lock = isExclusive
                ? context.locks().lockShard(call.getShardId())
                : context.locks().lockSlot(call);
        context.metrics().exclusiveWriteCounter().accept(1);
        startAttempt(new Attempt(replica, time, miss, lock), permit, isExclusive);
    }

    void releaseChunks() {
        if (chunkOwners != null) {
            chunkOwners.remove(this);
        }
    }

    private void dispatchAgain() {
        context.dispatcher().accept(call);
    }

    private void waitForWorker(Attempt attempt, SizeClass sizeClass) {
        attempt.replica().retainStore();
        context.workers()
                .submitTask(
                        call,
                        sizeClass,
                        permit -> {
                            startAttempt(attempt, permit, false);
                            attempt.replica().releaseStore();
                        },
                        reason -> {
                            context.responder().sendRefusal(call, reason);
                            attempt.replica().releaseStore();
                            attempt.releaseLock();
                        });
    }

    private void startAttempt(Attempt attempt, Permit permit, boolean isExclusive) {
        call.transitionTo(RequestPhase.ON_WORKER);
        StoreView view = attempt.replica().openAppendedView(isExclusive ? Long.MAX_VALUE : permit.sizeClass.maxBytes);
        if (!isExclusive) {
            view.enablePrefetching(attempt.miss());
        }
        WriteRequest request = call.getWriteRequest();
        CommandTimer timer = new CommandTimer(
                context.node().environment(), isExclusive ? Long.MAX_VALUE : permit.sizeClass.maxCpuNanos);
        view.runCommand(
                isExclusive || attempt.miss() == null ? WorkerLane.WRITE : WorkerLane.READ,
                timer,
                () -> speculateWrite(view, request, attempt.time()),
                outcome -> finishAttempt(attempt, permit, view, outcome.orElse(null)));
    }

    private SpeculativeResult speculateWrite(StoreView view, WriteRequest request, TimeBounds time) {
        WriteResult outcome = context.engine().speculateWrite(view, request, time);
        List<RowChange> changes = outcome == null ? List.of() : outcome.changes();
        return new SpeculativeResult(
                view,
                outcome,
                new ShardWrite(call.getShardId(), view.getSequence() + 1, changes)
                        .encodePayload(ShardWrite.PENDING_TIME));
    }

    /** {@code outcome} is null if the write has exceeded its size class, or met damage, for which the dispatcher refuses it. */
    private void finishAttempt(Attempt attempt, Permit permit, StoreView view, @Nullable SpeculativeResult outcome) {
        call.transitionTo(RequestPhase.DISPATCHING);
        call.recordProgress(context.node().getNanoTime());
        if (outcome == null && !attempt.replica().isDamaged()) {
            waitForWorker(attempt, permit.sizeClass.getNextClass());
            view.closeView();
            permit.releasePermit(view.getReadBytes());
            return;
        }
        result = outcome;
        heldLock = attempt.lock();
        heldPermit = permit;
        context.dispatcher().accept(call);
        boolean isPermitFree = heldPermit != null;
        result = null;
        heldLock = null;
        heldPermit = null;
        view.cacheRecordsAndClose(() -> {
            attempt.releaseLock();
            if (isPermitFree) {
                permit.releasePermit(view.getReadBytes() + call.requestBytes);
            }
        });
    }
}
