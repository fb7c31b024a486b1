package io.shardgate.disk.store;

import io.shardgate.core.row.RowTables;
import java.util.Arrays;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites a store's files after an erasure. A copy of the {@link RowTables#PURGE_REQUEST} row under a key of the store's own proves that the files
 * have nothing that was deleted before that row was written. A checkpoint has that proof too, so a move, a split or a restart causes no purge.
 */
final class StorePurger {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorePurger.class);
    private static final byte[] REQUEST_KEY = RowTables.createStartKey(RowTables.PURGE_REQUEST);
    private static final byte[] PROOF_KEY = RowTables.createSuccessor(SequenceRow.KEY);

    private final StoreContext context;
    private final StoreCalls calls;
    private final StoreWriter writer;
    private final RowFolder folder;
    private final StoreCompactor compactor;

    StorePurger(
            StoreContext context, StoreCalls calls, StoreWriter writer, RowFolder folder, StoreCompactor compactor) {
        this.context = context;
        this.calls = calls;
        this.writer = writer;
        this.folder = folder;
        this.compactor = compactor;
    }

    /** Schedules another attempt if a snapshot retains deleted rows, or the volume lacks the space. */
    void purgeIfRequested() {
        calls.runBackgroundOperation(() -> {
            RocksDB database = calls.getDatabase();
            byte[] request = database.get(REQUEST_KEY);
            if (request == null || Arrays.equals(request, database.get(PROOF_KEY))) {
                return;
            }
            WriteOptions options = context.resources().getWriteOptions();
            RecordSplitter.deleteOrphanedParts(database, options);
            folder.requestSnapshot();
            writer.flushRows();
            if (!compactor.removeAllGarbage()) {
                context.maintenance().schedulePurge();
                return;
            }
            database.put(options, PROOF_KEY, request);
            folder.requestSnapshot();
            writer.flushRows();
            LOGGER.info("Purged the erased rows of store={}", database.getName());
        });
    }
}
