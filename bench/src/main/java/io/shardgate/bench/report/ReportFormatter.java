package io.shardgate.bench.report;

import io.shardgate.bench.report.MovesReport.MoveReport;
import io.shardgate.bench.report.PhaseReport.StreamReport;
import java.util.DoubleSummaryStatistics;
import java.util.Formatter;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Formats reports for people and for programs. */
public final class ReportFormatter {
    private static final int MAX_LISTED_COUNT = 8;

    private final Formatter text = new Formatter(Locale.ROOT);

    private ReportFormatter() {}

    public static String formatJson(Object report) {
        return new JsonMapper().writerWithDefaultPrettyPrinter().writeValueAsString(report) + "\n";
    }

    public static String formatText(BenchReport report) {
        ReportFormatter formatter = new ReportFormatter();
        formatter.appendReport(report);
        return formatter.text.toString();
    }

    private void appendReport(BenchReport report) {
        text.format(
                "Scenario %s, driver %s, dataset %s, generator index %d of %d%n",
                report.scenario(), report.driver(), report.dataset(), report.generatorIndex(), report.generatorCount());
        report.phases().forEach(this::appendPhase);
        if (!report.moves().details().isEmpty()) {
            appendMoves(report.moves());
        }
        text.format("%n");
        if (!report.latencies().isEmpty()) {
            appendLatencyHeader();
            report.latencies().forEach(this::appendLatency);
            text.format("%n");
        }
        report.figures().forEach((name, value) -> text.format("%s: %.2f%n", name, value));
        for (Check check : report.checks()) {
            text.format(
                    "%-8s %-6s %s: %.2f (limit %.2f)%n",
                    check.isRequired() ? "Required" : "Target",
                    check.isMet() ? "met" : "MISSED",
                    check.name(),
                    check.value(),
                    check.limit());
        }
        text.format("Client-visible errors: %,d; due and unsent: %,d%n", report.errorCount(), report.unsentCount());
        text.format(
                "%s",
                report.verdict() == null ? "Not verified\n" : report.verdict().formatText());
    }

    private void appendPhase(PhaseReport phase) {
        text.format(
                "%nPhase %s: %.1f s, %,.0f operations/s%n", phase.name(), phase.seconds(), phase.operationsPerSecond());
        appendLatencyHeader();
        for (StreamReport stream : phase.streams()) {
            String prefix =
                    phase.streams().size() > 1 && !stream.name().equals(phase.name()) ? stream.name() + " " : "";
            appendLatency(prefix + "reads", stream.reads());
            appendLatency(prefix + "writes", stream.writes());
            appendLatency(prefix + "logins", stream.logins());
            appendLatency(prefix + "failures", stream.failures());
            appendLatency(prefix + "send delay", stream.sendDelay());
            stream.errorCounts()
                    .forEach((kind, count) -> text.format(
                            "  Error %s: %,d, such as: %s%n",
                            kind, count, stream.errorExamples().get(kind)));
        }
        if (!phase.retryCounts().isEmpty()) {
            text.format("  Retries: %s%n", phase.retryCounts());
        }
        String worstGroups = phase.longestWriteGapMillisByGroup().entrySet().stream()
                .sorted(Map.Entry.<Integer, Double>comparingByValue().reversed())
                .limit(MAX_LISTED_COUNT)
                .map(entry -> String.format(Locale.ROOT, "; group %d: %.1f ms", entry.getKey(), entry.getValue()))
                .collect(Collectors.joining());
        text.format("  Longest write gap: %.1f ms%s%n", phase.longestWriteGapMillis(), worstGroups);
        appendServers(phase.servers());
        DiskUsage disk = phase.disk();
        if (disk != null) {
            text.format(
                    "  Disks: %,.0f MB read, %,.0f MB written, %,.0f MB of tables%n",
                    disk.readBytes() / 1e6, disk.writtenBytes() / 1e6, disk.tableBytes() / 1e6);
        }
        text.format("  Generator CPU: %.1f s%n", phase.generatorCpuSeconds());
    }

    private void appendServers(ServerUsage servers) {
        text.format(
                "  Reads on primaries: %s; second hops: %s; stale-epoch refusals: %,d%n",
                formatShare(servers.primaryReadShare()),
                formatShare(servers.secondHopShare()),
                servers.staleEpochRefusalCount());
        if (servers.operationsPerCoreSecond() != null) {
            text.format("  Server CPU:");
            servers.cpuSeconds().forEach((role, seconds) -> text.format(" %s %.1f s,", role, seconds));
            text.format(" %,.0f operations per core-second%n", servers.operationsPerCoreSecond());
        }
        if (!servers.unmeasuredProcessIds().isEmpty()) {
            text.format("  CPU time is missing for: %s%n", servers.unmeasuredProcessIds());
        }
    }

    private void appendMoves(MovesReport moves) {
        text.format("%nMoves: %d completed, %d failed%n", moves.completedCount(), moves.failedCount());
        appendLatencyHeader();
        appendLatency("freeze", moves.freeze());
        appendLatency("slowest write per move", moves.slowestWrite());
        DoubleSummaryStatistics rates = moves.details().stream()
                .mapToDouble(MoveReport::writesPerSecond)
                .summaryStatistics();
        text.format(
                "  Writes/s to the moving shard: minimum %,.0f, mean %,.0f; mean move duration: %,.0f ms%n",
                rates.getMin(),
                rates.getAverage(),
                moves.details().stream().collect(Collectors.averagingDouble(MoveReport::durationMillis)));
        moves.details().stream()
                .filter(move -> !move.hasCompleted())
                .limit(MAX_LISTED_COUNT)
                .forEach(move -> text.format(
                        "  Shard %d to group %d: %s: %s%n",
                        move.shard(), move.toGroup(), move.outcome(), move.reason()));
    }

    private void appendLatencyHeader() {
        text.format("  %-32s %12s %8s %8s %8s %8s %9s%n", "(ms)", "count", "p50", "p90", "p99", "p99.9", "max");
    }

    private void appendLatency(String name, Latency latency) {
        if (latency.count() > 0) {
            text.format(
                    "  %-32s %,12d %8.2f %8.2f %8.2f %8.2f %9.2f%n",
                    name,
                    latency.count(),
                    latency.p50Millis(),
                    latency.p90Millis(),
                    latency.p99Millis(),
                    latency.p999Millis(),
                    latency.maxMillis());
        }
    }

    private static String formatShare(@Nullable Double share) {
        return share == null ? "unknown" : String.format(Locale.ROOT, "%.2f%%", 100 * share);
    }
}
