package io.shardgate.core.disk;

import io.shardgate.core.row.RowReader;

/**
 * The rows of a store after one batch, without those of discarded ranges. So all snapshots of a shard at one sequence have
 * the same rows. Methods block, add nothing to a cache, and may throw {@link StoreDamageException}.
 */
public interface StoreSnapshot extends RowReader {
    /** Releases the rows. It is called before the store is closed, and no other call is running or follows. */
    void closeSnapshot();
}
