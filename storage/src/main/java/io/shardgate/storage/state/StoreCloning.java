package io.shardgate.storage.state;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.storage.log.LogCursor;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.shard.CheckpointExport;
import io.shardgate.storage.shard.ReplicaSet;
import io.shardgate.storage.shard.ShardReplica;
import java.util.ArrayList;
import java.util.List;

/**
 * Clones one store for descendants of its shard. Invariant: each clone has exactly the source's committed writes up to its own
 * sequence, so its content does not depend on when the checkpoint was taken.
 */
final class StoreCloning {
    private static final int MAX_STEP_BYTES = 256 << 10;

    private final ReplicatedLog log;
    private final ReplicaSet replicas;
    private final GroupState state;
    private final ShardState source;
    private final ShardReplica sourceReplica;
    private final ShardRoute route;
    private final List<StoreId> storeIds;
    private final Runnable stepRequester;
    private final CheckpointExport export;
    private final LogCursor cursor;
    private final List<ShardReplica> clones = new ArrayList<>();
    private final long firstIndex;
    private long nextIndex;
    private boolean isInstalling;
    private boolean hasEnded;

    /** {@code stepRequester} causes a call of {@link #advanceCloning} in a later event. */
    StoreCloning(
            ReplicatedLog log,
            ReplicaSet replicas,
            GroupState state,
            ShardState source,
            List<StoreId> storeIds,
            Runnable stepRequester) {
        this.log = log;
        this.replicas = replicas;
        this.state = state;
        this.source = source;
        this.sourceReplica = source.getReplica();
        this.route = source.getRoute();
        this.storeIds = storeIds;
        this.stepRequester = stepRequester;
        this.cursor = new LogCursor(log, stepRequester);
        this.firstIndex = state.getCommitIndex() + 1;
        this.nextIndex = firstIndex;
        this.export = new CheckpointExport(replicas, sourceReplica);
        export.startExport(stepRequester);
    }

    boolean hasStore(StoreId storeId) {
        return storeIds.contains(storeId);
    }

    /** Returns the first log index that a clone may need, also after a restart. */
    long getRetainedIndex() {
        return firstIndex;
    }

    /** Returns false once a move, a snapshot, a recovery or damage has changed the source or a clone. */
    boolean isCurrent() {
        return !hasEnded
                && export.findFailure() == null
                && source.equals(state.findShardOf(sourceReplica.getStoreId()))
                && source.getRoute().equals(route)
                && nextIndex >= log.getFirstIndex()
                && isOpen(sourceReplica)
                && clones.stream().allMatch(this::isOpen);
    }

    /** Returns whether the clones have every committed write, and their active players are cached. */
    boolean isReady() {
        return clones.size() == storeIds.size()
                && nextIndex > state.getCommitIndex()
                && clones.stream().noneMatch(replicas::isPreloading);
    }

    /** Requires {@link #isCurrent}. */
    void advanceCloning() {
        CheckpointLocation checkpoint = export.getCheckpoint();
        if (clones.size() == storeIds.size()) {
            export.closeExport();
            replayLog();
        } else if (checkpoint != null && !isInstalling && !replicas.isBusy(storeIds.get(clones.size()))) {
            installClone(storeIds.get(clones.size()), checkpoint);
        }
    }

    /** Leaves the clones to the log entry that uses them, or else to {@link UnusedStores}. */
    void endCloning() {
        hasEnded = true;
        if (!isInstalling) {
            export.closeExport();
        }
    }

    private boolean isOpen(ShardReplica replica) {
        return replica.equals(replicas.findReplica(replica.getStoreId()));
    }

    private void installClone(StoreId storeId, CheckpointLocation checkpoint) {
        if (replicas.hasReplica(storeId, sourceReplica.getCommittedSequence() + 1)) {
            // An interrupted snapshot has left the child's own store.
            endCloning();
            return;
        }
        isInstalling = true;
        replicas.installClone(
                storeId, state.getSlots(storeId.shardId()), sourceReplica.getStoreId(), checkpoint, () -> {
                    isInstalling = false;
                    ShardReplica clone = replicas.findReplica(storeId);
                    if (clone == null || hasEnded) {
                        endCloning();
                        state.requestSave();
                    } else {
                        clones.add(clone);
                        replicas.preloadShard(clone);
                    }
                    stepRequester.run();
                });
    }

    private void replayLog() {
        long commitIndex = state.getCommitIndex();
        for (long byteCount = 0; nextIndex <= commitIndex && !replicas.isTailAbove(1); nextIndex++) {
            LogEntry entry = cursor.findEntry(nextIndex, commitIndex);
            if (entry == null) {
                break;
            } else if (byteCount >= MAX_STEP_BYTES) {
                stepRequester.run();
                break;
            } else if (ShardWrite.isWriteOf(source.getShardId(), entry.payload())) {
                clones.forEach(clone -> clone.commitWrite(entry.payload(), nextIndex));
            }
            byteCount += ReplicatedLog.getSizeBytes(entry);
        }
        replicas.applyCommittedWrites();
    }
}
