package io.shardgate.storage.request.stall;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TransitDelayTest {
    private static final long ROUTER_START_MILLIS = 1_800_000_000_000L;

    private final TransitDelay delay = new TransitDelay();

    @Test
    void detectsEachDelayedWriteOfAnIdleConnection() {
        assertThat(recordArrival(0, 1)).isFalse();
        assertThat(recordArrival(60_000, 60_600)).isTrue();
        assertThat(recordArrival(70_000, 70_600)).isTrue();
        assertThat(recordArrival(70_601, 70_602)).isFalse();
    }

    @Test
    void acceptsWritesAgainAfterTheRouterClockStepsBack() {
        assertThat(recordArrival(3_600_000, 0)).isFalse();
        for (long timeMillis = 0; timeMillis < 1_000; timeMillis += 30) {
            assertThat(recordArrival(timeMillis, timeMillis)).isEqualTo(timeMillis < 450);
        }
    }

    @Test
    void followsASlewedRouterClock() {
        for (long timeMillis = 0; timeMillis < 600_000; timeMillis += 1_000) {
            assertThat(recordArrival(timeMillis * 99 / 100, timeMillis)).isFalse();
        }
    }

    private boolean recordArrival(long sendMillis, long arrivalMillis) {
        return delay.recordArrival(ROUTER_START_MILLIS + sendMillis, TimeUnit.MILLISECONDS.toNanos(arrivalMillis));
    }
}
