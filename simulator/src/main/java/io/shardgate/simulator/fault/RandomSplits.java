package io.shardgate.simulator.fault;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.SeededRandom;

/** An operator who splits random shards, and their children again, in half of the seeds. */
final class RandomSplits {
    private static final int MAX_SPLIT_COUNT = 6;

    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final double splitProbability;

    RandomSplits(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.getContext().random();
        splitProbability = random.nextBoolean() ? random.nextDouble(0.3, 1) : 0;
    }

    void startSplitAtRandom(int shardId) {
        if (cluster.getSplitShardIds().size() < MAX_SPLIT_COUNT && random.nextBoolean(splitProbability)) {
            AdminCommand command = new AdminCommand.SplitShard(shardId);
            cluster.getAdmin()
                    .sendCommand(
                            command,
                            Durations.SECOND,
                            result -> cluster.getAdmin().recordResult(command, result));
        }
    }
}
