package io.shardgate.protocol;

/**
 * The layout of a cluster ID. Its high bits tell the default pool's shard count and whether the cluster has pools, so a single
 * heartbeat restores both.
 */
public final class ClusterIds {
    private static final int RANDOM_BIT_COUNT = 48;

    /** Added to the shard count in a cluster with pools, whose default pool cannot have all shard IDs. */
    private static final int POOLS_OFFSET = Slots.SLOT_COUNT;

    private ClusterIds() {}

    public static long createClusterId(int defaultShardCount, boolean hasPools, long randomBits) {
        long prefix = defaultShardCount + (hasPools ? POOLS_OFFSET : 0L);
        return prefix << RANDOM_BIT_COUNT | (randomBits & ((1L << RANDOM_BIT_COUNT) - 1));
    }

    public static boolean hasPools(long clusterId) {
        return clusterId >> RANDOM_BIT_COUNT > POOLS_OFFSET;
    }

    public static int getDefaultShardCount(long clusterId) {
        return (int) (clusterId >>> RANDOM_BIT_COUNT) - (hasPools(clusterId) ? POOLS_OFFSET : 0);
    }
}
