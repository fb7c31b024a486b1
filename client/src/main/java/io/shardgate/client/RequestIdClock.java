package io.shardgate.client;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The time of generated request IDs. A shard's suggested time advances monotonically, so it survives a correction of the wall clock. */
final class RequestIdClock {
    private final LongSupplier wallClockMillis;
    private final Map<Integer, Long> offsetMillisByShard = new ConcurrentHashMap<>();

    RequestIdClock(LongSupplier wallClockMillis) {
        this.wallClockMillis = wallClockMillis;
    }

    long getTimeMillis(int shardId) {
        Long offsetMillis = offsetMillisByShard.get(shardId);
        return offsetMillis == null ? wallClockMillis.getAsLong() : getMonotonicMillis() + offsetMillis;
    }

    void adoptTime(int shardId, long suggestedMillis) {
        offsetMillisByShard.put(shardId, suggestedMillis - getMonotonicMillis());
    }

    private static long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
