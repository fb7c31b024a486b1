package io.shardgate.disk.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompactionRateTest {
    @ParameterizedTest
    @CsvSource({"0, 0, 64", "4, 1, 64", "6, 0, 128", "0, 2, 256", "6, 2, 512", "12, 0, 1024", "100000, 4, 1024"})
    void raisesLimitOnlyForBacklog(int levelZeroFileCount, int immutableMemtableCount, long expectedMebibytes) {
        int backlog = CompactionRate.computeBacklog(levelZeroFileCount, immutableMemtableCount);
        assertThat(CompactionRate.computeBytesPerSecond(backlog)).isEqualTo(expectedMebibytes << 20);
    }
}
