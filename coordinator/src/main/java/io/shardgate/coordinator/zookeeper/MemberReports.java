package io.shardgate.coordinator.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a recent report of each other member, and of each coordinator that probes this one, such as a new one that waits
 * for a position. It never uses the disk. Thread-safe.
 */
final class MemberReports implements AutoCloseable {
    private static final long PROBE_INTERVAL_MILLIS = 250;
    private static final long MAX_AGE_NANOS = SECONDS.toNanos(2);

    /** {@code report} is null if the query failed. */
    private record Answer(@Nullable MemberReport report, String description, long queryNanos) {}

    private final Supplier<MemberReport> ownReport;
    private final Map<String, Answer> answersByAddress = new ConcurrentHashMap<>();
    private final Map<String, Long> callNanosByAddress = new ConcurrentHashMap<>();
    private final Set<String> pendingAddresses = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("peer-reports").factory());
    /** These are platform threads: a name lookup would block the carrier of a virtual thread, and with it the other queries. */
    private final ExecutorService queryExecutor = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("peer-query").factory());

    private final HistoryProbe probe;

    MemberReports(ZooKeeperSettings settings, Supplier<MemberReport> ownReport) throws IOException {
        this.ownReport = ownReport;
        probe = new HistoryProbe(settings, ownReport, address -> callNanosByAddress.put(address, System.nanoTime()));
        var _ = timer.scheduleWithFixedDelay(this::queryPeers, 0, PROBE_INTERVAL_MILLIS, MILLISECONDS);
    }

    List<MemberReport> listReports(long maxAgeNanos) {
        return answersByAddress.values().stream()
                .filter(answer -> System.nanoTime() - answer.queryNanos() <= Math.min(maxAgeNanos, MAX_AGE_NANOS))
                .map(Answer::report)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns the reports from the addresses of {@code ensemble}, except those of an unrelated ensemble. */
    List<MemberReport> listMemberReports(Ensemble ensemble) {
        return listReports(MAX_AGE_NANOS).stream()
                .filter(report -> ensemble.findPosition(report.address()) != null
                        && report.ensemble().hasSameOrigin(ensemble))
                .toList();
    }

    List<String> listCallerAddresses() {
        return List.copyOf(callNanosByAddress.keySet());
    }

    String describeAnswers() {
        return answersByAddress.entrySet().stream()
                .map(entry -> entry.getKey() + ": " + entry.getValue().description())
                .sorted()
                .collect(Collectors.joining("; "));
    }

    /** Starts a query of each peer that has none pending, so that an unreachable one delays no other. */
    void queryPeers() {
        callNanosByAddress.values().removeIf(MemberReports::isExpired);
        MemberReport own = ownReport.get();
        Set<String> addresses = new HashSet<>(own.ensemble().listAddresses());
        addresses.addAll(callNanosByAddress.keySet());
        listMemberReports(own.ensemble()).forEach(member -> addresses.addAll(member.callerAddresses()));
        addresses.remove(own.address());
        answersByAddress.keySet().retainAll(addresses);
        for (String address : addresses) {
            if (pendingAddresses.add(address)) {
                queryExecutor.execute(() -> queryPeer(address));
            }
        }
    }

    @Override
    public void close() throws IOException {
        timer.shutdownNow();
        queryExecutor.shutdown();
        probe.close();
    }

    private void queryPeer(String address) {
        try {
            answersByAddress.put(address, fetchAnswer(address));
        } finally {
            pendingAddresses.remove(address);
        }
    }

    private Answer fetchAnswer(String address) {
        long queryNanos = System.nanoTime();
        try {
            MemberReport report = probe.queryReport(address);
            return new Answer(
                    report, report.history() + " of " + report.ensemble().listAddresses(), queryNanos);
        } catch (IOException | RuntimeException e) {
            return new Answer(null, String.valueOf(e.getMessage()), queryNanos);
        }
    }

    private static boolean isExpired(long nanos) {
        return System.nanoTime() - nanos > MAX_AGE_NANOS;
    }
}
