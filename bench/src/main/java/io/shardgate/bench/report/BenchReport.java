package io.shardgate.bench.report;

import io.shardgate.bench.verify.Verdict;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run, as {@code --json} prints it.
 *
 * @param errorCount operations without an answer after their retries, the warm-up included
 * @param unsentCount operations that were due and unsent at the end, because the generator was at its limit
 * @param figures the scenario's figures that have no limit
 * @param latencies of intervals other than the phases
 * @param series figures with one value for each move or trial
 * @param verdict null with {@code --no-verify}
 */
public record BenchReport(
        String scenario,
        String driver,
        String dataset,
        int generatorIndex,
        int generatorCount,
        long errorCount,
        long unsentCount,
        List<PhaseReport> phases,
        MovesReport moves,
        Map<String, Double> figures,
        Map<String, Latency> latencies,
        Map<String, List<Double>> series,
        List<Check> checks,
        @Nullable Verdict verdict) {

    public BenchReport withResults(List<Check> newChecks, @Nullable Verdict newVerdict) {
        return new BenchReport(
                scenario,
                driver,
                dataset,
                generatorIndex,
                generatorCount,
                errorCount,
                unsentCount,
                phases,
                moves,
                figures,
                latencies,
                series,
                newChecks,
                newVerdict);
    }

    public PhaseReport findPhase(String name) {
        return phases.stream()
                .filter(phase -> phase.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** Returns 1 for a wrong answer or an incomplete history, 3 for a missed requirement, and otherwise 0. */
    public int computeExitCode() {
        if (verdict != null && !verdict.isValid()) {
            return 1;
        }
        return checks.stream().anyMatch(check -> check.isRequired() && !check.isMet()) ? 3 : 0;
    }
}
