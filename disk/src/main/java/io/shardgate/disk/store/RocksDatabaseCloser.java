package io.shardgate.disk.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;

/** Closes a RocksDB instance completely. {@link RocksDB#close} alone leaks the native options of a private field. */
final class RocksDatabaseCloser {
    private static final VarHandle DEFAULT_READ_OPTIONS = findDefaultReadOptionsField();

    private RocksDatabaseCloser() {}

    static void closeDatabase(RocksDB database) {
        database.close();
        getDefaultReadOptions(database).close();
    }

    static ReadOptions getDefaultReadOptions(RocksDB database) {
        return (ReadOptions) DEFAULT_READ_OPTIONS.get(database);
    }

    private static VarHandle findDefaultReadOptionsField() {
        try {
            return MethodHandles.privateLookupIn(RocksDB.class, MethodHandles.lookup())
                    .findVarHandle(RocksDB.class, "defaultReadOptions_", ReadOptions.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of rocksdbjni lacks the field RocksDB.defaultReadOptions_", e);
        }
    }
}
