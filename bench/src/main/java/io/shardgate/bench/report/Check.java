package io.shardgate.bench.report;

import io.shardgate.bench.report.PhaseReport.StreamReport;
import java.util.List;

/** A scenario's figure with its limit. A missed requirement fails the run; a missed target does not. */
public record Check(String name, boolean isRequired, double value, double limit, boolean isMet) {
    public static Check createRequirement(String name, double value, double limit) {
        return new Check(name, true, value, limit, value <= limit);
    }

    public static Check createTarget(String name, double value, double limit) {
        return new Check(name, false, value, limit, value <= limit);
    }

    /** Creates a check whose limit is a lower one. */
    public static Check createMinimum(String name, boolean isRequired, double value, double minimum) {
        return new Check(name + ", at least", isRequired, value, minimum, value >= minimum);
    }

    /** Stays finite if nothing was measured for {@code baseline}, because JSON has no infinity. */
    public static double computeRatio(double value, double baseline) {
        return value / Math.max(baseline, 0.001);
    }

    /** Returns targets for the ratios of the read and the write p99 to those of {@code baseline}. */
    public static List<Check> compareP99(String name, StreamReport stream, StreamReport baseline, double maxRatio) {
        return List.of(
                createTarget(name + ": read p99 / baseline", divideP99(stream.reads(), baseline.reads()), maxRatio),
                createTarget(name + ": write p99 / baseline", divideP99(stream.writes(), baseline.writes()), maxRatio));
    }

    public static double divideP99(Latency latency, Latency baseline) {
        return computeRatio(latency.p99Millis(), baseline.p99Millis());
    }
}
