package io.shardgate.disk.store;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The sizes of one store as of their last update. The getters do not block, and the caller of an update keeps the database open. */
final class StoreSizes {
    private final RocksDB database;
    private final StoreMaintenance maintenance;
    private final CompactionDeferral deferral;
    private final AtomicBoolean isStale = new AtomicBoolean();

    /** The rows in all memtables, which a flush will write. */
    private final AtomicLong unflushedBytes = new AtomicLong();

    private volatile long memtableBytes;
    private volatile long sizeBytes;
    private volatile int backlog;

    StoreSizes(RocksDB database, StoreMaintenance maintenance, CompactionDeferral deferral) {
        this.database = database;
        this.maintenance = maintenance;
        this.deferral = deferral;
    }

    /** Returns the size of the table files and the memtables. */
    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the size of the active memtable, or 0 if it is empty. */
    long getMemtableBytes() {
        return memtableBytes;
    }

    long getUnflushedBytes() {
        return unflushedBytes.get();
    }

    /** Returns {@link CompactionRate#computeBacklog}. */
    int getBacklog() {
        return backlog;
    }

    void addUnflushedBytes(long byteCount) {
        unflushedBytes.addAndGet(byteCount);
        maintenance.addUnflushedBytes(byteCount);
    }

    void clearUnflushedBytes() {
        maintenance.addUnflushedBytes(-unflushedBytes.getAndSet(0));
    }

    void setCompactionDeferred(boolean isDeferred) {
        if (deferral.setRequested(isDeferred)) {
            markStale();
            maintenance.requestUpdate();
        }
    }

    void markStale() {
        isStale.set(true);
    }

    void recordFlushStart() {
        markStale();
        memtableBytes = 0;
    }

    void updateSizesIfStale() throws RocksDBException {
        if (isStale.getAndSet(false) || backlog > 0) {
            updateSizes();
        }
    }

    void updateSizes() throws RocksDBException {
        boolean isMemtableEmpty = database.getLongProperty("rocksdb.num-entries-active-mem-table") == 0;
        memtableBytes = isMemtableEmpty ? 0 : database.getLongProperty("rocksdb.cur-size-active-mem-table");
        long allMemtableBytes = database.getLongProperty("rocksdb.cur-size-all-mem-tables");
        int immutableCount = (int) database.getLongProperty("rocksdb.num-immutable-mem-table");
        sizeBytes = database.getLongProperty("rocksdb.live-sst-files-size") + allMemtableBytes;
        maintenance.addUnflushedBytes(allMemtableBytes - unflushedBytes.getAndSet(allMemtableBytes));
        if (immutableCount > 0) {
            markStale();
            maintenance.recordWrite(0);
        }
        backlog = CompactionRate.computeBacklog(
                deferral.updateState(Integer.parseInt(database.getProperty("rocksdb.num-files-at-level0"))),
                immutableCount);
    }
}
