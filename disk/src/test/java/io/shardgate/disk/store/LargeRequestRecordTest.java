package io.shardgate.disk.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.RowChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class LargeRequestRecordTest {
    private static final StoreId STORE_ID = new StoreId(0, 0);
    private static final byte[] KEY = {'A', 1};
    private static final byte[] NEXT_KEY = {'A', 1, 0};

    @ParameterizedTest
    @ValueSource(ints = {128 << 10, (128 << 10) + 1, 256 << 10, 20_000_000})
    void readsReplacesAndDiscardsARecordAsOneRow(int recordBytes, @TempDir Path directory) throws IOException {
        byte[] record = createValue(recordBytes);
        byte[] nextRecord = createValue(recordBytes + 1);
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            fixture.catalog().setFormatLevelSource(() -> 3);
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            store.applyBatch(
                    List.of(RowChange.createChange(KEY, record), RowChange.createChange(NEXT_KEY, nextRecord)), 1);
            store.flushStore();
        }

        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            StoreSnapshot firstSnapshot = store.openSnapshot();
            store.applyBatch(List.of(RowChange.createChange(KEY, createValue(50))), 2);
            assertThat(listValues(store.openSnapshot())).containsExactly(createValue(50), nextRecord);
            store.applyBatch(List.of(new RowChange(RowChange.Kind.DISCARD_RANGE, KEY, new byte[] {'A', 2})), 3);

            assertThat(listValues(store.openSnapshot())).isEmpty();
            assertThat(firstSnapshot.getRow(KEY)).isEqualTo(record);
            assertThat(listValues(firstSnapshot)).containsExactly(record, nextRecord);
        }
    }

    /** A release of level 2 would take a header for the record. */
    @ParameterizedTest
    @CsvSource({"2, 1000000", "3, 10"})
    void splitsARecordOnlyFromFormatLevel3(int formatLevel, int expectedBytes, @TempDir Path directory)
            throws Exception {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            fixture.catalog().setFormatLevelSource(() -> formatLevel);
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            store.applyBatch(List.of(RowChange.createChange(KEY, createValue(1_000_000))), 1);
            store.flushStore();
        }

        try (RocksDB database = RocksDB.openReadOnly(
                StoreCatalog.getPath(directory.resolve("stores"), STORE_ID, 0).toString())) {
            assertThat(database.get(KEY).length).isEqualTo(expectedBytes);
        }
    }

    /** A write starts while the memtables are within their memory, so they may exceed it by that one batch. */
    @Test
    void keepsTheMemtablesOfAllStoresWithinTheirMemory(@TempDir Path directory) throws Exception {
        List<RowChange> changes = List.of(RowChange.createChange(KEY, createValue(2_000_000)));
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            List<RocksShardStore> stores = new ArrayList<>();
            for (int shardId = 0; shardId < 64; shardId++) {
                stores.add((RocksShardStore) fixture.catalog().openStore(new StoreId(shardId, 0)));
            }

            for (RocksShardStore store : stores) {
                store.applyBatch(changes, 1);

                assertThat(measureUnflushedBytes(stores)).isLessThan(CatalogFixture.MEMORY_BYTES + (2 << 20));
            }
        }
    }

    private static long measureUnflushedBytes(List<RocksShardStore> stores) throws RocksDBException {
        long totalBytes = 0;
        for (RocksShardStore store : stores) {
            store.getSizes().updateSizes();
            totalBytes += store.getSizes().getUnflushedBytes();
        }
        return totalBytes;
    }

    private static List<byte[]> listValues(StoreSnapshot snapshot) {
        List<byte[]> values = new ArrayList<>();
        snapshot.scanRows(new byte[0], SequenceRow.KEY, (_, value) -> values.add(value));
        return values;
    }

    private static byte[] createValue(int byteCount) {
        byte[] value = new byte[byteCount];
        new Random(byteCount).nextBytes(value);
        return value;
    }
}
