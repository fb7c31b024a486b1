package io.shardgate.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.row.RowCodec;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import io.shardgate.storage.runtime.ProcessShare;
import io.shardgate.testing.FakeEnvironment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CacheSizerTest {
    private static final int TOTAL_BYTES = 64 << 20;
    private static final int PAGE_BYTES = 4_000;
    private static final int PAGES_OF_ALL_MEMORY = TOTAL_BYTES / PAGE_BYTES;

    private final FakeEnvironment environment = new FakeEnvironment(1);
    private final Random random = new Random(1);
    private final List<RecordCache> caches = new ArrayList<>();
    private long allocatedBytes;

    @Test
    void emptyMembersAllocateOneSegmentTogether() {
        createCaches(10);
        environment.advanceMillis(10_000);

        assertThat(allocatedBytes).isEqualTo(caches.getFirst().getSegments().getSegmentBytes());
    }

    @Test
    void busyMemberTakesWhatTheIdleOnesDoNotNeed() {
        createCaches(2);
        runLoad(10, 2 * PAGES_OF_ALL_MEMORY, 0);

        assertThat(caches.getFirst().getUsedBytes()).isGreaterThan(TOTAL_BYTES / 8 * 5);
        assertThat(allocatedBytes).isLessThanOrEqualTo(TOTAL_BYTES / 10 * 11);
    }

    @Test
    void memberThatBecomesBusyRegainsItsPartWithoutFurtherMemory() {
        createCaches(2);
        runLoad(10, 2 * PAGES_OF_ALL_MEMORY, 0);
        runLoad(5, 2 * PAGES_OF_ALL_MEMORY, 2 * PAGES_OF_ALL_MEMORY);

        assertThat(caches)
                .allSatisfy(cache ->
                        assertThat(cache.getLimitBytes()).isBetween(TOTAL_BYTES * 45L / 100, TOTAL_BYTES * 55L / 100));
        assertThat(allocatedBytes).isLessThanOrEqualTo(TOTAL_BYTES / 10 * 11);
    }

    @Test
    void memberThatBecomesIdleReleasesItsRows() {
        createCaches(2);
        runLoad(10, 2 * PAGES_OF_ALL_MEMORY, 0);
        runLoad(100, 0, 2 * PAGES_OF_ALL_MEMORY);

        assertThat(caches.getLast().getUsedBytes()).isGreaterThan(TOTAL_BYTES / 8 * 5);
    }

    private void createCaches(int memberCount) {
        for (ProcessShare share : ProcessShare.createShares("storage", memberCount)) {
            RecordCache cache = new RecordCache(
                    TOTAL_BYTES,
                    share.getCacheBudget(),
                    RowCodec.IDENTITY,
                    byteCount -> {
                        allocatedBytes += byteCount;
                        return ByteBuffer.allocateDirect(byteCount);
                    },
                    (allocation, callback) -> callback.accept(allocation.get()),
                    _ -> {});
            CacheSizer.startUpdates(environment, cache, share);
            caches.add(cache);
        }
    }

    /** Each member reads 5,000 random ones of its {@code pageCounts} in each second, and checks that no other member has overwritten them. */
    private void runLoad(int durationSeconds, int... pageCounts) {
        for (int millis = 0; millis < 1_000 * durationSeconds; millis++) {
            for (int index = 0; index < pageCounts.length; index++) {
                for (int count = 0; count < 5 && pageCounts[index] > 0; count++) {
                    readPage(index, random.nextInt(pageCounts[index]));
                }
            }
            environment.advanceMillis(1);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void readPage(int memberIndex, int pageNumber) {
        byte[] key = ByteBuffer.allocate(5)
                .put(RowTables.PERMANENT_REQUESTS)
                .putInt(pageNumber)
                .array();
        byte[] expected = new byte[PAGE_BYTES];
        Arrays.fill(expected, (byte) (2 * pageNumber + memberIndex));
        RecordCache cache = caches.get(memberIndex);
        ByteBuffer record = cache.findRecord(0, key, RowKey.computeHash(key), true);
        if (record == RecordCache.NOT_CACHED) {
            cache.putRecord(0, key, RowKey.computeHash(key), ByteBuffer.wrap(expected));
        } else {
            assertThat(record).isEqualTo(ByteBuffer.wrap(expected));
        }
    }
}
