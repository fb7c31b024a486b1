package io.shardgate.coordinator.admin;

import io.shardgate.core.message.MapMessage.CertificateReport;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Lists an expiring certificate only while its process reports it, so a restart with a renewed one ends the problem. */
final class CertificateRegistry {
    private static final long RETENTION_MILLIS = 10_000;

    private record Entry(CertificateReport report, long receivedMillis) {}

    private final Map<String, Entry> entriesByNodeId = new TreeMap<>();
    private final LongSupplier millisClock;

    CertificateRegistry(LongSupplier millisClock) {
        this.millisClock = millisClock;
    }

    void recordReport(CertificateReport report) {
        entriesByNodeId.put(report.nodeId(), new Entry(report, millisClock.getAsLong()));
    }

    List<String> listProblems(long wallClockMillis) {
        entriesByNodeId
                .values()
                .removeIf(entry -> millisClock.getAsLong() - entry.receivedMillis() >= RETENTION_MILLIS);
        return entriesByNodeId.values().stream()
                .map(Entry::report)
                .map(report -> "the TLS certificate " + report.subject() + " of " + report.nodeId()
                        + (report.expiryMillis() < wallClockMillis ? " expired at " : " expires at ")
                        + Instant.ofEpochMilli(report.expiryMillis()) + "; renew it and restart the process")
                .toList();
    }
}
