package io.shardgate.disk;

import static io.shardgate.disk.DiskFixtures.openDisk;
import static io.shardgate.disk.DiskFixtures.scanRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The attribution of hanging reads to a store. A scan whose visitor blocks stands for such a read. */
class ReadHangTest {
    private static final StoreId STORE_ID = new StoreId(0, 0);
    private static final StoreId OTHER_STORE_ID = new StoreId(1, 0);

    @TempDir
    Path directory;

    @Test
    void storeIsDamagedAfterItsSecondHang() {
        recordHang(List.of(STORE_ID));
        recordHang(List.of(STORE_ID));

        try (FileDisk disk = openDisk(directory)) {
            assertThatThrownBy(() -> disk.openStore(STORE_ID))
                    .isInstanceOf(StoreDamageException.class)
                    .hasMessageContaining("hung in two processes");
        }
    }

    @Test
    void storeStaysIfAnotherOneHangsToo() {
        recordHang(List.of(OTHER_STORE_ID, STORE_ID));
        recordHang(List.of(OTHER_STORE_ID, STORE_ID));

        assertStoreIsIntact();
    }

    @Test
    void storeStaysIfItsHangsAreDaysApart() throws IOException {
        recordHang(List.of(STORE_ID));
        Path marker = directory.resolve("live/stores/shard-0-move-0-revision-0/HUNG");
        Files.setLastModifiedTime(marker, FileTime.from(Instant.now().minus(Duration.ofDays(2))));
        recordHang(List.of(STORE_ID));

        assertStoreIsIntact();
    }

    private void assertStoreIsIntact() {
        try (FileDisk disk = openDisk(directory)) {
            assertThat(DiskFixtures.listKeys(disk.openStore(STORE_ID))).hasSize(1);
        }
    }

    /** Blocks a read of each store in turn, and records the last one as hanging. */
    private void recordHang(List<StoreId> storeIds) {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        try (FileDisk disk = openDisk(directory);
                ExecutorService readers = Executors.newCachedThreadPool()) {
            List<Thread> threads = new ArrayList<>();
            for (StoreId storeId : storeIds) {
                ShardStore store = disk.openStore(storeId);
                store.applyBatch(List.of(DiskFixtures.createPut(new byte[] {'k'}, new byte[] {1})), 1);
                store.flushStore();
                CompletableFuture<Thread> reader = new CompletableFuture<>();
                readers.execute(() -> scanRows(
                        store,
                        new byte[] {'a'},
                        new byte[] {'z'},
                        (_, _) -> reader.complete(Thread.currentThread()) && release.join()));
                threads.add(reader.join());
            }
            try {
                disk.recordHang(threads.getLast());
            } finally {
                release.complete(false);
            }
        }
    }
}
