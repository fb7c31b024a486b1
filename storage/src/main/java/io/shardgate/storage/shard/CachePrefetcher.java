package io.shardgate.storage.shard;

import io.shardgate.commands.RowPredictions;
import io.shardgate.core.row.RowKey;
import java.util.function.Consumer;

/**
 * Loads the cached rows of several commands into the processor's cache before the first of them executes. A command
 * that executes alone waits for four memory accesses in sequence; here those of all commands overlap.
 */
public final class CachePrefetcher {
    private final RowCache cache;
    private final int[] replicaIds = new int[RowCache.MAX_PREFETCH_COUNT];
    private final RowKey[] headKeys = new RowKey[RowCache.MAX_PREFETCH_COUNT];
    private final Consumer<byte[]> headKeyVisitor = this::addHeadKey;
    private int keyCount;
    private int currentReplicaId;

    public CachePrefetcher(ReplicaSet replicas) {
        cache = replicas.getRowCache();
    }

    public void addCommand(ShardReplica replica, byte[][] arguments) {
        currentReplicaId = replica.getCache().getReplicaId();
        RowPredictions.visitHeadKeys(arguments, headKeyVisitor);
    }

    /** Prefetches the head and body rows of the commands added since the last call. */
    public void prefetchRows() {
        cache.prefetchRows();
        for (int i = 0; i < keyCount; i++) {
            byte[] headRow = cache.getRow(replicaIds[i], headKeys[i]);
            byte[] bodyKey = headRow == null ? null : RowPredictions.findBodyKey(headRow);
            if (bodyKey != null) {
                cache.addPrefetch(replicaIds[i], new RowKey(bodyKey));
            }
        }
        cache.prefetchRows();
        keyCount = 0;
    }

    private void addHeadKey(byte[] headKey) {
        if (keyCount < headKeys.length) {
            replicaIds[keyCount] = currentReplicaId;
            headKeys[keyCount] = new RowKey(headKey);
            cache.addPrefetch(currentReplicaId, headKeys[keyCount++]);
        }
    }
}
