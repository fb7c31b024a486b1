package io.shardgate.storage.state;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ControlMessage.DeletionGrant;
import io.shardgate.core.message.ControlMessage.DeletionRequest;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.LostRanges;
import io.shardgate.storage.shard.ShardReplica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Deletes the stores that the saved group state no longer needs, as {@link DeletionGrants} allows. It quarantines those with
 * writes that a forced recovery gave up.
 */
public final class UnusedStores {
    private final MemberData data;
    private final DeletionGrants grants;
    /** The compactor's save count when no store was unused. */
    private long checkedSaveCount;

    public UnusedStores(NodeContext context, MemberData data, Consumer<DeletionRequest> requestSender) {
        this.data = data;
        this.grants = new DeletionGrants(context, data, requestSender);
    }

    public void handleTick() {
        if (checkedSaveCount == data.compactor().getSaveCount() || !grants.isRequestDue() || isBlocked()) {
            return;
        }
        List<ShardReplica> unused = listUnusedReplicas();
        if (unused.isEmpty()) {
            checkedSaveCount = data.compactor().getSaveCount();
            return;
        }
        grants.requestGrant(
                unused.stream().map(replica -> replica.getStoreId().shardId()).toList());
    }

    public void handleGrant(DeletionGrant grant) {
        if (isBlocked()) {
            return;
        }
        for (ShardReplica replica : listUnusedReplicas()) {
            List<SequenceRange> lostRanges =
                    grants.findLostRanges(grant, replica.getStoreId().shardId());
            if (lostRanges == null) {
                continue;
            }
            if (new LostRanges(lostRanges).isWriteLost(replica.getCommittedSequence())) {
                replica.quarantineLostWrites(() -> {});
            } else {
                data.replicas().deleteReplica(replica.getStoreId());
            }
        }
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
        } else if (current == null && storeId.isClone()) {
            // A split that does take effect clones its stores again. A restore creates them before the first entry.
            return saved.index() > 0 && !data.state().getChildStores().isCloning(storeId);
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

    private static boolean isUsed(StoreId storeId, GroupSnapshot.Shard shard) {
        return shard.phase() != ShardPhase.ABSENT && shard.getStoreId().equals(storeId);
    }
}
