package io.shardgate.bench.scenario;

import io.shardgate.bench.load.LatencyLog.StreamLogs;
import io.shardgate.bench.report.Check;
import io.shardgate.bench.report.Latency;
import io.shardgate.bench.report.MovesReport;
import io.shardgate.bench.report.MovesReport.MoveReport;
import io.shardgate.bench.scenario.MoveWindows.Part;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Compares the hot shard's latency in the windows of its moves with that in the control windows. Every figure is
 * reported for both kinds of player; a limit that is required for one kind is a target for the other.
 */
final class MoveChecks {
    static final int FIRST_MOVE_COUNT = 10;

    private final MoveWindows windows;
    private final StreamLogs logs;
    private final boolean hasRealPlayers;
    private final Figures figures;
    private final List<Check> checks = new ArrayList<>();

    MoveChecks(MoveWindows windows, StreamLogs logs, boolean hasRealPlayers, Figures figures) {
        this.windows = windows;
        this.logs = logs;
        this.hasRealPlayers = hasRealPlayers;
        this.figures = figures;
    }

    List<Check> evaluateChecks(MovesReport moves) {
        checkSlowestWrites();
        checkWriteP99();
        checkReads();
        checkCopyRate(moves);
        return checks;
    }

    private void checkSlowestWrites() {
        List<Double> moveMillis = windows.listSlowestMillis(logs.writes(), Part.MOVE);
        List<Double> controlMillis = windows.listSlowestMillis(logs.writes(), Part.CONTROL);
        figures.addSeries("slowest write of each move window (ms)", moveMillis);
        figures.addSeries("slowest write of each control window (ms)", controlMillis);
        for (Part part : List.of(Part.COPY, Part.CATCH_UP, Part.AFTER_SWITCH)) {
            List<Double> partMillis = windows.listSlowestMillis(logs.writes(), part);
            long moveCount = IntStream.range(0, moveMillis.size())
                    .filter(index -> partMillis.get(index).equals(moveMillis.get(index)))
                    .count();
            figures.addValue("moves with their slowest write in phase " + part.label, (double) moveCount);
        }
        compareWithControl(
                "median slowest write", findMedian(moveMillis), findMedian(controlMillis), !hasRealPlayers, 1.25, 1.1);
        int firstCount = Math.min(FIRST_MOVE_COUNT, moveMillis.size());
        compareWithControl(
                "slowest write of the first ten moves",
                Collections.max(moveMillis.subList(0, firstCount)),
                Collections.max(controlMillis.subList(0, firstCount)),
                !hasRealPlayers,
                2,
                1.2);
        figures.addValue("slowest write of all control windows (ms)", Collections.max(controlMillis));
        addLimits(
                "slowest write of all moves (ms)",
                Collections.max(moveMillis),
                true,
                hasRealPlayers ? 40 : 18,
                hasRealPlayers ? 15 : 12);
    }

    private void checkWriteP99() {
        double worstMillis = 0;
        for (Part part : Part.PHASES) {
            worstMillis = Math.max(worstMillis, reportWrites(part).p99Millis());
        }
        addLimits("write p99 of all moves (ms)", reportWrites(Part.MOVE).p99Millis(), hasRealPlayers, 10, 4);
        double controlMillis = reportWrites(Part.CONTROL).p99Millis();
        compareWithControl("write p99 of the worst phase", worstMillis, controlMillis, hasRealPlayers, 1.25, 1.1);
    }

    private Latency reportWrites(Part part) {
        Latency latency = windows.summarizePart(logs.writes(), part);
        figures.addLatency("writes, " + part.label, latency);
        return latency;
    }

    private void checkReads() {
        Latency before = windows.summarizeBeforeMove(logs.reads());
        Latency after = windows.summarizeAfterSwitch(logs.reads());
        if (before.count() > 0) {
            figures.addLatency("reads, before move", before);
            figures.addLatency("reads, 2 s after switch", after);
            double ratio = Check.computeRatio(after.p99Millis(), before.p99Millis());
            addLimits("read p99 in 2 s after the switch / before the move", ratio, hasRealPlayers, 1.25, 1.1);
        }
    }

    private void checkCopyRate(MovesReport moves) {
        List<MoveReport> completed =
                moves.details().stream().filter(MoveReport::hasCompleted).toList();
        double megabytes = completed.stream().mapToLong(MoveReport::copiedBytes).sum() / 1e6;
        double seconds =
                completed.stream().mapToDouble(MoveReport::durationMillis).sum() / 1e3;
        String name = "copied MB/s over whole moves";
        double rate = Check.computeRatio(megabytes, seconds);
        if (hasRealPlayers) {
            checks.add(Check.createMinimum(name, true, rate, 100));
            checks.add(Check.createMinimum(name, false, rate, 250));
        } else {
            // The fixed cost of a move dominates on a small shard.
            figures.addValue(name, rate);
        }
    }

    private void compareWithControl(
            String name, double millis, double controlMillis, boolean isRequired, double limit, double target) {
        figures.addValue(name + " (ms)", millis);
        figures.addValue(name + ", control (ms)", controlMillis);
        addLimits(name + " / control", Check.computeRatio(millis, controlMillis), isRequired, limit, target);
    }

    private void addLimits(String name, double value, boolean isRequired, double limit, double target) {
        if (isRequired) {
            checks.add(Check.createRequirement(name, value, limit));
        }
        checks.add(Check.createTarget(name, value, isRequired ? target : limit));
    }

    private static double findMedian(List<Double> values) {
        List<Double> sorted = values.stream().sorted().toList();
        return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
    }
}
