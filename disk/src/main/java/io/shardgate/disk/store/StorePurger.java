package io.shardgate.disk.store;

import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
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

    /** It changes when receipts are discarded. Those name keys of other shards, which may have been erased. */
    private static final byte[] RECEIPT_WATERMARK_KEY = RowTables.createStartKey(RowTables.TRANSACTIONS);

    private static final byte[] RECEIPT_PROOF_KEY = RowTables.createSuccessor(PROOF_KEY);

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

    static boolean isPurgeRequest(RowChange change) {
        return change.key()[0] == RowTables.PURGE_REQUEST
                || (change.key()[0] == RowTables.RECEIPTS && change.kind() == RowChange.Kind.DISCARD_RANGE);
    }

    /** Schedules another attempt if a snapshot retains deleted rows, or the volume lacks the space. */
    void purgeIfRequested() {
        calls.runBackgroundOperation(() -> {
            RocksDB database = calls.getDatabase();
            byte[] request = findOpenRequest(REQUEST_KEY, PROOF_KEY);
            if (request != null) {
                RecordSplitter.deleteOrphanedParts(database, context.resources().getWriteOptions(), writer);
                flushRows();
                if (finishPurge(compactor.removeAllGarbage(), PROOF_KEY, request)) {
                    LOGGER.info("Purged the erased rows of store={}", database.getName());
                }
            }
            byte[] watermark = findOpenRequest(RECEIPT_WATERMARK_KEY, RECEIPT_PROOF_KEY);
            if (watermark != null) {
                flushRows();
                boolean _ = finishPurge(compactor.removeGarbage(RowTables.RECEIPTS), RECEIPT_PROOF_KEY, watermark);
            }
        });
    }

    private byte @Nullable [] findOpenRequest(byte[] requestKey, byte[] proofKey) throws RocksDBException {
        byte[] request = calls.getDatabase().get(requestKey);
        return request == null
                        || Arrays.equals(request, new byte[request.length])
                        || Arrays.equals(request, calls.getDatabase().get(proofKey))
                ? null
                : request;
    }

    /** Returns {@code isComplete}. */
    private boolean finishPurge(boolean isComplete, byte[] proofKey, byte[] request) throws RocksDBException {
        if (isComplete) {
            StoreWriter.runWrite(
                    () -> calls.getDatabase().put(context.resources().getWriteOptions(), proofKey, request));
            flushRows();
        } else {
            context.maintenance().schedulePurge();
        }
        return isComplete;
    }

    private void flushRows() throws RocksDBException {
        folder.requestSnapshot();
        writer.flushRows();
    }
}
