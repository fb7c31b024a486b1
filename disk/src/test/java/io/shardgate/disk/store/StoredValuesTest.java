package io.shardgate.disk.store;

import static io.shardgate.disk.DiskFixtures.createPut;
import static io.shardgate.disk.DiskFixtures.createRandomBytes;
import static io.shardgate.disk.DiskFixtures.encodeText;
import static io.shardgate.disk.DiskFixtures.findFile;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.FieldRows;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowCodec;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Appends, coalescing and compression, as a snapshot sees them. */
class StoredValuesTest {
    private static final StoreId STORE_ID = new StoreId(7, 3);

    @TempDir
    Path directory;

    private static byte[] createPage(long seed, int length) {
        Random random = new Random(seed);
        StringBuilder text = new StringBuilder();
        while (text.length() < length) {
            text.append("{\"type\":\"sword\",\"level\":")
                    .append(random.nextInt(100))
                    .append('}');
        }
        return encodeText(text.substring(0, length));
    }

    /** Table F is one of format 1, whose values are stored as they are. */
    @ParameterizedTest
    @ValueSource(chars = {'F', 'J'})
    void matchesModelWithManyChangesOfEachRow(char table) throws IOException {
        Random random = new Random(table);
        Map<String, String> model = new TreeMap<>();
        for (int round = 0; round < 6; round++) {
            try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
                ShardStore store = fixture.catalog().openStore(STORE_ID);
                for (int batchIndex = 0; batchIndex < 20; batchIndex++) {
                    StoreSnapshot earlier = store.openSnapshot();
                    Map<String, String> earlierModel = Map.copyOf(model);
                    List<RowChange> changes = new ArrayList<>();
                    for (int i = 0; i < 40; i++) {
                        String key = table + "-shared-prefix-" + random.nextInt(30);
                        changes.add(createRandomChange(random, key));
                        applyToModel(model, key, changes.getLast());
                    }
                    store.applyBatch(changes, round);
                    assertRows(earlier, table, earlierModel);
                    earlier.closeSnapshot();
                    // This snapshot is still open when the store is closed.
                    assertRows(store.openSnapshot(), table, model);
                }
                store.flushStore();
            }
        }
    }

    private static RowChange createRandomChange(Random random, String key) {
        int length = random.nextInt(1 << random.nextInt(15));
        byte[] value = random.nextBoolean()
                ? createPage(random.nextLong(), length)
                : createRandomBytes(random.nextLong(), length);
        return switch (random.nextInt(8)) {
            case 0 -> RowChange.createChange(encodeText(key), null);
            case 1 -> createPut(encodeText(key), value);
            default -> new RowChange(RowChange.Kind.APPEND, encodeText(key), value);
        };
    }

    private static void applyToModel(Map<String, String> model, String key, RowChange change) {
        String value = new String(change.value(), ISO_8859_1);
        switch (change.kind()) {
            case DELETE -> model.remove(key);
            case APPEND -> model.merge(key, value, String::concat);
            default -> model.put(key, value);
        }
    }

    private static void assertRows(StoreSnapshot snapshot, char table, Map<String, String> expected) {
        assertThat(scanRows(snapshot, table + "-shared-prefix-", table + "-shared-prefix-z"))
                .isEqualTo(expected);
        expected.forEach((key, value) -> assertThat(snapshot.getRow(encodeText(key)))
                .asString(ISO_8859_1)
                .isEqualTo(value));
    }

    private static Map<String, String> scanRows(StoreSnapshot snapshot, String fromKey, String toKey) {
        Map<String, String> rows = new TreeMap<>();
        snapshot.scanRows(
                encodeText(fromKey),
                encodeText(toKey),
                (key, value) -> rows.put(new String(key, ISO_8859_1), new String(value, ISO_8859_1)) == null);
        return rows;
    }

    @Test
    void scannedRecordsEqualTheDecodedRowsAfterTheScan() throws IOException {
        Random random = new Random(1);
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            for (int sequence = 1; sequence <= 200; sequence++) {
                byte[] key = {sequence % 5 == 0 ? RowTables.CHUNKS : RowTables.PAGES, (byte) (sequence % 50)};
                Field field = Field.createValue(
                        encodeText("item" + random.nextInt(3)), createPage(sequence, 1 << random.nextInt(15)));
                byte[] fragment = FieldRows.encodeFragment(new byte[0], List.of(field));
                store.applyBatch(List.of(new RowChange(RowChange.Kind.APPEND, key, fragment)), sequence);
            }
            StoreSnapshot snapshot = store.openSnapshot();
            Map<RowKey, ByteBuffer> records = new TreeMap<>();

            RowCodec codec = fixture.catalog().getRowCodec();
            snapshot.scanStoredValues(
                    encodeText("@"),
                    encodeText("Z"),
                    (key, storedValue) -> records.put(new RowKey(key), codec.decodeRecord(key, storedValue)) == null);

            assertThat(records)
                    .hasSize(50)
                    .allSatisfy((key, record) ->
                            assertThat(record).isEqualTo(Records.decodeRow(key.bytes(), snapshot.getRow(key.bytes()))));
        }
    }

    @Test
    void storedValueOfAPageAcceptsAppendedFragments() {
        byte[] key = {RowTables.PAGES, 1};
        byte[] name = encodeText("item");
        byte[] row = FieldRows.encodeFragment(new byte[0], List.of(Field.createValue(name, createPage(1, 8_000))));
        byte[] fragment = FieldRows.encodeFragment(new byte[0], List.of(Field.createValue(name, encodeText("sword"))));
        try (ValueCompressor codec = new ValueCompressor()) {
            byte[] storedRow = codec.encodeValue(key, row);
            byte[] suffix = codec.encodeValue(key, fragment);

            byte[] storedValue = ByteBuffer.allocate(storedRow.length + suffix.length)
                    .put(storedRow)
                    .put(suffix)
                    .array();

            assertThat(storedValue).hasSizeLessThan(row.length / 2);
            assertThat(codec.countAppendedBytes(storedValue)).isEqualTo(suffix.length);
            assertThat(new FieldRecord(codec.decodeRecord(key, storedValue)).encodeRow())
                    .isEqualTo(fragment);
        }
    }

    /** LZ4 alone leaves a fifth of these pages. */
    @Test
    void compressesPages() throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            store.applyBatch(
                    IntStream.range(0, 100)
                            .mapToObj(i -> createPut(encodeText("I" + i), createPage(i, 16_000)))
                            .toList(),
                    1);
            store.flushStore();
            assertThat(findFile(directory, ".sst").toFile().length()).isLessThan(100 * 16_000 / 10);
        }
    }

    /** The table file has format 1's prefix filter, and a value that would be a valid segment. */
    @Test
    void readsTableFileOfFormat1() throws IOException, RocksDBException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory);
                Options options = new Options().setCreateIfMissing(true).useFixedLengthPrefixExtractor(9);
                BloomFilter filter = new BloomFilter(10);
                FlushOptions flushOptions = new FlushOptions()) {
            Path path = directory.resolve("format-1");
            options.setTableFormatConfig(new BlockBasedTableConfig()
                    .setFilterPolicy(filter)
                    .setIndexType(IndexType.kTwoLevelIndexSearch)
                    .setPartitionFilters(true));
            try (RocksDB database = RocksDB.open(options, path.toString())) {
                database.put(encodeText("F00000001a"), new byte[] {2, 'x'});
                database.put(encodeText("F00000003a"), new byte[] {2, 'y'});
                database.flush(flushOptions);
            }
            StoreDirectory.writeFormatFile(path);
            StoreSnapshot snapshot =
                    fixture.catalog().installStore(path, STORE_ID, false).openSnapshot();

            assertThat(scanRows(snapshot, "F00000001", "F00000001z")).isEqualTo(Map.of("F00000001a", "\2x"));
            assertThat(scanRows(snapshot, "F00000002", "F00000004")).isEqualTo(Map.of("F00000003a", "\2y"));
            assertThat(scanRows(snapshot, "F0000", "F0000z")).hasSize(2);
        }
    }
}
