package io.shardgate.core.admin;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.PoolDefinition;
import io.shardgate.core.topology.ReceiptCursor;
import io.shardgate.core.topology.RestoreSource;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An administrative command. Its result is {@link AdminResult.Done} unless stated otherwise. */
public sealed interface AdminCommand {
    /** Returns {@link AdminResult.Status}. */
    @Tag(1)
    record GetStatus() implements AdminCommand {}

    /**
     * Fixes the shard count and spreads the shards over the groups added so far. Without a group, the first group to be
     * added receives all shards. Repeating it with the same count has no effect. It does not wait for the shards:
     * see {@link ClusterStatus#isReady}.
     */
    @Tag(2)
    record InitCluster(@Tag(1) int shardCount, @Tag(2) List<PoolSpecification> pools) implements AdminCommand {
        public InitCluster(int shardCount) {
            this(shardCount, List.of());
        }
    }

    /** Adds a pool to a cluster that was created with pools. Pending until every group stores it and its shards are served. */
    @Tag(130)
    record AddPool(@Tag(1) PoolSpecification pool) implements AdminCommand {}

    /** Restricts a pool to {@code region}, or to none if that is empty. Pending until all of its shards are there. */
    @Tag(131)
    record BindPool(@Tag(1) String name, @Tag(2) String region) implements AdminCommand {}

    /**
     * Creates a group and returns {@link AdminResult.GroupAdded}; group IDs count from 0. It is pending until the three
     * nodes have sent a heartbeat. A group gets its first primary, preferably the first node, once the cluster is
     * initialized. Members may share a loopback host without {@code allowsSharedHost}. If {@code nodeIds} name three
     * processes, each three of their unused members form a group.
     */
    @Tag(3)
    record AddGroup(
            @Tag(1) List<String> nodeIds,
            @Tag(2) boolean allowsSharedHost,
            @Tag(10) boolean allowsSharedZone) implements AdminCommand {
        public AddGroup(List<String> nodeIds, boolean allowsSharedHost) {
            this(nodeIds, allowsSharedHost, false);
        }
    }

    /** Moves every shard away, and is pending until then. The group stays draining until {@link CancelDrain}. */
    @Tag(4)
    record DrainGroup(@Tag(1) int groupId) implements AdminCommand {}

    /** Lets the group receive shards again. */
    @Tag(5)
    record CancelDrain(@Tag(1) int groupId) implements AdminCommand {}

    /** Forgets a group that has no shard and no move. */
    @Tag(6)
    record RemoveGroup(@Tag(1) int groupId) implements AdminCommand {}

    /** Changes the primary, and is pending until the new one serves. An empty {@code nodeId} means either follower. */
    @Tag(7)
    record SwitchPrimary(@Tag(1) int groupId, @Tag(2) String nodeId) implements AdminCommand {}

    /**
     * Forces a primary on a group, keeping the most that any running node holds of each shard. Pending until it serves.
     *
     * @param abandonedMemberIds exactly the members that are absent
     * @param abandonedShardIds exactly the shards without an intact copy, which become empty, and any that no known group owns
     * @param shownShards the preview that the operator has seen; the recovery keeps no less
     */
    @Tag(8)
    record RecoverGroup(
            @Tag(1) int groupId,
            @Tag(2) List<String> abandonedMemberIds,
            @Tag(3) List<Integer> abandonedShardIds,
            @Tag(4) List<RecoveryPreview.ShardOutcome> shownShards)
            implements AdminCommand {
        public RecoverGroup(int groupId, List<String> abandonedMemberIds, List<Integer> abandonedShardIds) {
            this(groupId, abandonedMemberIds, abandonedShardIds, List.of());
        }

        public RecoverGroup(int groupId) {
            this(groupId, List.of(), List.of());
        }

        /** Returns the command-line options for what {@code preview} gives up and this command does not name. */
        public List<String> listMissingOptions(RecoveryPreview preview) {
            return Stream.concat(
                            formatOption("--abandon-member", preview.absentMemberIds(), abandonedMemberIds),
                            formatOption("--abandon-shard", preview.listShardIdsWithoutCopy(), abandonedShardIds))
                    .toList();
        }

        private static <T> Stream<String> formatOption(String name, List<T> requiredValues, List<T> givenValues) {
            String values = requiredValues.stream()
                    .filter(value -> !givenValues.contains(value))
                    .map(String::valueOf)
                    .collect(Collectors.joining(","));
            return values.isEmpty() ? Stream.empty() : Stream.of(name + " " + values);
        }
    }

    /**
     * Makes empty coordinators a new cluster with the metadata of a backup, and returns {@link AdminResult.Restored}. A repetition
     * returns the same cluster ID.
     *
     * @param backupId not 0
     * @param groupIds the groups whose directories the caller will give the new cluster ID; none may have served since the restore
     */
    @Tag(430)
    record RestoreCluster(
            @Tag(1) long backupId,
            @Tag(2) List<MetadataEntry> metadata,
            @Tag(3) List<Integer> groupIds) implements AdminCommand {
        public record MetadataEntry(
                @Tag(1) String key, @Tag(2) byte[] value) {}

        public static RestoreCluster createCommand(
                long backupId, Map<String, byte[]> metadata, List<Integer> groupIds) {
            return new RestoreCluster(
                    backupId,
                    metadata.entrySet().stream()
                            .map(entry -> new MetadataEntry(entry.getKey(), entry.getValue()))
                            .toList(),
                    groupIds);
        }
    }

    /** Returns {@link AdminResult.Recovery}. It changes nothing, except that {@code mayAdoptCluster} lets empty coordinators adopt a cluster ID. */
    @Tag(30)
    record PreviewRecovery(@Tag(1) int groupId, @Tag(2) boolean mayAdoptCluster) implements AdminCommand {
        public PreviewRecovery(int groupId) {
            this(groupId, false);
        }
    }

    /** Replaces a member with a node that has an empty disk. Pending until that node is verified. */
    @Tag(9)
    record ReplaceNode(
            @Tag(1) String oldNodeId,
            @Tag(2) String newNodeId,
            @Tag(3) boolean allowsSharedHost,
            @Tag(10) boolean allowsSharedZone)
            implements AdminCommand {
        public ReplaceNode(String oldNodeId, String newNodeId, boolean allowsSharedHost) {
            this(oldNodeId, newNodeId, allowsSharedHost, false);
        }
    }

    /** Chooses the store of {@code keptNodeId} for a disputed shard. Pending until all three members have its content. */
    @Tag(450)
    record ResolveShard(@Tag(1) int shardId, @Tag(2) String keptNodeId) implements AdminCommand {}

    /**
     * Succeeds if stopping the process of the storage node or coordinator is safe now, and otherwise fails with the reason.
     *
     * @param reserveMillis after a success, the other members of its groups fail the check for this long
     */
    @Tag(10)
    record CheckStop(@Tag(1) String nodeId, @Tag(2) long reserveMillis) implements AdminCommand {
        public CheckStop(String nodeId) {
            this(nodeId, 0);
        }
    }

    /**
     * Starts a move and returns {@link AdminResult.Move}; follow it with {@link AwaitMove}. It is pending until the source
     * serves and the target is healthy. It fails if the shard is already in the target group or has a running move.
     *
     * @param maxFreezeNanos 0 for the default of 50 ms
     * @param copyBytesPerSecond 0 for no limit, or {@link #DEFAULT_COPY_RATE}
     * @param catchUpBytesPerSecond 0 for no limit
     */
    @Tag(11)
    record MoveShard(
            @Tag(1) int shardId,
            @Tag(2) int targetGroupId,
            @Tag(3) long maxFreezeNanos,
            @Tag(4) long copyBytesPerSecond,
            @Tag(5) long catchUpBytesPerSecond)
            implements AdminCommand {
        public static final long DEFAULT_COPY_RATE = -1;

        public MoveShard(int shardId, int targetGroupId) {
            this(shardId, targetGroupId, 0, DEFAULT_COPY_RATE, 0);
        }
    }

    /** Returns {@link AdminResult.Move} at once. */
    @Tag(12)
    record GetMove(@Tag(1) long moveId) implements AdminCommand {}

    /** Returns {@link AdminResult.Move} as soon as the move has ended, or with its progress after 500 ms. */
    @Tag(13)
    record AwaitMove(@Tag(1) long moveId) implements AdminCommand {}

    /** Returns {@link AdminResult.Moves}: the running moves and the most recent ended ones, by ID. */
    @Tag(14)
    record ListMoves() implements AdminCommand {}

    /** Aborts a move and returns {@link AdminResult.Move} once it has ended. Fails if the handoff came first. */
    @Tag(15)
    record CancelMove(@Tag(1) long moveId) implements AdminCommand {}

    /** Returns {@link AdminResult.Balancer}. */
    @Tag(16)
    record SetBalancer(@Tag(1) boolean isEnabled) implements AdminCommand {}

    /** Returns {@link AdminResult.Balancer}. */
    @Tag(17)
    record GetBalancer() implements AdminCommand {}

    /** Returns {@link AdminResult.Plan}, and changes nothing. */
    @Tag(100)
    record PreviewBalancer() implements AdminCommand {}

    /** Evens out the groups by their current load and size, without the balancer's delays. Pending until no move helps. */
    @Tag(value = 105, level = 4)
    record RebalanceGroups() implements AdminCommand {}

    /** Keeps the balancer and drains from moving the shard. Aborts their running move of it, and is pending until that ends. */
    @Tag(101)
    record PinShard(@Tag(1) int shardId) implements AdminCommand {}

    @Tag(102)
    record UnpinShard(@Tag(1) int shardId) implements AdminCommand {}

    /**
     * Raises the format level to the newest one that the processes support. It fails if some run an earlier release, and is
     * pending while a member or coordinator is stopped, and until every group has logged the level.
     */
    @Tag(50)
    record UpgradeCluster() implements AdminCommand {}

    /** Starts the continuous backup, or changes its options. It does not wait for a restore point: see {@link GetBackup}. */
    @Tag(value = 480, level = 4)
    record StartBackup(
            @Tag(1) String url,
            @Tag(2) long intervalMillis,
            @Tag(3) long retentionMillis,
            @Tag(4) long checkpointBytesPerSecond)
            implements AdminCommand {}

    @Tag(value = 481, level = 4)
    record StopBackup() implements AdminCommand {}

    /** Returns {@link AdminResult.Backup}. */
    @Tag(value = 482, level = 4)
    record GetBackup() implements AdminCommand {}

    /**
     * Replaces a cluster without writes by a new one with the shards of {@code source}, and is pending until they are served.
     *
     * @param pools those of the point, like {@code shardIds}
     * @param newestPointMillis the latest time of any point of the archive, or 0
     * @param formatLevel that of the point's rows, or 0
     */
    @Tag(value = 483, level = 4)
    record RestoreArchive(
            @Tag(1) RestoreSource source,
            @Tag(2) List<PoolDefinition> pools,
            @Tag(3) List<Integer> shardIds,
            @Tag(640) long newestPointMillis,
            @Tag(841) int formatLevel)
            implements AdminCommand {
        public RestoreArchive(RestoreSource source, List<PoolDefinition> pools, List<Integer> shardIds) {
            this(source, pools, shardIds, 0, 0);
        }
    }

    /** Sets a storage node's injected delays. 0 clears a delay, and {@link #UNCHANGED} keeps its last value. */
    @Tag(18)
    record SetLag(
            @Tag(1) String nodeId,
            @Tag(2) long applyDelayNanos,
            @Tag(3) long receiveDelayNanos,
            @Tag(4) long syncDelayNanos)
            implements AdminCommand {
        public static final long UNCHANGED = -1;
    }

    /** Replaces the injected fault of each link between the two lists of processes. No delay and no drop clears it. */
    @Tag(70)
    record SetLinkFault(
            @Tag(1) List<String> firstNodeIds,
            @Tag(2) List<String> secondNodeIds,
            @Tag(3) long delayNanos,
            @Tag(4) boolean isDropping)
            implements AdminCommand {}

    /**
     * Asserts that no disk was restored, so that two restarted members suffice for an appointment. Returns {@link AdminResult.Done}
     * once the groups serve.
     *
     * @param groupIds empty for all groups
     */
    @Tag(value = 440, level = 4)
    record ResumeGroups(@Tag(1) List<Integer> groupIds) implements AdminCommand {}

    /** Halves the slots of a shard within its group. Pending until both children are served. */
    @Tag(value = 520, level = 4)
    record SplitShard(@Tag(1) int shardId) implements AdminCommand {}

    /** Allows or forbids splits by the balancer, and returns {@link AdminResult.Balancer}. */
    @Tag(value = 521, level = 4)
    record SetAutomaticSplits(@Tag(1) boolean isEnabled) implements AdminCommand {}

    /** Checks the next receipts of one shard, and returns {@link AdminResult.LostParts}. Without {@code cursor}, that has the first cursor of each shard. */
    @Tag(value = 560, level = 5)
    record CheckTransactions(@Tag(1) @Nullable ReceiptCursor cursor) implements AdminCommand {}
}
