package io.shardgate.bench.driver;

import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.command.PoolTable;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The splits that any driver of a generator has seen. A driver adds a child before it completes a request with that child's reply. */
public final class KnownShards {
    /** Null until the first split. */
    private volatile @Nullable PoolTable pools;

    private volatile boolean isEnabled = true;

    /** While it is false, drivers do not ask their client for its pools. */
    public void setEnabled(boolean isEnabled) {
        this.isEnabled = isEnabled;
    }

    boolean isEnabled() {
        return isEnabled;
    }

    /** Returns the descendant of {@code rootIndex} that has the player. Like that index, its ID is relative to the pool. */
    public int findShardId(int rootIndex, Dataset dataset, int playerId) {
        PoolTable table = pools;
        if (table == null) {
            return rootIndex;
        }
        int shardId = table.computeShardId(dataset.encodeHashTag(playerId));
        return shardId - ShardIds.getRootId(shardId) + rootIndex;
    }

    void addShard(PoolTable clientPools, int shardId) {
        PoolTable table = pools;
        if (!ShardIds.isRoot(shardId) && (table == null || !table.isSplit(ShardIds.getParentId(shardId)))) {
            synchronized (this) {
                pools = Objects.requireNonNullElse(pools, clientPools).withShards(List.of(shardId));
            }
        }
    }
}
