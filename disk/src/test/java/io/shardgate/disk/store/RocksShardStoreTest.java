package io.shardgate.disk.store;

import static io.shardgate.disk.DiskFixtures.VALUE_BYTES;
import static io.shardgate.disk.DiskFixtures.copyDirectory;
import static io.shardgate.disk.DiskFixtures.createKey;
import static io.shardgate.disk.DiskFixtures.createPut;
import static io.shardgate.disk.DiskFixtures.createRandomBytes;
import static io.shardgate.disk.DiskFixtures.encodeText;
import static io.shardgate.disk.DiskFixtures.getTotalBytes;
import static io.shardgate.disk.DiskFixtures.invertByte;
import static io.shardgate.disk.DiskFixtures.listFiles;
import static io.shardgate.disk.DiskFixtures.listKeys;
import static io.shardgate.disk.DiskFixtures.readRow;
import static io.shardgate.disk.DiskFixtures.scanRows;
import static io.shardgate.disk.DiskFixtures.writeRows;
import static io.shardgate.disk.store.FieldKeys.createFieldKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowChange.Kind;
import io.shardgate.core.topology.CheckpointLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RocksShardStoreTest {
    private static final StoreId STORE_ID = new StoreId(7, 3);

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
    void closeFixture() {
        fixture.close();
    }

    /** Also empties the block cache. */
    private void reopenStore() throws IOException {
        closeFixture();
        openStore();
    }

    @Test
    void matchesSortedMapModel() throws IOException {
        Random random = new Random(1);
        TreeMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
        for (int sequence = 1; sequence <= 200; sequence++) {
            List<RowChange> changes = new ArrayList<>();
            for (int i = 0; i < 30; i++) {
                byte[] key = createShortKey(random);
                if (random.nextInt(3) == 0) {
                    changes.add(new RowChange(Kind.DELETE, key, new byte[0]));
                    model.remove(key);
                } else {
                    changes.add(createPut(key, createRandomBytes(i, random.nextInt(1 << random.nextInt(16)))));
                    model.put(key, changes.getLast().value());
                }
            }
            store.applyBatch(changes, sequence);
            if (sequence % 25 == 0) {
                store.flushStore();
                reopenStore();
            }
            assertThat(store.getAppliedSequence()).isEqualTo(sequence);
            for (int i = 0; i < 30; i++) {
                byte[] key = createShortKey(random);
                assertThat(readRow(store, key)).isEqualTo(model.get(key));
            }
        }
        List<byte[]> scannedKeys = new ArrayList<>();
        scanRows(store, new byte[0], new byte[] {-1}, (key, _) -> scannedKeys.add(key));
        assertThat(scannedKeys)
                .containsExactlyElementsOf(model.headMap(new byte[] {-1}).keySet());
    }

    @Test
    void matchesSortedMapModelInRangeScans() {
        Random random = new Random(2);
        TreeMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
        for (int sequence = 1; sequence <= 3_000; sequence++) {
            List<RowChange> changes = new ArrayList<>();
            for (int i = 0; i < 10; i++) {
                byte[] key = createFieldKey(random.nextInt(40), random.nextInt(100));
                byte[] value = random.nextInt(3) == 0 ? null : createRandomBytes(sequence, random.nextInt(40));
                changes.add(RowChange.createChange(key, value));
                model.compute(key, (_, _) -> value);
            }
            store.applyBatch(changes, sequence);
            int objectId = random.nextInt(40);
            byte[] fromKey = createFieldKey(objectId, random.nextInt(50));
            byte[] toKey = createFieldKey(objectId + random.nextInt(2), 50 + random.nextInt(50));
            List<byte[]> scannedKeys = new ArrayList<>();
            List<byte[]> scannedValues = new ArrayList<>();
            scanRows(store, fromKey, toKey, (key, value) -> scannedKeys.add(key) && scannedValues.add(value));
            assertThat(scannedKeys.toArray())
                    .isEqualTo(model.subMap(fromKey, toKey).keySet().toArray());
            assertThat(scannedValues.toArray())
                    .isEqualTo(model.subMap(fromKey, toKey).values().toArray());
            assertThat(readRow(store, fromKey)).isEqualTo(model.get(fromKey));
        }
    }

    private static byte[] createShortKey(Random random) {
        byte[] key = new byte[1 + random.nextInt(3)];
        for (int i = 0; i < key.length; i++) {
            key[i] = (byte) (random.nextInt(6) - 3);
        }
        return key;
    }

    /** Each file has rows of one prefix only, so a scan that wrongly used the prefix filters would skip the others. */
    @Test
    void scansWithinAndAcrossPrefixes() throws IOException {
        List<String> keys = List.of("Fprefix-1a", "Fprefix-1b", "Fprefix-3a");
        for (int index = 0; index < keys.size(); index++) {
            store.applyBatch(List.of(createPut(encodeText(keys.get(index)), new byte[1])), index + 1);
            store.flushStore();
        }
        reopenStore();
        assertThat(scanKeys("Fprefix-1", "Fprefix-1z")).isEqualTo(keys.subList(0, 2));
        assertThat(scanKeys("Fprefix-1b", "Fprefix-1z")).isEqualTo(keys.subList(1, 2));
        assertThat(scanKeys("Fprefix-2a", "Fprefix-2z")).isEmpty();
        assertThat(scanKeys("Fprefix-0a", "Fprefix-4z")).isEqualTo(keys);
        assertThat(scanKeys("Fprefix-2a", "G")).isEqualTo(keys.subList(2, 3));
    }

    private List<String> scanKeys(String fromKey, String toKey) {
        List<String> keys = new ArrayList<>();
        scanRows(store, encodeText(fromKey), encodeText(toKey), (key, _) -> keys.add(new String(key, UTF_8)));
        return keys;
    }

    @Test
    void endsScanWhenVisitorReturnsFalse() {
        writeRows(store, 10);
        List<byte[]> keys = new ArrayList<>();
        scanRows(store, createKey(3), createKey(9), (key, _) -> keys.add(key) && keys.size() < 2);
        assertThat(keys).containsExactly(createKey(3), createKey(4));
    }

    /** The rows exceed the cache, so that data, index and filter blocks are each missing for some keys. */
    @Test
    void returnsOnlyCorrectRowsFromPartialCache() throws IOException {
        writeRows(store, 30_000);
        store.flushStore();
        store.applyBatch(List.of(new RowChange(Kind.DISCARD_RANGE, createKey(100), createKey(5000))), 2);
        assertThat(readRow(store, createKey(100))).isNull();
        store.flushStore();
        ((RocksShardStore) store).getCompactor().reclaimSpace(Duration.ZERO);
        reopenStore();
        assertThat(readRow(store, createKey(30_000))).isNull();
        for (int i = 0; i < 30_000; i += 7) {
            byte[] expected = i >= 100 && i < 5000 ? null : createRandomBytes(i, VALUE_BYTES);
            assertThat(readRow(store, createKey(i))).isEqualTo(expected);
        }
    }

    @Test
    void appliesOverlappingRangesAfterEarlierRowsOfBatch() {
        writeRows(store, 6);
        store.applyBatch(
                List.of(
                        createPut(createKey(1), new byte[1]),
                        new RowChange(Kind.DISCARD_RANGE, createKey(1), createKey(3)),
                        new RowChange(Kind.DISCARD_RANGE, createKey(1), createKey(2)),
                        new RowChange(Kind.DISCARD_RANGE, createKey(1), createKey(5))),
                2);
        assertThat(listKeys(store)).containsExactly("row-00000000", "row-00000005");
    }

    @Test
    void keepsExactlyFlushedBatchesInCrashImage(@TempDir Path image) throws IOException {
        writeRows(store, 10);
        store.flushStore();
        writeRows(store, 20);
        copyDirectory(directory.resolve("stores"), image.resolve("stores"));
        try (CatalogFixture recovered = CatalogFixture.openCatalog(image)) {
            ShardStore recoveredStore = recovered.catalog().openStore(STORE_ID);
            assertThat(recoveredStore.getAppliedSequence()).isEqualTo(1);
            assertThat(listKeys(recoveredStore)).hasSize(10);
        }
    }

    @Test
    void keepsWholeBatchesAfterAutomaticFlushes() throws IOException {
        for (int i = 0; i < 400; i++) {
            applyNumberedBatch(50_000);
        }
        await().until(() -> !listFiles(directory, ".sst").isEmpty());
        reopenStore();
        assertThat(store.getAppliedSequence()).isPositive();
        assertThat(listKeys(store)).hasSize(2 * (int) store.getAppliedSequence());
    }

    @Test
    void reportsExactSequenceOfCheckpointDuringWrites() throws IOException {
        AtomicBoolean isStopped = new AtomicBoolean();
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            while (!isStopped.get() && store.getAppliedSequence() < 100_000) {
                applyNumberedBatch(10);
            }
        });
        for (int moveId = 1; moveId <= 5; moveId++) {
            long earlierSequence = store.getAppliedSequence();
            CheckpointLocation location = store.createCheckpoint();
            Path path = fixture.catalog()
                    .getCheckpoints()
                    .findCheckpoint(location.checkpointId())
                    .directory();
            StoreDirectory.writeFormatFile(path);
            ShardStore copy = fixture.catalog().installStore(path, new StoreId(0, moveId), false);
            assertThat(copy.getAppliedSequence())
                    .isEqualTo(location.sequence())
                    .isGreaterThanOrEqualTo(earlierSequence);
            assertThat(listKeys(copy)).hasSize(2 * (int) location.sequence());
        }
        isStopped.set(true);
        writer.join();
    }

    private void applyNumberedBatch(int valueBytes) {
        long sequence = store.getAppliedSequence() + 1;
        byte[] value = createRandomBytes(sequence, valueBytes);
        store.applyBatch(
                List.of(createPut(encodeText("a" + sequence), value), createPut(encodeText("z" + sequence), value)),
                sequence);
    }

    @ParameterizedTest
    @EnumSource(names = {"PUT", "DELETE", "DISCARD_RANGE"})
    void freesDiskSpaceOfIdleStore(Kind kind) throws IOException {
        writeRows(store, 3000);
        store.flushStore();
        closeFixture();
        fixture = CatalogFixture.openCatalog(directory, Duration.ofMillis(50));
        store = fixture.catalog().openStore(STORE_ID);
        store.applyBatch(
                kind == Kind.DISCARD_RANGE
                        ? List.of(new RowChange(kind, createKey(0), createKey(2900)))
                        : IntStream.range(0, 2900)
                                .mapToObj(i -> new RowChange(kind, createKey(i), new byte[0]))
                                .toList(),
                2);
        await().untilAsserted(() -> assertThat(getTotalBytes(directory)).isLessThan(300L * VALUE_BYTES));
        assertThat(readRow(store, createKey(2900))).isEqualTo(createRandomBytes(2900, VALUE_BYTES));
    }

    @Test
    void flushesLargestMemtableAtBudget() throws IOException {
        writeRows(store, 6000);
        writeRows(fixture.catalog().openStore(new StoreId(8, 0)), 3000);
        await().until(() -> !listFiles(directory, ".sst").isEmpty());
        assertThat(listFiles(directory, ".sst")).singleElement().asString().contains("shard-7-");
    }

    @Test
    void reportsDamagedTableAsCorruption() throws IOException {
        writeRows(store, 1000);
        store.flushStore();
        invertByte(listFiles(directory, ".sst").getFirst(), 500_000);
        assertThatThrownBy(() -> listKeys(store)).isInstanceOf(StoreDamageException.class);
        assertThatThrownBy(() -> IntStream.range(0, 1000).forEach(i -> readRow(store, createKey(i))))
                .isInstanceOf(StoreDamageException.class);
    }

    @Test
    void refusesCallsAfterClose() {
        writeRows(store, 1);
        StoreSnapshot snapshot = store.openSnapshot();
        store.closeStore();
        assertThatThrownBy(store::openSnapshot).isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(() -> snapshot.getRow(createKey(0))).isInstanceOf(IllegalStateException.class);
    }
}
