package io.shardgate.disk.store;

import static io.shardgate.disk.DiskFixtures.createKey;
import static io.shardgate.disk.DiskFixtures.createPut;
import static io.shardgate.disk.DiskFixtures.createRandomBytes;
import static io.shardgate.disk.DiskFixtures.encodeText;
import static io.shardgate.disk.DiskFixtures.getTotalBytes;
import static io.shardgate.disk.DiskFixtures.listFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.disk.VolumeSpace;
import io.shardgate.core.row.RowChange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The garbage of a store that is never idle. */
class GarbageCollectionTest {
    private static final int ROW_COUNT = 1000;
    private static final int PAGE_BYTES = 3000;

    @TempDir
    Path directory;

    private CatalogFixture fixture;
    private RocksShardStore store;

    @BeforeEach
    void openStore() throws IOException {
        fixture = CatalogFixture.openCatalog(directory);
        store = (RocksShardStore) fixture.catalog().openStore(new StoreId(7, 3));
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    /** The many small rows make the mean size of a row useless for an estimate. */
    private void writePages() {
        applyChanges(IntStream.range(0, ROW_COUNT)
                .mapToObj(i -> createPut(createKey(i), createRandomBytes(i, PAGE_BYTES)))
                .toList());
        applyChanges(IntStream.range(0, 10 * ROW_COUNT)
                .mapToObj(i -> createPut(encodeText("A" + i), new byte[0]))
                .toList());
        store.flushStore();
    }

    private void applyChanges(List<RowChange> changes) {
        store.applyBatch(changes, store.getAppliedSequence() + 1);
    }

    /** A {@code PUT} leaves empty values. */
    private void removePages(RowChange.Kind kind, int rowCount) {
        applyChanges(
                kind == RowChange.Kind.DISCARD_RANGE
                        ? List.of(new RowChange(kind, createKey(0), createKey(rowCount)))
                        : IntStream.range(0, rowCount)
                                .mapToObj(i -> new RowChange(kind, createKey(i), new byte[0]))
                                .toList());
    }

    /** Keeps the newest snapshot open meanwhile, as a shard does. */
    private void runCleanup() {
        StoreSnapshot snapshot = store.openSnapshot();
        assertThat(store.getCompactor().reclaimSpace(Duration.ofHours(1)))
                .as("isIdle")
                .isFalse();
        snapshot.closeSnapshot();
    }

    private void waitForFreedSpace() {
        await().untilAsserted(() -> assertThat(getTotalBytes(directory)).isLessThan(ROW_COUNT * PAGE_BYTES / 5));
    }

    @ParameterizedTest
    @EnumSource(names = {"PUT", "DELETE", "DISCARD_RANGE"})
    void freesSpaceAfterMassDeletion(RowChange.Kind kind) {
        writePages();
        removePages(kind, 900);

        runCleanup();

        waitForFreedSpace();
        assertThat(store.openSnapshot().getRow(createKey(900))).isEqualTo(createRandomBytes(900, PAGE_BYTES));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void freesDeletedLargeRowsWhileSpaceIsLow(boolean hasLastingSnapshot) {
        writePages();
        store.getCompactor().compactStore();
        StoreSnapshot snapshot = store.openSnapshot();
        removePages(RowChange.Kind.DELETE, ROW_COUNT / (hasLastingSnapshot ? 1 : 8));
        Runnable reportLowSpace = () -> fixture.engine().adaptToSpace(new VolumeSpace(50 << 20, 1 << 30));
        if (hasLastingSnapshot) {
            await().during(Duration.ofSeconds(5)).untilAsserted(reportLowSpace::run);
        }
        snapshot.closeSnapshot();

        await().atMost(Duration.ofSeconds(30)).untilAsserted(() -> {
            reportLowSpace.run();
            assertThat(getTotalBytes(directory)).isLessThan(ROW_COUNT * PAGE_BYTES);
        });
    }

    @Test
    void findsGarbageOfEarlierProcess() throws IOException {
        writePages();
        removePages(RowChange.Kind.DELETE, 900);
        store.flushStore();
        closeFixture();
        openStore();

        runCleanup();

        waitForFreedSpace();
    }

    @Test
    void rewritesNothingForLittleGarbageOrOverwrittenRows() throws IOException {
        writePages();
        List<Path> tables = listFiles(directory, ".sst");
        applyChanges(IntStream.range(0, 600)
                .mapToObj(i -> createPut(createKey(i), createRandomBytes(-i, PAGE_BYTES)))
                .toList());
        removePages(RowChange.Kind.DELETE, 100);

        for (int i = 0; i < 20; i++) {
            runCleanup();
        }

        assertThat(listFiles(directory, ".sst")).isEqualTo(tables);
    }

    @Test
    void rewritesNoFileAfterReleaseOfSnapshot() throws IOException {
        writePages();
        List<Path> tables = listFiles(directory, ".sst");
        applyChanges(List.of());

        store.openSnapshot().closeSnapshot();

        await().during(Duration.ofMillis(500))
                .until(() -> listFiles(directory, ".sst").equals(tables));
    }

    @Test
    void waitsForSnapshotThatKeepsGarbage() throws IOException, InterruptedException {
        writePages();
        List<Path> tables = listFiles(directory, ".sst");
        StoreSnapshot scrubSnapshot = store.openSnapshot();
        removePages(RowChange.Kind.DELETE, 900);
        Thread.sleep(Duration.ofSeconds(StoreCompactor.MAX_READ_SNAPSHOT_SECONDS + 1));

        runCleanup();
        assertThat(listFiles(directory, ".sst")).isEqualTo(tables);

        scrubSnapshot.closeSnapshot();
        runCleanup();
        waitForFreedSpace();
    }
}
