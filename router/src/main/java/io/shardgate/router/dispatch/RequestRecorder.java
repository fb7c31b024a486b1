package io.shardgate.router.dispatch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shardgate.core.runtime.Environment;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.router.diagnosis.ClientInfo;
import io.shardgate.router.diagnosis.Diagnostics;
import io.shardgate.router.diagnosis.HotTags.TagLoad;
import io.shardgate.router.diagnosis.SlowLog;
import io.shardgate.router.diagnosis.SlowLog.SlowRequest;
import io.shardgate.router.routing.RoutingTable;

/** Passes the slow requests of clients, and a sample of all, to {@link Diagnostics}. Any other request takes no lock. */
final class RequestRecorder {
    private static final int MEAN_SAMPLE_INTERVAL = 32;
    private static final long GOLDEN_RATIO_BITS = 0x9E3779B97F4A7C15L;

    private final Environment environment;
    private final RoutingTable routes;
    private final Diagnostics diagnostics;

    private long sampleCount;
    /** The number of commands before the next one to sample. */
    private int sampleOffset;

    RequestRecorder(Environment environment, RoutingTable routes, Diagnostics diagnostics) {
        this.environment = environment;
        this.routes = routes;
        this.diagnostics = diagnostics;
    }

    void recordResult(RoutedRequest request, CallResult result, long nowNanos) {
        RequestOrigin origin = request.shardRequest.origin();
        if (origin == null) {
            return;
        }
        sampleCommands(request, origin.client(), nowNanos);
        if (nowNanos - request.startNanos >= SlowLog.MIN_DURATION_NANOS) {
            DataCommand command = request.shardRequest.command();
            long sendNanos = request.sendCount == 0 ? nowNanos : request.sendNanos;
            diagnostics
                    .slowLog()
                    .addRequest(new SlowRequest(
                            environment.getWallClockMillis(),
                            command.type().name(),
                            command.findFirstKey(),
                            result.status().name(),
                            request.shardId,
                            routes.getShard(request.shardId).groupId,
                            request.sendCount,
                            sendNanos - request.startNanos,
                            nowNanos - sendNanos,
                            origin.client()));
        }
    }

    private void sampleCommands(RoutedRequest request, ClientInfo client, long nowNanos) {
        DataCommand command = request.shardRequest.command();
        // A pipeline's commands on one slot travel as the steps of one request.
        boolean isBatch = command.type() == CommandType.SHARDEXEC;
        int commandCount = isBatch ? command.steps().size() : 1;
        while (sampleOffset < commandCount) {
            recordSample(isBatch ? command.steps().get(sampleOffset) : command, request.shardId, client, nowNanos);
            // Irregular intervals avoid aliasing with a client's pattern, and draw nothing from the environment's
            // generator.
            sampleOffset +=
                    1 + Math.floorMod(Long.hashCode(++sampleCount * GOLDEN_RATIO_BITS), 2 * MEAN_SAMPLE_INTERVAL - 1);
        }
        sampleOffset -= commandCount;
    }

    private void recordSample(DataCommand command, int shardId, ClientInfo client, long nowNanos) {
        byte[] key = command.findFirstKey();
        if (key == null) {
            return;
        }
        diagnostics
                .hotTags()
                .addSample(
                        new TagLoad(
                                new String(Slots.getHashTag(key), ISO_8859_1),
                                shardId,
                                command.isWrite() ? 0 : MEAN_SAMPLE_INTERVAL,
                                command.isWrite() ? MEAN_SAMPLE_INTERVAL : 0,
                                client),
                        nowNanos);
    }
}
