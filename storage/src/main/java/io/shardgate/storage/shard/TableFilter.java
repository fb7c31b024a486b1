package io.shardgate.storage.shard;

import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.runtime.WorkerLane;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Proves rows of one table absent without reading the store. It serves the tables in which nearly every lookup finds nothing, such as
 * that of permanent request IDs. Nothing of it is stored: each member scans the table in the background when it first uses it.
 *
 * <p>Invariant: the filter has every row below {@link #unscannedKey}. A row was either appended since the store was opened, or is in
 * each later snapshot until it is deleted.
 */
final class TableFilter {
    /** The event loop adds this many keys in about 100 microseconds. */
    private static final int MAX_KEYS_PER_STEP = 2_048;
    /** Stored replies can be large. */
    private static final int BYTES_PER_STEP = 4 << 20;

    private static final class ScanStep {
        final long[] keyHashes = new long[MAX_KEYS_PER_STEP];
        int keyCount;
        long byteCount;
        byte @Nullable [] nextKey;
    }

    private final ReplicaContext context;
    private final StoreHandle handle;
    private final StoreSnapshots snapshots;
    private final byte table;
    private final KeyHashFilter hashes;
    /** Only a simulation has a cache that is small enough to lower it. */
    private final int keysPerStep;

    /** Null once the scan has ended. */
    private byte @Nullable [] unscannedKey;

    private boolean isScanStarted;
    private boolean isClosed;

    TableFilter(ReplicaContext context, StoreHandle handle, StoreSnapshots snapshots, byte table) {
        this.snapshots = snapshots;
        this.context = context;
        this.handle = handle;
        this.table = table;
        keysPerStep = Math.clamp(context.node().settings().rowCacheBytes() >> 14, 2, MAX_KEYS_PER_STEP);
        hashes = new KeyHashFilter(context.filterMemory());
        unscannedKey = RowTables.createStartKey(table);
    }

    /** Returns false only if the replica has no row with {@code key}, committed or not. */
    boolean mayHaveRow(byte[] key, long keyHash) {
        if (isClosed || (unscannedKey != null && Arrays.compareUnsigned(key, unscannedKey) >= 0)) {
            startScan();
            return true;
        }
        return hashes.mayHaveHash(keyHash);
    }

    /** An appended row also starts the scan, so that a follower is ready for a failover, and the target of a move for the switch. */
    void addRow(long keyHash) {
        if (!isClosed) {
            hashes.addHash(keyHash);
            startScan();
        }
    }

    void closeFilter() {
        isClosed = true;
        hashes.releaseMemory();
    }

    private void startScan() {
        if (!isScanStarted && context.applyScheduler().isStarted()) {
            isScanStarted = true;
            continueScan();
        }
    }

    private void continueScan() {
        byte[] fromKey = unscannedKey;
        if (fromKey != null && !isClosed) {
            StoreSnapshots.Shared snapshot = snapshots.retainNewest();
            snapshots.releaseTail(snapshot);
            handle.runTask(WorkerLane.BACKGROUND, _ -> Optional.of(scanKeys(snapshot.rows, fromKey)), step -> {
                snapshots.releaseSnapshot(snapshot);
                step.ifPresent(this::finishStep);
            });
        }
    }

    private ScanStep scanKeys(StoreSnapshot rows, byte[] fromKey) {
        ScanStep step = new ScanStep();
        rows.scanStoredValues(fromKey, RowTables.createEndKey(table), (key, storedValue) -> {
            step.keyHashes[step.keyCount++] = RowKey.computeHash(key);
            step.byteCount += storedValue.length;
            if (step.keyCount == keysPerStep || step.byteCount >= BYTES_PER_STEP) {
                step.nextKey = RowTables.createSuccessor(key);
            }
            return step.nextKey == null;
        });
        return step;
    }

    private void finishStep(ScanStep step) {
        for (int index = 0; index < step.keyCount && !isClosed; index++) {
            hashes.addHash(step.keyHashes[index]);
        }
        context.scannedKeyCounter().accept(step.keyCount);
        unscannedKey = step.nextKey;
        continueScan();
    }
}
