package io.shardgate.cli.admin;

import io.shardgate.cli.text.CliException;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.ClusterStatus.NodeStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Pairs the members of two storage processes, so that one {@code node replace} replaces a whole process. */
final class ProcessReplacement {
    private ProcessReplacement() {}

    /** Returns the successor of each member by its node ID. Unless both IDs name processes with further members, that is just their own pair. */
    static Map<String, String> pairMembers(ClusterStatus status, String oldNodeId, String newNodeId) {
        List<NodeStatus> oldMembers = listMembers(status, oldNodeId).stream()
                .filter(node -> node.groupId() >= 0)
                .toList();
        List<NodeStatus> newMembers = listMembers(status, newNodeId);
        if (oldNodeId.equals(newNodeId)
                || newMembers.size() < 2
                || oldMembers.stream().allMatch(node -> node.nodeId().equals(oldNodeId))) {
            return Map.of(oldNodeId, newNodeId);
        }
        List<String> spareIds = newMembers.stream()
                .map(NodeStatus::nodeId)
                .filter(status.placement().spareIds()::contains)
                .toList();
        if (spareIds.equals(List.of(newNodeId))
                && oldMembers.getFirst().nodeId().equals(oldNodeId)) {
            return Map.of(oldNodeId, newNodeId);
        } else if (spareIds.size() < oldMembers.size()) {
            throw new CliException(oldNodeId + " has " + oldMembers.size() + " members in groups, but " + newNodeId
                    + " has only the spares " + spareIds
                    + "; raise its --members, or replace single members with those");
        }
        Map<String, String> successorsById = new LinkedHashMap<>();
        for (int index = 0; index < oldMembers.size(); index++) {
            successorsById.put(oldMembers.get(index).nodeId(), spareIds.get(index));
        }
        return successorsById;
    }

    private static List<NodeStatus> listMembers(ClusterStatus status, String processId) {
        return status.nodes().stream()
                .filter(node -> node.processId().equals(processId))
                .toList();
    }
}
