package io.shardgate.storage.shard;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.row.LostHistory;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.storage.log.ShardWrite;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A member's copy of one shard: a store, the tail of writes that it lacks, and cached records. Its sequences satisfy {@code
 * stored <= applied <= committed <= appended}, and only a primary has uncommitted writes. A copied store may be ahead of the
 * member's log; it holds committed data only, and the writes that it already has are skipped.
 *
 * <p>A replica whose store is damaged or missing has no rows. It only counts sequences, until a repaired one replaces it.
 */
public final class ShardReplica {
    public static final long NO_INDEX = Long.MAX_VALUE;

    /** Receives the events of a replica that concern the whole node. */
    interface Listener {
        void handleDamage(ShardReplica replica);

        /** A command or an applied write has used the head or page of {@code rowKey}, which is not cached. */
        void handleCacheMiss(ShardReplica replica, byte[] rowKey);
    }

    private final ReplicaContext context;
    private final Listener listener;
    private final StoreId storeId;
    private final StoreHandle handle;
    /** Null if the store is missing. */
    private final @Nullable ReplicaRows rows;

    private long committedSequence;
    private long appendedSequence;
    private long discardCount;
    /** The number of views that were opened for writes at {@link #appendedSequence}. */
    private int appendedViewCount;

    private boolean isOutdatedClone;
    private boolean isRetired;
    private boolean isClosed;
    private LostHistory lostHistory = LostHistory.NONE;

    ShardReplica(
            ReplicaContext context, Listener listener, StoreId storeId, int replicaId, @Nullable OpenedStore store) {
        this.context = context;
        this.listener = listener;
        this.storeId = storeId;
        handle = new StoreHandle(context.node(), store == null ? null : store.store(), this::handleDamage);
        rows = store == null ? null : ReplicaRows.createRows(context, replicaId, store, handle, this::handleCacheMiss);
        committedSequence = store == null ? 0 : store.snapshot().getSequence();
        appendedSequence = committedSequence;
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

    public int getCompactionBacklog() {
        return isDamaged() ? 0 : handle.getStore().getCompactionBacklog();
    }

    /** See {@link ShardStore#setCompactionDeferred}. */
    public void setCompactionDeferred(boolean isDeferred) {
        if (!isDamaged()) {
            handle.getStore().setCompactionDeferred(isDeferred);
        }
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

    /** Returns whether the store is an intact clone that the log does not continue. It stays until a copy replaces it. */
    public boolean isOutdatedClone() {
        return isOutdatedClone;
    }

    public void markOutdatedClone() {
        isOutdatedClone = true;
    }

    /** Returns the first log index that a restart would need in order to rebuild this replica. */
    public long getReplayIndex() {
        return rows == null ? NO_INDEX : rows.writeBack().getReplayIndex();
    }

    /** Returns whether the shard may have keys that are not converted from format 1. */
    public boolean mayHaveFormat1Rows() {
        return rows != null && rows.cache().mayHaveFormat1Rows();
    }

    /** Requires that the replica is not damaged. */
    public ExpiryCursor getExpiryCursor() {
        return getRows().cache().getExpiryCursor();
    }

    /** Requires that the replica is not damaged. */
    public TransactionTable getTransactions() {
        return getRows().cache().getTransactions();
    }

    /** Adds a write that may be uncommitted. */
    public void appendWrite(ShardWrite write, long logIndex) {
        if (write.sequence() <= appendedSequence) {
            throw new IllegalStateException(
                    storeId + " got sequence=" + write.sequence() + " after appendedSequence=" + appendedSequence);
        }
        appendedSequence = write.sequence();
        appendedViewCount = 0;
        if (!isDamaged() && !isClosed) {
            getRows()
                    .cache()
                    .addWrite(getRows()
                            .tail()
                            .addWrite(write, logIndex, context.node().getNanoTime()));
        }
    }

    /** Returns whether the replica has every write before that in {@code payload}. */
    public boolean isContinuedBy(byte[] payload) {
        return ShardWrite.readPreviousSequence(payload) <= appendedSequence || ShardWrite.isGapEnd(payload);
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
        getRows().applier().requestApply(committedSequence);
    }

    /** Continues after the sequences that a forced recovery lost, if they directly follow the replica's. */
    public void skipLostRange(SequenceRange lostRange, long logIndex) {
        if (lostRange.first() == appendedSequence + 1) {
            appendWrite(ShardWrite.createGapEnd(storeId.shardId(), lostRange), logIndex);
            committedSequence = appendedSequence;
            if (rows != null) {
                rows.applier().requestApply(committedSequence);
            }
        }
    }

    /** Removes the uncommitted writes when the member stops being the primary. */
    public void discardUncommittedWrites() {
        discardCount++;
        if (rows != null && appendedSequence > committedSequence) {
            rows.tail().removeWritesAfter(committedSequence);
            getExpiryCursor().resetBound();
        }
        appendedSequence = committedSequence;
    }

    /** Returns a reader of the committed records for the event loop, which cancels a command beyond {@code maxBytes}. */
    public RecordReader createCommittedReader(long maxBytes) {
        return new CachedReader(this, CachedReader.Purpose.READ, committedSequence, null, maxBytes);
    }

    /** Returns a reader of the appended records for the event loop. It also finds what the open {@code view} has loaded. */
    public RecordReader createAppendedReader(@Nullable StoreView view) {
        LoadedRows loadedRows = view != null && view.belongsTo(this) ? view.getLoadedRows() : null;
        return new CachedReader(
                this, CachedReader.Purpose.WRITE, appendedSequence, loadedRows, StoreView.MAX_PLAYER_BYTES);
    }

    /** Like {@link #createAppendedReader}, but a page that would be decoded for only this command counts as a miss. */
    public RecordReader createNonDecodingReader() {
        return new CachedReader(
                this, CachedReader.Purpose.WRITE_WITHOUT_DECODING, appendedSequence, null, StoreView.MAX_PLAYER_BYTES);
    }

    /** Lets the event loop answer a resend of the committed write with {@code changes}. */
    public void cacheRequestRecords(List<RowChange> changes) {
        if (!isDamaged() && !isRetired) {
            getRows().cache().cacheRequestRecords(changes);
        }
    }

    /** Returns a reader of the committed records for a worker thread, which cancels a command beyond {@code maxBytes}. */
    public StoreView openCommittedView(long maxBytes) {
        return new StoreView(this, committedSequence, 0, maxBytes);
    }

    /** Like {@link #openCommittedView}, for a write on the appended records. */
    public StoreView openAppendedView(long maxBytes) {
        return new StoreView(this, appendedSequence, ++appendedViewCount, maxBytes);
    }

    /** Stores and flushes the writes that are committed now, unless {@code callback} finds the store damaged. */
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
        runWhenApplied(() -> handle.runTask(WorkerLane.APPLY, store -> Optional.of(store.openSnapshot()), callback));
    }

    /** Runs {@code action} when the store has the writes that are committed now, or is damaged. */
    void runWhenApplied(Runnable action) {
        if (rows == null) {
            action.run();
        } else {
            rows.writeBack().runWhenStored(committedSequence, action);
        }
    }

    /** Flushes the stored writes, if there are any and no flush is running. */
    public void startFlush(Runnable callback) {
        if (rows != null && !isRetired) {
            rows.writeBack().startFlush(callback);
        }
    }

    /** Keeps the store open until {@link #releaseStore}. */
    public void retainStore() {
        handle.retainStore();
    }

    public void releaseStore() {
        handle.releaseStore();
    }

    /** Applies the committed writes, and stores most of them, on the calling thread during recovery. */
    public void applyBlocking() {
        getRows().applier().applyWrites(Long.MAX_VALUE);
        getRows().writeBack().writeBlocking();
    }

    /** Once the last user has released the store, gives {@code action} the blocking task that closes it. */
    void retireStore(Consumer<Runnable> action) {
        isRetired = true;
        getRows().cache().getFilters().closeFilters();
        handle.runWhenUnused(() -> {
            isClosed = true;
            getRows().tail().clearWrites();
            StoreSnapshot snapshot = getRows().snapshots().getNewest().rows;
            action.accept(() -> {
                snapshot.closeSnapshot();
                handle.getStore().closeStore();
            });
        });
    }

    /** Returns a number that increases before uncommitted writes are discarded. */
    long getDiscardCount() {
        return discardCount;
    }

    ReplicaRows getRows() {
        return requireNonNull(rows);
    }

    ReplicaContext getContext() {
        return context;
    }

    private void handleDamage() {
        getRows().tail().clearWrites();
        listener.handleDamage(this);
        getRows().writeBack().handleDamage();
    }

    private void handleCacheMiss(byte[] rowKey) {
        if (!isRetired) {
            listener.handleCacheMiss(this, rowKey);
        }
    }
}
