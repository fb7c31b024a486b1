package io.shardgate.storage.request.stall;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StallDetector;
import io.shardgate.storage.request.call.StorageRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Recognizes the requests that are too old to execute: a plain write after a stall, and a watch from before this process. */
public final class RequestAges {
    /** Allows for monotonic clocks whose rates differ by 0.1%. */
    private static final int CLOCK_RATE_DIVISOR = 1_000;

    /** A write that has waited through a stall may wait this long again, before its router has to check for a close. */
    private static final long MIN_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long MAX_PROMPT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Environment environment;
    private final StallDetector stallDetector;
    private final Map<Peer, TransitDelay> transitDelaysByRouter = new HashMap<>();
    private final long startNanos;

    public RequestAges(Environment environment) {
        this.environment = environment;
        stallDetector = new StallDetector(environment);
        startNanos = environment.getNanoTime();
    }

    public void handleTick() {
        stallDetector.recordTick(environment.getNanoTime());
    }

    public void handleDisconnect(Peer peer) {
        transitDelaysByRouter.remove(peer);
    }

    public void recordWrite(StorageRequest call) {
        long routerTimeMillis = call.request.routerTimeMillis();
        if (routerTimeMillis != 0) {
            TransitDelay delay = transitDelaysByRouter.computeIfAbsent(call.router, _ -> new TransitDelay());
            call.hasStalledInTransit = delay.recordArrival(routerTimeMillis, call.readNanos);
            // A connection's first write may itself have waited through the stall, unless it came before that.
            call.hasArrivedPromptly = delay.getLastDelayNanos() < MAX_PROMPT_DELAY_NANOS
                    && stallDetector.hasStalledSince(delay.getFirstArrivalNanos(), call.readNanos);
        }
    }

    /** Returns whether the client of the write {@code call} may have left since its router last checked. */
    public boolean hasStalled(StorageRequest call, long nowNanos) {
        long waitedNanos = call.hasBegun ? 0 : TimeUnit.MILLISECONDS.toNanos(call.request.waitedMillis());
        long maxIdleNanos = Math.max(MIN_IDLE_NANOS, StallDetector.MIN_STALL_NANOS - waitedNanos);
        return call.hasStalledInTransit
                || call.measureIdleNanos(nowNanos) >= maxIdleNanos
                || (!call.hasArrivedPromptly && stallDetector.mayPrecedeStall(call.readNanos, nowNanos));
    }

    /**
     * Returns whether {@code request} has a watch that may be older than this process. A restore restarts every storage node and
     * takes the sequences back, so the sequence of such a watch may belong to another history.
     */
    public boolean hasWatchBeforeStart(DataRequest request) {
        long ageMillis = request.watchAgeMillis();
        return ageMillis > 0
                && ageMillis + ageMillis / CLOCK_RATE_DIVISOR
                        > TimeUnit.NANOSECONDS.toMillis(environment.getNanoTime() - startNanos);
    }
}
