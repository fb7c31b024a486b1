package io.shardgate.storage.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyHashFilterTest {
    private static final int PROBE_COUNT = 100_000;

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "100, 0, 0.001", "5000000, 20000000, 0.03", "5000000, 7100000, 0.1", "100000, 0, 1"})
    void hasEveryAddedHashAndFewOthers(int keyCount, long budgetBytes, double maxFalsePositiveShare) {
        MemoryBudget budget = new MemoryBudget(budgetBytes);
        KeyHashFilter filter = new KeyHashFilter(budget);

        new SplittableRandom(1).longs(keyCount).forEach(filter::addHash);

        assertThat(new SplittableRandom(1).longs(keyCount).allMatch(filter::mayHaveHash))
                .isTrue();
        assertThat((double) new SplittableRandom(2)
                        .longs(PROBE_COUNT)
                        .filter(filter::mayHaveHash)
                        .count())
                .isLessThanOrEqualTo(maxFalsePositiveShare * PROBE_COUNT);
        filter.releaseMemory();
        assertThat(budget.tryReserveBytes(budgetBytes)).isTrue();
    }
}
