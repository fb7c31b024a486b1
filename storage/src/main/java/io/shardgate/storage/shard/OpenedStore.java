package io.shardgate.storage.shard;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowTables;
import io.shardgate.storage.cache.RequestIdFilter;
import io.shardgate.storage.runtime.StorageSettings;
import java.util.ArrayList;
import java.util.List;

/** A store, and what a replica reads from it once, on the thread that opens it. */
record OpenedStore(
        ShardStore store,
        StoreSnapshot snapshot,
        RequestIdFilter requestIds,
        boolean hasFormat1Rows,
        boolean hasDeadlines,
        List<RowChange> transactionRows) {
    /** Closes {@code store} if it is damaged. */
    static OpenedStore inspectStore(ShardStore store, StorageSettings settings, long timeMillis) {
        StoreSnapshot snapshot = null;
        try {
            snapshot = store.openSnapshot();
            return new OpenedStore(
                    store,
                    snapshot,
                    new RequestIdFilter(snapshot, timeMillis, settings.tailBytes() / 4),
                    hasRows(snapshot, RowTables.FORMAT_1_HEADS) || hasRows(snapshot, RowTables.FORMAT_1_FIELDS),
                    hasRows(snapshot, RowTables.DEADLINES),
                    listRows(snapshot, RowTables.TRANSACTIONS));
        } catch (StoreDamageException e) {
            if (snapshot != null) {
                snapshot.closeSnapshot();
            }
            store.closeStore();
            throw e;
        }
    }

    private static boolean hasRows(RowReader rows, byte table) {
        List<byte[]> keys = new ArrayList<>();
        rows.scanRows(RowTables.createStartKey(table), RowTables.createEndKey(table), (key, _) -> !keys.add(key));
        return !keys.isEmpty();
    }

    private static List<RowChange> listRows(RowReader rows, byte table) {
        List<RowChange> changes = new ArrayList<>();
        rows.scanRows(
                RowTables.createStartKey(table),
                RowTables.createEndKey(table),
                (key, row) -> changes.add(RowChange.createChange(key, row)));
        return changes;
    }
}
