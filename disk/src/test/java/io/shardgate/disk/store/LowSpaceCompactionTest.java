package io.shardgate.disk.store;

import static io.shardgate.disk.DiskFixtures.createKey;
import static io.shardgate.disk.DiskFixtures.createRandomBytes;
import static io.shardgate.disk.DiskFixtures.encodeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRows;
import io.shardgate.core.row.RowChange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.CompactionOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Deletions must free space although little of it is left for their compactions. */
class LowSpaceCompactionTest {
    private static final int ROW_COUNT = 2_000;
    private static final long VOLUME_BYTES = 64 << 20;

    /** The reserve of that volume has 4 MiB. A pass releases half of it, and compactions may take two thirds of that. */
    private static final long LIMIT_BYTES = (2 << 20) / 3 * 2;

    @TempDir
    Path directory;

    @Test
    void foldWaitsForTheCompactionOfThePreviousRangeAndResumesWithoutAWrite() throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            RocksShardStore store = (RocksShardStore) fixture.catalog().openStore(new StoreId(0, 0));
            StoreCompactor compactor = store.getCompactor();
            changeRows(
                    store,
                    RowChange.Kind.PUT,
                    index -> List.of(createField("kept", index), createField("deleted", -index)));
            compactor.compactStore();
            long fullBytes = store.getSizeBytes();
            changeRows(store, RowChange.Kind.APPEND, _ -> List.of(Field.createDeletion(encodeText("deleted"))));
            fixture.catalog().getResources().setCompactionLimit(0);

            compactor.foldAndCompactRows();
            long firstPassBytes = store.getSizeBytes();
            for (int passIndex = 0; passIndex < 5; passIndex++) {
                assertThat(compactor.flushAndEstimateGarbage().hasDeletedFields())
                        .isTrue();
                compactor.foldAndCompactRows();
            }
            assertThat(store.getSizeBytes())
                    .as("the size after further failed passes")
                    .isEqualTo(firstPassBytes);

            fixture.catalog().getResources().setCompactionLimit(1L << 40);
            assertThat(compactor.flushAndEstimateGarbage().hasDeletedFields()).isTrue();
            compactor.foldAndCompactRows();
            assertThat(store.getSizeBytes()).isLessThan(fullBytes * 6 / 10);
            assertThat(compactor.flushAndEstimateGarbage().hasDeletedFields()).isFalse();
        }
    }

    @Test
    void everyStepOfACompactionFitsIntoTheReleasedReserve() throws IOException, RocksDBException {
        try (RocksResources resources = new RocksResources(CatalogFixture.MEMORY_BYTES, VOLUME_BYTES);
                RocksDB database = openFilledDatabase(resources)) {
            long fullBytes = database.getLongProperty("rocksdb.live-sst-files-size");
            for (int index = 0; index < ROW_COUNT; index += 4) {
                database.delete(resources.getWriteOptions(), createKey(index));
            }

            compactWithinLimit(database, resources, () -> {});

            assertThat(database.getLongProperty("rocksdb.live-sst-files-size")).isLessThan(fullBytes * 8 / 10);
        }
    }

    /** The compaction of a single file, as for a backlog, leaves one file that overlaps the whole last level. */
    @Test
    void fileThatOverlapsTooMuchIsSplit() throws IOException, RocksDBException {
        try (RocksResources resources = new RocksResources(CatalogFixture.MEMORY_BYTES, VOLUME_BYTES);
                RocksDB database = openFilledDatabase(resources);
                CompactionOptions options = new CompactionOptions()) {
            putRows(database, resources, 50);
            database.flush(resources.getFlushOptions());
            String fileName = database.getColumnFamilyMetaData()
                    .levels()
                    .getFirst()
                    .files()
                    .getFirst()
                    .fileName();
            database.compactFiles(options, List.of(fileName), 5, 0, null);
            resources.setCompactionLimit(LIMIT_BYTES);

            LevelZeroCompactor.splitWideFiles(database, resources);

            compactWithinLimit(database, resources, () -> {});
            assertThat(database.getProperty("rocksdb.num-files-at-level5")).isEqualTo("0");
        }
    }

    /** Each file fits the limit alone, but no two do. The deletions fit into one block, which cannot be split, and overlap the whole last level. */
    @Test
    void levelZeroIsCompactedIfEachOfItsFilesFitsAlone() throws IOException, RocksDBException {
        try (RocksResources resources = new RocksResources(CatalogFixture.MEMORY_BYTES, VOLUME_BYTES);
                RocksDB database = openFilledDatabase(resources)) {
            long fullBytes = database.getLongProperty("rocksdb.live-sst-files-size");
            resources.setCompactionLimit(0);
            for (int fileIndex = 0; fileIndex < 4; fileIndex++) {
                try (WriteBatch batch = new WriteBatch()) {
                    for (int index = fileIndex; index < ROW_COUNT; index += 16) {
                        batch.put(createKey(index), createRandomBytes(-index, 8_000));
                    }
                    database.write(resources.getWriteOptions(), batch);
                }
                database.flush(resources.getFlushOptions());
            }
            for (int index = 0; index < ROW_COUNT; index += 10) {
                database.delete(resources.getWriteOptions(), createKey(index));
            }
            database.flush(resources.getFlushOptions());

            compactWithinLimit(database, resources, () -> {
                if (!LevelZeroCompactor.compactNextFile(database, resources)) {
                    LevelZeroCompactor.splitWideFiles(database, resources);
                }
            });

            assertThat(database.getLongProperty("rocksdb.live-sst-files-size")).isLessThan(fullBytes * 92 / 100);
        }
    }

    @Test
    void flushOfAllMemtablesFitsIntoTheReserve() throws IOException {
        try (RocksResources resources = new RocksResources(CatalogFixture.MEMORY_BYTES, VOLUME_BYTES)) {
            Options options = resources.getOpenOptions();

            assertThat(options.maxWriteBufferNumber() * (options.writeBufferSize() + resources.getMaxBatchBytes()))
                    .isLessThan(VOLUME_BYTES / 16 - (1 << 20));
        }
    }

    private RocksDB openFilledDatabase(RocksResources resources) throws RocksDBException {
        RocksDB database = RocksDB.open(resources.getCreateOptions(), directory.toString());
        putRows(database, resources, 1);
        // The size of a flushed file depends on the timing, and the first ones move to the last level unchanged.
        try (CompactRangeOptions options =
                new CompactRangeOptions().setBottommostLevelCompaction(BottommostLevelCompaction.kForce)) {
            database.compactRange(database.getDefaultColumnFamily(), null, null, options);
        }
        return database;
    }

    private static void putRows(RocksDB database, RocksResources resources, int indexStep) throws RocksDBException {
        for (int index = 0; index < ROW_COUNT; index += indexStep) {
            database.put(resources.getWriteOptions(), createKey(index), createRandomBytes(index, 8_000));
        }
    }

    /** A step also waits for the deletion of the previous one's input. */
    private static void compactWithinLimit(
            RocksDB database, RocksResources resources, StoreCalls.Operation preparation) {
        await().atMost(Duration.ofMinutes(1))
                .pollInterval(Duration.ofMillis(20))
                .ignoreException(RocksDBException.class)
                .untilAsserted(() -> {
                    resources.setCompactionLimit(LIMIT_BYTES);
                    preparation.runOperation();
                    database.compactRange();
                });
    }

    private static Field createField(String name, int seed) {
        return Field.createValue(encodeText(name), createRandomBytes(31L * seed + name.length(), 1_000));
    }

    private static void changeRows(RocksShardStore store, RowChange.Kind kind, IntFunction<List<Field>> fields) {
        store.applyBatch(
                IntStream.range(0, ROW_COUNT)
                        .mapToObj(index -> new RowChange(
                                kind,
                                encodeText("H-%06d".formatted(index)),
                                FieldRows.encodeFragment(new byte[] {1}, fields.apply(index))))
                        .toList(),
                store.getAppliedSequence() + 1);
        store.flushStore();
    }
}
