package io.shardgate.storage.replication;

import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.storage.shard.ReplicaSet;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.GroupSnapshot;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A snapshot that the primary offers to one follower. It keeps the stores open, and exports one at a time. */
final class SnapshotSource {
    private final ReplicaSet replicas;
    private final GroupSnapshot state;
    private final TreeMap<Integer, ShardReplica> replicasByShardId = new TreeMap<>();
    private int exportedShardId = -1;
    private @Nullable CheckpointLocation checkpoint;
    private boolean isExporting;
    private boolean isClosed;

    SnapshotSource(MemberData data) {
        this.replicas = data.replicas();
        this.state = data.state().createSnapshot(data.state().getCommitIndex() + 1);
        for (ShardState shard : data.state().listShards()) {
            if (shard.getPhase().hasStore() && !shard.isDamaged()) {
                shard.getReplica().retainStore();
                replicasByShardId.put(shard.getShardId(), shard.getReplica());
            }
        }
    }

    byte[] encodeState() {
        return GroupSnapshot.CODEC.encodeRecord(state);
    }

    /** Calls {@code callback} with the shard's checkpoint, unless an export is running. */
    void exportShard(int shardId, Consumer<CheckpointLocation> callback) {
        ShardReplica replica = replicasByShardId.get(shardId);
        if (replica == null || isExporting) {
            return;
        } else if (shardId == exportedShardId && checkpoint != null) {
            callback.accept(checkpoint);
            return;
        }
        deleteCheckpoint();
        isExporting = true;
        exportedShardId = shardId;
        replica.createCheckpoint(
                created -> {
                    isExporting = false;
                    checkpoint = created;
                    if (isClosed) {
                        deleteCheckpoint();
                    } else {
                        callback.accept(created);
                    }
                },
                _ -> isExporting = false);
    }

    void closeSource() {
        isClosed = true;
        deleteCheckpoint();
        replicasByShardId.values().forEach(ShardReplica::releaseStore);
    }

    private void deleteCheckpoint() {
        if (checkpoint != null) {
            replicas.deleteCheckpoint(checkpoint);
            checkpoint = null;
        }
    }
}
