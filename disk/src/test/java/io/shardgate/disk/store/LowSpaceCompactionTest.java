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
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Deletions must free space although little of it is left for their compactions. */
class LowSpaceCompactionTest {
    private static final int ROW_COUNT = 2_000;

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

            for (int passIndex = 0; passIndex < 5; passIndex++) {
                assertThat(compactor.flushAndEstimateGarbage().hasDeletedFields())
                        .isTrue();
                compactor.foldAndCompactRows();
            }
            assertThat(store.getSizeBytes()).as("the size after failed passes").isLessThan(fullBytes + (400 << 10));

            fixture.catalog().getResources().setCompactionLimit(1L << 40);
            assertThat(compactor.flushAndEstimateGarbage().hasDeletedFields()).isTrue();
            compactor.foldAndCompactRows();
            assertThat(store.getSizeBytes()).isLessThan(fullBytes * 6 / 10);
            assertThat(compactor.flushAndEstimateGarbage().hasDeletedFields()).isFalse();
        }
    }

    /** The reserve of this volume has 4 MiB. A pass releases half of it, and compactions may take two thirds of that. */
    @Test
    void everyStepOfACompactionFitsIntoTheReleasedReserve() throws IOException, RocksDBException {
        try (RocksResources resources = new RocksResources(CatalogFixture.MEMORY_BYTES, 64 << 20);
                RocksDB database = RocksDB.open(resources.getCreateOptions(), directory.toString())) {
            for (int index = 0; index < ROW_COUNT; index++) {
                database.put(resources.getWriteOptions(), createKey(index), createRandomBytes(index, 8_000));
            }
            // The size of a flushed file depends on the timing, and the first ones move to the last level unchanged.
            try (CompactRangeOptions options =
                    new CompactRangeOptions().setBottommostLevelCompaction(BottommostLevelCompaction.kForce)) {
                database.compactRange(database.getDefaultColumnFamily(), null, null, options);
            }
            long fullBytes = database.getLongProperty("rocksdb.live-sst-files-size");
            for (int index = 0; index < ROW_COUNT; index += 4) {
                database.delete(resources.getWriteOptions(), createKey(index));
            }

            // A step also waits for the deletion of the previous one's input.
            await().atMost(Duration.ofMinutes(1))
                    .pollInterval(Duration.ofMillis(20))
                    .ignoreException(RocksDBException.class)
                    .untilAsserted(() -> {
                        resources.setCompactionLimit((2 << 20) / 3 * 2);
                        database.compactRange();
                    });

            assertThat(database.getLongProperty("rocksdb.live-sst-files-size")).isLessThan(fullBytes * 8 / 10);
        }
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
