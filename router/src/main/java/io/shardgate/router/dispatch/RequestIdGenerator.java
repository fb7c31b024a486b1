package io.shardgate.router.dispatch;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.clock.ProcessClock;
import io.shardgate.core.runtime.Environment;
import io.shardgate.protocol.RequestIds;
import io.shardgate.router.routing.Shard;
import java.util.OptionalLong;

/**
 * Generates the request IDs of the writes that have none from their client. A shard that refuses the time in an ID
 * suggests another, so these writes succeed whatever the router's clock is.
 */
final class RequestIdGenerator {
    private final Environment environment;
    private final ProcessClock clock;

    RequestIdGenerator(Environment environment) {
        this.environment = environment;
        clock = new ProcessClock(environment);
    }

    /** Returns whether {@code reply} refuses a request ID as too old or too far ahead. */
    static boolean isTimeRefusal(byte[] reply) {
        return RequestIds.findTimeRefusal(reply) != null;
    }

    long getTimeMillis(long nowNanos) {
        return clock.getTimeMillis(nowNanos);
    }

    long getClockStepMillis() {
        long stepMillis = clock.getStepMillis();
        return Math.abs(stepMillis) > ProcessClock.MAX_SLEWED_MILLIS ? stepMillis : 0;
    }

    boolean isClockConfirmed() {
        return clock.isConfirmed();
    }

    byte[] generateRequestId(Shard shard, long nowNanos) {
        return RequestIds.generateUuidV7(
                clock.getTimeMillis(nowNanos) + shard.requestIdOffsetMillis, environment.getRandom());
    }

    /**
     * Gives {@code request} an ID with the time that {@code refusal} suggests, and returns whether it did. Every send with
     * the former ID must have been refused.
     */
    boolean replaceRequestId(RoutedRequest request, Shard shard, byte[] refusal, long nowNanos) {
        OptionalLong suggestedMillis =
                RequestIds.findSuggestedTime(requireNonNull(RequestIds.findTimeRefusal(refusal)));
        if (suggestedMillis.isEmpty() || request.requestIdReplacementCount++ >= RequestIds.MAX_REPLACEMENT_COUNT) {
            return false;
        }
        shard.requestIdOffsetMillis = suggestedMillis.getAsLong() - clock.getTimeMillis(nowNanos);
        request.requestId = generateRequestId(shard, nowNanos);
        return true;
    }
}
