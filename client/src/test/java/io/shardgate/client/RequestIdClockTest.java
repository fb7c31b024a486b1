package io.shardgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RequestIdClockTest {
    @Test
    void suggestedTimeSurvivesACorrectionOfTheWallClock() {
        AtomicLong wallClockMillis = new AtomicLong(1_000);
        RequestIdClock clock = new RequestIdClock(wallClockMillis::get);
        clock.adoptTime(3, 7_200_000);
        assertThat(clock.getTimeMillis(4)).isEqualTo(1_000);

        wallClockMillis.set(7_200_000);

        assertThat(clock.getTimeMillis(3)).isBetween(7_200_000L, 7_800_000L);
    }
}
