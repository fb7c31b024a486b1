package io.shardgate.coordinator.balance;

/** Chooses the moves for one goal of the balancer. It has no state; journal/balancer.md explains the thresholds. */
interface BalancePlanner {
    /** {@code isActive} selects the threshold for continuing, which is lower than the one for starting. */
    boolean needsMoves(boolean isActive);

    /**
     * Adds the moves to start now to the model.
     *
     * @param isIdle no move is running, so a lack of useful moves is not caused by the concurrency limit
     */
    void planMoves(boolean isIdle);
}
