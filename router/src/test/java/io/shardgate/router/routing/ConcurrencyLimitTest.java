package io.shardgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConcurrencyLimitTest {
    private final ConcurrencyLimit limit = new ConcurrencyLimit();
    private long nowNanos;

    @Test
    void fallsToOneOnASaturatedNodeAndRisesGradually() {
        for (int pendingCount = 199; pendingCount >= 0; pendingCount--) {
            limit.recordOverload(pendingCount, 99);
            assertThat(limit.getLimit()).isEqualTo(Math.max(1, pendingCount));
        }
        runWindows(3, 5, 80);
        assertThat(limit.getLimit()).isEqualTo(3);
        runWindows(1, 5, 30);
        assertThat(limit.getLimit()).isEqualTo(128);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 12, 80, 150, 190})
    void staysHighOnASaturatedNodeAtAnyDistance(int latencyMillis) {
        runWindows(20, latencyMillis, 99);
        assertThat(limit.getLimit()).isEqualTo(ConcurrencyLimit.MAX_LIMIT);
    }

    @Test
    void keepsItsFloorOnASlowNodeThatIsNotSaturated() {
        runWindows(20, 500, 30);
        assertThat(limit.getLimit()).isEqualTo(128);
    }

    private void runWindows(int windowCount, long latencyMillis, int utilizationPercent) {
        for (int index = 0; index < 2 * windowCount; index++) {
            nowNanos += MILLISECONDS.toNanos(100);
            int pendingCount = Math.min(200, limit.getLimit());
            limit.recordLatency(MILLISECONDS.toNanos(latencyMillis), true, pendingCount, utilizationPercent, nowNanos);
        }
    }
}
