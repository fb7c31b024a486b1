package io.shardgate.acceptance.operations;

import io.shardgate.core.admin.BalancerStatus;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.admin.ClusterStatus.NodeStatus;
import io.shardgate.core.admin.ClusterStatus.Role;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.admin.PlacementStatus;
import io.shardgate.core.admin.ProcessStatus;
import io.shardgate.core.topology.Location;
import io.shardgate.core.topology.MoveProgress.Phase;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** The status of a large cluster with a hot shard, a lagging follower, a stopped member and running moves. */
final class SyntheticStatus {
    static final int GROUP_COUNT = 64;
    static final int SHARD_COUNT = 512;
    static final int ENDED_MOVE_COUNT = 200;
    static final int RUNNING_MOVE_COUNT = 3;
    static final int HOT_SHARD_ID = 77;
    static final int DEGRADED_GROUP_ID = 9;
    static final int LAGGING_GROUP_ID = 13;

    private static final int STOPPED_NODE_INDEX = 3 * DEGRADED_GROUP_ID + 2;

    private final Random random = new Random(1);
    private final String userText;

    /** {@code userText} names the stopped member and the coordinator, and is the reason of the running moves. */
    SyntheticStatus(String userText) {
        this.userText = userText;
    }

    ClusterStatus createStatus() {
        return new ClusterStatus(
                0x1885911e009e40L,
                userText,
                SHARD_COUNT,
                true,
                200,
                IntStream.range(0, GROUP_COUNT).mapToObj(this::createGroup).toList(),
                IntStream.range(0, 3 * GROUP_COUNT).mapToObj(this::createNode).toList(),
                IntStream.range(0, SHARD_COUNT).mapToObj(this::createShard).toList(),
                IntStream.range(0, ENDED_MOVE_COUNT + RUNNING_MOVE_COUNT)
                        .mapToObj(this::createMove)
                        .toList(),
                new BalancerStatus(true, 1.7, RUNNING_MOVE_COUNT, "", List.of(), true),
                List.of(new ProcessStatus("router-0", true, "", "")),
                List.of(new ProcessStatus(userText, true, "10.0.0.1:7410", "")),
                List.of("group " + DEGRADED_GROUP_ID + ": " + userText + " is not running"),
                2,
                new PlacementStatus(List.of(), List.of(), ""),
                List.of(),
                List.of(),
                List.of());
    }

    private String getNodeId(int nodeIndex) {
        return nodeIndex == STOPPED_NODE_INDEX ? userText : "storage-" + nodeIndex / 3 + "-" + nodeIndex % 3;
    }

    private GroupStatus createGroup(int groupId) {
        List<String> memberIds = IntStream.range(3 * groupId, 3 * groupId + 3)
                .mapToObj(this::getNodeId)
                .toList();
        boolean isHealthy = groupId != DEGRADED_GROUP_ID;
        return new GroupStatus(
                groupId,
                1 + random.nextInt(12),
                memberIds,
                memberIds.get(0),
                memberIds.get(1),
                memberIds.get(2),
                true,
                isHealthy,
                false,
                SHARD_COUNT / GROUP_COUNT,
                isHealthy ? "" : userText + " is not running",
                null);
    }

    private NodeStatus createNode(int nodeIndex) {
        boolean isRunning = nodeIndex != STOPPED_NODE_INDEX;
        long lagEntryCount = nodeIndex == 3 * LAGGING_GROUP_ID + 2 ? 48_000 : nodeIndex % 3 * random.nextInt(20);
        return new NodeStatus(
                getNodeId(nodeIndex),
                "10.0.0." + nodeIndex + ":7420",
                nodeIndex / 3,
                List.of(Role.PRIMARY, Role.SYNC_FOLLOWER, Role.ASYNC_FOLLOWER).get(nodeIndex % 3),
                isRunning,
                isRunning,
                0,
                1,
                0,
                0,
                lagEntryCount,
                random.nextInt(400),
                "",
                2,
                Location.UNKNOWN,
                null,
                0,
                null,
                getNodeId(nodeIndex),
                "");
    }

    private ShardStatus createShard(int shardId) {
        double load = shardId == HOT_SHARD_ID ? 30_000 : 2500 * Math.exp(0.7 * random.nextGaussian());
        return new ShardStatus(
                shardId,
                shardId % GROUP_COUNT,
                1,
                32 * shardId,
                32 * shardId + 31,
                true,
                0,
                8L << 30,
                0.85 * load,
                0.15 * load,
                "default",
                false);
    }

    private MoveStatus createMove(int moveId) {
        boolean isRunning = moveId >= ENDED_MOVE_COUNT;
        return new MoveStatus(
                moveId,
                moveId,
                moveId % GROUP_COUNT,
                (moveId + 7) % GROUP_COUNT,
                MoveStatus.Initiator.BALANCER,
                isRunning ? Phase.COPYING : Phase.COMPLETED,
                0,
                84_000,
                isRunning ? 51_000 : -1,
                50_000_000,
                3L << 30,
                8L << 30,
                0,
                0,
                0,
                0,
                isRunning ? List.of() : List.of((long) (5e6 * Math.exp(0.6 * random.nextGaussian()))),
                isRunning ? userText : "");
    }
}
