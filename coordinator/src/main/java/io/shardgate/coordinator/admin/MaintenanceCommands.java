package io.shardgate.coordinator.admin;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardgate.coordinator.membership.GroupSupervisors;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.state.AppointmentRule;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.admin.AdminCommand.CheckStop;
import io.shardgate.core.admin.AdminCommand.ResumeGroups;
import io.shardgate.core.admin.AdminCommand.SetLag;
import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.message.ControlMessage.FaultReply;
import io.shardgate.core.message.ControlMessage.InjectLag;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The commands that act on a running group or node. Each may be executed any number of times. */
public final class MaintenanceCommands {
    private final ClusterState state;
    private final GroupSupervisors supervisors;
    private final StopCheck stopCheck;
    private final StopReservations reservations;
    private final CoordinatorStopCheck coordinatorStopCheck;

    public MaintenanceCommands(
            ClusterState state,
            GroupSupervisors supervisors,
            CoordinatorStopCheck coordinatorStopCheck,
            StopCheck stopCheck,
            StopReservations reservations) {
        this.reservations = reservations;

        this.state = state;
        this.supervisors = supervisors;
        this.stopCheck = stopCheck;
        this.coordinatorStopCheck = coordinatorStopCheck;
    }

    AdminResult switchPrimary(long requestId, SwitchPrimary command) throws AdminCommandException {
        Group group = state.requireGroup(command.groupId());
        return new SwitchoverGoal(
                        state.requestLog, group, supervisors.getSupervisor(group), requestId, command.nodeId())
                .pursueGoal();
    }

    /** Resumes every group that it can, and then fails if another one cannot serve. */
    AdminResult resumeGroups(ResumeGroups command) throws AdminCommandException {
        List<Integer> groupIds =
                command.groupIds().isEmpty() ? List.copyOf(state.getGroups().keySet()) : command.groupIds();
        List<Integer> pendingGroupIds = new ArrayList<>();
        List<String> problems = new ArrayList<>();
        if (!state.isInitialized()) {
            throw new AdminCommandException("the cluster is not initialized");
        }
        for (int groupId : groupIds) {
            Group group = state.requireGroup(groupId);
            supervisors.getSupervisor(group).resumeGroup();
            if (group.isServing() && !group.confirmation.isPending()) {
                continue;
            }
            if (AppointmentRule.canAppoint(group) || hasJoiningMember(group)) {
                pendingGroupIds.add(groupId);
            } else {
                problems.add("groupId=" + groupId + " cannot resume without two running members on current disks: "
                        + group.describeProblem());
            }
        }
        if (!pendingGroupIds.isEmpty()) {
            return new Pending("groupIds=" + pendingGroupIds + " have no serving primary yet");
        } else if (!problems.isEmpty()) {
            throw new AdminCommandException(problems.getFirst()
                    + (problems.size() > 1
                            ? "; " + problems.size() + " groups cannot resume, and 'status' lists them"
                            : ""));
        }
        return command.groupIds().size() == 1
                ? describePrimary(state.requireGroup(groupIds.getFirst()))
                : new Done("Every group has a primary");
    }

    private static boolean hasJoiningMember(Group group) {
        return !group.isRebuilding()
                && !group.confirmation.isPending()
                && !group.listNodes(node ->
                                node.isRunning() && node.getRefusalReason().isEmpty() && !node.isActive())
                        .isEmpty();
    }

    AdminResult checkStop(long requestId, CheckStop command) throws AdminCommandException {
        String nodeId = command.nodeId();
        Map<String, Group> groupsByMemberId = findMembersOfProcess(nodeId);
        if (!groupsByMemberId.isEmpty()) {
            List<Integer> unconfirmedIds = new ArrayList<>();
            for (Map.Entry<String, Group> member : groupsByMemberId.entrySet()) {
                reservations.requireUnreserved(member.getValue(), member.getKey());
                if (!stopCheck.confirmStop(requestId, member.getValue(), member.getKey())) {
                    unconfirmedIds.add(member.getValue().id);
                }
            }
            if (!unconfirmedIds.isEmpty()) {
                return new Pending("the other members of groupId=" + unconfirmedIds.getFirst()
                        + " have not synced a new log entry and heard each other yet");
            }
            groupsByMemberId.forEach(
                    (memberId, group) -> reservations.reserveStop(group, memberId, command.reserveMillis()));
        } else if (coordinatorStopCheck.listRunningIds().contains(nodeId)) {
            reservations.requireUnreserved(null, nodeId);
            if (!coordinatorStopCheck.confirmStop(requestId, nodeId)) {
                return new Pending("the other coordinators have not reported their disks yet");
            }
            reservations.reserveStop(null, nodeId, command.reserveMillis());
        } else if (!state.getNodes().containsKey(nodeId)) {
            throw new AdminCommandException("nodeId=" + nodeId + " is not a storage node or a running coordinator");
        }
        return new Done("It is safe to stop " + nodeId);
    }

    /** Returns the members that stop together with {@code nodeId}, with their groups. */
    private Map<String, Group> findMembersOfProcess(String nodeId) {
        Map<String, Group> groupsByMemberId = new LinkedHashMap<>();
        String processId = state.hosts.getProcessId(nodeId);
        for (Group group : state.getGroups().values()) {
            group.listMemberIds().stream()
                    .filter(memberId -> state.hosts.getProcessId(memberId).equals(processId))
                    .forEach(memberId -> groupsByMemberId.put(memberId, group));
        }
        return groupsByMemberId;
    }

    AdminResult setLag(long requestId, SetLag command) throws AdminCommandException {
        Node node = state.getNodes().get(command.nodeId());
        if (node == null && state.findGroupOf(command.nodeId()) == null) {
            throw new AdminCommandException("nodeId=" + command.nodeId() + " is not a storage node");
        } else if (command.applyDelayNanos() < SetLag.UNCHANGED
                || command.receiveDelayNanos() < SetLag.UNCHANGED
                || command.syncDelayNanos() < SetLag.UNCHANGED) {
            throw new AdminCommandException("a delay must not be negative: " + command);
        }
        if (node != null) {
            FaultReply reply = node.getFaultReply();
            if (reply != null && reply.callId() == requestId) {
                if (!reply.isEnabled()) {
                    throw new AdminCommandException(command.nodeId() + " was started without --enable-fault-injection");
                }
                return new Done(command.nodeId() + " has an apply delay of "
                        + NANOSECONDS.toMillis(node.getInjectedLag().applyDelayNanos()) + " ms, a receive delay of "
                        + NANOSECONDS.toMillis(node.getInjectedLag().receiveDelayNanos()) + " ms and a sync delay of "
                        + NANOSECONDS.toMillis(node.getInjectedLag().syncDelayNanos()) + " ms");
            }
            node.setInjectedLag(new InjectLag(
                    requestId,
                    resolveDelay(
                            command.applyDelayNanos(), node.getInjectedLag().applyDelayNanos()),
                    resolveDelay(
                            command.receiveDelayNanos(), node.getInjectedLag().receiveDelayNanos()),
                    resolveDelay(command.syncDelayNanos(), node.getInjectedLag().syncDelayNanos())));
            node.sendMessage(node.getInjectedLag());
        }
        return new Pending(command.nodeId() + " has not answered");
    }

    private static long resolveDelay(long requestedNanos, long currentNanos) {
        return requestedNanos == SetLag.UNCHANGED ? currentNanos : requestedNanos;
    }

    static Done describePrimary(Group group) {
        return new Done(
                group.getPrimaryId() + " is the primary of group " + group.id + " in term " + group.getAllocatedTerm());
    }
}
