package io.shardgate.disk.store;

import io.shardgate.disk.file.FileDeleter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** A catalog in the subdirectory {@code stores} of a test directory. */
record CatalogFixture(FileDeleter deleter, StoreEngine engine, StoreCatalog catalog) implements AutoCloseable {
    static final long MEMORY_BYTES = 16 << 20;

    static CatalogFixture openCatalog(Path directory) throws IOException {
        return openCatalog(directory, Duration.ofHours(1));
    }

    static CatalogFixture openCatalog(Path directory, Duration idleDelay) throws IOException {
        FileDeleter deleter = new FileDeleter(directory.resolve("trash"));
        StoreCatalog.Settings settings = new StoreCatalog.Settings(
                directory.resolve("stores"),
                Files.createDirectories(directory.resolve("temporary")),
                directory.resolve("state"),
                "storage-0-0",
                "127.0.0.1:1");
        StoreEngine engine = new StoreEngine(MEMORY_BYTES, 1, deleter.getReserve(), idleDelay);
        return new CatalogFixture(deleter, engine, new StoreCatalog(settings, deleter, engine));
    }

    @Override
    public void close() {
        catalog.close();
        engine.close();
        deleter.close();
    }
}
