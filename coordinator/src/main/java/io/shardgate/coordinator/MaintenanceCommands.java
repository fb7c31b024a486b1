package io.shardgate.coordinator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardgate.coordinator.RequestLog.Switchover;
import io.shardgate.core.admin.AdminCommand.CheckStop;
import io.shardgate.core.admin.AdminCommand.SetLag;
import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.message.ControlMessage.FaultReply;
import io.shardgate.core.message.ControlMessage.InjectLag;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Supplier;

/** The commands that act on a running group or node. Each may be executed any number of times. */
final class MaintenanceCommands {
    private final ClusterState state;
    private final GroupSupervisors supervisors;
    private final StopCheck stopCheck;

    private final Supplier<List<String>> coordinatorIds;
    private final int quorumSize;

    MaintenanceCommands(
            ClusterState state,
            GroupSupervisors supervisors,
            Supplier<List<String>> coordinatorIds,
            int quorumSize,
            StopCheck stopCheck) {

        this.state = state;
        this.supervisors = supervisors;
        this.stopCheck = stopCheck;

        this.coordinatorIds = coordinatorIds;
        this.quorumSize = quorumSize;
    }

    AdminResult switchPrimary(long requestId, SwitchPrimary command) throws CommandException {
        Group group = CommandException.requireGroup(state, command.groupId());
        GroupSupervisor supervisor = supervisors.getSupervisor(group);
        String nodeId = command.nodeId();
        if (!nodeId.isEmpty() && !group.getMembership().hasMember(nodeId)) {
            throw new CommandException("nodeId=" + nodeId + " is not a member of groupId=" + group.id
                    + ", whose members are " + group.listMemberIds());
        } else if (!group.isServing() || supervisor.isSwitching()) {
            return new Pending("groupId=" + group.id + " is changing its primary, or has none");
        } else if (nodeId.equals(group.getPrimaryId())) {
            return describePrimary(group);
        } else if (state.requestLog.findOperation(requestId) instanceof Switchover started) {
            String outcome = group.getPrimaryId() + " is the primary of groupId=" + group.id;
            if (nodeId.isEmpty() && !group.getPrimaryId().equals(started.formerPrimaryId())) {
                return describePrimary(group);
            } else if (group.getAllocatedTerm() != started.formerTerm()) {
                throw new CommandException("another appointment has superseded the switchover; " + outcome);
            } else if (!state.requestLog.wasStartedBeforeElection(requestId)) {
                throw new CommandException("the follower did not catch up in time; " + outcome);
            }
        }
        List<String> successorIds = supervisor.listSuccessorIds();
        if (nodeId.isEmpty() ? successorIds.isEmpty() : !successorIds.contains(nodeId)) {
            throw new CommandException("the new primary must be a running, verified follower that is not shutting "
                    + "down; groupId=" + group.id + " has " + successorIds);
        }
        state.requestLog.startOperation(requestId, new Switchover(group.getAllocatedTerm(), group.getPrimaryId()));
        supervisor.startSwitchover(requestId, nodeId.isEmpty() ? successorIds.getFirst() : nodeId);
        return new Pending("the follower is catching up");
    }

    AdminResult checkStop(long requestId, CheckStop command) throws CommandException {
        String nodeId = command.nodeId();
        Group group = state.findGroupOf(nodeId);
        if (group != null) {
            if (!stopCheck.confirmStop(requestId, group, nodeId)) {
                return new Pending("the other members of groupId=" + group.id + " have not synced a new log entry yet");
            }
        } else if (coordinatorIds.get().contains(nodeId)) {
            if (new TreeSet<>(coordinatorIds.get()).size() <= quorumSize) {
                throw new CommandException("stopping " + nodeId + " would leave fewer than quorumSize=" + quorumSize
                        + " coordinators; the running ones are " + coordinatorIds.get());
            }
        } else if (!state.nodes.containsKey(nodeId)) {
            throw new CommandException("nodeId=" + nodeId + " is not a storage node or a running coordinator");
        }
        return new Done("It is safe to stop " + nodeId);
    }

    AdminResult setLag(long requestId, SetLag command) throws CommandException {
        Node node = state.nodes.get(command.nodeId());
        if (node == null && state.findGroupOf(command.nodeId()) == null) {
            throw new CommandException("nodeId=" + command.nodeId() + " is not a storage node");
        } else if (command.applyDelayNanos() < SetLag.UNCHANGED
                || command.receiveDelayNanos() < SetLag.UNCHANGED
                || command.syncDelayNanos() < SetLag.UNCHANGED) {
            throw new CommandException("a delay must not be negative: " + command);
        }
        if (node != null) {
            FaultReply reply = node.faultReply;
            if (reply != null && reply.callId() == requestId) {
                if (!reply.isEnabled()) {
                    throw new CommandException(command.nodeId() + " was started without --enable-fault-injection");
                }
                return new Done(command.nodeId() + " has an apply delay of "
                        + NANOSECONDS.toMillis(node.injectedLag.applyDelayNanos()) + " ms, a receive delay of "
                        + NANOSECONDS.toMillis(node.injectedLag.receiveDelayNanos()) + " ms and a sync delay of "
                        + NANOSECONDS.toMillis(node.injectedLag.syncDelayNanos()) + " ms");
            }
            node.injectedLag = new InjectLag(
                    requestId,
                    resolveDelay(command.applyDelayNanos(), node.injectedLag.applyDelayNanos()),
                    resolveDelay(command.receiveDelayNanos(), node.injectedLag.receiveDelayNanos()),
                    resolveDelay(command.syncDelayNanos(), node.injectedLag.syncDelayNanos()));
            node.sendMessage(node.injectedLag);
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
