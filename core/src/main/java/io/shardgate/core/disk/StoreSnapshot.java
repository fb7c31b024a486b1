package io.shardgate.core.disk;

import io.shardgate.core.row.RowReader;

/**
 * The rows of a store after one batch, without those of discarded ranges. So all snapshots of a shard at one sequence have
 * the same rows. Methods are thread-safe, block, and may throw {@link StoreDamageException}.
 */
public interface StoreSnapshot extends RowReader {
    /** Releases the rows. No other call is running or follows. Closing the store releases them too. */
    void closeSnapshot();
}
