package io.shardgate.disk.store;

import static io.shardgate.disk.DiskFixtures.listFiles;
import static io.shardgate.disk.DiskFixtures.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactionDeferralTest {
    @TempDir
    Path directory;

    private CatalogFixture fixture;
    private RocksShardStore store;

    @BeforeEach
    void deferNineFiles() throws IOException {
        fixture = CatalogFixture.openCatalog(directory);
        store = (RocksShardStore) fixture.catalog().openStore(new StoreId(1, 0));
        store.setCompactionDeferred(true);
        store.updateSizesIfStale();
        flushFiles(9);
    }

    @AfterEach
    void closeCatalog() {
        fixture.close();
    }

    @Test
    void deferredFilesAreNoBacklogAndAreCompactedAfterwards() {
        await().during(Duration.ofMillis(1_500)).until(() -> countTables("1") == 9);
        assertThat(store.getCompactionBacklog()).isZero();

        store.setCompactionDeferred(false);

        await().until(() -> countTables("1") < 4);
    }

    @Test
    void longMoveCompactsAgain() {
        flushFiles(3);
        await().until(() -> countTables("1") < 4);

        flushFiles(5);

        await().until(() -> countTables("1") < 5);
    }

    @Test
    void installedCopyStartsNoCompaction() throws IOException {
        Path clone = fixture.catalog()
                .getCheckpoints()
                .cloneCheckpoint(store.createCheckpoint().checkpointId());

        ShardStore copy = fixture.catalog().installStore(clone, new StoreId(2, 1), true);

        await().during(Duration.ofMillis(1_500)).until(() -> countTables("2") == 9);
        assertThat(copy.getCompactionBacklog()).isZero();
        copy.setCompactionDeferred(false);
        await().until(() -> countTables("2") < 4);
    }

    private void flushFiles(int fileCount) {
        for (int index = 0; index < fileCount; index++) {
            writeRows(store, 10);
            store.flushStore();
        }
    }

    private long countTables(String shardId) throws IOException {
        return listFiles(directory.resolve("stores"), ".sst").stream()
                .filter(path -> path.toString().endsWith(".sst"))
                .filter(path ->
                        directory.resolve("stores").relativize(path).toString().matches("\\D*" + shardId + "\\D.*"))
                .count();
    }
}
