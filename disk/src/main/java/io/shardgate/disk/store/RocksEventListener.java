package io.shardgate.disk.store;

import java.io.IOException;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.FlushJobInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives the events of all RocksDB instances of a node, on their background threads. */
final class RocksEventListener extends AbstractEventListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(RocksEventListener.class);

    interface FlushListener {
        void handleFlushBegin(long memtableBytes) throws IOException;
    }

    private volatile FlushListener flushListener = _ -> {};

    RocksEventListener() {
        super(EnabledEventCallback.ON_FLUSH_BEGIN, EnabledEventCallback.ON_ERROR_RECOVERY_BEGIN);
    }

    /** {@code listener} gets the bytes of an instance's memtables just before each of its flushes. */
    void setFlushListener(FlushListener listener) {
        flushListener = listener;
    }

    @Override
    public void onFlushBegin(RocksDB database, FlushJobInfo flush) {
        try {
            flushListener.handleFlushBegin(database.getLongProperty("rocksdb.cur-size-all-mem-tables"));
        } catch (IOException | RocksDBException e) {
            LOGGER.warn("Cannot provide the space for flush jobId={}: {}", flush.getJobId(), e.toString());
        } finally {
            // The binding creates a wrapper of the instance for each event.
            RocksDatabaseCloser.getDefaultReadOptions(database).close();
        }
    }

    /**
     * Refuses RocksDB's recovery from ENOSPC, whose shared thread deadlocks if an instance fails within 5 s after the close of the last other
     * failed one. Compactions are retried without it, and a failed flush restarts the node. For a flush, the binding prints an exception about an
     * unknown {@code reason} instead of calling this method, which refuses the recovery too.
     */
    @Override
    public boolean onErrorRecoveryBegin(BackgroundErrorReason reason, Status error) {
        return false;
    }
}
