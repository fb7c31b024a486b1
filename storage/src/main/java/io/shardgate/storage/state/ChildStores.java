package io.shardgate.storage.state;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.ShardIds;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.ReplicaSet;
import io.shardgate.storage.shard.ShardReplica;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Provides the stores of children. Invariant: when an entry creates a child, a member with an intact store of its parent has the
 * child's store at the parent's last sequence. On any other member the child is damaged until its store has that sequence.
 *
 * <p>A split normally finds the stores prepared. Otherwise, as after a restart, the entry waits while they are cloned.
 */
public final class ChildStores {
    private static final long PREPARATION_TIMEOUT_NANOS = 3 * NodeContext.SECOND;

    private final NodeContext context;
    private final ReplicatedLog log;
    private final ReplicaSet replicas;
    private final GroupState state;
    private final CoalescedTask stepTask;
    private @Nullable StoreCloning cloning;
    private long requestedNanos;

    /** The commit index before the last entry that has waited for a store. */
    private long waitingIndex = -1;

    ChildStores(NodeContext context, ReplicatedLog log, ReplicaSet replicas, GroupState state) {
        this.context = context;
        this.log = log;
        this.replicas = replicas;
        this.state = state;
        this.stepTask = new CoalescedTask(context.environment(), this::runStep);
    }

    /** Returns whether {@code parent}, which is intact, can be split without a wait. The preparation ends unless the call is repeated. */
    public boolean prepareSplit(ShardState parent) {
        List<StoreId> storeIds = listChildStoreIds(parent.getShardId());
        if (!isEntryWaiting()) {
            requestedNanos = context.getNanoTime();
            startCloning(parent, storeIds);
        }
        return cloning != null && isCloning(storeIds.getFirst()) && cloning.isCurrent() && cloning.isReady();
    }

    /**
     * Returns whether {@code replica} is a clone that is outdated, or whose split has not taken effect, so that it has only its parent's writes.
     *
     * @param loggedSequence a sequence that the log gives the parent. After a restart, a clone can be ahead of the committed state
     */
    public boolean isCopyOfParent(ShardReplica replica, long loggedSequence) {
        if (replica.isOutdatedClone()) {
            return true;
        } else if (!replica.getStoreId().isClone()) {
            return false;
        }
        int childId = replica.getStoreId().shardId();
        ShardState parent = state.findShard(ShardIds.getParentId(childId));
        if (parent == null || !parent.getPhase().hasStore()) {
            // The split or move that has brought the parent may have yet to take effect again.
            return loggedSequence > 0
                    && replica.getCommittedSequence() <= loggedSequence
                    && state.findShard(childId) == null;
        }
        return replica.getCommittedSequence() <= Math.max(parent.getSequence(), loggedSequence)
                && !parent.isSequenceSkipped(replica.getCommittedSequence());
    }

    /** Returns the first log index that must stay, also for a restart. */
    public long getRetainedIndex() {
        return cloning == null ? Long.MAX_VALUE : cloning.getRetainedIndex();
    }

    /** A failed cloning ends only here, so that it is repeated at most once in a tick. */
    public void handleTick() {
        boolean isAbandoned = !isEntryWaiting() && context.getNanoTime() - requestedNanos > PREPARATION_TIMEOUT_NANOS;
        if (cloning != null && (isAbandoned || !cloning.isCurrent())) {
            endCloning();
        }
        runStep();
    }

    boolean isCloning(StoreId storeId) {
        return cloning != null && cloning.hasStore(storeId);
    }

    void advanceCloning() {
        if (cloning != null && cloning.isCurrent()) {
            cloning.advanceCloning();
        }
    }

    /** Returns whether {@code control} may take effect now. Otherwise the commit resumes later. */
    boolean provideStores(ControlEntry control) {
        boolean isProvided = switch (control) {
            case ControlEntry.Split(ShardRoute route) -> {
                ShardState parent = state.findShard(route.shardId());
                yield parent == null
                        || !parent.canSplit(route)
                        || provideStoresAt(listChildStoreIds(route.shardId()), parent.getSequence());
            }
            // The kept log may lack a split that stands.
            case ControlEntry.RecoveryBegin entry ->
                entry.keptShards().stream()
                        .filter(kept -> !ShardIds.isRoot(kept.shardId()) && kept.storeMoveId() == 0)
                        .allMatch(kept -> provideStoresAt(
                                List.of(new StoreId(kept.shardId(), 0)),
                                kept.lostRange().first() - 1));
            default -> true;
        };
        waitingIndex = isProvided ? -1 : state.getCommitIndex();
        return isProvided;
    }

    private boolean provideStoresAt(List<StoreId> storeIds, long sequence) {
        advanceCloning();
        List<StoreId> missingIds = storeIds.stream()
                .filter(storeId -> state.findShardOf(storeId) == null && !replicas.hasReplica(storeId, sequence))
                .toList();
        if (missingIds.isEmpty()) {
            return true;
        }
        Optional<ShardState> source = ShardIds.streamPath(missingIds.getFirst().shardId())
                .skip(1)
                .boxed()
                .flatMap(ancestorId -> Stream.ofNullable(state.findShard(ancestorId)))
                .filter(ancestor -> ancestor.getPhase().hasStore()
                        && !ancestor.isDamaged()
                        && ancestor.getReplica().getCommittedSequence() == sequence)
                .findFirst();
        if (source.isPresent()) {
            startCloning(source.get(), missingIds);
            return false;
        }
        // The child is then repaired, from an incomplete clone and the log or from a peer.
        return missingIds.stream().noneMatch(replicas::isBusy);
    }

    private void startCloning(ShardState source, List<StoreId> storeIds) {
        if (!storeIds.stream().allMatch(this::isCloning)) {
            endCloning();
            cloning = new StoreCloning(log, replicas, state, source, storeIds, () -> stepTask.scheduleRun(0));
        }
    }

    private void endCloning() {
        if (cloning != null) {
            cloning.endCloning();
            cloning = null;
            state.requestSave();
        }
    }

    private void runStep() {
        advanceCloning();
        if (isEntryWaiting()) {
            state.resumeCommit();
        }
    }

    private boolean isEntryWaiting() {
        return waitingIndex == state.getCommitIndex();
    }

    private static List<StoreId> listChildStoreIds(int parentId) {
        return ShardIds.listChildIds(parentId).stream()
                .map(childId -> new StoreId(childId, 0))
                .toList();
    }
}
