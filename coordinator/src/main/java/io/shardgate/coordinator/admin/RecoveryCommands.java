package io.shardgate.coordinator.admin;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.membership.GroupSupervisors;
import io.shardgate.coordinator.metadata.RequestLog.ForcedRecovery;
import io.shardgate.coordinator.recovery.GroupRecoveries;
import io.shardgate.coordinator.recovery.GroupRecovery;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.runtime.CoordinatorSettings;
import io.shardgate.coordinator.state.AppointmentRule;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.admin.AdminCommand.CheckTransactions;
import io.shardgate.core.admin.AdminCommand.PreviewRecovery;
import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.RestoreCluster;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.admin.RecoveryPreview;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.ShardRoute;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The commands that preview and start a forced recovery. Each may be executed any number of times. */
public final class RecoveryCommands {
    static final String AWAITED_RESTORE_PROBLEM = "the cluster is not initialized, and the coordinators wait for"
            + " 'cluster restore'; to rebuild it from the storage nodes instead, restart them without "
            + CoordinatorSettings.AWAIT_RESTORE_OPTION;

    private static final Pending SURVEY_PENDING = new Pending("the storage nodes are reporting what they hold");

    /** Lets a member restart during a recovery without failing the command. */
    private static final long BLOCKED_TIMEOUT_MILLIS = 30_000;

    private static final long DISCOVERY_TIMEOUT_MILLIS = 5_000;

    private final CoordinatorContext context;
    private final ClusterState state;
    private final GroupSupervisors supervisors;
    private final GroupRecoveries recoveries;
    private final Map<Integer, Long> blockedSinceMillisByGroupId = new HashMap<>();
    private long discoveryDeadlineMillis;

    public RecoveryCommands(
            CoordinatorContext context, ClusterState state, GroupSupervisors supervisors, GroupRecoveries recoveries) {
        this.context = context;
        this.state = state;
        this.supervisors = supervisors;
        this.recoveries = recoveries;
    }

    AdminResult previewRecovery(PreviewRecovery command) throws AdminCommandException {
        List<Node> unknownMembers = listMembersOfUnknownCluster(command.groupId());
        if (!command.mayAdoptCluster() && !unknownMembers.isEmpty()) {
            return toResult(recoveries.unknownGroupSurvey.findPreview(unknownMembers));
        } else if (discoverGroup(command.groupId())) {
            return SURVEY_PENDING;
        }
        GroupRecovery recovery = recoveries.getRecovery(requireGroup(command.groupId()));
        RecoveryPreview preview = recovery.findPreview();
        recovery.discardPreview();
        return toResult(preview);
    }

    AdminResult checkTransactions(long requestId, CheckTransactions command) throws AdminCommandException {
        requireInitialized();
        return recoveries.transactionChecks.checkPage(requestId, command.cursor());
    }

    private static AdminResult toResult(@Nullable RecoveryPreview preview) {
        return preview == null ? SURVEY_PENDING : new AdminResult.Recovery(preview);
    }

    AdminResult recoverGroup(long requestId, RecoverGroup command) throws AdminCommandException {
        if (discoverGroup(command.groupId())) {
            return SURVEY_PENDING;
        }
        Group group = requireGroup(command.groupId());
        GroupRecovery recovery = recoveries.getRecovery(group);
        if (state.requestLog.findOperation(requestId) instanceof ForcedRecovery) {
            recovery.setConsent(command);
            return describeProgress(group, command);
        } else if (isAwaitingFailover(group)) {
            return new Pending("groupId=" + group.id + " can appoint a primary without data loss, and is doing so");
        }
        RecoveryPreview preview = recovery.findPreview();
        if (preview == null) {
            return SURVEY_PENDING;
        }
        recovery.discardPreview();
        List<Integer> adoptedShardIds = listAdoptedShardIds(group, command, preview);
        checkCommand(group, command, preview, adoptedShardIds);
        adoptedShardIds.forEach(shardId -> adoptShard(group, shardId));
        recovery.acceptPreview(preview, command);
        recovery.setConsent(command);
        blockedSinceMillisByGroupId.remove(group.id);
        ForcedRecovery operation = new ForcedRecovery(group.id);
        // Each running request repeats its own consent, so only one may remain.
        state.requestLog.finishRequests(
                operation,
                new AdminResult.Failed("a later 'group recover' continues the recovery of groupId=" + group.id
                        + " with its own options"));
        state.requestLog.startOperation(requestId, operation);
        if (!group.isRecovering()) {
            supervisors.getSupervisor(group).startRecovery();
        }
        return new Pending("groupId=" + group.id + " is recovering");
    }

    /**
     * Answers a restore whose metadata has been imported. A directory of a group that has served since would be an old disk of the new cluster, so it
     * does not get the cluster ID.
     */
    AdminResult confirmRestore(RestoreCluster command) throws AdminCommandException {
        boolean hasServed = command.groupIds().stream()
                .flatMap(groupId -> Stream.ofNullable(state.getGroups().get(groupId)))
                .anyMatch(group -> group.getRoute() != null && !group.isRecovering());
        if (command.backupId() == 0 || command.backupId() != state.getRecord().restoredBackupId() || hasServed) {
            throw new AdminCommandException(
                    "a restore needs empty coordinators, but these have clusterId=" + state.getClusterId()
                            + " and groupCount=" + state.getGroups().size()
                            + "; stop every process, and start only the coordinators, on empty data directories and with "
                            + CoordinatorSettings.AWAIT_RESTORE_OPTION);
        }
        return new AdminResult.Restored(state.getClusterId());
    }

    /**
     * Returns whether the command still waits for an ordinary failover. That wait is limited, because an appointed primary never
     * commits if no follower can copy a store that its log needs.
     */
    private boolean isAwaitingFailover(Group group) {
        // The failure detector replaces a primary at the full limit, and its successor's stall starts at 0.
        long maxStallMillis = context.settings.commitStallMillis() / 2;
        return !group.isServing()
                && !group.isRecovering()
                && AppointmentRule.canAppoint(group)
                && group.listNodes(node -> node.isActive()
                                && node.isPrimaryOf(group.getAllocatedTerm())
                                && node.getHeartbeat().commitStallMillis() >= maxStallMillis)
                        .isEmpty();
    }

    /**
     * Makes empty coordinators adopt the cluster of a group's only surviving disk, which by itself could be a disk of another
     * cluster. Returns whether the next heartbeat of that disk will add the group.
     */
    private boolean discoverGroup(int groupId) throws AdminCommandException {
        List<Node> unknownMembers = listMembersOfUnknownCluster(groupId);
        if (!unknownMembers.isEmpty()) {
            state.adoptClusterId(unknownMembers.getFirst().getHeartbeat().clusterId());
            discoveryDeadlineMillis = context.getMillis() + DISCOVERY_TIMEOUT_MILLIS;
        }
        return !state.getGroups().containsKey(groupId) && context.getMillis() < discoveryDeadlineMillis;
    }

    /** Lists the running nodes with a directory of {@code groupId} if the coordinators are empty. All must be of one cluster. */
    private List<Node> listMembersOfUnknownCluster(int groupId) throws AdminCommandException {
        if (state.isAwaitingRestore()) {
            throw new AdminCommandException(AWAITED_RESTORE_PROBLEM);
        } else if (state.isInitialized() || !state.getGroups().isEmpty()) {
            return List.of();
        }
        List<Node> members = state.getNodes().values().stream()
                .filter(node -> node.isRunning()
                        && node.getHeartbeat().groupId() == groupId
                        && node.getHeartbeat().clusterId() != 0)
                .sorted(Comparator.comparing(Node::getId))
                .toList();
        List<Long> clusterIds = members.stream()
                .map(Node::getHeartbeat)
                .map(Heartbeat::clusterId)
                .distinct()
                .sorted()
                .toList();
        if (clusterIds.size() > 1) {
            throw new AdminCommandException("the data directories of groupId=" + groupId + " have clusterIds="
                    + clusterIds + "; stop the nodes of the other clusters");
        }
        return members;
    }

    private Group requireGroup(int groupId) throws AdminCommandException {
        Group group = state.requireGroup(groupId);
        requireInitialized();
        return group;
    }

    private void requireInitialized() throws AdminCommandException {
        if (!state.isInitialized()) {
            throw new AdminCommandException("the cluster is not initialized");
        }
    }

    /** Lists the abandoned shards whose owner was lost together with the metadata. */
    private List<Integer> listAdoptedShardIds(Group group, RecoverGroup command, RecoveryPreview preview)
            throws AdminCommandException {
        List<Integer> shardIds = UnownedShards.listShardIds(state).stream()
                .filter(command.abandonedShardIds()::contains)
                .filter(shardId -> preview.shards().stream().noneMatch(shard -> shard.shardId() == shardId))
                .toList();
        for (Group other : state.getGroups().values()) {
            if (!shardIds.isEmpty()
                    && !other.equals(group)
                    && (!other.isServing() || other.getShardReports() == null)) {
                throw new AdminCommandException(
                        "groupId=" + other.id + " may own the shards " + shardIds + ", so start or recover it first");
            }
        }
        return shardIds;
    }

    /** The lost group may have moved the shard any number of times, so the clock bounds its generation. */
    private void adoptShard(Group group, int shardId) {
        long generation = Math.max(state.getShard(shardId).getRoute().generation() + 1, context.getWallClockSeconds());
        state.learnShardRoute(new ShardRoute(shardId, generation, group.id));
    }

    /** The command must name exactly what is given up, so that a stale or mistyped one discards nothing else. */
    private void checkCommand(Group group, RecoverGroup command, RecoveryPreview preview, List<Integer> adoptedShardIds)
            throws AdminCommandException {
        List<Integer> shardIdsWithoutCopy = new ArrayList<>(preview.listShardIdsWithoutCopy());
        shardIdsWithoutCopy.addAll(adoptedShardIds);
        int runningCount = group.listNodes(Node::isRunning).size();
        if (group.isLive()
                && adoptedShardIds.isEmpty()
                && !group.isRebuilding()
                && preview.shards().stream().allMatch(shard -> isServable(group, shard))) {
            throw new AdminCommandException("groupId=" + group.id + " needs no recovery: " + group.getPrimaryId()
                    + " is its primary, and each of its shards has an intact copy");
        } else if (runningCount < 2) {
            throw new AdminCommandException(
                    "groupId=" + group.id + " needs two running members to commit; start the lost "
                            + "ones under their node IDs with empty data directories: " + group.describeProblem());
        } else if (!preview.absentMemberIds().containsAll(command.abandonedMemberIds())) {
            throw new AdminCommandException("--abandon-member names " + command.abandonedMemberIds()
                    + ", but the absent members of groupId=" + group.id + " are " + preview.absentMemberIds());
        } else if (!shardIdsWithoutCopy.containsAll(command.abandonedShardIds())) {
            throw new AdminCommandException("--abandon-shard names " + command.abandonedShardIds()
                    + ", but the shards of groupId=" + group.id + " without an intact copy are " + shardIdsWithoutCopy);
        }
        // A replaced disk, for example, is admitted only once the recovery has begun. Every later plan is checked
        // again.
        boolean awaitsAdmission = Math.min(
                                preview.candidates().size(),
                                group.listNodes(Node::isActive).size())
                        < runningCount
                && command.abandonedMemberIds().containsAll(preview.absentMemberIds());
        if (!awaitsAdmission && !command.listMissingOptions(preview).isEmpty()) {
            throw new AdminCommandException(
                    "groupId=" + group.id + " was not recovered: " + describeRefusal(command, preview));
        }
    }

    /** Returns whether the group has the shard, or gets it by a repair or a move. */
    private boolean isServable(Group group, RecoveryPreview.ShardOutcome shard) {
        // A member that is behind may be waiting for a snapshot of this shard, and can then repair no other.
        long commitIndex =
                requireNonNull(group.findServingPrimary()).getHeartbeat().commitIndex();
        return !shard.holderId().isEmpty()
                && !hasLostHandoff(group, state.getShard(shard.shardId()))
                && !group.listNodes(node -> node.isActive()
                                && node.getHeartbeat().commitIndex() >= commitIndex
                                && (node.getHeartbeat().storeHealth() == null
                                        || !node.getHeartbeat().storeHealth().isDamaged(shard.shardId())))
                        .isEmpty();
    }

    /** Returns whether {@code group} does not know the shard of its unfinished move, as after a forced recovery of format 1. */
    private static boolean hasLostHandoff(Group group, Shard shard) {
        return shard.getRoute().groupId() != group.id
                && group.getShardReports() != null
                && group.getShardReports().stream()
                        .noneMatch(report -> report.route().shardId() == shard.id);
    }

    private AdminResult describeProgress(Group group, RecoverGroup command) throws AdminCommandException {
        if (group.isServing()) {
            return MaintenanceCommands.describePrimary(group);
        }
        GroupRoute route = group.getRoute();
        if (!group.isRecovering() || (route != null && route.term() == group.getAllocatedTerm())) {
            return new Pending(
                    "a follower is copying the data of " + group.getPrimaryId() + ": " + group.describeProblem());
        }
        RecoveryPreview preview = recoveries.getRecovery(group).findPreview();
        if (preview == null) {
            return SURVEY_PENDING;
        } else if (command.listMissingOptions(preview).isEmpty()) {
            blockedSinceMillisByGroupId.remove(group.id);
            return new Pending("groupId=" + group.id + " is recovering: "
                    + preview.waitReasons().stream().findFirst().orElseGet(group::describeProblem));
        }
        String reason = "the recovery of groupId=" + group.id + " has begun and cannot continue: "
                + describeRefusal(command, preview);
        if (context.getMillis() - blockedSinceMillisByGroupId.computeIfAbsent(group.id, _ -> context.getMillis())
                > BLOCKED_TIMEOUT_MILLIS) {
            throw new AdminCommandException(reason);
        }
        return new Pending(reason);
    }

    private static String describeRefusal(RecoverGroup command, RecoveryPreview preview) {
        List<String> causes = new ArrayList<>();
        if (!preview.absentMemberIds().isEmpty()) {
            causes.add("the absent members " + preview.absentMemberIds() + " may hold writes that the others lack");
        }
        if (!preview.listShardIdsWithoutCopy().isEmpty()) {
            causes.add("no running node has an intact copy of the shards " + preview.listShardIdsWithoutCopy()
                    + ", which would become empty although 'node salvage' or a backup may still have their data;"
                    + " see 'A shard has no intact copy' in the runbooks");
        }
        return String.join(", and ", causes)
                + ". Start every node whose disk still exists. To give that data up instead, add "
                + String.join(" ", command.listMissingOptions(preview));
    }
}
