package io.shardgate.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.shardgate.bench.load.LatencyLog.Interval;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatencyLogTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    @Test
    void assignsLatencyBySendTimeAndGoodputByAnswerTime() {
        LatencyLog log = new LatencyLog();
        long startNanos = System.nanoTime();
        Interval first = new Interval(startNanos, startNanos + SECOND_NANOS);
        Interval second = new Interval(first.endNanos(), first.endNanos() + SECOND_NANOS);
        log.addSample(second.startNanos(), 2_000_000);
        log.addSample(startNanos, 1_500_000_000);
        log.addSample(startNanos + SECOND_NANOS / 2, 0);

        assertThat(log.createHistogram(List.of(first)).getTotalCount()).isEqualTo(2);
        assertThat(log.findMaxMillis(first)).isEqualTo(1500);
        assertThat(log.findMaxMillis(second)).isEqualTo(2);
        assertThat(log.computeGoodput(first)).isEqualTo(1);
        assertThat(log.computeGoodput(second)).isEqualTo(2);
        assertThat(log.findLongestGapMillis(second)).isCloseTo(500, within(0.01));
        assertThat(log.findLongestGapMillis(new Interval(startNanos, second.endNanos() + SECOND_NANOS)))
                .isCloseTo(1500, within(0.01));
    }
}
