package io.shardgate.disk.store;

import io.shardgate.disk.file.CloseGuard;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Runs calls on the database of a store: it keeps the database open, and diagnoses their failures. */
record StoreCalls(RocksDB database, CloseGuard guard, StoreIntegrity integrity) {
    interface Operation {
        void runOperation() throws RocksDBException;
    }

    interface Query<T> {
        T callOperation() throws IOException, RocksDBException;
    }

    void runOperation(String name, Operation operation) {
        boolean _ = callOperation(name, () -> {
            operation.runOperation();
            return true;
        });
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
