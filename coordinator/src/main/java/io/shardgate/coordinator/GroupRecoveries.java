package io.shardgate.coordinator;

import io.shardgate.core.message.RecoveryMessage.Holdings;
import java.util.LinkedHashMap;
import java.util.Map;

/** The forced recoveries of all groups. */
final class GroupRecoveries {
    private final CoordinatorContext context;
    private final ClusterState state;
    private final MoveTracker tracker;
    private final Map<Group, GroupRecovery> recoveriesByGroup = new LinkedHashMap<>();

    GroupRecoveries(CoordinatorContext context, ClusterState state, MoveTracker tracker) {
        this.context = context;
        this.state = state;
        this.tracker = tracker;
    }

    GroupRecovery getRecovery(Group group) {
        return recoveriesByGroup.computeIfAbsent(group, _ -> new GroupRecovery(context, state, tracker, this, group));
    }

    void handleHoldings(Holdings holdings) {
        recoveriesByGroup.values().forEach(recovery -> recovery.handleHoldings(holdings));
    }
}
