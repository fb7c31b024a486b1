package io.shardgate.storage.shard;

import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.row.LostHistory;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.CacheAdmission.Source;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A member's copy of one shard: a store, and the tail of writes that it lacks. Its sequences satisfy {@code applied <=
 * committed <= appended}, and only a primary has uncommitted writes. A copied store may be ahead of the member's log;
 * it holds committed data only, and the writes that it already has are skipped.
 *
 * <p>A replica whose store is damaged or missing has no rows. It only counts sequences, until a repaired one replaces it.
 */
public final class ShardReplica {
    public static final long NO_INDEX = Long.MAX_VALUE;

    private static final int MAX_BATCH_WRITES = 256;
    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final int MAX_EVENT_LOOP_BATCH_BYTES = 256 << 10;
    private static final int ROW_OVERHEAD_BYTES = 160;
    /** A read that examines more runs on a worker thread. */
    private static final int MAX_EVENT_LOOP_READ_BYTES = 96 << 10;

    private record TailWrite(ShardWrite write, long logIndex, long sizeBytes, long addedNanos) {}

    private record ApplyWaiter(long sequence, Runnable callback) {}

    private final ReplicaSet owner;
    private final StoreId storeId;
    private final ReplicaCache cache;
    private final StoreHandle handle;
    private final ArrayDeque<TailWrite> tailWrites = new ArrayDeque<>();
    /** The newest of {@link #tailWrites}. A write that is applied before any read needs it never enters the index. */
    private final ArrayDeque<ShardWrite> unindexedWrites = new ArrayDeque<>();

    private final TreeMap<Long, Integer> pinCountsBySequence = new TreeMap<>();
    private final List<ApplyWaiter> applyWaiters = new ArrayList<>();

    private TailIndex tail;
    private long appliedSequence;
    private long committedSequence;
    private long appendedSequence;
    private long tailBytes;
    private volatile long discardCount;
    private boolean isApplying;
    private boolean hasNewCommits;
    /** The log index of the oldest applied write that no started flush covers. */
    private long unflushedIndex = NO_INDEX;
    /** The log index of the oldest write that the running flush covers. */
    private long flushingIndex = NO_INDEX;

    private boolean isRetired;
    private LostHistory lostHistory = LostHistory.NONE;

    ShardReplica(ReplicaSet owner, StoreId storeId, int replicaId, @Nullable ShardStore store) {
        this.owner = owner;
        this.storeId = storeId;
        this.handle = new StoreHandle(getContext(), store, this::handleDamage);
        this.cache = new ReplicaCache(owner.getRowCache(), replicaId, handle);
        tail = new TailIndex(getContext().settings().getLargeWriteRowCount());
        appliedSequence = store == null ? 0 : store.getAppliedSequence();
        committedSequence = appliedSequence;
        appendedSequence = appliedSequence;
    }

    public StoreId getStoreId() {
        return storeId;
    }

    public long getCommittedSequence() {
        return committedSequence;
    }

    public void setLostHistory(LostHistory lostHistory) {
        this.lostHistory = lostHistory;
    }

    LostHistory getLostHistory() {
        return lostHistory;
    }

    public long getAppendedSequence() {
        return appendedSequence;
    }

    public long getSizeBytes() {
        return isDamaged() ? 0 : handle.getStore().getSizeBytes();
    }

    public StoreHandle getHandle() {
        return handle;
    }

    public boolean isDamaged() {
        return handle.getDamage() != null;
    }

    /** Returns the first log index that a restart would need in order to rebuild this replica. */
    public long getReplayIndex() {
        return Math.min(getFirstUnappliedIndex(), Math.min(unflushedIndex, flushingIndex));
    }

    long getFirstUnappliedIndex() {
        return tailWrites.isEmpty() ? NO_INDEX : tailWrites.element().logIndex();
    }

    /** Adds a write that may be uncommitted. */
    public void appendWrite(ShardWrite write, long logIndex) {
        appendedSequence = write.sequence();
        if (isDamaged()) {
            return;
        }
        long sizeBytes = ROW_OVERHEAD_BYTES;
        for (RowChange change : write.changes()) {
            sizeBytes += ROW_OVERHEAD_BYTES + change.key().length + change.value().length;
        }
        unindexedWrites.add(write);
        tailWrites.add(new TailWrite(write, logIndex, sizeBytes, getContext().getNanoTime()));
        accountTail(1, sizeBytes);
    }

    /** Returns whether the replica has every write before that in {@code payload}. */
    public boolean isContinuedBy(byte[] payload) {
        return ShardWrite.readSequence(payload) <= appendedSequence + 1 || ShardWrite.isGapEnd(payload);
    }

    /** Makes a damaged replica count the writes up to {@code sequence} as committed. */
    public void skipWrites(long sequence) {
        committedSequence = Math.max(committedSequence, sequence);
        appendedSequence = Math.max(appendedSequence, sequence);
    }

    /** Commits the write in {@code payload}, unless the replica is past it. */
    public void commitWrite(byte[] payload, long logIndex) {
        long sequence = ShardWrite.readSequence(payload);
        if (isDamaged()) {
            skipWrites(sequence);
            return;
        } else if (!isContinuedBy(payload)) {
            throw new IllegalStateException(
                    storeId + " ends at sequence=" + appendedSequence + " and the log continues at " + sequence);
        } else if (sequence > appendedSequence) {
            appendWrite(ShardWrite.decodePayload(payload), logIndex);
        }
        committedSequence = Math.max(committedSequence, sequence);
        if (owner.isStarted() && !hasNewCommits) {
            hasNewCommits = true;
            owner.addCommittedReplica(this);
        }
    }

    /** Continues after the sequences that a forced recovery lost, if they directly follow the replica's. */
    public void skipLostRange(SequenceRange lostRange, long logIndex) {
        if (lostRange.first() == appendedSequence + 1) {
            appendWrite(ShardWrite.createGapEnd(storeId.shardId(), lostRange), logIndex);
            committedSequence = appendedSequence;
        }
    }

    /** Removes the uncommitted writes when the member stops being the primary. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes it.
    public void discardUncommittedWrites() {
        discardCount++;
        while (!tailWrites.isEmpty() && tailWrites.getLast().write().sequence() > committedSequence) {
            TailWrite discarded = tailWrites.removeLast();
            getTail().removeNewestWrite(discarded.write());
            accountTail(-1, -discarded.sizeBytes());
        }
        appendedSequence = committedSequence;
    }

    /** Returns a number that increases before uncommitted writes are discarded. Callable from any thread. */
    long getDiscardCount() {
        return discardCount;
    }

    /** Returns a reader of the committed rows for a read on the event loop. */
    public RowReader createCommittedReader() {
        return new CachedReader(this, committedSequence, null, MAX_EVENT_LOOP_READ_BYTES);
    }

    /** Returns a reader of the appended rows for a write. */
    public RowReader createAppendedReader(@Nullable PrefetchedRows prefetchedRows) {
        return new CachedReader(this, appendedSequence, prefetchedRows, Long.MAX_VALUE);
    }

    /**
     * Runs {@code read} on a worker thread, on the rows that are committed now. If it reads more than {@code maxBytes},
     * it is cancelled, and {@code limitCallback} gets the bytes that it has read. It is also cancelled by damage.
     */
    public <T> void readOnWorker(
            long maxBytes, Function<RowReader, T> read, Consumer<T> callback, LongConsumer limitCallback) {
        BlockingReader reader = openBlockingReader(committedSequence, maxBytes);
        runReader(WorkerLane.READ, () -> read.apply(reader), result -> {
            closeBlockingReader(reader);
            result.ifPresentOrElse(callback, () -> limitCallback.accept(reader.getReadBytes()));
        });
    }

    /** The result is empty if {@code read} has exceeded its reader's limit, or the store is damaged. */
    <T> void runReader(WorkerLane lane, Supplier<T> read, Consumer<Optional<T>> callback) {
        Function<ShardStore, Optional<T>> task = _ -> {
            try {
                return Optional.of(read.get());
            } catch (ReadLimitExceeded e) {
                return Optional.empty();
            }
        };
        handle.runTask(lane, task, result -> callback.accept(isDamaged() ? Optional.empty() : result));
    }

    /** Creates a checkpoint of at least the writes that are committed now, or gives {@code failureCallback} the reason. */
    public void createCheckpoint(Consumer<CheckpointLocation> callback, Consumer<String> failureCallback) {
        runWhenApplied(() -> handle.createCheckpoint(callback, failureCallback));
    }

    /** Applies and flushes the writes that are committed now, unless {@code callback} finds the store damaged. */
    public void persistWrites(Runnable callback) {
        runWhenApplied(() -> handle.runAction(WorkerLane.MAINTENANCE, ShardStore::flushStore, callback));
    }

    /** Takes the store out of use, with all of its writes, because a forced recovery did not keep the last ones. */
    public void quarantineLostWrites(Runnable callback) {
        persistWrites(() -> {
            handle.reportDamage(
                    Quarantine.DIFFERENT_CONTENT + ": a forced recovery did not keep sequence=" + committedSequence);
            callback.run();
        });
    }

    /** Opens a snapshot of exactly the writes that are committed now. There is none if the store is damaged. */
    public void openSnapshot(Consumer<Optional<StoreSnapshot>> callback) {
        BlockingReader pin = openBlockingReader(committedSequence, 0);
        runWhenApplied(() -> handle.runTask(WorkerLane.APPLY, store -> Optional.of(store.openSnapshot()), snapshot -> {
            closeBlockingReader(pin);
            callback.accept(snapshot);
        }));
    }

    void runWhenApplied(Runnable action) {
        retainStore();
        applyWaiters.add(new ApplyWaiter(committedSequence, () -> {
            action.run();
            releaseStore();
        }));
        continueApply();
    }

    /** Flushes the applied writes, if there are any and no flush is running. */
    public void startFlush(Runnable callback) {
        if (flushingIndex != NO_INDEX || unflushedIndex == NO_INDEX || isRetired) {
            return;
        }
        flushingIndex = unflushedIndex;
        unflushedIndex = NO_INDEX;
        handle.runAction(WorkerLane.MAINTENANCE, ShardStore::flushStore, () -> {
            flushingIndex = NO_INDEX;
            callback.run();
        });
    }

    /** Keeps the store open until {@link #releaseStore}. */
    public void retainStore() {
        handle.retainStore();
    }

    public void releaseStore() {
        handle.releaseStore();
    }

    /** Runs {@code action} when the last user has released the store. */
    void retireStore(Consumer<ShardStore> action) {
        isRetired = true;
        cache.setHotRowLoader(null);
        handle.runWhenUnused(() -> {
            clearTail();
            action.accept(handle.getStore());
        });
    }

    private void handleDamage() {
        unflushedIndex = NO_INDEX;
        clearTail();
        owner.handleDamage(this);
        continueApply();
    }

    /** Running readers keep the former index. */
    private void clearTail() {
        accountTail(-tailWrites.size(), -tailBytes);
        tailWrites.clear();
        unindexedWrites.clear();
        tail = new TailIndex(getContext().settings().getLargeWriteRowCount());
    }

    /** Applies the committed writes on the calling thread, during recovery. */
    public void applyBlocking() {
        for (ApplyBatch batch = collectBatch(); batch != null && !isApplying; batch = collectBatch()) {
            try {
                handle.getStore().applyBatch(batch.changes(), batch.lastSequence());
                finishBatch(batch, 0);
            } catch (StoreDamageException e) {
                handle.reportDamage(e.getReason());
            }
        }
    }

    /** Applies one batch on the event loop, while its rows are still in the processor's cache, if that does not block. */
    void applyCommittedWrites() {
        hasNewCommits = false;
        ApplyBatch batch = isApplying || isRetired ? null : collectBatch();
        if (batch != null && batch.sizeBytes() <= MAX_EVENT_LOOP_BATCH_BYTES && handle.tryApplyBatch(batch)) {
            finishBatch(batch, 0);
            continueApply();
        } else if (batch != null) {
            startApply();
        }
        if (appliedSequence < committedSequence) { // Otherwise the first read would have to index the whole backlog.
            indexWrites();
        }
    }

    void startApply() {
        ApplyBatch batch = isApplying || !owner.isStarted() ? null : collectBatch();
        if (batch == null) {
            return;
        }
        isApplying = true;
        retainStore();
        handle.runAction(
                WorkerLane.APPLY,
                store -> store.applyBatch(batch.changes(), batch.lastSequence()),
                () -> finishApply(batch, 0));
    }

    /** Updates the row cache over several iterations of the event loop. The tail hides the batch's rows until the last. */
    private void finishApply(ApplyBatch batch, int cachedCount) {
        int endIndex = cachedCount + 2 * getContext().settings().getLargeWriteRowCount();
        if (isDamaged()) {
            releaseStore();
            return;
        } else if (endIndex < batch.changes().size()) {
            cache.cacheWrittenRows(batch.changes().subList(cachedCount, endIndex));
            getContext().environment().scheduleTask(0, () -> finishApply(batch, endIndex));
            return;
        }
        isApplying = false;
        finishBatch(batch, cachedCount);
        continueApply();
        releaseStore();
    }

    private void continueApply() {
        while (!applyWaiters.isEmpty()
                && (isDamaged() || applyWaiters.getFirst().sequence() <= appliedSequence)) {
            applyWaiters.removeFirst().callback().run();
        }
        if (!applyWaiters.isEmpty() || isBatchFull()) {
            startApply();
        }
    }

    private boolean isBatchFull() {
        return committedSequence - appliedSequence >= MAX_BATCH_WRITES
                || tailBytes >= MAX_BATCH_BYTES
                || owner.isTailAbove(0.5);
    }

    private @Nullable ApplyBatch collectBatch() {
        long limitSequence = pinCountsBySequence.isEmpty() ? committedSequence : pinCountsBySequence.firstKey();
        if (limitSequence <= appliedSequence) {
            return null;
        }
        long limitNanos = getContext().getNanoTime() - owner.getApplyDelayNanos();
        List<RowChange> changes = new ArrayList<>();
        int writeCount = 0;
        long lastSequence = 0;
        long byteCount = 0;
        for (TailWrite next : tailWrites) {
            boolean isFull = writeCount == MAX_BATCH_WRITES || byteCount >= MAX_BATCH_BYTES;
            if (isFull || next.write().sequence() > limitSequence || next.addedNanos() > limitNanos) {
                break;
            }
            changes.addAll(next.write().changes());
            writeCount++;
            lastSequence = next.write().sequence();
            byteCount += next.sizeBytes();
        }
        return writeCount == 0 ? null : new ApplyBatch(changes, writeCount, byteCount, lastSequence);
    }

    /** The row cache has the first {@code cachedCount} changes already. */
    private void finishBatch(ApplyBatch batch, int cachedCount) {
        appliedSequence = batch.lastSequence();
        unflushedIndex = Math.min(unflushedIndex, tailWrites.element().logIndex());
        for (int i = 0; i < batch.writeCount(); i++) {
            boolean isIndexed = tailWrites.size() > unindexedWrites.size();
            TailWrite applied = tailWrites.remove();
            accountTail(-1, -applied.sizeBytes());
            if (isIndexed) {
                tail.removeOldestWrite(applied.write());
            } else {
                unindexedWrites.remove();
            }
        }
        cache.cacheWrittenRows(
                batch.changes().subList(cachedCount, batch.changes().size()));
        cache.loadHotRows(batch.changes());
    }

    private void accountTail(int writeCount, long byteCount) {
        tailBytes += byteCount;
        owner.accountTail(writeCount, byteCount);
    }

    /** Keeps the store open, and at or before {@code sequence}, until {@link #closeBlockingReader}. */
    BlockingReader openBlockingReader(long sequence, long maxBytes) {
        retainStore();
        pinCountsBySequence.merge(sequence, 1, Integer::sum);
        return new BlockingReader(getTail(), handle.getStore(), lostHistory, sequence, maxBytes);
    }

    void closeBlockingReader(BlockingReader reader) {
        cache.cacheReadRows(reader, Integer.MAX_VALUE, Source.READ);
        pinCountsBySequence.computeIfPresent(reader.getSequence(), (_, count) -> count == 1 ? null : count - 1);
        releaseStore();
    }

    ReplicaCache getCache() {
        return cache;
    }

    /** Only the state machine's thread may call this; any thread may read the result. */
    TailIndex getTail() {
        indexWrites();
        return tail;
    }

    private void indexWrites() {
        while (!unindexedWrites.isEmpty()) {
            tail.addWrite(unindexedWrites.remove());
        }
    }

    NodeContext getContext() {
        return owner.getContext();
    }
}
