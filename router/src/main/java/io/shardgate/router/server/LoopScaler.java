package io.shardgate.router.server;

/**
 * Chooses how many event loops serve the connections that send one command at a time. The fewer loops share them, the more
 * requests share each wake-up and each message to a storage node. The active loops are the first ones.
 */
final class LoopScaler {
    /** With fewer connections, each may carry much of the load, so they stay spread over all loops. */
    static final int MIN_CONNECTION_COUNT = 32;

    private static final double MAX_UTILIZATION = 0.96;

    /** A loop is given up if the others would then stay below this. Their larger batches make the real figure lower. */
    private static final double TARGET_UTILIZATION = 0.9;

    private final int loopCount;
    private volatile int activeLoopCount;

    LoopScaler(int loopCount) {
        this.loopCount = loopCount;
        activeLoopCount = loopCount;
    }

    /** Callable from any thread. */
    int getActiveLoopCount() {
        return activeLoopCount;
    }

    /** Grows quickly and shrinks slowly. {@code utilizations} has each loop's busy fraction. Only one thread calls it. */
    void updateLoopCount(double[] utilizations, int connectionCount) {
        int count = activeLoopCount;
        double totalUtilization = 0;
        double maxUtilization = 0;
        for (int index = 0; index < count; index++) {
            totalUtilization += utilizations[index];
            maxUtilization = Math.max(maxUtilization, utilizations[index]);
        }
        if (connectionCount < MIN_CONNECTION_COUNT) {
            activeLoopCount = loopCount;
        } else if (maxUtilization > MAX_UTILIZATION) {
            activeLoopCount = Math.min(count + Math.ceilDiv(count, 2), loopCount);
        } else if (totalUtilization < TARGET_UTILIZATION * (count - 1)) {
            activeLoopCount = count - 1;
        }
    }
}
