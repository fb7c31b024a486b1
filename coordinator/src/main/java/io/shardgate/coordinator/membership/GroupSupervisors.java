package io.shardgate.coordinator.membership;

import io.shardgate.coordinator.recovery.GroupRecoveries;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import java.util.HashMap;
import java.util.Map;

/** The supervisor of each group, created on first use. */
public final class GroupSupervisors {
    private final CoordinatorContext context;
    private final ClusterState state;
    private final GroupRecoveries recoveries;
    private final Map<Integer, GroupSupervisor> supervisorsByGroupId = new HashMap<>();

    public GroupSupervisors(CoordinatorContext context, ClusterState state, GroupRecoveries recoveries) {
        this.recoveries = recoveries;
        this.context = context;
        this.state = state;
    }

    public GroupSupervisor getSupervisor(Group group) {
        // A group that is being rebuilt can lose its number to another one.
        return supervisorsByGroupId.compute(
                group.id,
                (_, known) -> known != null && known.isSupervising(group)
                        ? known
                        : new GroupSupervisor(context, state, group, recoveries.getRecovery(group)));
    }
}
