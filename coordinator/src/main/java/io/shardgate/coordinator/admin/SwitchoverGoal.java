package io.shardgate.coordinator.admin;

import io.shardgate.coordinator.membership.GroupSupervisor;
import io.shardgate.coordinator.metadata.RequestLog;
import io.shardgate.coordinator.metadata.RequestLog.Switchover;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Failed;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.message.ControlMessage.PrepareSwitchover;
import java.util.List;

/**
 * An accepted {@code group switchover} ends only when the requested primary serves, or a later command supersedes it. Only a poll of its client
 * starts an attempt, so none starts after the command's timeout.
 *
 * @param nodeId the requested primary, or an empty string for either follower
 */
record SwitchoverGoal(RequestLog requestLog, Group group, GroupSupervisor supervisor, long requestId, String nodeId) {
    AdminResult pursueGoal() throws AdminCommandException {
        if (!nodeId.isEmpty() && !group.getMembership().hasMember(nodeId)) {
            throw new AdminCommandException("nodeId=" + nodeId + " is not a member of groupId=" + group.id
                    + ", whose members are " + group.listMemberIds());
        } else if (!group.isServing()) {
            return describePendingChange();
        }
        boolean isFirstAttempt = requestLog.findOperation(requestId) == null;
        String formerPrimaryId = requestLog.findOperation(requestId) instanceof Switchover started
                ? started.formerPrimaryId()
                : acceptRequest().formerPrimaryId();
        if (supervisor.isSwitching()) {
            return describePendingChange();
        } else if (nodeId.isEmpty()
                ? !formerPrimaryId.equals(group.getPrimaryId())
                : nodeId.equals(group.getPrimaryId())) {
            return MaintenanceCommands.describePrimary(group);
        } else if (!group.getMembership().hasMember(formerPrimaryId)) {
            throw new AdminCommandException("the replacement of " + formerPrimaryId + " has superseded the switchover");
        }
        // Each attempt holds the group's writes, so it is repeated only for a follower that can catch up during that
        // hold.
        supervisor.listSuccessorIds().stream()
                .filter(this::isRequested)
                .filter(successorId ->
                        isFirstAttempt || group.getNode(successorId).lag.getLagMillis() < PrepareSwitchover.HOLD_MILLIS)
                .findFirst()
                .ifPresent(successorId -> supervisor.startSwitchover(requestId, successorId));
        return new Pending(
                (nodeId.isEmpty() ? "a follower" : nodeId) + " must catch up with the primary " + group.getPrimaryId());
    }

    private Switchover acceptRequest() throws AdminCommandException {
        // A connected process whose heartbeats are late may only have stalled.
        List<String> followerIds = group
                .listNodes(node -> node.getPeer() != null
                        && node.getHeartbeat().isVerified()
                        && !node.getHeartbeat().isShuttingDown()
                        && !node.getId().equals(group.getPrimaryId()))
                .stream()
                .map(Node::getId)
                .toList();
        if (!nodeId.equals(group.getPrimaryId()) && followerIds.stream().noneMatch(this::isRequested)) {
            throw new AdminCommandException("the new primary must be a running, verified follower that is not shutting "
                    + "down; groupId=" + group.id + " has " + followerIds);
        }
        Failed superseded = new Failed("a later switchover has superseded this one, and requires that "
                + (nodeId.isEmpty() ? "another member than " + group.getPrimaryId() : nodeId)
                + " is the primary of groupId=" + group.id);
        requestLog
                .listOperations(Switchover.class)
                .filter(earlier -> group.getMembership().hasMember(earlier.formerPrimaryId()))
                .toList()
                .forEach(earlier -> requestLog.finishRequests(earlier, superseded));
        Switchover operation = new Switchover(group.getAllocatedTerm(), group.getPrimaryId());
        requestLog.startOperation(requestId, operation);
        return operation;
    }

    private boolean isRequested(String followerId) {
        return nodeId.isEmpty() || nodeId.equals(followerId);
    }

    private Pending describePendingChange() {
        return new Pending("groupId=" + group.id + " is changing its primary, or has none");
    }
}
