package io.shardgate.storage.replication;

import io.shardgate.core.disk.StoreId;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.GroupSnapshot;
import io.shardgate.storage.state.GroupState;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import java.util.TreeMap;

/** A snapshot that the primary offers to one follower. It keeps the stores open, even if their shards move away meanwhile. */
final class SnapshotSource {
    private final GroupState currentState;
    private final GroupSnapshot state;
    private final TreeMap<StoreId, ShardReplica> retainedReplicas = new TreeMap<>();

    SnapshotSource(MemberData data) {
        this.currentState = data.state();
        this.state = currentState.createSnapshot(currentState.getCommitIndex() + 1);
        for (ShardState shard : currentState.listShards()) {
            if (shard.getPhase().hasStore()) {
                shard.getReplica().retainStore();
                retainedReplicas.put(shard.getStoreId(), shard.getReplica());
            }
        }
    }

    byte[] encodeState() {
        return state.encodeSnapshot();
    }

    /**
     * Releases the damaged stores, so that they can be repaired. Returns false if the group no longer has the shard of one,
     * because the other member then deletes that store too.
     */
    boolean checkStores() {
        for (ShardReplica replica : List.copyOf(retainedReplicas.values())) {
            if (replica.isDamaged()) {
                retainedReplicas.remove(replica.getStoreId());
                replica.releaseStore();
            }
        }
        return state.listStoredShards().stream()
                .map(GroupSnapshot.Shard::getStoreId)
                .allMatch(
                        storeId -> retainedReplicas.containsKey(storeId) || currentState.findShardOf(storeId) != null);
    }

    void closeSource() {
        retainedReplicas.values().forEach(ShardReplica::releaseStore);
    }
}
