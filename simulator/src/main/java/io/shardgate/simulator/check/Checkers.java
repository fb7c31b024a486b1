package io.shardgate.simulator.check;

import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.Network;

/** The checks that run on every message and applied batch of a cluster. */
public record Checkers(ReplicationChecker replication, ShardChecker shards, MoveChecker moves) {
    public static Checkers attachTo(SimulatedCluster cluster) {
        Checkers checkers = new Checkers(
                new ReplicationChecker(),
                new ShardChecker(),
                new MoveChecker(cluster.getContext().coverage()));
        Network network = cluster.getNetwork();
        network.addObserver(checkers.replication);
        network.addObserver(checkers.shards);
        network.addObserver(checkers.moves);
        network.addObserver(new SpaceChecker(cluster.getContext().scheduler()));
        network.addObserver(new ExclusionChecker(cluster.getContext().scheduler()));
        network.addObserver(new CompleteLogChecker());
        cluster.addDiskObserver(checkers.shards);
        PoolChecker pools = new PoolChecker();
        network.addObserver(pools);
        cluster.addDiskObserver(pools);
        DisputeChecker disputes = new DisputeChecker();
        network.addObserver(disputes);
        cluster.addDiskObserver(disputes);
        return checkers;
    }
}
