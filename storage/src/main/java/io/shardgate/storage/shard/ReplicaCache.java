package io.shardgate.storage.shard;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import io.shardgate.storage.shard.CacheAdmission.Source;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One replica's applied rows in the node's {@link RowCache}. */
final class ReplicaCache {
    private final RowCache rowCache;
    private final int replicaId;
    private final StoreHandle handle;
    private @Nullable HotRowLoader hotRowLoader;

    ReplicaCache(RowCache rowCache, int replicaId, StoreHandle handle) {
        this.rowCache = rowCache;
        this.replicaId = replicaId;
        this.handle = handle;
    }

    int getReplicaId() {
        return replicaId;
    }

    void setHotRowLoader(@Nullable HotRowLoader loader) {
        hotRowLoader = loader;
    }

    /** Returns the applied row, null if it is absent, or {@link ShardStore#NOT_CACHED}. */
    @SuppressWarnings("ReferenceEquality")
    byte @Nullable [] getRowIfCached(RowKey key) {
        byte[] value = rowCache.getRow(replicaId, key);
        if (value == null) {
            int largeBytes = rowCache.getLargeRowBytes(replicaId, key);
            if (largeBytes > 0) {
                throw new RowsNotCached(key.bytes(), null, largeBytes);
            }
            value = handle.getRowIfCached(key.bytes());
            if (value != null && value != ShardStore.NOT_CACHED) {
                rowCache.putRow(replicaId, key, value, Source.READ);
            }
        }
        return value;
    }

    void cacheWrittenRows(List<RowChange> changes) {
        rowCache.applyChanges(replicaId, changes, selectSource(Source.WRITE));
    }

    /** Moves up to {@code maxRowCount} rows of an open reader into the row cache, and returns whether more remain. */
    boolean cacheReadRows(BlockingReader reader, int maxRowCount, Source source) {
        List<RowChange> rows = reader.listStoreRows();
        List<RowChange> movedRows = rows.subList(Math.max(0, rows.size() - maxRowCount), rows.size());
        rowCache.applyChanges(replicaId, movedRows, selectSource(source));
        movedRows.clear();
        return !rows.isEmpty();
    }

    /** Passes the changes of an applied batch to the {@link HotRowLoader} of a running move. */
    void loadHotRows(List<RowChange> changes) {
        if (hotRowLoader != null && !hotRowLoader.loadBodies(changes)) {
            hotRowLoader = null;
        }
    }

    private Source selectSource(Source source) {
        return hotRowLoader != null && hotRowLoader.isMoveRunning() ? Source.PRELOAD : source;
    }
}
