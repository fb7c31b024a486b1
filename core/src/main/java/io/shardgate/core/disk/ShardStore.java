package io.shardgate.core.disk;

import io.shardgate.core.row.RowChange;
import io.shardgate.core.topology.CheckpointLocation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The applied rows of one shard. A crash returns it to the state after some earlier batch, no earlier than the last
 * flush. No row key is empty or starts with four bytes of 0xFF. Methods block and are thread-safe, unless stated otherwise.
 * The methods that read or write files throw {@link StoreDamageException} if they meet damage, and may do so whenever
 * {@link #findDamage} reports some. A damaged store can still be closed.
 */
public interface ShardStore {
    /** Half of the {@link #getCompactionBacklog} at which RocksDB delays writes, which would stall the stores of all shards. */
    int HIGH_COMPACTION_BACKLOG = 4;

    /** Returns the sequence of the last applied batch. Does not block. */
    long getAppliedSequence();

    /** Applies {@code changes} in order and records {@code sequence}, atomically but not durably. */
    void applyBatch(List<RowChange> changes, long sequence);

    /** Like {@link #applyBatch}, but omits most of the optional work that reads the disk, because further batches wait. */
    default void applyUrgentBatch(List<RowChange> changes, long sequence) {
        applyBatch(changes, sequence);
    }

    /** Returns the size at which a batch should end. One table file holds it, and must fit into the reserve for its compaction. Does not block. */
    long getMaxBatchBytes();

    /** Makes the batches applied before the call durable. */
    void flushStore();

    /**
     * Creates a checkpoint of at least the batches applied before the call, and serves it until it is deleted. The
     * store stays usable after a {@link CheckpointFailedException}.
     */
    CheckpointLocation createCheckpoint();

    /**
     * Describes the first damage that any thread found, including compactions and the transfer service, or returns null.
     * Does not block.
     */
    @Nullable
    String findDamage();

    /**
     * Verifies about {@code maxBytes} further bytes of the store's files against the checksums that were recorded when
     * they were written. It reads from the device, bypassing every cache. Returns the bytes that remain in this pass, or
     * 0 at its end; the next call then begins another pass.
     */
    long verifyNextFiles(long maxBytes);

    /** Returns the rows after the last applied batch. Later batches neither change them nor wait for them. */
    StoreSnapshot openSnapshot();

    /** Returns whether the store has rewritten rows since the last {@link #openSnapshot}, which keeps their former space. Does not block. */
    default boolean needsNewSnapshot() {
        return false;
    }

    /** Returns an estimate of the size on disk and in memory. Does not block. */
    long getSizeBytes();

    /** Returns by how many level-0 files the flushes and compactions are behind. Does not block. */
    default int getCompactionBacklog() {
        return 0;
    }

    /** Postpones the automatic compactions until a call with false, or for a bounded number of flushes. Does not block. */
    default void setCompactionDeferred(boolean isDeferred) {}

    /** Closes the store without a flush. No other call is running or follows. */
    void closeStore();
}
