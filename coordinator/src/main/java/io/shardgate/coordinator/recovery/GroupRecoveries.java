package io.shardgate.coordinator.recovery;

import io.shardgate.coordinator.move.MoveTracker;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.core.message.RecoveryMessage.Holdings;
import io.shardgate.core.message.SurveyMessage.ObservedCommit;
import io.shardgate.core.topology.LogPosition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** The forced recoveries of all groups. */
public final class GroupRecoveries {
    /** Includes the node ID, because all migrated groups have the identity 0. */
    private record MemberKey(long groupIdentity, String nodeId) {}

    private final CoordinatorContext context;
    private final ClusterState state;
    private final MoveTracker tracker;
    public final UnknownGroupSurvey unknownGroupSurvey;
    public final AppointmentRepair appointmentRepair;
    public final TransactionChecks transactionChecks;
    public final ReceiptRetention receiptRetention;
    private final Map<Group, GroupRecovery> recoveriesByGroup = new LinkedHashMap<>();
    /** Routers report these, possibly before empty coordinators know the group. */
    private final Map<MemberKey, LogPosition> commitsByPrimary = new HashMap<>();

    public GroupRecoveries(CoordinatorContext context, ClusterState state, MoveTracker tracker) {
        this.context = context;
        this.state = state;
        this.tracker = tracker;
        this.unknownGroupSurvey = new UnknownGroupSurvey(context, state);
        this.appointmentRepair = new AppointmentRepair(state);
        this.transactionChecks = new TransactionChecks(context, state);
        this.receiptRetention = new ReceiptRetention(context, state);
    }

    public GroupRecovery getRecovery(Group group) {
        return recoveriesByGroup.computeIfAbsent(group, _ -> new GroupRecovery(context, state, tracker, this, group));
    }

    public void recordCommit(ObservedCommit commit) {
        commitsByPrimary.merge(
                new MemberKey(commit.groupIdentity(), commit.nodeId()),
                commit.position(),
                BinaryOperator.maxBy(Comparator.naturalOrder()));
    }

    Stream<LogPosition> streamKnownCommits(Group group) {
        return group.listMemberIds().stream()
                .map(nodeId -> new MemberKey(group.getMembership().groupIdentity(), nodeId))
                .flatMap(primary -> Stream.ofNullable(commitsByPrimary.get(primary)));
    }

    public void handleHoldings(Holdings holdings) {
        unknownGroupSurvey.handleHoldings(holdings);
        recoveriesByGroup.values().forEach(recovery -> recovery.handleHoldings(holdings));
    }
}
