package io.shardgate.router.transaction;

import java.util.HashMap;
import java.util.Map;

/** The round trips of the commands that finish transactions. They wait for no lock, so they show only how distant or slow each shard is. */
final class ShardLatencies {
    private record Samples(long previousNanos, long lastNanos) {}

    private static final Samples NO_SAMPLES = new Samples(0, 0);

    private final Map<Integer, Samples> samplesByShardId = new HashMap<>();

    void recordLatency(int shardId, long latencyNanos) {
        samplesByShardId.put(
                shardId, new Samples(samplesByShardId.getOrDefault(shardId, NO_SAMPLES).lastNanos, latencyNanos));
    }

    /** Returns the lesser of the last two round trips, so that a single stall has no effect. */
    long getLatencyNanos(int shardId) {
        Samples samples = samplesByShardId.getOrDefault(shardId, NO_SAMPLES);
        return Math.min(samples.previousNanos, samples.lastNanos);
    }
}
