package io.shardgate.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.FieldRows;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordCacheTest {
    @ParameterizedTest
    @ValueSource(ints = {2_000, 50_000, 10_000_000})
    void neverReturnsAnOutdatedRecord(int capacityBytes) {
        RecordCache cache = createCache(capacityBytes);
        Map<Integer, byte[]> rows = new HashMap<>();
        Random random = new Random(1);
        int hitCount = 0;
        for (int step = 0; step < 100_000; step++) {
            int number = random.nextInt(1 + random.nextInt(1_000));
            int replicaId = number % 2;
            byte[] key = createPageKey(number / 16, number / 2);
            long keyHash = RowKey.computeHash(key);
            ByteBuffer record = cache.findRecord(replicaId, key, keyHash, true);
            if (isCached(record)) {
                hitCount++;
                assertThat(record == null ? null : new FieldRecord(record).encodeRow())
                        .isEqualTo(rows.get(number));
            }
            if (rows.containsKey(number) && random.nextInt(4) > 0) {
                RowChange change = new RowChange(RowChange.Kind.APPEND, key, createFragment(random));
                rows.compute(number, (_, row) -> Records.normalizeRow(key, Records.applyChangeToRow(row, change)));
                cache.appendToRecord(replicaId, change, keyHash);
            } else {
                byte[] row = rows.compute(
                        number,
                        (_, former) -> random.nextInt(8) == 0
                                ? null
                                : former != null ? former : FieldRows.encodeFragment(new byte[0], List.of()));
                cache.putRecord(replicaId, key, keyHash, Records.decodeRow(key, row));
            }
        }
        assertThat(hitCount).isGreaterThan(capacityBytes > 1_000_000 ? 98_000 : 100);
    }

    @Test
    void keepsEveryPageOfActivePlayersThatFillMostOfIt() {
        RecordCache cache = createCache(64 << 20);
        int activeCount = 600;
        for (int player = 0; player < 4 * activeCount; player++) {
            for (int page = 0; page < 10; page++) {
                byte[] key = createPageKey(player, page);
                cache.putRecord(0, key, RowKey.computeHash(key), ByteBuffer.allocate(7_000));
            }
            for (int active = 0; active < Math.min(player + 1, activeCount); active++) {
                byte[] key = createPageKey(active, 0);
                cache.findRecord(0, key, RowKey.computeHash(key), true);
            }
        }

        assertThat(IntStream.range(0, 10 * activeCount).mapToObj(index -> createPageKey(index / 10, index % 10)))
                .allMatch(key -> isCached(cache.findRecord(0, key, RowKey.computeHash(key), false)));
    }

    private static RecordCache createCache(long capacityBytes) {
        return new RecordCache(
                capacityBytes, ByteBuffer::allocateDirect, (allocation, callback) -> callback.accept(allocation.get()));
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isCached(ByteBuffer record) {
        return record != RecordCache.NOT_CACHED;
    }

    private static byte[] createPageKey(int tagPrefix, int pageNumber) {
        return ByteBuffer.allocate(17)
                .put(RowTables.PAGES)
                .putLong(1)
                .putInt(tagPrefix)
                .putInt(pageNumber)
                .array();
    }

    private static byte[] createFragment(Random random) {
        byte[] name = {(byte) random.nextInt(6)};
        byte[] value = new byte[random.nextInt(60)];
        random.nextBytes(value);
        return FieldRows.encodeFragment(
                new byte[random.nextInt(3)],
                List.of(random.nextInt(3) == 0 ? Field.createDeletion(name) : Field.createValue(name, value)));
    }
}
