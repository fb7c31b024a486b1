package io.shardgate.disk.store;

import static io.shardgate.disk.DiskFixtures.createPut;
import static io.shardgate.disk.store.FieldKeys.createFieldKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.RowChange;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Threads open, share and read snapshots, while batches are applied and flushed. */
class ConcurrentReadTest {
    private static final int ROW_COUNT = 50;
    private static final int BATCH_COUNT = 200_000;
    private static final int BATCHES_PER_DISCARD = 500;
    private static final long OBJECT_ID = 1;

    @Test
    void readsExactlyTheBatchesOfEachSnapshot(@TempDir Path directory) throws Exception {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory);
                var executor = Executors.newCachedThreadPool()) {
            ShardStore store = fixture.catalog().openStore(new StoreId(7, 3));
            applyBatches(store, 1, ROW_COUNT);
            StoreSnapshot sharedSnapshot = store.openSnapshot();
            Future<?> writer = executor.submit(() -> applyBatches(store, ROW_COUNT + 1, BATCH_COUNT));
            List<Runnable> operations = List.of(
                    store::flushStore,
                    () -> checkLookups(sharedSnapshot),
                    () -> checkScan(sharedSnapshot, createFieldKey(OBJECT_ID, ROW_COUNT)),
                    () -> checkSnapshot(store, ConcurrentReadTest::checkLookups),
                    () -> checkSnapshot(store, snapshot -> checkScan(snapshot, createFieldKey(OBJECT_ID, ROW_COUNT))),
                    () -> checkSnapshot(store, snapshot -> checkScan(snapshot, createFieldKey(OBJECT_ID + 1, 0))));
            List<Future<?>> tasks = new ArrayList<>(List.of(writer));
            for (Runnable operation : operations) {
                tasks.add(executor.submit(() -> {
                    do {
                        operation.run();
                    } while (!writer.isDone());
                }));
            }
            for (Future<?> task : tasks) {
                task.get();
            }
        }
    }

    /** Each batch stores its sequence in one row. Some also discard another object's range. */
    private static void applyBatches(ShardStore store, long firstSequence, long lastSequence) {
        for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
            List<RowChange> changes = new ArrayList<>();
            if (sequence % BATCHES_PER_DISCARD == 0) {
                changes.add(new RowChange(
                        RowChange.Kind.DISCARD_RANGE, createFieldKey(sequence, 0), createFieldKey(sequence, 1)));
            }
            byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(sequence).array();
            changes.add(createPut(createFieldKey(OBJECT_ID, (int) (sequence % ROW_COUNT)), value));
            store.applyBatch(changes, sequence);
        }
    }

    private static void checkSnapshot(ShardStore store, Consumer<StoreSnapshot> check) {
        long appliedSequence = store.getAppliedSequence();
        StoreSnapshot snapshot = store.openSnapshot();
        assertThat(snapshot.getSequence()).isGreaterThanOrEqualTo(appliedSequence);
        check.accept(snapshot);
        snapshot.closeSnapshot();
    }

    private static void checkLookups(StoreSnapshot snapshot) {
        for (int index = 0; index < ROW_COUNT; index++) {
            checkValue(index, snapshot.getRow(createFieldKey(OBJECT_ID, index)), snapshot.getSequence());
        }
    }

    private static void checkScan(StoreSnapshot snapshot, byte[] toKey) {
        List<byte[]> values = new ArrayList<>();
        snapshot.scanRows(createFieldKey(OBJECT_ID, 0), toKey, (_, value) -> values.add(value));
        assertThat(values).hasSize(ROW_COUNT);
        IntStream.range(0, ROW_COUNT).forEach(index -> checkValue(index, values.get(index), snapshot.getSequence()));
    }

    private static void checkValue(int index, byte[] value, long snapshotSequence) {
        assertThat(ByteBuffer.wrap(value).getLong())
                .isEqualTo(snapshotSequence - (snapshotSequence - index) % ROW_COUNT);
    }
}
