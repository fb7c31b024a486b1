package io.shardgate.storage.state;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.storage.log.LogBudget;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.ReplicaSet;
import io.shardgate.storage.shard.ShardReplica;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds a member's disk use. It flushes the stores that hold back the log, saves the group state, and then deletes the
 * log entries that the saved state no longer needs.
 */
public final class LogCompactor {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogCompactor.class);

    /** After a restart, only the saved state proves to a forced recovery without metadata which writes have committed. */
    private static final long MAX_UNSAVED_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final NodeContext context;
    private final ReplicatedLog log;

    private final GroupState state;
    private final ReplicaSet replicas;
    private GroupSnapshot saved;
    private long savedChangeCount = -1;
    private long requestedReplayIndex;
    private long rebuildIndex = Long.MAX_VALUE;
    private long expiredIndex;
    private long saveCount;
    private long lastCurrentNanos;
    private boolean hasFlushed;
    private boolean isSaving;
    private boolean isLogFull;
    private boolean isSuspended;

    LogCompactor(NodeContext context, ReplicatedLog log, GroupState state, ReplicaSet replicas, GroupSnapshot saved) {
        this.context = context;
        this.log = log;

        this.state = state;
        this.replicas = replicas;
        this.saved = saved;
        this.lastCurrentNanos = context.getNanoTime();
    }

    /**
     * Takes the next step.
     *
     * @param followerIndex the first log index that another member still needs
     * @param repairIndex the first log index that must stay, also for a restart, because a store is damaged or missing
     */
    public void compactLog(long followerIndex, long repairIndex) {
        updateLogFull();
        if (isSuspended || isSaving || state.isChangingStores()) {
            return;
        }
        long replayBytes = log.getBudget().getReplayBytes();
        long replayIndex = Math.min(repairIndex, state.getCommitIndex() + 1);
        for (ShardState shard : state.listShards()) {
            if (shard.getPhase().hasStore()) {
                long shardReplayIndex = shard.getReplica().getReplayIndex();
                replayIndex = Math.min(replayIndex, shardReplayIndex);
                if (shardReplayIndex < requestedReplayIndex || log.getBytesFrom(shardReplayIndex) > replayBytes) {
                    shard.getReplica().startFlush(() -> hasFlushed = true);
                }
            }
        }
        boolean isLogLong =
                state.getCommitIndex() > saved.index() && log.getBytesFrom(saved.index() + 1) > replayBytes / 8;
        // A member that is short of space takes no entries, so nothing else would cause the save that frees its log.
        boolean isLogReleased = state.hasDamagedShard()
                && log.getBytesFrom(saved.replayIndex()) - log.getBytesFrom(replayIndex) > replayBytes / 8;
        boolean isRequestMet = saved.replayIndex() < requestedReplayIndex && requestedReplayIndex <= replayIndex;
        long keptIndex = Math.min(findFirstKeptIndex(log, saved, expiredIndex), rebuildIndex);
        log.discardBefore(Math.min(keptIndex, Math.min(followerIndex, repairIndex)));
        if (!flushReleasedStores(storeId ->
                state.findShardOf(storeId) != null || state.getChildStores().isCloning(storeId))) {
            return;
        }
        if (state.getCommitIndex() == saved.index()) {
            lastCurrentNanos = context.getNanoTime();
        }
        boolean isOutdated = context.getNanoTime() - lastCurrentNanos > MAX_UNSAVED_NANOS
                && context.space().getLevel() == SpaceLevel.NORMAL;
        if (hasFlushed
                || isOutdated
                || isLogLong
                || isLogReleased
                || isRequestMet
                || savedChangeCount != state.getChangeCount()) {
            hasFlushed = false;
            lastCurrentNanos = context.getNanoTime();
            savedChangeCount = state.getChangeCount();
            isSaving = true;
            GroupSnapshot snapshot = state.createSnapshot(Math.max(replayIndex, saved.replayIndex()));
            log.syncLog(() -> saveSnapshot(snapshot, WorkerLane.MAINTENANCE, () -> saveCount++));
        }
    }

    /**
     * Starts to flush the stores for which {@code isUsed} is false, and returns whether their writes are durable. Only then may a
     * state without them be saved: a restart replays nothing into such a store, and it may be its shard's last copy.
     */
    public boolean flushReleasedStores(Predicate<StoreId> isUsed) {
        boolean isDurable = true;
        for (ShardReplica replica : replicas.listReplicas()) {
            if (replica.getReplayIndex() <= state.getCommitIndex() && !isUsed.test(replica.getStoreId())) {
                replica.startFlush(() -> {});
                isDurable = false;
            }
        }
        return isDurable;
    }

    /** Makes the next steps flush the stores and save the state, so that a restart replays next to nothing. */
    public void requestFlush() {
        requestedReplayIndex = Math.min(
                state.getCommitIndex() + 1,
                log.findIndexBeforeEnd(log.getBudget().getReplayBytes() / 128));
    }

    /** Makes the next steps delete the committed entries before {@code index} that no other member and no move needs. */
    void expireEntriesBefore(long index) {
        expiredIndex = index;
        requestedReplayIndex = Math.max(requestedReplayIndex, index);
    }

    /** Returns whether {@link #requestFlush} has completed, or cannot because stores are being copied. */
    public boolean isFlushComplete() {
        return saved.replayIndex() >= requestedReplayIndex || isSuspended || state.hasDamagedShard();
    }

    /** Stops compaction while a snapshot from another member replaces stores. */
    public void setSuspended(boolean isSuspended) {
        this.isSuspended = isSuspended;
    }

    /** Keeps the log from {@code index} for the rebuild of a peer. */
    public void setRebuildIndex(long index) {
        rebuildIndex = index;
    }

    public boolean isSuspended() {
        return isSuspended;
    }

    public boolean isSaving() {
        return isSaving;
    }

    /** Returns the number of states that {@link #compactLog} has saved. Each of them can leave stores unused. */
    long getSaveCount() {
        return saveCount;
    }

    GroupSnapshot getSavedSnapshot() {
        return saved;
    }

    /** Writes the state file. No other save is running. */
    public void saveSnapshot(GroupSnapshot snapshot, WorkerLane lane, Runnable callback) {
        isSaving = true;
        context.runBlocking(
                lane, () -> context.disk().writeStateFile(GroupSnapshot.FILE_NAME, snapshot.encodeSnapshot()), () -> {
                    isSaving = false;
                    saved = snapshot;
                    callback.run();
                });
    }

    /** Makes the next step save the state and delete unused stores, after a store was added outside the log. */
    public void requestSave() {
        savedChangeCount = -1;
    }

    /** Returns whether the member must take no more entries, because it can discard none and is short of space. */
    public boolean isLogFull() {
        if (context.space().getLevel() != SpaceLevel.NORMAL) {
            // The entries of one tick can take much of the remaining space.
            updateLogFull();
        }
        return isLogFull;
    }

    private void updateLogFull() {
        boolean wasLogFull = isLogFull;
        LogBudget budget = log.getBudget();
        isLogFull = budget.isExhausted(context.space().getUnmeasuredBytes()) && state.hasDamagedShard();
        if (isLogFull != wasLogFull) {
            LOGGER.warn(
                    "{} acknowledging entries: logBytes={} freeBytes={} damagedShardCount={}",
                    isLogFull ? "Stopped" : "Resumed",
                    budget.logBytes(),
                    budget.space().freeBytes(),
                    state.listDamagedShards().size());
        }
    }

    /**
     * Returns the first index that {@code saved} and its moves need. The primary aborts a move at its own limit. A follower
     * with less space drops the pin alone, and aborts the move only if it becomes the primary.
     */
    static long findFirstKeptIndex(ReplicatedLog log, GroupSnapshot saved) {
        return findFirstKeptIndex(log, saved, 0);
    }

    private static long findFirstKeptIndex(ReplicatedLog log, GroupSnapshot saved, long expiredIndex) {
        LogBudget budget = log.getBudget();
        long index =
                Math.min(saved.replayIndex(), Math.max(expiredIndex, log.findIndexBeforeEnd(budget.getKeptBytes())));
        // The margin lets the primary see that the limit is exceeded before it discards the pinned entries.
        long minPinIndex = log.findIndexBeforeEnd(budget.getMovePinBytes() / 4 * 5);
        for (GroupSnapshot.Shard shard : saved.shards()) {
            if (shard.phase().isMoveSource()) {
                index = Math.min(index, Math.max(shard.pinIndex(), minPinIndex));
            }
        }
        return index;
    }
}
