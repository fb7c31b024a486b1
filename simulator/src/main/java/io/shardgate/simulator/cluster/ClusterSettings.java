package io.shardgate.simulator.cluster;

import io.shardgate.coordinator.runtime.CoordinatorSettings;
import io.shardgate.coordinator.runtime.PlacementSettings;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.TimingSettings;

/**
 * The size and behavior of a simulated cluster.
 *
 * @param membersPerProcess so many of the first groups are in the same three processes
 */
public record ClusterSettings(
        int groupCount,
        int routerCount,
        int shardCount,
        long primarySilenceMillis,
        TimingSettings timing,
        DiskSettings disk,
        StorageLimits limits,
        PlacementSettings placement,
        PoolSettings pools,
        int membersPerProcess) {
    public static ClusterSettings createDefault(int groupCount, int routerCount, int shardCount) {
        return new ClusterSettings(
                groupCount,
                routerCount,
                shardCount,
                CoordinatorSettings.createDefault("").primarySilenceMillis(),
                TimingSettings.DEFAULT,
                DiskSettings.DEFAULT,
                StorageLimits.DEFAULT,
                PlacementSettings.DEFAULT,
                PoolSettings.NONE,
                1);
    }

    public ClusterSettings withBehavior(TimingSettings newTiming, DiskSettings newDisk, StorageLimits newLimits) {
        return new ClusterSettings(
                groupCount,
                routerCount,
                shardCount,
                primarySilenceMillis,
                newTiming,
                newDisk,
                newLimits,
                placement,
                pools,
                membersPerProcess);
    }

    /** Returns whether a spare replaces a member within the duration of a simulation. */
    public boolean usesSpares() {
        return placement.replaceAfterMillis() < PlacementSettings.DEFAULT.replaceAfterMillis();
    }

    public ClusterSettings withPlacement(PlacementSettings newPlacement) {
        return new ClusterSettings(
                groupCount,
                routerCount,
                shardCount,
                primarySilenceMillis,
                timing,
                disk,
                limits,
                newPlacement,
                pools,
                membersPerProcess);
    }

    public ClusterSettings withPools(PoolSettings newPools) {
        return new ClusterSettings(
                groupCount,
                routerCount,
                shardCount,
                primarySilenceMillis,
                timing,
                disk,
                limits,
                placement,
                newPools,
                membersPerProcess);
    }

    public ClusterSettings withMembersPerProcess(int memberCount) {
        return new ClusterSettings(
                Math.max(groupCount, memberCount),
                routerCount,
                shardCount,
                primarySilenceMillis,
                timing,
                disk,
                limits,
                placement,
                pools,
                memberCount);
    }

    public int getDefaultShardCount() {
        return shardCount - pools.countInitialShards();
    }

    public static ClusterSettings createRandom(SeededRandom random) {
        return new ClusterSettings(
                random.nextBoolean(0.3) ? 1 : random.nextInt(2, 4),
                random.nextInt(2, 5),
                random.nextInt(1, 6),
                random.nextLogUniform(250, 900),
                TimingSettings.createRandom(random),
                DiskSettings.createRandom(random),
                StorageLimits.createRandom(random),
                PlacementSettings.DEFAULT,
                PoolSettings.NONE,
                1);
    }
}
