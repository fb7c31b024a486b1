package io.shardgate.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.FieldRows;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowCodec;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import io.shardgate.storage.runtime.CacheBudget;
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
                RowChange storeChange = cache.appendToRow(replicaId, change, keyHash);
                if (storeChange != null && storeChange.kind() == RowChange.Kind.PUT) {
                    assertThat(storeChange.value()).isEqualTo(rows.get(number));
                }
            } else if (rows.containsKey(number) && random.nextBoolean()) {
                cache.putStoredPage(replicaId, key, keyHash, rows.get(number));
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
                cache.getPolicy().recordTagUse(0, active);
            }
        }

        assertThat(IntStream.range(0, 10 * activeCount).mapToObj(index -> createPageKey(index / 10, index % 10)))
                .allMatch(key -> isCached(cache.findRecord(0, key, RowKey.computeHash(key), false)));
    }

    @Test
    void compressedPageGetsEveryAppendAndIsFolded() {
        RecordCache cache = createCache(1 << 20);
        Random random = new Random(1);
        byte[] key = createPageKey(0, 0);
        long keyHash = RowKey.computeHash(key);
        byte[] storedRow = createFragment(random);
        byte[] expectedRow = storedRow;
        cache.putStoredPage(0, key, keyHash, storedRow);

        for (int step = 0; step < 1_000; step++) {
            RowChange change = new RowChange(RowChange.Kind.APPEND, key, createFragment(random));
            expectedRow = Records.normalizeRow(key, Records.applyChangeToRow(expectedRow, change));
            storedRow = Records.applyChangeToRow(storedRow, cache.appendToRow(0, change, keyHash));
            assertThat(Records.normalizeRow(key, storedRow)).isEqualTo(expectedRow);
        }

        assertThat(storedRow).hasSizeLessThan(5_000);
        assertThat(cache.getDecodedBytes()).isZero();
        assertThat(new FieldRecord(cache.findRecord(0, key, keyHash, true)).encodeRow())
                .isEqualTo(expectedRow);
    }

    @Test
    void playersThatAreUsedOnceDoNotEvictIdleActiveOnes() {
        RecordCache cache = createCache(16 << 20);
        int activeCount = 100;
        for (int player = 0; player < 5_000; player++) {
            usePlayer(cache, player, player < activeCount ? 2 : 1, 10);
        }

        assertThat(IntStream.range(0, 10 * activeCount).mapToObj(index -> createPageKey(index / 10, index % 10)))
                .allMatch(key -> cache.hasRow(0, key, RowKey.computeHash(key)));
    }

    @Test
    void hugeHashOfABusyHashTagDoesNotEvictActivePlayers() {
        RecordCache cache = createCache(16 << 20);
        for (int player = 1; player <= 4; player++) {
            usePlayer(cache, player, 8, 10);
        }

        usePlayer(cache, 0, 64, 10_000);

        assertThat(IntStream.range(10, 50).mapToObj(index -> createPageKey(index / 10, index % 10)))
                .allMatch(key -> cache.hasRow(0, key, RowKey.computeHash(key)));
    }

    @Test
    void preloadsStopWhileEvictedPlayersKeepReturning() {
        RecordCache cache = createCache(16 << 20);
        Random random = new Random(1);
        usePlayer(cache, -1, 3, 0);
        assertThat(cache.getPolicy().shouldPreload(0, -1, PreloadScope.PAGES)).isTrue();

        for (int step = 0; step < 5_000; step++) {
            usePlayer(cache, random.nextInt(500), 1, 10);
        }
        usePlayer(cache, -2, 3, 0);

        assertThat(cache.getPolicy().shouldPreload(0, -2, PreloadScope.PAGES)).isFalse();
    }

    private static void usePlayer(RecordCache cache, int player, int useCount, int pageCount) {
        for (int use = 0; use < useCount; use++) {
            cache.getPolicy().recordTagUse(0, player);
        }
        for (int page = 0; page < pageCount; page++) {
            byte[] key = createPageKey(player, page);
            if (!cache.hasRow(0, key, RowKey.computeHash(key))) {
                cache.putStoredPage(0, key, RowKey.computeHash(key), new byte[7_000]);
            }
        }
    }

    private static RecordCache createCache(long capacityBytes) {
        return new RecordCache(
                capacityBytes,
                new CacheBudget(1),
                RowCodec.IDENTITY,
                ByteBuffer::allocateDirect,
                (allocation, callback) -> callback.accept(allocation.get()),
                _ -> {});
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
