package io.shardgate.storage.shard;

import io.shardgate.commands.RowPredictions;
import io.shardgate.core.row.RowChange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Warms the row cache of a moving shard that is too large to load whole. The imported writes are a sample of the hot
 * keys. They bring their changed rows with them, so this loads the bodies that their heads refer to.
 */
final class HotRowLoader {
    private static final int MAX_EXAMINED_CHANGES = 256;
    private static final int MAX_FETCH_BYTES = 1 << 20;

    private final ShardReplica replica;
    private final BooleanSupplier isOwned;
    /** One fetch runs at a time. The writes that are applied meanwhile are skipped, because a hot key recurs. */
    private boolean isFetching;

    HotRowLoader(ShardReplica replica, BooleanSupplier isOwned) {
        this.replica = replica;
        this.isOwned = isOwned;
    }

    boolean isMoveRunning() {
        return !isOwned.getAsBoolean();
    }

    /** Returns false once the move has ended. */
    boolean loadBodies(List<RowChange> appliedChanges) {
        if (!isMoveRunning()) {
            return false;
        }
        List<byte[]> keys = isFetching ? List.of() : listUncachedBodyKeys(appliedChanges);
        if (!keys.isEmpty()) {
            isFetching = true;
            new PrefetchedRows(replica)
                    .fetchRows(
                            null,
                            MAX_FETCH_BYTES,
                            reader -> keys.forEach(reader::getRow),
                            () -> isFetching = false,
                            _ -> isFetching = false);
        }
        return true;
    }

    private List<byte[]> listUncachedBodyKeys(List<RowChange> changes) {
        List<byte[]> keys = new ArrayList<>();
        int endIndex = Math.min(changes.size(), MAX_EXAMINED_CHANGES);
        for (int i = 0; i < endIndex && keys.size() < BlockingReader.MAX_CACHED_ROWS; i++) {
            byte[] bodyKey = RowPredictions.findBodyKey(changes.get(i));
            if (bodyKey != null && !isCached(bodyKey)) {
                keys.add(bodyKey);
            }
        }
        return keys;
    }

    private boolean isCached(byte[] key) {
        try {
            replica.createCommittedReader().getRow(key);
            return true;
        } catch (RowsNotCached miss) {
            // A row with a known size is too large for the cache.
            return miss.getExpectedBytes() > 0;
        }
    }
}
