package io.shardgate.disk.store;

import static io.shardgate.disk.DiskFixtures.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRows;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.disk.DiskFixtures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.StringAppendOperator;

/** A row stays small however many fragments are appended to it without the record cache. */
class AppendedRowTest {
    private static final StoreId STORE_ID = new StoreId(0, 0);
    private static final byte[] KEY = encodeText("H-a-busy-hash");
    private static final int FRAGMENT_COUNT = 2_000;
    private static final int MAX_ROW_BYTES = 1 << 20;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 500})
    void appendsAreFoldedBeforeTheyAreStored(int batchSize) throws Exception {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ShardStore store = createStore(fixture);
            for (int index = 0; index < FRAGMENT_COUNT; index += batchSize) {
                store.applyBatch(
                        IntStream.range(index, index + batchSize)
                                .mapToObj(seed -> new RowChange(
                                        RowChange.Kind.APPEND, KEY, encodeFields(createState(seed, false))))
                                .toList(),
                        index + 2);
            }
            store.flushStore();
            assertThat(Records.normalizeRow(KEY, DiskFixtures.readRow(store, KEY)))
                    .isEqualTo(createExpectedRow(false));
        }
        assertStoredRowIsSmall();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oversizedRowOfAnEarlierReleaseIsReadFoldedAndReplaced(boolean isCompressible) throws Exception {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            createStore(fixture).flushStore();
        }
        try (StringAppendOperator operator = new StringAppendOperator("");
                Options options = new Options().setMergeOperator(operator);
                RocksDB database = RocksDB.open(options, getStorePath());
                ValueCompressor compressor = new ValueCompressor()) {
            for (int seed = 0; seed < FRAGMENT_COUNT; seed++) {
                database.merge(KEY, compressor.encodeValue(KEY, encodeFields(createState(seed, isCompressible))));
            }
        }
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            List<byte[]> rows = new ArrayList<>();
            rows.add(DiskFixtures.readRow(store, KEY));
            DiskFixtures.scanRows(store, KEY, RowTables.createSuccessor(KEY), (_, row) -> rows.add(row));
            // The replacement of the row must precede this append.
            store.applyBatch(
                    List.of(new RowChange(RowChange.Kind.APPEND, KEY, encodeFields(createState(-1, false)))), 2);
            store.flushStore();

            assertThat(rows)
                    .extracting(Arrays::hashCode)
                    .hasSize(2)
                    .containsOnly(Arrays.hashCode(createExpectedRow(isCompressible)));
            assertThat(Records.normalizeRow(KEY, DiskFixtures.readRow(store, KEY)))
                    .isEqualTo(encodeFields(createGold(), createState(-1, false)));
        }
        assertStoredRowIsSmall();
    }

    @Test
    void pagesThatNoCacheHoldsKeepFewFragments() throws Exception {
        List<byte[]> pageKeys = IntStream.range(0, 100)
                .mapToObj(index -> encodeText("@page" + index))
                .toList();
        byte[] fragment = encodeFields(Field.createValue(encodeText("item"), new byte[200]));
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            for (int sequence = 1; sequence <= 300; sequence++) {
                RowChange.Kind kind = sequence == 1 ? RowChange.Kind.PUT : RowChange.Kind.APPEND;
                store.applyBatch(
                        pageKeys.stream()
                                .map(key -> new RowChange(kind, key, fragment))
                                .toList(),
                        sequence);
            }

            IntSummaryStatistics rowBytes = pageKeys.stream()
                    .mapToInt(key -> DiskFixtures.readRow(store, key).length)
                    .summaryStatistics();
            assertThat(rowBytes.getAverage()).isLessThan(6_000);
            // The sequences seed the choice of the folds, so the maximum is the same in every run.
            assertThat(rowBytes.getMax()).isLessThan(25_000);
        }
    }

    private static ShardStore createStore(CatalogFixture fixture) throws IOException {
        ShardStore store = fixture.catalog().openStore(STORE_ID);
        store.applyBatch(List.of(RowChange.createChange(KEY, encodeFields(createGold()))), 1);
        return store;
    }

    private void assertStoredRowIsSmall() throws RocksDBException {
        try (StringAppendOperator operator = new StringAppendOperator("");
                Options options = new Options().setMergeOperator(operator);
                RocksDB database = RocksDB.openReadOnly(options, getStorePath());
                ValueCompressor compressor = new ValueCompressor()) {
            int rowBytes = compressor.decodeValue(KEY, database.get(KEY)).length;
            assertThat(rowBytes).isLessThan(MAX_ROW_BYTES);
        }
    }

    private String getStorePath() {
        return directory.resolve("stores/shard-0-move-0-revision-0").toString();
    }

    private static byte[] createExpectedRow(boolean isCompressible) {
        return encodeFields(createGold(), createState(FRAGMENT_COUNT - 1, isCompressible));
    }

    private static Field createGold() {
        return Field.createValue(encodeText("gold"), encodeText("500"));
    }

    private static Field createState(int seed, boolean isCompressible) {
        return Field.createValue(
                encodeText("state"),
                Arrays.copyOf(DiskFixtures.createRandomBytes(seed, isCompressible ? 8 : 8_000), 8_000));
    }

    private static byte[] encodeFields(Field... fields) {
        return FieldRows.encodeFragment(new byte[] {1}, List.of(fields));
    }
}
