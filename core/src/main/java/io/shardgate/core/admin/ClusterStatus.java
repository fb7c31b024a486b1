package io.shardgate.core.admin;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.Location;
import io.shardgate.core.topology.NodeCapacity;
import io.shardgate.core.topology.RebuildProgress;
import io.shardgate.protocol.command.PoolTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable snapshot of the elected coordinator's view. Each list is ordered by ID.
 *
 * @param shardCount 0 before the cluster is initialized
 * @param isReady the cluster is initialized and every shard takes writes
 * @param subscribedRouterCount the subscriptions to the map: one for each event loop of each router
 * @param moves the running moves and the most recent ended ones
 * @param termChanges the most recent ones of each group since the election of the coordinator, the oldest first
 * @param unresolvedTransactions the oldest first
 * @param problems what needs an operator's attention, one text for each
 */
public record ClusterStatus(
        @Tag(1) long clusterId,
        @Tag(2) String coordinatorId,
        @Tag(3) int shardCount,
        @Tag(4) boolean isReady,
        @Tag(5) int subscribedRouterCount,
        @Tag(6) List<GroupStatus> groups,
        @Tag(7) List<NodeStatus> nodes,
        @Tag(8) List<ShardStatus> shards,
        @Tag(9) List<MoveStatus> moves,
        @Tag(10) BalancerStatus balancer,
        @Tag(70) List<ProcessStatus> routers,
        @Tag(71) List<ProcessStatus> coordinators,
        @Tag(20) List<String> problems,
        @Tag(30) int formatLevel,
        @Tag(60) PlacementStatus placement,
        @Tag(80) List<TermChange> termChanges,
        @Tag(130) List<PoolStatus> pools,
        @Tag(190) List<TransactionStatus> unresolvedTransactions) {
    /**
     * A storage group. The roles are those of {@code term}, and absent before the first appointment.
     *
     * @param isServing the primary is running and commits entries
     * @param isHealthy the group is serving, and all three members are running, verified, intact and not lagging
     * @param problem why the group is not healthy; otherwise empty
     * @param region absent unless all three members share it
     */
    public record GroupStatus(
            @Tag(1) int groupId,
            @Tag(2) long term,
            @Tag(3) List<String> memberIds,
            @Tag(4) @Nullable String primary,
            @Tag(5) @Nullable String syncFollower,
            @Tag(6) @Nullable String asyncFollower,
            @Tag(7) boolean isServing,
            @Tag(8) boolean isHealthy,
            @Tag(9) boolean isDraining,
            @Tag(10) int shardCount,
            @Tag(11) String problem,
            @Tag(60) @Nullable String region) {}

    /**
     * A storage node that is a member of a group or has sent a heartbeat.
     *
     * @param groupId -1 if the node is in no group
     * @param silenceMillis the time since the last heartbeat, or -1 if there was none
     * @param lagEntryCount committed entries of the group that the node has not logged
     * @param lagMillis the age of the oldest commit that the node had not synced and applied at its last heartbeat
     * @param problem why the node was refused; otherwise empty
     * @param maxFormatLevel the newest level that the node's release supports, or 0 if it has sent no heartbeat
     * @param rebuild absent unless the node is running and lacks a store
     * @param processId the node ID of the first member of the node's process; empty from release 0.4.0
     * @param version the release; empty if that is unknown
     */
    public record NodeStatus(
            @Tag(1) String nodeId,
            @Tag(2) String address,
            @Tag(3) int groupId,
            @Tag(4) Role role,
            @Tag(5) boolean isRunning,
            @Tag(6) boolean isVerified,
            @Tag(7) long silenceMillis,
            @Tag(8) long term,
            @Tag(9) long lastIndex,
            @Tag(10) long commitIndex,
            @Tag(11) long lagEntryCount,
            @Tag(12) long unappliedEntryCount,
            @Tag(13) String problem,
            @Tag(30) int maxFormatLevel,
            @Tag(60) Location location,
            @Tag(90) @Nullable RebuildProgress rebuild,
            @Tag(80) long lagMillis,
            @Tag(100) @Nullable NodeCapacity capacity,
            @Tag(1000) String processId,
            @Tag(1001) String version) {}

    /** Why a term was allocated, such as the reason of a failover or switchover. */
    public record TermChange(
            @Tag(1) int groupId,
            @Tag(2) long term,
            @Tag(3) long timeMillis,
            @Tag(4) String reason) {}

    public enum Role {
        @Tag(1)
        PRIMARY,
        @Tag(2)
        SYNC_FOLLOWER,
        @Tag(3)
        ASYNC_FOLLOWER,
        @Tag(4)
        NONE
    }

    /**
     * A shard and its smoothed load.
     *
     * @param groupId -1, and {@code generation} 0, while no owner is known
     * @param isServed the shard takes writes
     * @param isBlocked it takes none only because its committing group lacks disk space or intact stores
     */
    public record ShardStatus(
            @Tag(1) int shardId,
            @Tag(2) int groupId,
            @Tag(3) long generation,
            @Tag(4) int firstSlot,
            @Tag(5) int lastSlot,
            @Tag(6) boolean isServed,
            @Tag(7) long sequence,
            @Tag(8) long sizeBytes,
            @Tag(9) double readsPerSecond,
            @Tag(10) double writesPerSecond,
            @Tag(130) String pool,
            @Tag(806) boolean isBlocked) {}

    /**
     * A pool. The default pool is the first one of every initialized cluster.
     *
     * @param region absent unless the pool is bound
     * @param misplacedShardCount the shards that have yet to move to {@code region}
     */
    public record PoolStatus(
            @Tag(1) String name,
            @Tag(2) int firstShardId,
            @Tag(3) int shardCount,
            @Tag(4) @Nullable String region,
            @Tag(5) int misplacedShardCount) {}

    /** Requires an initialized cluster. */
    public PoolTable createPoolTable() {
        PoolTable table = PoolTable.createInitial(clusterId, pools.getFirst().shardCount());
        for (PoolStatus pool : pools.subList(1, pools.size())) {
            table = table.withPool(pool.name(), pool.shardCount());
        }
        return table.withShards(shards.stream().map(ShardStatus::shardId).toList());
    }

    /** Returns whether the cluster is initialized, and each shard is served or {@linkplain ShardStatus#isBlocked blocked}. */
    public boolean isReadyOrBlocked() {
        return isReady
                || (!shards.isEmpty() && shards.stream().allMatch(shard -> shard.isServed() || shard.isBlocked()));
    }

    /** Requires a shard that exists and is not split. */
    public ShardStatus getShard(int shardId) {
        return shards.stream()
                .filter(shard -> shard.shardId() == shardId)
                .findFirst()
                .orElseThrow();
    }
}
