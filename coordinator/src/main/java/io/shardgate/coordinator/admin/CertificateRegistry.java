package io.shardgate.coordinator.admin;

import io.shardgate.core.message.MapMessage.CertificateReport;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Lists an expiring certificate only while its process reports it, so a restart with a renewed one ends the problem. */
public final class CertificateRegistry {
    private static final long RETENTION_MILLIS = 10_000;

    private record Entry(CertificateReport report, long receivedMillis) {}

    private final Map<String, Entry> entriesByNodeId = new TreeMap<>();
    private final LongSupplier millisClock;

    public CertificateRegistry(LongSupplier millisClock) {
        this.millisClock = millisClock;
    }

    public void recordReport(CertificateReport report) {
        entriesByNodeId.put(report.nodeId(), new Entry(report, millisClock.getAsLong()));
    }

    /** Such a process keeps its connections, but can open and accept no other. */
    boolean hasExpired(String nodeId, long wallClockMillis) {
        removeOldEntries();
        Entry entry = entriesByNodeId.get(nodeId);
        return entry != null && entry.report().expiryMillis() < wallClockMillis;
    }

    List<String> listProblems(long wallClockMillis) {
        removeOldEntries();
        return entriesByNodeId.values().stream()
                .map(Entry::report)
                .map(report -> "the TLS certificate " + report.subject() + " of " + report.nodeId()
                        + (report.expiryMillis() < wallClockMillis ? " expired at " : " expires at ")
                        + Instant.ofEpochMilli(report.expiryMillis()) + "; renew it and restart the process")
                .toList();
    }

    private void removeOldEntries() {
        entriesByNodeId
                .values()
                .removeIf(entry -> millisClock.getAsLong() - entry.receivedMillis() >= RETENTION_MILLIS);
    }
}
