package io.shardgate.disk.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class RocksDatabaseCloserTest {
    @Test
    void freesTheReadOptionsThatRocksDbLeaks(@TempDir Path directory) throws IOException, RocksDBException {
        try (RocksResources resources = new RocksResources(16 << 20, Long.MAX_VALUE)) {
            RocksDB database = RocksDB.open(resources.getCreateOptions(), directory.toString());
            database.close();
            assertThat(RocksDatabaseCloser.getDefaultReadOptions(database).isOwningHandle())
                    .as("rocksdbjni still leaks the options; otherwise remove RocksDatabaseCloser")
                    .isTrue();

            RocksDatabaseCloser.closeDatabase(database);

            assertThat(RocksDatabaseCloser.getDefaultReadOptions(database).isOwningHandle())
                    .isFalse();
        }
    }
}
