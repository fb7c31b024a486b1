package io.shardgate.router.dispatch;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.message.MapMessage.OutageNotice;
import io.shardgate.core.runtime.Environment;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.router.dispatch.CallResult.Status;
import io.shardgate.router.routing.Group;
import io.shardgate.router.routing.RoutingTable;
import io.shardgate.router.routing.Shard;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides when ordered requests stop waiting for a shard. That takes this router's own evidence, because a coordinator that is cut off
 * from a group reports shards that serve. The router suspects a shard after such a report, or once a request has waited as long for it
 * while no report can be expected.
 *
 * <p>The evidence is a request timeout without an answer: to the request itself, or to a fresh read with which the router probes each
 * suspected shard. After a failed probe the shard is down until a probe succeeds or its route changes, with or without a
 * coordinator.
 */
final class ShardOutages {
    private static final long REPORT_LIFETIME_NANOS = MILLISECONDS.toNanos(3 * OutageNotice.INTERVAL_MILLIS);
    private static final long MIN_OUTAGE_NANOS = MILLISECONDS.toNanos(OutageNotice.MIN_OUTAGE_MILLIS);
    private static final DataCommand PROBE =
            CommandTable.parseCommand(new byte[][] {"TYPE".getBytes(US_ASCII), "probe".getBytes(US_ASCII)});

    private record Epoch(long generation, long term) {}

    private final Environment environment;
    private final RoutingTable routes;
    private final RequestDispatcher dispatcher;
    private final ReachabilityReporter reachability;
    private final long timeoutNanos;
    private final Set<Integer> reportedShardIds = new HashSet<>();
    private final Set<Integer> probedShardIds = new HashSet<>();
    private final Map<Integer, Epoch> failedEpochsByShardId = new HashMap<>();
    private final Map<Integer, Long> answerNanosByShardId = new HashMap<>();
    private long reportNanos;

    ShardOutages(
            Environment environment,
            RouterSettings settings,
            RoutingTable routes,
            RequestDispatcher dispatcher,
            ReachabilityReporter reachability) {
        this.reachability = reachability;
        this.routes = routes;
        this.environment = environment;
        this.dispatcher = dispatcher;
        timeoutNanos = settings.getRequestTimeoutNanos();
    }

    /** Replaces the previous report. */
    void handleReport(List<Integer> shardIds) {
        reportNanos = environment.getNanoTime();
        reportedShardIds.clear();
        for (int shardId : shardIds) {
            reportedShardIds.add(shardId);
            if (probedShardIds.add(shardId)) {
                probeShard(shardId);
            }
        }
    }

    /** Probes the shard of an ordered request that has waited for long, so that its wait ends without a coordinator too. */
    void probeIfOverdue(RoutedRequest request, long nowNanos) {
        int shardId = request.shardId;
        if (request.isOrdered
                && nowNanos - request.startNanos >= MIN_OUTAGE_NANOS
                && nowNanos - answerNanosByShardId.getOrDefault(shardId, request.startNanos) >= MIN_OUTAGE_NANOS
                && !canExpectReport(shardId, nowNanos)
                && probedShardIds.add(shardId)) {
            environment.deferTask(() -> probeShard(shardId));
        }
    }

    /** If this router reaches both the coordinator and the shard's group, a shard without a report is only slow. */
    private boolean canExpectReport(int shardId, long nowNanos) {
        Shard shard = routes.getShard(shardId);
        Group group = routes.findGroup(shard.groupId);
        return reachability.hasCoordinator()
                && !shard.isRouteAbandoned()
                && group != null
                && group.hasAnsweredSince(nowNanos - MIN_OUTAGE_NANOS);
    }

    boolean isShardDown(int shardId) {
        Epoch failedEpoch = failedEpochsByShardId.isEmpty() ? null : failedEpochsByShardId.get(shardId);
        return failedEpoch != null && failedEpoch.equals(getEpoch(shardId));
    }

    boolean shouldEndRequest(RoutedRequest request, long nowNanos) {
        boolean isDown = isShardDown(request.shardId);
        // A member can answer a token read without its primary, so each member is asked first.
        if (isDown && (request.isWrite || request.isFreshRead || request.backoffNanos > 0)) {
            return true;
        }
        boolean isReported =
                reportedShardIds.contains(request.shardId) && nowNanos - reportNanos < REPORT_LIFETIME_NANOS;
        return (isReported || isDown) && nowNanos - request.startNanos >= timeoutNanos;
    }

    private Epoch getEpoch(int shardId) {
        Shard shard = routes.getShard(shardId);
        Group group = routes.findGroup(shard.groupId);
        return new Epoch(shard.generation, group == null ? 0 : group.route.term());
    }

    private void probeShard(int shardId) {
        Epoch epoch = getEpoch(shardId);
        long deadlineNanos = environment.getNanoTime() + timeoutNanos;
        dispatcher.submitRequest(
                ShardRequest.createInternal(shardId, PROBE, NO_SEQUENCE, null, deadlineNanos), result -> {
                    boolean isDown = result.status() != Status.EXECUTED;
                    failedEpochsByShardId.compute(shardId, (_, _) -> isDown ? epoch : null);

                    if (isDown) {
                        environment.scheduleTask(
                                RequestDispatcher.TIMEOUT_CHECK_INTERVAL_NANOS, () -> probeShard(shardId));
                    } else {
                        probedShardIds.remove(shardId);
                        answerNanosByShardId.put(shardId, environment.getNanoTime());
                    }
                });
    }
}
