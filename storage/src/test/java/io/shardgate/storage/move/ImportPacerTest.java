package io.shardgate.storage.move;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImportPacerTest {
    private final ImportPacer pacer = new ImportPacer(128_000);

    @ParameterizedTest
    @CsvSource({"0, 128000", "5, 40000", "20, 10000", "1000, 2000"})
    void batchTakesTheTimeBudgetWithinItsSizeLimits(long nanosPerByte, long expectedBytes) {
        recordBatches(nanosPerByte);

        assertThat(pacer.getBatchBytes()).isCloseTo(expectedBytes, withinPercentage(1));
    }

    @Test
    void onePreemptionHardlyChangesTheBatchSize() {
        recordBatches(5);

        pacer.recordCost(40_000, 50_000_000);

        assertThat(pacer.getBatchBytes()).isBetween(35_000L, 39_000L);
    }

    @Test
    void importTakesHalfOfAnIdleLoopAndLessOfABusyOne() {
        recordBatches(5);

        assertThat(pacer.computeIntervalNanos(30_000, 0.5)).isCloseTo(300_000, withinPercentage(1));
        assertThat(pacer.computeIntervalNanos(30_000, 0.9)).isCloseTo(500_000, withinPercentage(1));
    }

    private void recordBatches(long nanosPerByte) {
        for (int i = 0; i < 100; i++) {
            pacer.recordCost(pacer.getBatchBytes(), pacer.getBatchBytes() * nanosPerByte);
        }
    }
}
