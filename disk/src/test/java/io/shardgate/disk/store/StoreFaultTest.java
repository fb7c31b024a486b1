package io.shardgate.disk.store;

import static io.shardgate.disk.DiskFixtures.createPut;
import static io.shardgate.disk.DiskFixtures.encodeText;
import static io.shardgate.disk.DiskFixtures.findFile;
import static io.shardgate.disk.DiskFixtures.flipBits;
import static io.shardgate.disk.DiskFixtures.listKeys;
import static io.shardgate.disk.DiskFixtures.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.TransferMessage.CheckpointFile;
import io.shardgate.disk.fault.FileInterceptor;
import io.shardgate.disk.fault.FileInterceptor.CallKind;
import io.shardgate.disk.fault.InterceptorTestBase;
import io.shardgate.disk.file.DirectIo;
import io.shardgate.disk.file.SpaceReserve;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoreFaultTest extends InterceptorTestBase {
    private static final StoreId STORE_ID = new StoreId(1, 0);

    /** RocksDB stops writes once four memtables wait for a flush. */
    @Test
    void acceptsWritesAfterFlushWasRequestedDuringWriteStall() throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            RocksShardStore store = (RocksShardStore) fixture.catalog().openStore(STORE_ID);
            interceptor.blockCalls(".sst", CallKind.SYNC);
            try {
                for (int i = 0; i < 4; i++) {
                    writeRows(store, 200);
                    store.startFlush();
                }
                store.startFlush();
            } finally {
                interceptor.clearFault();
            }
            writeRows(store, 300);
            store.flushStore();
            assertThat(listKeys(store)).hasSize(300);
        }
    }

    @Test
    void checkpointOnAFullVolumeReleasesTheSpaceOfTheManifest() throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            // The manifest records the first key of each table file.
            for (int sequence = 1; sequence <= 50; sequence++) {
                store.applyBatch(List.of(createPut(encodeText("k".repeat(30_000) + sequence), new byte[1])), sequence);
                store.flushStore();
            }
            long manifestBytes = Files.size(findFile(directory, "MANIFEST"));
            SpaceReserve reserve = fixture.deleter().getReserve();
            long reserveBytes = 16 << 20;
            reserve.resizeReserve(reserveBytes, 0);
            interceptor.hideFreeSpace(true);

            store.createCheckpoint();

            assertThat(reserveBytes - reserve.getSizeBytes()).isGreaterThan(manifestBytes);
        }
    }

    /** The fourth flush starts a compaction, which is held until no call is running that could receive its error. */
    @Test
    void reportsDamageThatCompactionFinds() throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            for (int i = 0; i < 3; i++) {
                writeRows(store, 100);
                store.flushStore();
            }
            Path table = findFile(directory, ".sst");
            flipBits(table, 50_000, 1);
            interceptor.blockCalls(table.toString(), CallKind.BUFFERED_READ);
            try {
                writeRows(store, 100);
                store.flushStore();
            } finally {
                interceptor.clearFault();
            }
            await().untilAsserted(() -> assertThat(store.findDamage()).contains("checksum mismatch"));
            assertThatThrownBy(store::flushStore).isInstanceOf(StoreDamageException.class);
        }
    }

    @Test
    void verifiesTableWithoutFileChecksumFromDevice() throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            writeRows(store, 200);
            store.flushStore();
            Path table = findFile(directory, ".sst");
            interceptor.failCalls(".sst", FileInterceptor.EIO, CallKind.BUFFERED_READ);
            new FileVerifier(new DirectIo(true))
                    .verifyFile(
                            table.getParent(),
                            new CheckpointFile(
                                    table.getFileName().toString(), Files.size(table), CheckpointFile.NO_CHECKSUM));
            assertThat(interceptor.clearFault()).isZero();
        }
    }
}
