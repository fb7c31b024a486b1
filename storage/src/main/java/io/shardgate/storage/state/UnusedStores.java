package io.shardgate.storage.state;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ControlMessage.DeletionGrant;
import io.shardgate.core.message.ControlMessage.DeletionRequest;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.ShardReplica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Deletes the stores that the saved group state no longer needs. The entry that released a store can take effect here long after
 * it was logged, and the shard's owner may have lost its copies since. So each deletion needs a recent grant of the coordinator.
 */
public final class UnusedStores {
    private static final long REQUEST_INTERVAL_NANOS = 100 * MILLISECOND;
    private static final long MAX_GRANT_AGE_NANOS = SECOND;

    private final NodeContext context;
    private final MemberData data;
    private final Consumer<DeletionRequest> requestSender;
    private long nextRequestNanos;
    /** The compactor's save count when no store was unused. */
    private long checkedSaveCount;

    public UnusedStores(NodeContext context, MemberData data, Consumer<DeletionRequest> requestSender) {
        this.context = context;
        this.data = data;
        this.requestSender = requestSender;
        this.nextRequestNanos = context.getNanoTime();
    }

    public void handleTick() {
        long nowNanos = context.getNanoTime();
        if (checkedSaveCount == data.compactor().getSaveCount() || nowNanos - nextRequestNanos < 0 || isBlocked()) {
            return;
        }
        List<ShardReplica> unused = listUnusedReplicas();
        if (unused.isEmpty()) {
            checkedSaveCount = data.compactor().getSaveCount();
            return;
        }
        nextRequestNanos = nowNanos + REQUEST_INTERVAL_NANOS;
        unused.stream().filter(this::hasLostWrites).forEach(replica -> replica.quarantineLostWrites(() -> {}));
        requestSender.accept(new DeletionRequest(
                data.member().getClusterId(),
                data.member().getIncarnation(),
                nowNanos,
                unused.stream().map(replica -> replica.getStoreId().shardId()).toList()));
    }

    public void handleGrant(DeletionGrant grant) {
        if (grant.incarnation() != data.member().getIncarnation()
                || context.getNanoTime() - grant.requestNanos() > MAX_GRANT_AGE_NANOS
                || isBlocked()) {
            return;
        }
        for (ShardReplica replica : listUnusedReplicas()) {
            if (isGranted(grant, replica.getStoreId().shardId()) && !hasLostWrites(replica)) {
                data.replicas().deleteReplica(replica.getStoreId());
            }
        }
    }

    /** A coordinator that has yet to learn of a handoff has checked the former owner, which reports no damage of a released shard. */
    private boolean isGranted(DeletionGrant grant, int shardId) {
        ShardState shard = data.state().findShard(shardId);
        long knownGeneration = shard == null ? 0 : shard.getRoute().generation();
        return grant.owners().stream()
                .anyMatch(owner -> owner.shardId() == shardId && owner.generation() >= knownGeneration);
    }

    private boolean isBlocked() {
        return data.compactor().isSuspended() || data.state().isChangingStores();
    }

    private List<ShardReplica> listUnusedReplicas() {
        GroupSnapshot saved = data.compactor().getSavedSnapshot();
        Map<Integer, GroupSnapshot.Shard> savedShards = new HashMap<>();
        saved.shards().forEach(shard -> savedShards.put(shard.route().shardId(), shard));
        return data.replicas().listReplicas().stream()
                .filter(replica -> isUnused(replica.getStoreId(), saved, savedShards))
                .toList();
    }

    /** A store of a later move, or of a later forced recovery, belongs to an entry that has yet to take effect here. */
    private boolean isUnused(StoreId storeId, GroupSnapshot saved, Map<Integer, GroupSnapshot.Shard> savedShards) {
        GroupSnapshot.Shard shard = savedShards.get(storeId.shardId());
        ShardState current = data.state().findShard(storeId.shardId());
        if (current == null
                && data.state()
                        .getPools()
                        .listProposedShardIds(data.member().getGroupId())
                        .contains(storeId.shardId())) {
            return false;
        } else if (current == null) {
            // A recovered history does not know the shard, which belongs to another group.
            return saved.recoveries().stream()
                    .anyMatch(recovery ->
                            storeId.moveId() <= recovery.highestMoveId() && -storeId.moveId() <= recovery.term());
        }
        return shard != null
                && storeId.moveId() <= shard.highestMoveId()
                && -storeId.moveId() <= saved.recoveryTerm()
                && !isUsed(storeId, shard)
                && !isUsed(storeId, current.createSnapshot());
    }

    /** A member that was absent from a forced recovery may have the only copy of the writes that were given up. */
    private boolean hasLostWrites(ShardReplica replica) {
        ShardState shard = data.state().findShard(replica.getStoreId().shardId());
        return shard != null && shard.isSequenceSkipped(replica.getCommittedSequence());
    }

    private static boolean isUsed(StoreId storeId, GroupSnapshot.Shard shard) {
        return shard.phase() != ShardPhase.ABSENT && shard.getStoreId().equals(storeId);
    }
}
