package io.shardgate.storage.shard;

import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.storage.cache.RequestIdFilter;

/**
 * Proves, on the event loop, that one replica lacks a row which the lookup of a request ID needs. The filters also cover uncommitted
 * writes. A discarded write or a deleted row only makes them less exact.
 */
record AbsenceFilters(RequestIdFilter expiringIds, TableFilter permanentIds, TableFilter erasedTags) {
    AbsenceFilters(ReplicaContext context, OpenedStore store, StoreHandle handle, StoreSnapshots snapshots) {
        this(
                store.requestIds(),
                new TableFilter(context, handle, snapshots, RowTables.PERMANENT_REQUESTS),
                new TableFilter(context, handle, snapshots, RowTables.ERASED_TAGS));
    }

    /** Returns false for a row of any other table. */
    boolean isAbsent(byte[] key, long keyHash) {
        return switch (key[0]) {
            case RowTables.EXPIRING_REQUESTS -> !expiringIds.mayHaveRecord(key, keyHash);
            case RowTables.PERMANENT_REQUESTS -> !permanentIds.mayHaveRow(key, keyHash);
            case RowTables.ERASED_TAGS -> !erasedTags.mayHaveRow(key, keyHash);
            default -> false;
        };
    }

    void addChange(TailChange next) {
        if (next.change.kind() != RowChange.Kind.DISCARD_RANGE) {
            switch (next.key[0]) {
                case RowTables.EXPIRING_REQUESTS -> expiringIds.addRecord(next.key, next.keyHash);
                case RowTables.PERMANENT_REQUESTS -> permanentIds.addRow(next.keyHash);
                case RowTables.ERASED_TAGS -> erasedTags.addRow(next.keyHash);
                default -> {}
            }
        }
    }

    void closeFilters() {
        permanentIds.closeFilter();
        erasedTags.closeFilter();
    }
}
