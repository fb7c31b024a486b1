package io.shardgate.coordinator.balance;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.SustainedLoad;

/**
 * Closes the intervals of all shards' {@link SustainedLoad} together. The longer a shard takes to copy, the longer they are:
 * load that has lasted for several copies is likely to outlast one more.
 */
final class LoadSampler {
    private static final long MIN_INTERVAL_MILLIS = 2_000;
    private static final int PERSISTENCE_PER_COPY_DURATION = 4;

    /** A faster copy does the same work in less time, so the cost does not follow the actual rate. */
    private static final double COPY_BYTES_PER_SECOND = 60e6;

    /** Below this load on a group, differences are noise. */
    private static final double MIN_OPERATIONS_PER_SECOND = 50;

    /** Copying this much is taken to cost as much as one request. */
    private static final double COPIED_BYTES_PER_OPERATION = 16 << 10;

    final TrafficOrigins origins = new TrafficOrigins();
    private final CoordinatorContext context;
    private final ClusterState state;
    private double typicalSizeBytes;
    private long intervalStartMillis;
    private long closedIntervalCount;

    LoadSampler(CoordinatorContext context, ClusterState state) {
        this.context = context;
        this.state = state;
    }

    void closeIntervalIfDue() {
        // The mean is weighted by size, so that many empty shards do not make the large ones appear cheap.
        double totalBytes = state.getShards().stream()
                .mapToDouble(shard -> (double) shard.getSizeBytes())
                .sum();
        typicalSizeBytes = state.getShards().stream()
                        .mapToDouble(shard -> (double) shard.getSizeBytes() * shard.getSizeBytes())
                        .sum()
                / Math.max(1, totalBytes);
        long elapsedMillis = context.getMillis() - intervalStartMillis;
        if (elapsedMillis >= getIntervalMillis()) {
            state.getShards().forEach(shard -> shard.load.sustained.closeInterval(elapsedMillis));
            origins.closeInterval(state, elapsedMillis, context.getMillis());
            intervalStartMillis += elapsedMillis;
            closedIntervalCount++;
        }
    }

    long getIntervalMillis() {
        long copyMillis = (long) (typicalSizeBytes * 1000 / COPY_BYTES_PER_SECOND);
        return Math.max(MIN_INTERVAL_MILLIS, PERSISTENCE_PER_COPY_DURATION * copyMillis / SustainedLoad.MAJORITY_COUNT);
    }

    /** Returns how long a change of load must last to count. */
    long getPersistenceMillis() {
        return SustainedLoad.MAJORITY_COUNT * getIntervalMillis();
    }

    /** The measurements are not stored, so each coordinator starts anew, and its first interval may lack samples. */
    long getRemainingWarmUpMillis() {
        long missingCount = SustainedLoad.MAJORITY_COUNT + 1 - closedIntervalCount;
        return missingCount <= 0
                ? 0
                : Math.max(1, intervalStartMillis + missingCount * getIntervalMillis() - context.getMillis());
    }

    /** Returns the load at which a group's requests during the persistence period cost as much as one copy. */
    double getMinLoad() {
        return Math.max(
                MIN_OPERATIONS_PER_SECOND,
                typicalSizeBytes / COPIED_BYTES_PER_OPERATION * 1000 / getPersistenceMillis());
    }
}
