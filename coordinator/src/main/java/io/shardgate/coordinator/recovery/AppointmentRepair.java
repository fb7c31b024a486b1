package io.shardgate.coordinator.recovery;

import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.RecoveryMessage;
import java.util.HashSet;
import java.util.Set;

/**
 * The metadata has the appointment of every term in a healthy group's log, also after it was lost or old. A coordinator that finds a gap
 * asks the primary once, so that a later forced recovery can prove the log of any old disk.
 */
public final class AppointmentRepair {

    private final ClusterState state;
    private final Set<Group> checkedGroups = new HashSet<>();

    AppointmentRepair(ClusterState state) {
        this.state = state;
    }

    public void handlePrimaryHeartbeat(Group group, Node primary) {
        if (!checkedGroups.contains(group) && group.isHealthy()) {
            if (state.appointments.hasGap(group)) {
                primary.sendMessage(new RecoveryMessage.TermHistoryRequest());
            } else {
                checkedGroups.add(group);
            }
        }
    }

    public void handleReply(RecoveryMessage.TermHistoryReply reply) {
        Group group = state.findGroupOf(reply.nodeId());
        Node primary = group == null ? null : group.findServingPrimary();
        if (group != null
                && primary != null
                && primary.getHeartbeat().incarnation() == reply.incarnation()
                && checkedGroups.add(group)) {
            state.appointments.addMissingAppointments(
                    group,
                    MemberLogs.deriveAppointments(reply.termStarts()).stream()
                            .skip(1)
                            .toList());
        }
    }
}
