package io.shardgate.coordinator.runtime;

import io.shardgate.core.topology.MovePlan;

/**
 * The configuration of a coordinator.
 *
 * @param primarySilenceMillis a primary is replaced when its followers have received nothing from it for this long
 * @param commitStallMillis a running primary is replaced when it has committed nothing for this long
 * @param maxFreezeNanos freeze budget of a move that names none
 * @param copyBytesPerSecond checkpoint copy limit of a move that names none, as in {@link MovePlan}
 * @param maxMovesPerGroup limit of concurrent moves into or out of a group, for drains and the balancer
 * @param moveHistorySize the number of ended moves that are kept
 * @param maxHeartbeatsPerSecond above this rate of the whole fleet, busy nodes are asked for fewer heartbeats
 * @param awaitsRestore empty metadata adopts no cluster, because a leftover directory looks like one after a power loss
 */
public record CoordinatorSettings(
        String nodeId,
        long primarySilenceMillis,
        long commitStallMillis,
        long maxFreezeNanos,
        long copyBytesPerSecond,
        int maxMovesPerGroup,
        int moveHistorySize,
        int maxHeartbeatsPerSecond,
        PlacementSettings placement,
        boolean awaitsRestore) {
    public static final String AWAIT_RESTORE_OPTION = "--await-restore";

    public static CoordinatorSettings createDefault(String nodeId) {
        return createDefault(nodeId, PlacementSettings.DEFAULT, false);
    }

    public static CoordinatorSettings createDefault(String nodeId, PlacementSettings placement, boolean awaitsRestore) {
        return new CoordinatorSettings(
                nodeId, 900, 2_500, 50_000_000, MovePlan.ADAPTIVE_COPY_RATE, 2, 512, 4_000, placement, awaitsRestore);
    }
}
