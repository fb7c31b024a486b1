package io.shardgate.coordinator.admin;

import io.shardgate.coordinator.membership.PlacementPolicy;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Node;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The groups that three storage processes form: each has one member in each process. {@code processes} are their first members. */
record ProcessGroups(ClusterState state, List<Node> processes) {
    /** Returns null unless each of {@code nodeIds} names a known process, and one of those has several members. */
    static @Nullable ProcessGroups findProcesses(ClusterState state, List<String> nodeIds) {
        List<Node> processes = nodeIds.stream()
                .map(state.getNodes()::get)
                .filter(node -> node != null && !node.isFurtherMember())
                .toList();
        return processes.size() == nodeIds.size()
                        && processes.stream().anyMatch(node -> node.getProcess().memberCount() > 1)
                ? new ProcessGroups(state, processes)
                : null;
    }

    /** Returns a member that has yet to report, without which the number of new groups is unknown. */
    Optional<String> findSilentMember() {
        return processes.stream()
                .flatMap(process -> process.getProcess().listNodeIds().stream())
                .filter(nodeId -> {
                    Node node = state.getNodes().get(nodeId);
                    return node == null || !node.isRunning();
                })
                .findFirst();
    }

    List<Integer> listExistingGroupIds() {
        Set<String> processIds = Set.copyOf(processes.stream().map(Node::getId).toList());
        return state.listGroupsOfProcess(processes.getFirst()).stream()
                .filter(group -> PlacementPolicy.listProcessIds(
                                state.hosts, group.getMembership().members())
                        .equals(processIds))
                .map(group -> group.id)
                .toList();
    }

    /** Returns the node IDs of as many groups as the process with the fewest unused members allows. */
    List<List<String>> listNewGroups() {
        List<List<String>> unusedIds = processes.stream()
                .map(process -> process.getProcess().listNodeIds().stream()
                        .filter(this::isUnused)
                        .toList())
                .toList();
        return IntStream.range(0, unusedIds.stream().mapToInt(List::size).min().orElseThrow())
                .mapToObj(index ->
                        unusedIds.stream().map(nodeIds -> nodeIds.get(index)).toList())
                .toList();
    }

    /** Omits a former member of this cluster. One with the directory of another cluster counts, so that the command names it. */
    private boolean isUnused(String nodeId) {
        Node node = state.getNodes().get(nodeId);
        return node != null
                && state.findGroupOf(nodeId) == null
                && (!state.isInitialized() || node.getHeartbeat().clusterId() != state.getClusterId());
    }
}
