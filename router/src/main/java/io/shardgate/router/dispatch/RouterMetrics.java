package io.shardgate.router.dispatch;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.router.Router;
import io.shardgate.router.dispatch.CallResult.Status;
import io.shardgate.router.routing.Role;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongConsumer;

/** The Prometheus metrics of a {@link Router}. */
final class RouterMetrics {
    private final LongConsumer readLatency;
    private final LongConsumer writeLatency;
    private final LongConsumer secondHopReads;
    private final LongConsumer staleRouteRetries;
    private final LongConsumer retries;
    private final Map<Role, LongConsumer> readsByRole = new EnumMap<>(Role.class);
    private final Map<RefusalReason, LongConsumer> refusalsByReason = new EnumMap<>(RefusalReason.class);
    private final Map<Status, LongConsumer> errorsByStatus = new EnumMap<>(Status.class);

    RouterMetrics(Metrics metrics, RequestTable requests) {
        String latencyName = "shardgate_router_request_duration_seconds";
        String latencyHelp = "Time from the routing of a request to its result, retries included.";
        readLatency = metrics.createTimer(latencyName, latencyHelp, "kind", "read");
        writeLatency = metrics.createTimer(latencyName, latencyHelp, "kind", "write");
        secondHopReads = metrics.createCounter(
                "shardgate_router_second_hop_reads_total", "Reads that needed more than one send.");
        staleRouteRetries = metrics.createCounter(
                "shardgate_router_stale_route_retries_total", "Sends that were refused for a stale route.");
        retries = metrics.createCounter("shardgate_router_retries_total", "Sends after the first of a request.");
        for (Role role : Role.values()) {
            String help = "Reads by the role of the member that answered.";
            readsByRole.put(
                    role, metrics.createCounter("shardgate_router_reads_total", help, "replica", formatLabel(role)));
        }
        for (RefusalReason reason : RefusalReason.values()) {
            String help = "Refusals by storage nodes.";
            refusalsByReason.put(
                    reason,
                    metrics.createCounter("shardgate_router_refusals_total", help, "reason", formatLabel(reason)));
        }
        for (Status status : List.of(
                Status.TRYAGAIN, Status.TIMEOUT, Status.BADTOKEN, Status.NOSPACE, Status.CLUSTERDOWN, Status.DROPPED)) {
            String help = "Requests that ended in an error of the router.";
            errorsByStatus.put(
                    status, metrics.createCounter("shardgate_router_errors_total", help, "error", formatLabel(status)));
        }
        metrics.registerGauge("shardgate_router_pending_requests", "Requests in flight or held.", requests::getSize);
    }

    void recordSend(RoutedRequest request) {
        if (request.sendCount > 1) {
            retries.accept(1);
        }
        if (request.sendCount == 2 && !request.isWrite) {
            secondHopReads.accept(1);
        }
    }

    void recordRead(Role role) {
        incrementCounter(readsByRole, role);
    }

    void recordRefusal(RefusalReason reason) {
        incrementCounter(refusalsByReason, reason);
        if (reason == RefusalReason.STALE_ROUTE) {
            staleRouteRetries.accept(1);
        }
    }

    void recordResult(boolean isWrite, Status status, long durationNanos) {
        (isWrite ? writeLatency : readLatency).accept(durationNanos);
        countError(status);
    }

    void countError(Status status) {
        incrementCounter(errorsByStatus, status);
    }

    private static <K> void incrementCounter(Map<K, LongConsumer> counters, K key) {
        LongConsumer counter = counters.get(key);
        if (counter != null) {
            counter.accept(1);
        }
    }

    private static String formatLabel(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
