package io.shardgate.storage.cache;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.runtime.Environment;
import io.shardgate.storage.runtime.ProcessShare;

/** Keeps a member's {@link RecordCache} at the limit that the process's budget gives it. */
public final class CacheSizer {
    private static final long IDLE_INTERVAL_NANOS = SECOND;
    private static final long ACTIVE_INTERVAL_NANOS = 50 * MILLISECOND;
    private static final long SHRINK_INTERVAL_NANOS = MILLISECOND;

    /** Takes the event loop about 0.2 ms. */
    private static final long SHRINK_STEP_BYTES = 512 << 10;

    private static final double LOAD_HALF_LIFE_NANOS = 10.0 * SECOND;

    private final Environment environment;
    private final RecordCache cache;
    private final ProcessShare share;
    private long updateNanos;
    private long countedLookups;
    private double load;

    private CacheSizer(Environment environment, RecordCache cache, ProcessShare share) {
        this.environment = environment;
        this.cache = cache;
        this.share = share;
        updateNanos = environment.getNanoTime();
    }

    /** Does nothing in a process with one member, whose cache has all of the memory. */
    public static void startUpdates(Environment environment, RecordCache cache, ProcessShare share) {
        if (share.getProcess().memberCount() > 1) {
            new CacheSizer(environment, cache, share).updateLimit();
        }
    }

    private void updateLimit() {
        long nowNanos = environment.getNanoTime();
        long lookupCount = cache.getLookupCount() - countedLookups;
        load = load * StrictMath.pow(0.5, (nowNanos - updateNanos) / LOAD_HALF_LIFE_NANOS) + lookupCount;
        countedLookups += lookupCount;
        updateNanos = nowNanos;
        SegmentRing segments = cache.getSegments();
        long limitBytes = share.getCacheBudget()
                .updateLimit(
                        share.getMemberIndex(),
                        Math.min(cache.getHeldBytes(), cache.getLimitBytes()),
                        load,
                        segments.getTotalBytes(),
                        segments.getMinBytes());
        cache.approachLimit(limitBytes, SHRINK_STEP_BYTES);
        long delayNanos = lookupCount == 0 ? IDLE_INTERVAL_NANOS : ACTIVE_INTERVAL_NANOS;
        environment.scheduleTask(
                cache.getLimitBytes() > limitBytes ? SHRINK_INTERVAL_NANOS : delayNanos, this::updateLimit);
    }
}
