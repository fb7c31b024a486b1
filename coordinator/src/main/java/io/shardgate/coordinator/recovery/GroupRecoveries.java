package io.shardgate.coordinator.recovery;

import io.shardgate.coordinator.move.MoveTracker;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.core.message.RecoveryMessage.Holdings;
import java.util.LinkedHashMap;
import java.util.Map;

/** The forced recoveries of all groups. */
public final class GroupRecoveries {
    private final CoordinatorContext context;
    private final ClusterState state;
    private final MoveTracker tracker;
    public final UnknownGroupSurvey unknownGroupSurvey;
    private final Map<Group, GroupRecovery> recoveriesByGroup = new LinkedHashMap<>();

    public GroupRecoveries(CoordinatorContext context, ClusterState state, MoveTracker tracker) {
        this.context = context;
        this.state = state;
        this.tracker = tracker;
        this.unknownGroupSurvey = new UnknownGroupSurvey(context, state);
    }

    public GroupRecovery getRecovery(Group group) {
        return recoveriesByGroup.computeIfAbsent(group, _ -> new GroupRecovery(context, state, tracker, this, group));
    }

    public void handleHoldings(Holdings holdings) {
        unknownGroupSurvey.handleHoldings(holdings);
        recoveriesByGroup.values().forEach(recovery -> recovery.handleHoldings(holdings));
    }
}
