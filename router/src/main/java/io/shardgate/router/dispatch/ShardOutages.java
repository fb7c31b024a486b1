package io.shardgate.router.dispatch;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.message.MapMessage.OutageNotice;
import io.shardgate.core.runtime.Environment;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.router.dispatch.CallResult.Status;
import java.util.BitSet;
import java.util.List;

/**
 * Decides when ordered requests stop waiting for a shard. That takes both a report of the coordinator and this router's own evidence,
 * because a coordinator that is cut off from a group reports shards that serve.
 *
 * <p>The evidence is a request timeout without an answer: to the request itself, or to a fresh read with which the router probes each
 * reported shard. After a failed probe the shard is down until a probe succeeds, with or without a coordinator.
 */
final class ShardOutages {
    private static final long REPORT_LIFETIME_NANOS = MILLISECONDS.toNanos(3 * OutageNotice.INTERVAL_MILLIS);
    private static final DataCommand PROBE =
            CommandTable.parseCommand(new byte[][] {"TYPE".getBytes(US_ASCII), "probe".getBytes(US_ASCII)});

    private final Environment environment;
    private final RequestDispatcher dispatcher;
    private final long timeoutNanos;
    private final BitSet reportedShardIds = new BitSet();
    private final BitSet probedShardIds = new BitSet();
    private final BitSet downShardIds = new BitSet();
    private long reportNanos;

    ShardOutages(Environment environment, RouterSettings settings, RequestDispatcher dispatcher) {
        this.environment = environment;
        this.dispatcher = dispatcher;
        timeoutNanos = settings.getRequestTimeoutNanos();
    }

    /** Replaces the previous report. */
    void handleReport(List<Integer> shardIds) {
        reportNanos = environment.getNanoTime();
        reportedShardIds.clear();
        for (int shardId : shardIds) {
            reportedShardIds.set(shardId);
            if (!probedShardIds.get(shardId)) {
                probedShardIds.set(shardId);
                probeShard(shardId);
            }
        }
    }

    boolean shouldEndRequest(RoutedRequest request, long nowNanos) {
        // A member can answer a token read without its primary, so each member is asked first.
        if (downShardIds.get(request.shardId) && (request.isWrite || request.isFreshRead || request.backoffNanos > 0)) {
            return true;
        }
        boolean isReported = reportedShardIds.get(request.shardId) && nowNanos - reportNanos < REPORT_LIFETIME_NANOS;
        return (isReported || downShardIds.get(request.shardId)) && nowNanos - request.startNanos >= timeoutNanos;
    }

    private void probeShard(int shardId) {
        long deadlineNanos = environment.getNanoTime() + timeoutNanos;
        dispatcher.submitRequest(
                ShardRequest.createInternal(shardId, PROBE, NO_SEQUENCE, null, deadlineNanos), result -> {
                    boolean isDown = result.status() != Status.EXECUTED;
                    downShardIds.set(shardId, isDown);
                    probedShardIds.set(shardId, isDown);
                    if (isDown) {
                        environment.scheduleTask(
                                RequestDispatcher.TIMEOUT_CHECK_INTERVAL_NANOS, () -> probeShard(shardId));
                    }
                });
    }
}
