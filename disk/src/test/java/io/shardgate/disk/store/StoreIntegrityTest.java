package io.shardgate.disk.store;

import static io.shardgate.disk.DiskFixtures.createKey;
import static io.shardgate.disk.DiskFixtures.createPut;
import static io.shardgate.disk.DiskFixtures.encodeText;
import static io.shardgate.disk.DiskFixtures.findFile;
import static io.shardgate.disk.DiskFixtures.flipBits;
import static io.shardgate.disk.DiskFixtures.listKeys;
import static io.shardgate.disk.DiskFixtures.readRow;
import static io.shardgate.disk.DiskFixtures.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.message.TransferMessage.CheckpointFile;
import io.shardgate.core.row.RowChange;
import io.shardgate.disk.file.DirectIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StoreIntegrityTest {
    private static final StoreId STORE_ID = new StoreId(1, 0);

    @TempDir
    Path directory;

    private CatalogFixture fixture;
    private ShardStore store;

    @BeforeEach
    void openStore() throws IOException {
        fixture = CatalogFixture.openCatalog(directory);
        store = fixture.catalog().openStore(STORE_ID);
    }

    @AfterEach
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void closeCatalog() {
        fixture.close();
    }

    @Test
    void verifiesInStepsOfRequestedSize() throws IOException {
        long tableBytes = Files.size(writeTable(1000));
        for (int pass = 0; pass < 2; pass++) {
            long remainingBytes = store.verifyNextFiles(64 << 10);
            assertThat(tableBytes - remainingBytes).isBetween(60L << 10, 64L << 10);
            while (remainingBytes > 0) {
                remainingBytes = Math.max(0, remainingBytes - (64 << 10));
                assertThat(store.verifyNextFiles(64 << 10)).isEqualTo(remainingBytes);
            }
        }
        assertThat(store.findDamage()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "MANIFEST-", "CURRENT"})
    void findsDamageThatCachesHide(String namePart) throws IOException {
        writeTable(100);
        IntStream.range(0, 100)
                .forEach(i -> assertThat(readRow(store, createKey(i))).isNotNull());
        Path path = findFile(directory, namePart);
        flipBits(path, Files.size(path) / 2, 1);
        IntStream.range(0, 100)
                .forEach(i -> assertThat(readRow(store, createKey(i))).isNotNull());
        assertThatThrownBy(() -> store.verifyNextFiles(Long.MAX_VALUE)).isInstanceOf(StoreDamageException.class);
        assertThat(store.findDamage()).contains(namePart);
    }

    @Test
    void skipsFileThatCompactionDeletedDuringPass() throws IOException {
        Path table = writeTable(100);
        assertThat(store.verifyNextFiles(10_000)).isPositive();
        for (int i = 0; i < 4; i++) {
            writeTable(100);
        }
        await().until(() -> Files.notExists(table));
        assertThat(store.verifyNextFiles(Long.MAX_VALUE)).isZero();
        assertThat(store.findDamage()).isNull();
    }

    @Test
    void findsEveryDamagedByteOfTableWithoutFileChecksum() throws IOException {
        Path table = writeTable(2);
        FileVerifier verifier = new FileVerifier(new DirectIo(false));
        CheckpointFile file =
                new CheckpointFile(table.getFileName().toString(), Files.size(table), CheckpointFile.NO_CHECKSUM);
        for (int offset = 0; offset < file.byteCount(); offset++) {
            verifier.verifyFile(table.getParent(), file);
            flipBits(table, offset, 1 << (offset % 8));
            assertThat(catchThrowable(() -> verifier.verifyFile(table.getParent(), file)))
                    .as("offset=%d of %d", offset, file.byteCount())
                    .isInstanceOf(IOException.class);
            flipBits(table, offset, 1 << (offset % 8));
        }
    }

    /** RocksDB loops forever on the type 5 in any record but the first. */
    @Test
    void reportsWrongRecordTypeInManifestWithoutHanging() throws IOException {
        writeTable(10);
        Path manifest = findFile(directory, "MANIFEST-");
        int firstLength = ByteBuffer.wrap(Files.readAllBytes(manifest))
                .order(ByteOrder.LITTLE_ENDIAN)
                .getShort(4);
        flipBits(manifest, 7 + firstLength + 6, 4);
        assertThatThrownBy(store::createCheckpoint).isInstanceOf(StoreDamageException.class);
        assertThat(directory.resolve("temporary")).isEmptyDirectory();
        store.closeStore();
        assertThatThrownBy(() -> fixture.catalog().openStore(STORE_ID)).isInstanceOf(StoreDamageException.class);
    }

    @Test
    void distinguishesEveryFlippedBitOfManifestFromTornRecord() throws IOException {
        writeTable(10);
        Path manifest = findFile(directory, "MANIFEST-");
        byte[] content = Files.readAllBytes(manifest);
        assertThat(new ManifestRecords(manifest, content).findValidEnd()).isEqualTo(content.length);
        for (int bit = 0; bit < 8 * content.length; bit++) {
            byte[] damaged = content.clone();
            damaged[bit / 8] ^= (byte) (1 << (bit % 8));
            assertThatThrownBy(new ManifestRecords(manifest, damaged)::findValidEnd, "bit=%d", bit)
                    .isInstanceOf(DamagedFileException.class);
        }
    }

    @Test
    void erasesFlushWhoseFirstSectorInManifestWasNotWritten() throws IOException {
        writeTable(10);
        Path manifest = findFile(directory, "MANIFEST-");
        int syncedBytes = (int) Files.size(manifest);
        store.applyBatch(List.of(createPut(encodeText("k".repeat(1000)), new byte[1])), 2);
        store.flushStore();
        store.closeStore();
        byte[] content = Files.readAllBytes(manifest);
        Arrays.fill(content, syncedBytes, (syncedBytes / 512 + 1) * 512, (byte) 0);
        Files.write(manifest, content);
        store = fixture.catalog().openStore(STORE_ID);
        assertThat(store.getAppliedSequence()).isEqualTo(1);
        assertThat(listKeys(store)).hasSize(10);
    }

    /** Each flush records its smallest key, so long keys make records that span the manifest's blocks. */
    @Test
    void acceptsManifestOfSeveralBlocks() throws IOException {
        for (int sequence = 1; sequence <= 3; sequence++) {
            store.applyBatch(List.of(createPut(encodeText("k".repeat(40_000 + sequence)), new byte[1])), sequence);
            store.flushStore();
        }
        assertThat(Files.size(findFile(directory, "MANIFEST-"))).isGreaterThan(120_000);
        assertThat(store.verifyNextFiles(Long.MAX_VALUE)).isZero();
        store.closeStore();
        assertThat(listKeys(fixture.catalog().openStore(STORE_ID))).hasSize(3);
    }

    @Test
    void keepsStoreWithoutFormatFile() throws IOException {
        Path table = writeTable(10);
        fixture.close();
        Files.delete(findFile(directory, "FORMAT"));
        assertThatThrownBy(this::openStore)
                .isInstanceOf(StoreDamageException.class)
                .hasMessageContaining("FORMAT");
        assertThat(fixture.catalog().listStores()).containsExactly(STORE_ID);
        assertThat(table).exists();
    }

    @Test
    void showsExactlyRowsOfItsSequenceInSnapshot() throws IOException {
        writeTable(4);
        store.applyBatch(List.of(new RowChange(RowChange.Kind.DISCARD_RANGE, createKey(0), createKey(3))), 2);
        store.applyBatch(List.of(createPut(createKey(7), new byte[] {7})), 3);
        StoreSnapshot snapshot = store.openSnapshot();
        store.applyBatch(List.of(createPut(createKey(7), new byte[] {8}), createPut(createKey(8), new byte[1])), 4);
        store.flushStore();
        List<byte[]> keys = new ArrayList<>();
        snapshot.scanRows(new byte[0], new byte[] {-1, -1, -1, -1, -1}, (key, _) -> keys.add(key));
        assertThat(keys).containsExactly(createKey(3), createKey(7));
        assertThat(snapshot.getRow(createKey(7))).containsExactly(7);
        assertThat(snapshot.getSequence()).isEqualTo(3);
        snapshot.closeSnapshot();
    }

    /** Returns the store's oldest table file. */
    private Path writeTable(int rowCount) throws IOException {
        writeRows(store, rowCount);
        store.flushStore();
        return findFile(directory, ".sst");
    }
}
