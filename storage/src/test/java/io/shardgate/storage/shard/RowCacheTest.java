package io.shardgate.storage.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.row.RowKey;
import io.shardgate.storage.shard.CacheAdmission.Source;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowCacheTest {
    private final RowCache cache = new RowCache(100_000);

    @Test
    void keepsTheRowsOfEachReplicaApart() {
        cache.putRow(1, createKey(0), new byte[] {1}, Source.PRELOAD);
        cache.putRow(2, createKey(0), new byte[] {2}, Source.PRELOAD);
        cache.removeRow(1, createKey(0));

        assertThat(cache.getRow(1, createKey(0))).isNull();
        assertThat(cache.getRow(2, createKey(0))).containsExactly(2);
    }

    @Test
    void dropsTheOldValueOfARowThatBecomesTooLarge() {
        cache.putRow(1, createKey(0), new byte[] {1}, Source.PRELOAD);
        cache.putRow(1, createKey(0), new byte[70_000], Source.PRELOAD);

        assertThat(cache.getRow(1, createKey(0))).isNull();
    }

    @Test
    void forgetsTheLengthOfALargeRowThatBecomesSmall() {
        cache.putRow(1, createKey(0), new byte[70_000], Source.WRITE);
        assertThat(cache.getLargeRowBytes(1, createKey(0))).isEqualTo(70_000);

        cache.putRow(1, createKey(0), new byte[1], Source.WRITE);

        assertThat(cache.getLargeRowBytes(1, createKey(0))).isZero();
    }

    @Test
    void staysWithinItsCapacityAndKeepsARowThatIsInUse() {
        for (int i = 0; i < 10_000; i++) {
            cache.putRow(1, createKey(i), new byte[1000], Source.PRELOAD);
            assertThat(cache.getRow(1, createKey(0))).isNotNull();
        }

        assertThat(IntStream.range(0, 10_000).filter(i -> cache.getRow(1, createKey(i)) != null))
                .hasSizeBetween(50, 100);
    }

    @Test
    void neverReturnsAnOutdatedValue() {
        Random random = new Random(1);
        byte[][] expectedValues = new byte[400][];
        int hitCount = 0;
        for (int step = 0; step < 200_000; step++) {
            int index = random.nextInt(expectedValues.length);
            if (random.nextInt(3) == 0) {
                expectedValues[index] = new byte[200 * random.nextInt(4)];
                random.nextBytes(expectedValues[index]);
                cache.putRow(
                        1, createKey(index), expectedValues[index], random.nextBoolean() ? Source.READ : Source.WRITE);
            } else {
                cache.addPrefetch(1, createKey(random.nextInt(expectedValues.length)));
                byte[] value = cache.getRow(1, createKey(index));
                assertThat(value == null || Arrays.equals(value, expectedValues[index]))
                        .isTrue();
                hitCount += value == null ? 0 : 1;
            }
        }
        assertThat(hitCount).isGreaterThan(30_000);
    }

    @Test
    void admitsEveryRowUntilItIsFull() {
        assertThat(readRows(0, 50)).isZero();
        assertThat(readRows(0, 50)).isEqualTo(50);
    }

    @Test
    void keepsRepeatedRowsWhileManyRowsAreReadAndWrittenOnce() {
        int hitCount = 0;
        for (int round = 1; round <= 100; round++) {
            for (int index = 200 * round; index < 200 * (round + 1); index++) {
                cache.putRow(1, createKey(index), new byte[1000], Source.READ);
                cache.putRow(1, createKey(index), new byte[1000], Source.WRITE);
            }
            hitCount += readRows(0, 10) + readRows(0, 10);
        }

        // Each round offers twice the capacity, so without admission only its second reads would hit.
        assertThat(hitCount).isGreaterThan(1950);
    }

    @Test
    void admitsARepeatedOrPreloadedRowWithoutCredit() {
        readRows(100, 1100);

        assertThat(readRows(0, 1)).isZero();
        assertThat(readRows(0, 1)).isZero();
        assertThat(readRows(0, 1)).isOne();
        cache.putRow(1, createKey(1), new byte[1000], Source.PRELOAD);
        assertThat(readRows(1, 2)).isOne();
    }

    @Test
    void admitsANewRowAtOnceAfterEnoughHits() {
        readRows(100, 1100);
        for (int i = 0; i < 20; i++) {
            readRows(0, 1);
        }

        assertThat(readRows(1, 2)).isZero();
        assertThat(readRows(1, 2)).isOne();
    }

    /** Reads rows of 1,000 bytes, offers those that miss, and returns the number of hits. */
    private int readRows(int fromIndex, int toIndex) {
        int hitCount = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            if (cache.getRow(1, createKey(index)) != null) {
                hitCount++;
            } else {
                cache.putRow(1, createKey(index), new byte[1000], Source.READ);
            }
        }
        return hitCount;
    }

    private static RowKey createKey(int index) {
        return new RowKey(("key-" + index).getBytes(UTF_8));
    }
}
