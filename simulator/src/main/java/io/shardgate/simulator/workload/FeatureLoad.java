package io.shardgate.simulator.workload;

import io.shardgate.simulator.cluster.SimulatedCluster;

/** The checked clients of a feature that only some seeds have. They can be started again after {@link #checkFinalState}. */
public interface FeatureLoad {
    /** Spreads a bounded number of operations over {@code durationNanos}. */
    void startLoad(long durationNanos);

    /** Starts several operations soon, so that they conflict with each other and with a fault or a move. */
    default void startBurst() {}

    /** Stops new operations and retries. */
    void stopLoad();

    /** The cluster must be free of faults. */
    void checkFinalState();

    /** {@code restored} has a consistent restore point of this load's cluster, and is free of faults. */
    default void checkRestoredCluster(SimulatedCluster restored) {}
}
