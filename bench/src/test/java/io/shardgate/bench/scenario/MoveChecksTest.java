package io.shardgate.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.shardgate.bench.load.LatencyLog;
import io.shardgate.bench.load.LatencyLog.StreamLogs;
import io.shardgate.bench.report.Check;
import io.shardgate.bench.report.MovesReport;
import io.shardgate.bench.report.MovesReport.MoveReport;
import io.shardgate.bench.scenario.MoveWindows.Window;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each move copies for 4 s, catches up for 2 s, and has 4 s after its switch; 10 s of control follow. */
class MoveChecksTest {
    private static final int MOVE_COUNT = 11;

    private final StreamLogs logs = new StreamLogs(new LatencyLog(), new LatencyLog(), new LatencyLog());
    private final long originNanos = System.nanoTime();
    private final Figures figures = new Figures();

    @Test
    void comparesTheSlowestWritesOfSmallPlayers() {
        List<Check> checks = evaluateChecks(false);
        assertRequirement(checks, "median slowest write / control", 15.0 / 4, false);
        assertRequirement(checks, "slowest write of the first ten moves / control", 19.0 / 10, true);
        assertRequirement(checks, "slowest write of all moves (ms)", 20, false);
        assertThat(figures.values)
                .containsEntry("moves with their slowest write in phase after switch", (double) MOVE_COUNT)
                .containsEntry("moves with their slowest write in phase copy", 0.0);
    }

    @Test
    void comparesThePercentilesOfRealPlayers() {
        List<Check> checks = evaluateChecks(true);
        assertRequirement(checks, "slowest write of all moves (ms)", 20, true);
        assertRequirement(checks, "write p99 of the worst phase / control", 20.0 / 10, false);
        assertRequirement(checks, "read p99 in 2 s after the switch / before the move", 6.0 / 5, true);
        assertRequirement(checks, "copied MB/s over whole moves, at least", 50, false);
        assertThat(figures.latencies.get("writes, catch-up").maxMillis()).isCloseTo(3, withinPercentage(1));
    }

    private List<Check> evaluateChecks(boolean hasRealPlayers) {
        MoveWindows windows = new MoveWindows();
        for (int index = 0; index < MOVE_COUNT; index++) {
            int start = 10 + 20 * index;
            windows.addWindow(new Window(
                    toNanos(start - 10), toNanos(start), toNanos(start + 4), toNanos(start + 6), toNanos(start + 10)));
            addSample(logs.writes(), start + 1, 2);
            addSample(logs.writes(), start + 4, 3);
            addSample(logs.writes(), start + 9, 10 + index);
            addSample(logs.writes(), start + 19, index == 0 ? 10 : 4);
            addSample(logs.reads(), start - 1, 5);
            addSample(logs.reads(), start + 7, 6);
            addSample(logs.reads(), start + 9, 100);
        }
        MoveReport move = new MoveReport(0, 0, 1, "COMPLETED", "", 6000, 300_000_000, 4000, List.of(), 0, 0, 0);
        return new MoveChecks(windows, logs, hasRealPlayers, figures)
                .evaluateChecks(MovesReport.summarizeMoves(List.of(move)));
    }

    private void addSample(LatencyLog log, int dueSeconds, int latencyMillis) {
        log.addSample(toNanos(dueSeconds), latencyMillis * 1_000_000L);
    }

    private long toNanos(int seconds) {
        return originNanos + seconds * 1_000_000_000L;
    }

    private static void assertRequirement(List<Check> checks, String name, double expectedValue, boolean isMet) {
        assertThat(checks)
                .filteredOn(check -> check.isRequired() && check.name().equals(name))
                .singleElement()
                .satisfies(check -> {
                    assertThat(check.value()).isCloseTo(expectedValue, withinPercentage(1));
                    assertThat(check.isMet()).isEqualTo(isMet);
                });
    }
}
