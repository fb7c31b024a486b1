package io.shardgate.core.disk;

import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowVisitor;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a store after one batch, without those of discarded ranges. So all snapshots of a shard at one sequence have
 * the same rows. Methods are thread-safe, block, and may throw {@link StoreDamageException}.
 */
public interface StoreSnapshot extends RowReader {
    /**
     * Returns a row as {@link Disk#getRowCodec} encodes it, or null.
     *
     * @param sizeCheck gets the size of a large row before it is allocated, and may throw
     */
    byte @Nullable [] getStoredValue(byte[] key, IntConsumer sizeCheck);

    /** Like {@link #scanRows}, but visits the rows as {@link Disk#getRowCodec} encodes them. */
    void scanStoredValues(byte[] fromKey, byte[] toKey, RowVisitor visitor);

    /** Releases the rows. No other call is running or follows. Closing the store releases them too. */
    void closeSnapshot();
}
