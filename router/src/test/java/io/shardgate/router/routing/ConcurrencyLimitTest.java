package io.shardgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
    private final ConcurrencyLimit limit = new ConcurrencyLimit(150, 100);
    private long nowNanos;

    @Test
    void fallsToOneOnASaturatedNodeAndRisesGradually() {
        runWindows(20, 60, 99);
        assertThat(limit.getLimit()).isEqualTo(1);
        runWindows(2, 5, 80);
        assertThat(limit.getLimit()).isEqualTo(3);
        runWindows(1, 5, 30);
        assertThat(limit.getLimit()).isEqualTo(128);
    }

    @Test
    void staysHighOnASaturatedNodeThatAnswersPromptly() {
        runWindows(20, 10, 99);
        assertThat(limit.getLimit()).isEqualTo(ConcurrencyLimit.MAX_LIMIT);
    }

    @Test
    void keepsItsFloorOnASlowNodeThatIsNotSaturated() {
        runWindows(20, 500, 30);
        assertThat(limit.getLimit()).isGreaterThanOrEqualTo(128);
    }

    private void runWindows(int windowCount, long latencyMillis, int utilizationPercent) {
        for (int index = 0; index < 2 * windowCount; index++) {
            nowNanos += MILLISECONDS.toNanos(100);
            int pendingCount = Math.min(200, limit.getLimit());
            limit.recordLatency(MILLISECONDS.toNanos(latencyMillis), true, pendingCount, utilizationPercent, nowNanos);
        }
    }
}
