package io.shardgate.bench.scenario;

import io.shardgate.bench.load.LatencyLog;
import io.shardgate.bench.load.LatencyLog.Interval;
import io.shardgate.bench.report.Latency;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The intervals of a series of moves, each of which is followed by an equally long control window. */
final class MoveWindows {
    /** The time after a switch in which the shard's reads are compared with those before the move. */
    static final Duration READ_INTERVAL = Duration.ofSeconds(2);

    private static final long MAX_BASELINE_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long SWITCH_MARGIN_NANOS = Duration.ofSeconds(1).toNanos();

    private final List<Window> windows = new ArrayList<>();

    /** A part of each move's window, or its control. */
    enum Part {
        COPY("copy", window -> new Interval(window.startNanos, window.copyEndNanos)),
        CATCH_UP("catch-up", window -> new Interval(window.copyEndNanos, window.switchNanos)),
        SWITCH(
                "switch +-1 s",
                window -> new Interval(
                        window.switchNanos - Math.min(SWITCH_MARGIN_NANOS, window.switchNanos - window.startNanos),
                        window.switchNanos + Math.min(SWITCH_MARGIN_NANOS, window.endNanos - window.switchNanos))),
        AFTER_SWITCH("after switch", window -> new Interval(window.switchNanos, window.endNanos)),
        MOVE("move windows", window -> new Interval(window.startNanos, window.endNanos)),
        CONTROL("control", window -> new Interval(window.endNanos, 2 * window.endNanos - window.startNanos));

        static final List<Part> PHASES = List.of(COPY, CATCH_UP, SWITCH, AFTER_SWITCH);

        final String label;

        @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
        private final Function<Window, Interval> selector;

        Part(String label, Function<Window, Interval> selector) {
            this.label = label;
            this.selector = selector;
        }
    }

    /**
     * The times of one move, as values of {@link System#nanoTime}. Its control window starts at {@code endNanos}.
     *
     * @param baselineStartNanos the start of the time without a move that precedes this one
     */
    record Window(long baselineStartNanos, long startNanos, long copyEndNanos, long switchNanos, long endNanos) {}

    void addWindow(Window window) {
        windows.add(window);
    }

    Latency summarizePart(LatencyLog log, Part part) {
        return summarizeIntervals(log, windows, part.selector);
    }

    /** Returns the highest latency in that part of each move. */
    List<Double> listSlowestMillis(LatencyLog log, Part part) {
        return windows.stream().map(part.selector).map(log::findMaxMillis).toList();
    }

    /** Covers the moves whose windows include {@link #READ_INTERVAL}. */
    Latency summarizeAfterSwitch(LatencyLog log) {
        return summarizeIntervals(
                log,
                listLongWindows(),
                window -> new Interval(window.switchNanos, window.switchNanos + READ_INTERVAL.toNanos()));
    }

    /** Covers the same moves as {@link #summarizeAfterSwitch}. */
    Latency summarizeBeforeMove(LatencyLog log) {
        return summarizeIntervals(log, listLongWindows(), window -> {
            long durationNanos = Math.min(MAX_BASELINE_NANOS, window.startNanos - window.baselineStartNanos);
            return new Interval(window.startNanos - durationNanos, window.startNanos);
        });
    }

    private List<Window> listLongWindows() {
        return windows.stream()
                .filter(window -> window.endNanos - window.switchNanos >= READ_INTERVAL.toNanos())
                .toList();
    }

    private static Latency summarizeIntervals(
            LatencyLog log, List<Window> selectedWindows, Function<Window, Interval> selector) {
        return Latency.summarizeMicros(
                log.createHistogram(selectedWindows.stream().map(selector).toList()));
    }
}
