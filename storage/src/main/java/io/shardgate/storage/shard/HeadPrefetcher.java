package io.shardgate.storage.shard;

import io.shardgate.commands.RowPredictions;
import io.shardgate.core.row.RowKey;
import io.shardgate.storage.cache.CpuCachePrefetcher;

/** Passes the heads that the next commands probably read to a {@link CpuCachePrefetcher}. */
public final class HeadPrefetcher {
    private final CpuCachePrefetcher prefetcher;

    public HeadPrefetcher(ReplicaSet replicas) {
        prefetcher = replicas.getReplicaContext().cache().createPrefetcher();
    }

    public void addCommand(ShardReplica replica, byte[][] arguments) {
        if (!replica.isDamaged()) {
            int replicaId = replica.getRows().cache().getReplicaId();
            RowPredictions.visitHeadKeys(
                    arguments, headKey -> prefetcher.addRecord(replicaId, RowKey.computeHash(headKey)));
        }
    }

    public void prefetchHeads() {
        prefetcher.prefetchRecords();
    }
}
