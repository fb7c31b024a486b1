package io.shardgate.disk.store;

import static io.shardgate.disk.DiskFixtures.VALUE_BYTES;
import static io.shardgate.disk.DiskFixtures.createKey;
import static io.shardgate.disk.DiskFixtures.createRandomBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class GarbageEstimatorTest {
    /** Each deleted hash discards a range of its own. The 1,024 remembered ones alone have a quarter of the bytes. */
    @Test
    void countsMoreRangesThanAStoreRemembers(@TempDir Path directory) throws IOException, RocksDBException {
        try (RocksResources resources = new RocksResources(64 << 20, Long.MAX_VALUE);
                RocksDB database = RocksDB.open(resources.getCreateOptions(), directory.toString())) {
            for (int i = 0; i < 5000; i++) {
                database.put(resources.getWriteOptions(), createKey(i), createRandomBytes(i, VALUE_BYTES));
            }
            database.flush(resources.getFlushOptions());
            DiscardedRanges ranges = new DiscardedRanges();
            for (int i = 0; i < 4000; i++) {
                var _ = ranges.addRange(new RowChange(
                        RowChange.Kind.DISCARD_RANGE, createKey(i), RowTables.createPrefixEnd(createKey(i))));
            }

            assertThat(GarbageEstimator.estimateGarbageBytes(database, ranges))
                    .isBetween(3000L * VALUE_BYTES, 5000L * VALUE_BYTES);
        }
    }
}
