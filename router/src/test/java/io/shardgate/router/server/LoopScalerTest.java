package io.shardgate.router.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoopScalerTest {
    private static final int LOOP_COUNT = 6;

    private final LoopScaler scaler = new LoopScaler(LOOP_COUNT);

    @Test
    void shrinksOneLoopAtATimeAndGrowsFaster() {
        assertThat(runIntervals(6, 1.2, 256)).containsExactly(5, 4, 3, 2, 2, 2);
        assertThat(runIntervals(2, 1.7, 256)).containsExactly(2, 2);
        assertThat(runIntervals(4, 6, 256)).containsExactly(3, 5, 6, 6);
    }

    @Test
    void usesEveryLoopForFewConnections() {
        assertThat(runIntervals(7, 0, 256)).endsWith(1, 1);
        assertThat(runIntervals(2, 0, 8)).containsExactly(6, 6);
    }

    /** Spreads a load of {@code coreCount} over the active loops, and returns their number after each interval. */
    private List<Integer> runIntervals(int intervalCount, double coreCount, int connectionCount) {
        List<Integer> loopCounts = new ArrayList<>();
        for (int interval = 0; interval < intervalCount; interval++) {
            double[] utilizations = new double[LOOP_COUNT];
            int activeCount = scaler.getActiveLoopCount();
            Arrays.fill(utilizations, 0, activeCount, Math.min(1, coreCount / activeCount));
            scaler.updateLoopCount(utilizations, connectionCount);
            loopCounts.add(scaler.getActiveLoopCount());
        }
        return loopCounts;
    }
}
