package io.shardgate.disk.store;

import java.io.IOException;
import org.rocksdb.Env;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksMemEnv;

/** Reaches shared RocksDB objects through a temporary instance without files, where the Java API has no usable call. */
final class InMemoryInstance {
    private InMemoryInstance() {}

    /**
     * Makes requests of {@code rateLimiter} on the calling thread, by the flush that recovers a WAL. {@link RateLimiter#request}
     * is not usable: it passes a priority that is out of the bounds of the limiter's arrays.
     */
    static void requestBytes(RateLimiter rateLimiter) throws IOException {
        try (Env environment = new RocksMemEnv(Env.getDefault());
                Options options = new Options()
                        .setEnv(environment)
                        .setCreateIfMissing(true)
                        .setWriteBufferSize(64 << 10)) {
            try (RocksDB database = RocksDB.open(options, "/instance")) {
                database.put(new byte[1], new byte[1]);
            }
            RocksDB.open(options.setRateLimiter(rateLimiter), "/instance").closeE();
        } catch (RocksDBException e) {
            throw new IOException("cannot use a RocksDB instance in memory: " + e.getMessage(), e);
        }
    }
}
