package io.shardgate.disk.store;

import io.shardgate.core.row.RowVisitor;
import io.shardgate.disk.file.CloseGuard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Runs calls on the database of a store: it keeps the database open, and diagnoses their failures. */
final class StoreCalls {
    interface Operation {
        void runOperation() throws RocksDBException;
    }

    interface Query<T> {
        T callOperation() throws IOException, RocksDBException;
    }

    private final RocksDB database;
    private final CloseGuard guard;
    private final StoreIntegrity integrity;
    private final Path directory;
    private final ReadHangs readHangs;

    /** An error that background work found. The next write or flush throws it. */
    private volatile @Nullable RocksDBException backgroundFailure;

    StoreCalls(RocksDB database, StoreIntegrity integrity, Path directory, ReadHangs readHangs) {
        this.database = database;
        this.integrity = integrity;
        this.directory = directory;
        this.readHangs = readHangs;
        guard = new CloseGuard("store=" + directory);
    }

    RocksDB getDatabase() {
        return database;
    }

    CloseGuard getGuard() {
        return guard;
    }

    void throwBackgroundFailure() throws RocksDBException {
        RocksDBException failure = backgroundFailure;
        if (failure != null) {
            throw failure;
        }
    }

    /** Does nothing once the store is closed, and keeps a failure for {@link #throwBackgroundFailure}. */
    void runBackgroundOperation(Operation operation) {
        if (guard.tryBeginCall()) {
            try {
                operation.runOperation();
            } catch (RocksDBException e) {
                if (!guard.isClosed()) {
                    backgroundFailure = e;
                }
            } finally {
                guard.endCall();
            }
        }
    }

    void runOperation(String name, Operation operation) {
        boolean _ = callOperation(name, () -> {
            operation.runOperation();
            return true;
        });
    }

    void runRead(String name, Operation operation) {
        boolean _ = callRead(name, () -> {
            operation.runOperation();
            return true;
        });
    }

    /** Like {@link #callOperation}, for a call that waits for no other store, so that a hang is due to this one. */
    <T> T callRead(String name, Query<T> query) {
        readHangs.beginRead(directory);
        try {
            return callOperation(name, query);
        } finally {
            readHangs.endRead();
        }
    }

    /** Calls {@code visitor} within {@link #runRead}. Its time does not count as the store's, and a new call starts after it. */
    boolean callVisitor(RowVisitor visitor, byte[] key, byte[] value) {
        readHangs.endRead();
        try {
            return visitor.visitRow(key, value);
        } finally {
            readHangs.beginRead(directory);
        }
    }

    <T> T callOperation(String name, Query<T> query) {
        guard.beginCall();
        try {
            return query.callOperation();
        } catch (RocksDBException e) {
            throw integrity.diagnoseFailure(e, name);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot " + name + " path=" + database.getName() + ": " + e, e);
        } finally {
            guard.endCall();
        }
    }
}
