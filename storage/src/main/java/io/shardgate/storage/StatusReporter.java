package io.shardgate.storage;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.disk.DescriptorUsage;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.ShardReport;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.core.topology.StoreHealth;
import io.shardgate.storage.move.MoveManager;
import io.shardgate.storage.replication.Follower;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.replication.Role;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.GroupState;
import io.shardgate.storage.state.LocalMember;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Describes a node's state to the coordinator and in gauges, and a follower's read load to its primary. */
final class StatusReporter {

    private final NodeContext context;
    private final MemberData data;
    private final RoleManager roles;
    private final FormatLevelGate levelGate;
    private final Map<Integer, Long> reportedReadCounts = new HashMap<>();
    private final Map<Integer, Long> reportedScannedKeyCounts = new HashMap<>();
    private @Nullable LogPosition shardBase;

    StatusReporter(NodeContext context, MemberData data, RoleManager roles, FormatLevelGate levelGate) {
        this.context = context;
        this.data = data;
        this.roles = roles;
        this.levelGate = levelGate;
        Metrics metrics = context.getMetrics();
        metrics.registerGauge("shardgate_unapplied_entries", "Entries logged but not applied", this::countUnapplied);
        metrics.registerGauge(
                "shardgate_term", "The member's term", () -> data.member().getTerm());
        metrics.registerGauge(
                "shardgate_is_primary", "1 on a serving primary", () -> roles.findServingPrimary() != null ? 1 : 0);
        metrics.registerGauge(
                "shardgate_is_verified",
                "1 on a verified member",
                () -> data.member().isVerified() ? 1 : 0);
        metrics.registerGauge(
                "shardgate_follower_lag_seconds",
                "On a primary, the age of the oldest entry that a follower lacks",
                () -> roles.getRole() instanceof Primary primary ? (double) primary.getFollowerLagNanos() / SECOND : 0);
        metrics.registerGauge(
                "shardgate_disk_space_low",
                "1 on a member that is short of disk space",
                () -> context.space().getLevel() == SpaceLevel.NORMAL ? 0 : 1);
        metrics.registerGauge("shardgate_descriptor_usage_ratio", "Open file descriptors over their limit", () -> {
            DescriptorUsage usage = context.disk().getDescriptorUsage();
            return (double) usage.openCount() / usage.limit();
        });
        metrics.registerGauge(
                "shardgate_log_bytes",
                "Size of the retained log",
                () -> data.log().getBytesFrom(0));
        metrics.registerGauge(
                "shardgate_log_limit_bytes",
                "Limit of the log that is kept for a lagging follower",
                () -> data.log().getBudget().getFollowerPinBytes());
    }

    void setShardBase(@Nullable LogPosition shardBase) {
        this.shardBase = shardBase;
    }

    /** {@code moves} is present on a serving primary, which alone has shard reports. */
    Heartbeat createHeartbeat(
            boolean includesShards,
            @Nullable MoveManager moves,
            boolean isShuttingDown,
            @Nullable StoreHealth storeHealth,
            boolean isLagging,
            List<Integer> peerSilenceMillis) {
        LocalMember member = data.member();
        Role role = roles.getRole();
        long shardBaseIndex =
                shardBase != null && shardBase.term() == member.getTerm() && includesShards ? shardBase.index() : 0;

        return new Heartbeat(
                member.getNodeId(),
                context.settings().address(),
                member.getIncarnation(),
                member.getClusterId(),
                member.getGroupId(),
                member.getTerm(),
                member.getMembership(),
                member.hasJoined(),
                member.isVerified(),
                member.isBlank(),
                role == null ? null : role.getRoute(),
                roles.findServingPrimary() != null,
                data.log().getLastIndex(),
                data.state().getCommitIndex(),
                countUnapplied(),
                role instanceof Follower follower ? follower.getPrimarySilenceNanos() / MILLISECOND : 0,
                role instanceof Follower follower && follower.isPrimaryDisconnected(),
                role instanceof Primary primary ? primary.getCommitStallNanos() / MILLISECOND : 0,
                isShuttingDown,
                includesShards && moves != null ? listShardReports(moves, shardBaseIndex) : null,
                member.getDiskId(),
                member.getJoinListVersion(),
                member.getConfirmedMinListVersion(),
                data.log().getLastTerm(),
                roles.getExcludedPosition(),
                role instanceof Primary primary && primary.needsNewTerm(),
                includesShards || !member.hasJoined() ? listStoredShardIds() : null,
                storeHealth,
                data.state().getFormatLevel(),
                levelGate.isWaiting() ? 0 : context.environment().getMaxFormatLevel(),
                context.environment().getLocation(),
                context.space().describeCapacity(),
                data.log().getDurableIndex(),
                Math.min(data.state().getCommitIndex(), data.replicas().getFirstUnappliedIndex() - 1),
                isLagging,
                includesShards ? data.state().getPools() : null,
                member.isLogVerified(),
                true,
                member.getContinuity().getContinuityId(),
                member.getContinuity().findMissingLogEnd(),
                shardBaseIndex,
                context.environment().getCommonFormatLevel(),
                member.getContinuity().getRetainedContinuityId(),
                member.getEmptyDirectoryId(),
                peerSilenceMillis,
                context.share().getProcess());
    }

    void reportReadLoad() {
        List<Integer> shardIds = new ArrayList<>();
        List<Long> readCounts = new ArrayList<>();
        List<Long> scannedKeyCounts = new ArrayList<>();
        for (ShardState shard : data.state().listShards()) {
            long count = shard.getReadCount() - reportedReadCounts.getOrDefault(shard.getShardId(), 0L);
            if (count != 0) {
                reportedReadCounts.put(shard.getShardId(), shard.getReadCount());
                shardIds.add(shard.getShardId());
                readCounts.add(Math.max(count, 0));
                long reportedKeyCount = reportedScannedKeyCounts.getOrDefault(shard.getShardId(), 0L);
                scannedKeyCounts.add(Math.max(shard.getScannedKeyCount() - reportedKeyCount, 0));
                reportedScannedKeyCounts.put(shard.getShardId(), shard.getScannedKeyCount());
            }
        }
        if (!shardIds.isEmpty() && roles.getRole() instanceof Follower follower) {
            follower.reportReadLoad(shardIds, readCounts, scannedKeyCounts);
        }
    }

    /** Uses the stores, because after a restart the committed state is only as new as the last state file. */
    private List<Integer> listStoredShardIds() {
        return data.replicas().listReplicas().stream()
                .map(replica -> replica.getStoreId().shardId())
                .distinct()
                .toList();
    }

    private List<ShardReport> listShardReports(MoveManager moves, long baseIndex) {
        List<ShardReport> reports = new ArrayList<>();
        GroupState state = data.state();
        for (ShardState shard :
                state.getLastRemovalIndex() > baseIndex ? state.listKnownShards() : state.listShards()) {
            boolean hasChanged = shard.getChangeIndex() > baseIndex;
            if (!hasChanged && shard.getPhase() == ShardPhase.ABSENT) {
                continue;
            }
            reports.add(new ShardReport(
                    shard.getRoute(),
                    shard.getPhase().isOwner(),
                    shard.getPhase().isMoveTarget(),
                    shard.getHighestMoveId(),
                    shard.getFinalSequence(),
                    shard.getPhase().hasStore() ? shard.getReplica().getSizeBytes() : 0,
                    shard.getReadCount(),
                    shard.getWriteCount(),
                    hasChanged || shard.getPhase().isMoveSource() ? moves.findProgress(shard) : null,
                    shard.getScannedKeyCount(),
                    hasChanged ? shard.getLostRanges() : List.of(),
                    shard.isTrimPending(),
                    shard.getPhase() == ShardPhase.HANDED_OFF ? shard.getRestartSequence() : 0));
        }
        return reports;
    }

    /** A primary's tail index includes its uncommitted writes; a follower's does not. */
    private long countUnapplied() {
        long uncommittedCount = data.log().getLastIndex() - data.state().getCommitIndex();
        return data.replicas().getTailWriteCount() + (roles.findServingPrimary() == null ? uncommittedCount : 0);
    }
}
