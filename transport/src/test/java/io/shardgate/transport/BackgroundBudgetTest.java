package io.shardgate.transport;

import static io.shardgate.transport.BackgroundBudget.MAX_DEBT_NANOS;
import static io.shardgate.transport.BackgroundBudget.MIN_CORES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackgroundBudgetTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1_000 * MILLISECOND;

    private long nowNanos;
    private double waitNanos;
    private double waitFraction;
    private final BackgroundBudget budget = new BackgroundBudget(() -> (long) waitNanos, nowNanos);

    @ParameterizedTest
    @ValueSource(longs = {MILLISECOND, 15 * MILLISECOND, 500 * MILLISECOND})
    void delaysNoTaskWhileRequestThreadsGetTheirCores(long taskNanos) {
        waitFraction = 0.03;
        assertThat(measureUsedCores(taskNanos, 10 * SECOND)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {MILLISECOND, 15 * MILLISECOND})
    void grantsTheMinimumOnASaturatedHost(long taskNanos) {
        waitFraction = 1;
        measureUsedCores(taskNanos, 200 * MILLISECOND);
        assertThat(measureUsedCores(taskNanos, 60 * SECOND)).isCloseTo(MIN_CORES, withinPercentage(1));
    }

    @Test
    void grantsAWholeCoreSoonAfterTheCongestion() {
        waitFraction = 1;
        measureUsedCores(MILLISECOND, SECOND);
        waitFraction = 0;
        measureUsedCores(MILLISECOND, 500 * MILLISECOND);
        assertThat(measureUsedCores(MILLISECOND, SECOND)).isEqualTo(1);
    }

    @Test
    void boundsTheDelayAfterALongTask() {
        waitFraction = 1;
        measureUsedCores(MILLISECOND, SECOND);
        runTask(10 * SECOND);
        long endNanos = nowNanos;
        runTask(0);
        assertThat((double) (nowNanos - endNanos)).isCloseTo(MAX_DEBT_NANOS / MIN_CORES, withinPercentage(1));
    }

    /** Runs tasks back to back on one thread, and returns that thread's utilization. */
    private double measureUsedCores(long taskNanos, long durationNanos) {
        long startNanos = nowNanos;
        long cpuNanos = 0;
        while (nowNanos - startNanos < durationNanos) {
            runTask(taskNanos);
            cpuNanos += taskNanos;
        }
        return (double) cpuNanos / (nowNanos - startNanos);
    }

    private void runTask(long cpuNanos) {
        while (budget.computeDelayNanos(nowNanos) > 0) {
            advanceTime(budget.computeDelayNanos(nowNanos));
        }
        advanceTime(cpuNanos);
        budget.chargeTask(cpuNanos, nowNanos);
    }

    private void advanceTime(long elapsedNanos) {
        nowNanos += elapsedNanos;
        waitNanos += waitFraction * elapsedNanos;
    }
}
