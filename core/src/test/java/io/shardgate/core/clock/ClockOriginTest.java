package io.shardgate.core.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockOriginTest {
    @ParameterizedTest
    @CsvSource({"9000,100001,4000", "9000,103000,0", "9000,97000,0", "1000,100000,0"})
    void countsOnlyTheTimeThatBothClocksShow(long monotonicMillis, long wallOffsetMillis, long expectedMillis) {
        assertThat(new ClockOrigin(monotonicMillis, wallOffsetMillis)
                        .computeElapsedMillis(new ClockOrigin(5_000, 100_000)))
                .isEqualTo(expectedMillis);
    }
}
