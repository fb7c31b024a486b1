package io.shardgate.disk;

import static io.shardgate.disk.DiskFixtures.openDisk;
import static io.shardgate.disk.DiskFixtures.scanRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRows;
import io.shardgate.core.row.RowTables;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The attribution of hanging reads to a store. A named pipe in place of a store's file makes its read hang. */
class ReadHangTest {
    private static final StoreId STORE_ID = new StoreId(0, 0);
    private static final StoreId OTHER_STORE_ID = new StoreId(1, 0);

    @TempDir
    Path directory;

    @Test
    void storeIsDamagedAfterItsSecondHang() throws Exception {
        recordHang(List.of(STORE_ID));
        recordHang(List.of(STORE_ID));

        try (FileDisk disk = openDisk(directory)) {
            assertThatThrownBy(() -> disk.openStore(STORE_ID))
                    .isInstanceOf(StoreDamageException.class)
                    .hasMessageContaining("hung in two processes");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void storeIsDamagedAfterItsSecondHungScan(int visitedRowCount) throws Exception {
        recordHungScan(List.of(STORE_ID), visitedRowCount);
        recordHungScan(List.of(STORE_ID), visitedRowCount);

        try (FileDisk disk = openDisk(directory)) {
            assertThatThrownBy(() -> disk.openStore(STORE_ID))
                    .isInstanceOf(StoreDamageException.class)
                    .hasMessageContaining("hung in two processes");
        }
    }

    @Test
    void storeStaysIfTheScanOfAnotherOneHangsToo() throws Exception {
        recordHungScan(List.of(OTHER_STORE_ID, STORE_ID), 0);
        recordHungScan(List.of(OTHER_STORE_ID, STORE_ID), 0);

        assertStoreIsIntact();
    }

    @Test
    void storeStaysIfAnotherOneHangsToo() throws Exception {
        recordHang(List.of(OTHER_STORE_ID, STORE_ID));
        recordHang(List.of(OTHER_STORE_ID, STORE_ID));

        assertStoreIsIntact();
    }

    @Test
    void storeStaysIfItsHangsAreDaysApart() throws Exception {
        recordHang(List.of(STORE_ID));
        Path marker = directory.resolve("live/stores/shard-0-move-0-revision-0/HUNG");
        Files.setLastModifiedTime(marker, FileTime.from(Instant.now().minus(Duration.ofDays(2))));
        recordHang(List.of(STORE_ID));

        assertStoreIsIntact();
    }

    @Test
    void storeStaysIfItsCallIsOnlyTheLatestOfASlowTask() throws Exception {
        recordHang(List.of(STORE_ID), Duration.ofHours(1));
        recordHang(List.of(STORE_ID), Duration.ofHours(1));

        assertStoreIsIntact();
    }

    @Test
    void storeStaysIfTheVisitorOfAScanHangs() {
        for (int processIndex = 0; processIndex < 2; processIndex++) {
            try (FileDisk disk = openDisk(directory)) {
                scanRows(writeRow(disk, STORE_ID), new byte[] {'a'}, new byte[] {'z'}, (_, _) -> {
                    disk.recordHang(Thread.currentThread(), Duration.ZERO);
                    return false;
                });
            }
        }

        assertStoreIsIntact();
    }

    private void assertStoreIsIntact() {
        try (FileDisk disk = openDisk(directory)) {
            assertThat(DiskFixtures.listKeys(disk.openStore(STORE_ID))).hasSize(1);
        }
    }

    private static ShardStore writeRow(FileDisk disk, StoreId storeId) {
        ShardStore store = disk.openStore(storeId);
        store.applyBatch(List.of(DiskFixtures.createPut(new byte[] {'k'}, new byte[] {1})), 1);
        store.flushStore();
        return store;
    }

    private void recordHang(List<StoreId> storeIds) throws Exception {
        recordHang(storeIds, Duration.ZERO);
    }

    private void recordHang(List<StoreId> storeIds, Duration minCallDuration) throws Exception {
        try (FileDisk disk = openDisk(directory)) {
            storeIds.forEach(storeId -> writeRow(disk, storeId).closeStore());
            blockReadsAndRecordHang(disk, storeIds, minCallDuration);
        }
    }

    /** Blocks a scan of each store in turn, at the lock that the store takes for an oversized row, and records the last one. */
    private void recordHungScan(List<StoreId> storeIds, int visitedRowCount) throws Exception {
        var lockField = Class.forName("io.shardgate.disk.store.RowLoader").getDeclaredField("FOLDING_LOCK");
        lockField.setAccessible(true);
        List<Thread> readers = new ArrayList<>();
        try (FileDisk disk = openDisk(directory)) {
            synchronized (lockField.get(null)) {
                for (StoreId storeId : storeIds) {
                    ShardStore store = disk.openStore(storeId);
                    for (byte index = 0; index <= visitedRowCount; index++) {
                        byte[] row = FieldRows.encodeFragment(
                                new byte[1],
                                List.of(Field.createValue(
                                        new byte[1], new byte[index < visitedRowCount ? 1 : 1 << 20])));
                        store.applyBatch(
                                List.of(DiskFixtures.createPut(new byte[] {RowTables.HEADS, index}, row)), index + 1L);
                    }
                    store.flushStore();
                    Thread reader = Thread.ofPlatform().daemon().start(() -> DiskFixtures.listKeys(store));
                    readers.add(reader);
                    await().during(Duration.ofMillis(300))
                            .until(
                                    () -> reader.getState() + " " + List.of(reader.getStackTrace()),
                                    state -> state.matches("BLOCKED .*takeStoredValue.*"));
                }
                disk.recordHang(readers.getLast(), Duration.ZERO);
            }
            for (Thread reader : readers) {
                reader.join();
            }
        }
    }

    /** Blocks a read of each store in turn, and records the last one as hanging. */
    private void blockReadsAndRecordHang(FileDisk disk, List<StoreId> storeIds, Duration minCallDuration)
            throws Exception {
        StoreId storeId = storeIds.getFirst();
        Path file = directory.resolve("live/stores/shard-" + storeId.shardId() + "-move-0-revision-0/CURRENT");
        byte[] content = Files.readAllBytes(file);
        Files.delete(file);
        assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor())
                .isZero();
        Thread reader = Thread.ofPlatform().daemon().start(() -> {
            Throwable _ = catchThrowable(() -> disk.openStore(storeId));
        });
        try {
            await().during(Duration.ofMillis(300))
                    .until(() -> reader.getStackTrace()[0].getMethodName().equals("open0"));
            if (storeIds.size() == 1) {
                disk.recordHang(reader, minCallDuration);
            } else {
                blockReadsAndRecordHang(disk, storeIds.subList(1, storeIds.size()), minCallDuration);
            }
        } finally {
            Path pipe = Files.move(file, directory.resolve("pipe"));
            Files.write(file, content);
            try (RandomAccessFile _ = new RandomAccessFile(pipe.toFile(), "rw")) {
                reader.join();
            }
            Files.delete(pipe);
        }
    }
}
