package io.shardgate.disk.store;

import static io.shardgate.disk.DiskFixtures.listFiles;
import static io.shardgate.disk.DiskFixtures.listKeys;
import static io.shardgate.disk.DiskFixtures.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.VolumeSpace;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.disk.fault.FileInterceptor;
import io.shardgate.disk.fault.FileInterceptor.CallKind;
import io.shardgate.disk.fault.InterceptorTestBase;
import io.shardgate.disk.file.SpaceReserve;
import io.shardgate.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flushes, compactions and deletions continue after a fault has ended. */
class BackgroundWorkTest extends InterceptorTestBase {
    private static final StoreId STORE_ID = new StoreId(1, 0);
    private static final VolumeSpace AMPLE_SPACE = new VolumeSpace(1L << 40, 1L << 40);
    private static final int STEP_SECONDS = 60;
    private static final Duration TIMEOUT = Duration.ofSeconds(STEP_SECONDS / 2);

    @Test
    void flushContinuesAfterTheClockStepsBack() throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            writeRows(store, 4_000);
            advanceClock(fixture);
            CompletableFuture<Void> flush = CompletableFuture.runAsync(store::flushStore);
            await().during(Duration.ofSeconds(1)).until(() -> !flush.isDone());

            stepClockBack(fixture);

            assertThat(flush).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void compactedFilesAreDeletedAfterTheClockStepsBack() throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            // The compaction must wait for the last flush, whose thread could otherwise rename its input.
            fixture.engine().adaptToSpace(new VolumeSpace(1_000, 1_000));
            causeCompaction(store);
            // The deletion thread reads the clock after the first input file is renamed.
            interceptor.blockCalls(".sst", CallKind.RENAME);
            try {
                fixture.engine().adaptToSpace(AMPLE_SPACE);
                await().during(Duration.ofSeconds(1))
                        .until(() -> listFiles(directory, ".sst").size() == 6);
                advanceClock(fixture);
            } finally {
                interceptor.clearFault();
            }
            await().until(() -> listFiles(directory, ".trash").size() == 3);
            waitForCompaction();
            stepClockBack(fixture);
            List<Path> queuedFiles = listFiles(directory, ".trash");

            causeCompaction(store);
            waitForCompaction();

            await().atMost(TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(listFiles(directory, ".trash")).isSubsetOf(queuedFiles));
        }
    }

    @Test
    void compactionResumesAfterAFullVolumeAlthoughTheFirstStoreIsDeleted() throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            StoreId firstStoreId = new StoreId(0, 0);
            fixture.catalog().openStore(firstStoreId).closeStore();
            fixture.catalog().deleteStore(firstStoreId);
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            // A small volume postpones the compaction, without being short of space.
            fixture.engine().adaptToSpace(new VolumeSpace(1_000, 1_000));
            causeCompaction(store);

            interceptor.failLaterCalls(0, 1, FileInterceptor.ENOSPC, CallKind.WRITE);
            fixture.engine().adaptToSpace(AMPLE_SPACE);

            waitForCompaction();
            assertThat(interceptor.clearFault()).isOne();
            writeRows(store, 200);
            assertThat(store.createCheckpoint()).isNotNull();
            assertThat(((RocksShardStore) store).getCompactor().compactStore()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stoppedWriteWaitsAfterACompactionHasMetAFullVolume(boolean isPurge) throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            RocksShardStore store = (RocksShardStore) fixture.catalog().openStore(STORE_ID);
            fixture.engine().adaptToSpace(new VolumeSpace(1_000, 1_000));
            causeCompaction(store);
            interceptor.failLaterCalls(0, 1, FileInterceptor.ENOSPC, CallKind.WRITE);
            fixture.engine().adaptToSpace(AMPLE_SPACE);
            waitForCompaction();
            assertThat(interceptor.clearFault()).isOne();

            if (isPurge) {
                fixture.catalog().setFormatLevelSource(() -> FormatLevels.MAX_SUPPORTED);
                eraseLargeRecord(store);
            }
            interceptor.blockCalls(".sst", CallKind.SYNC);
            CompletableFuture<Void> write;
            try {
                int memtableCount =
                        fixture.catalog().getResources().getOpenOptions().maxWriteBufferNumber();
                for (int index = 0; index < memtableCount; index++) {
                    writeRows(store, 1);
                    store.startFlush();
                }
                write = CompletableFuture.runAsync(() -> {
                    if (isPurge) {
                        store.getPurger().purgeIfRequested();
                    }
                    writeRows(store, 101);
                });
                await().during(Duration.ofSeconds(1)).until(() -> !write.isDone());
            } finally {
                interceptor.clearFault();
            }

            assertThat(write).succeedsWithin(TIMEOUT);
            assertThat(listKeys(store)).contains("row-00000100");
        }
    }

    /** Leaves the record's parts to the next purge. */
    private static void eraseLargeRecord(ShardStore store) {
        byte[] key = {RowTables.PERMANENT_REQUESTS, 1};
        store.applyBatch(
                List.of(RowChange.createChange(key, new byte[2 * RecordSplitter.PART_BYTES])),
                store.getAppliedSequence() + 1);
        store.applyBatch(
                List.of(
                        RowChange.createChange(key, new byte[1]),
                        RowChange.createChange(new byte[] {RowTables.PURGE_REQUEST}, new byte[] {1})),
                store.getAppliedSequence() + 1);
    }

    /** Another program takes the space that the reserve has released for the flush, and only that. */
    @Test
    @ExpectedFailure("No space left on device")
    void flushSucceedsAfterOneOfItsWritesHasMetAFullVolume() throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            writeRows(store, 100);
            interceptor.failLaterCalls(0, 1, FileInterceptor.ENOSPC, CallKind.WRITE);

            store.flushStore();

            assertThat(interceptor.clearFault()).isOne();
        }
    }

    @Test
    void undeletableFileKeepsNoOtherInTheTrash() throws IOException {
        Path trash = Files.createDirectory(directory.resolve("trash"));
        Path damagedFile = Files.createFile(trash.resolve("a-damaged"));
        Files.createFile(trash.resolve("b-intact"));
        interceptor.failCalls("a-damaged", FileInterceptor.EIO, CallKind.UNLINK);

        try (CatalogFixture _ = CatalogFixture.openCatalog(directory)) {
            await().untilAsserted(() -> assertThat(listFiles(trash, "")).containsExactly(damagedFile));
        }
    }

    @Test
    void waitingCompactionLeavesTheReserveThatDeletionsNeed() throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            SpaceReserve reserve = fixture.deleter().getReserve();
            reserve.resizeReserve(12 << 20, 0);
            VolumeSpace fullVolume = new VolumeSpace(0, 1 << 30);
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            fixture.engine().adaptToSpace(fullVolume);
            for (int index = 0; index < 6; index++) {
                writeRows(store, 1);
                store.flushStore();
            }

            await().during(Duration.ofSeconds(8)).atMost(TIMEOUT).untilAsserted(() -> {
                fixture.engine().adaptToSpace(fullVolume);
                assertThat(reserve.getSizeBytes()).isGreaterThan(fullVolume.getMinAvailableBytes());
            });
        }
    }

    /** Hidden free space is what the node sees while another program takes all that it releases. */
    @Test
    void onlyAFlushThatBeginsTakesThePartOfTheReserveForDeletions() throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            SpaceReserve reserve = fixture.deleter().getReserve();
            reserve.resizeReserve(12 << 20, 0);
            fixture.engine().adaptToSpace(new VolumeSpace(1 << 30, 1 << 30));
            interceptor.hideFreeSpace(true);

            for (int index = 0; index < 100; index++) {
                writeRows(store, 1);
            }
            long keptBytes = reserve.getSizeBytes();
            store.flushStore();

            assertThat(keptBytes).isEqualTo(8 << 20);
            assertThat(keptBytes - reserve.getSizeBytes()).isBetween(100_000L, 1L << 20);
        }
    }

    @Test
    void compactionResumesAfterTheClockStepsBackOnAFullVolume() throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            fixture.engine().adaptToSpace(new VolumeSpace(1_000, 1_000));
            causeCompaction(fixture.catalog().openStore(STORE_ID));
            interceptor.hideFreeSpace(true);
            interceptor.failLaterCalls(0, 1, FileInterceptor.ENOSPC, CallKind.WRITE);
            long writtenBytes = fixture.catalog().getBackgroundWriteBytes();
            advanceClock(fixture);
            await().during(Duration.ofSeconds(1))
                    .atMost(TIMEOUT)
                    .until(() -> fixture.catalog().getBackgroundWriteBytes() > writtenBytes);

            interceptor.hideFreeSpace(false);
            stepClockBack(fixture);
            fixture.engine().adaptToSpace(AMPLE_SPACE);

            waitForCompaction();
            assertThat(interceptor.clearFault()).isOne();
        }
    }

    private static void causeCompaction(ShardStore store) {
        for (int index = 0; index < 4; index++) {
            writeRows(store, 100);
            store.flushStore();
        }
    }

    /** The sequence row gets a file of its own. */
    private void waitForCompaction() {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(listFiles(directory, ".sst")).hasSize(2));
    }

    private void advanceClock(CatalogFixture fixture) {
        interceptor.setClockOffset(STEP_SECONDS);
        fixture.engine().adaptToSpace(AMPLE_SPACE);
    }

    private void stepClockBack(CatalogFixture fixture) {
        long writtenBytes = fixture.catalog().getBackgroundWriteBytes();
        interceptor.setClockOffset(0);
        fixture.engine().adaptToSpace(AMPLE_SPACE);
        await().atMost(TIMEOUT).until(() -> fixture.catalog().getBackgroundWriteBytes() > writtenBytes);
    }
}
