package io.shardgate.disk.store;

import static io.shardgate.disk.DiskFixtures.createRandomBytes;
import static io.shardgate.disk.DiskFixtures.listFiles;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class TrimmedReplyPurgeTest {
    private static final byte[] KEY = {RowTables.PERMANENT_REQUESTS, 1};
    private static final StoreId STORE_ID = new StoreId(0, 0);
    private static final byte[] RECORD = createRandomBytes(1, 200_000);

    @TempDir
    Path directory;

    @BeforeEach
    void storeRecord() throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            fixture.catalog().setFormatLevelSource(() -> FormatLevels.MAX_SUPPORTED);
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            store.applyBatch(List.of(RowChange.createChange(KEY, RECORD)), 1);
            store.flushStore();
        }
        assertThat(listTablesWithRecord()).isNotEmpty();
    }

    /** The trim after a split deletes the sibling's permanent request records in this way, and requests no purge. */
    @Test
    void compactionRemovesEveryPartOfADeletedRequestRecord() throws IOException {
        applyChangeAndRun(
                RowChange.createChange(KEY, null), store -> store.getCompactor().compactStore());

        assertThat(listTablesWithRecord()).isEmpty();
    }

    @Test
    void purgeRemovesThePartsThatThePreviousReleaseHasLeft() throws IOException, RocksDBException {
        try (RocksResources resources = new RocksResources(CatalogFixture.MEMORY_BYTES, 1L << 40);
                RocksDB database = RocksDB.open(
                        resources.getOpenOptions(),
                        StoreCatalog.getPath(directory.resolve("stores"), STORE_ID, 0)
                                .toString())) {
            database.delete(resources.getWriteOptions(), KEY);
            database.flush(resources.getFlushOptions());
        }

        applyChangeAndRun(
                RowChange.createChange(new byte[] {RowTables.PURGE_REQUEST}, createRandomBytes(2, 16)),
                store -> store.getPurger().purgeIfRequested());

        assertThat(listTablesWithRecord()).isEmpty();
    }

    private void applyChangeAndRun(RowChange change, Consumer<RocksShardStore> action) throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            RocksShardStore store = (RocksShardStore) fixture.catalog().openStore(STORE_ID);
            store.applyBatch(List.of(change), 2);
            action.accept(store);
        }
    }

    private List<Path> listTablesWithRecord() throws IOException {
        List<Path> matches = new ArrayList<>();
        for (Path table : listFiles(directory, ".sst")) {
            String content = Files.readString(table, ISO_8859_1);
            if (IntStream.of(50_000, 150_000)
                    .anyMatch(offset -> content.contains(new String(RECORD, offset, 32, ISO_8859_1)))) {
                matches.add(table);
            }
        }
        return matches;
    }
}
