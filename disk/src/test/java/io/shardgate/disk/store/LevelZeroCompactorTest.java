package io.shardgate.disk.store;

import static io.shardgate.disk.DiskFixtures.VALUE_BYTES;
import static io.shardgate.disk.DiskFixtures.createKey;
import static io.shardgate.disk.DiskFixtures.createPut;
import static io.shardgate.disk.DiskFixtures.createRandomBytes;
import static io.shardgate.disk.DiskFixtures.listKeys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.VolumeSpace;
import io.shardgate.core.row.RowChange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LevelZeroCompactorTest {
    private static final StoreId STORE_ID = new StoreId(7, 3);
    private static final int FILE_COUNT = 10;
    private static final int ROW_COUNT = 25_000;

    @Test
    void clearsBacklogThatExceedsCompactionLimit(@TempDir Path directory) throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            StoreEngine engine = fixture.engine();
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            reportFreeSpace(engine, 7 << 20);
            for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
                List<RowChange> changes = new ArrayList<>();
                for (int rowIndex = fileIndex; rowIndex < ROW_COUNT; rowIndex += FILE_COUNT) {
                    changes.add(createPut(createKey(rowIndex), createRandomBytes(rowIndex, VALUE_BYTES)));
                }
                store.applyBatch(changes, fileIndex + 1);
                store.flushStore();
            }
            await().until(() -> engine.measureUsage().backlog() > 0);

            // Level 0 has 25 MB, and a compaction may take 16 MiB.
            await().atMost(Duration.ofSeconds(30)).untilAsserted(() -> {
                reportFreeSpace(engine, 24 << 20);
                assertThat(engine.measureUsage().backlog()).isZero();
            });
        }
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            assertThat(listKeys(store)).hasSize(ROW_COUNT);
            // Every file overwrites the sequence, so this also checks the order of the compactions.
            assertThat(store.getAppliedSequence()).isEqualTo(FILE_COUNT);
        }
    }

    /** The volume is so small that {@code freeBytes} exceeds its margin, and no compaction of garbage starts. */
    private static void reportFreeSpace(StoreEngine engine, long freeBytes) {
        StoreEngine.Usage usage = engine.measureUsage();
        engine.adaptToSpace(new VolumeSpace(freeBytes, 50 << 20, 0, usage.sizeBytes(), usage.backlog()));
    }
}
