package io.shardgate.coordinator.admin;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.CapacityCheck;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.ControlMessage.CommitProbe;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether a group keeps committing in time without one member. An idle group shows no lag, however slow a
 * follower is, so the other two members must also sync a new entry.
 */
public final class StopCheck {
    /** A request that has not been repeated for this long was abandoned. */
    private static final long PROBE_RETENTION_MILLIS = 5_000;

    private record Probe(long term, long index, long polledAtMillis) {}

    private final CoordinatorContext context;
    private final Map<Long, Probe> probesByRequestId = new HashMap<>();

    public StopCheck(CoordinatorContext context) {
        this.context = context;
    }

    /** Returns true if stopping {@code nodeId} is safe, and false if that is not known yet. Throws if it is unsafe. */
    boolean confirmStop(long requestId, Group group, String nodeId) throws AdminCommandException {
        List<Node> others = group.listNodes(node -> !node.getId().equals(nodeId));
        checkMembers(group, nodeId, others);
        Node primary = requireNonNull(group.findServingPrimary());
        long term = group.getAllocatedTerm();
        probesByRequestId
                .values()
                .removeIf(probe -> context.getMillis() - probe.polledAtMillis() > PROBE_RETENTION_MILLIS);
        Probe earlier = probesByRequestId.get(requestId);
        long index = earlier != null && earlier.term() == term
                ? earlier.index()
                : primary.getHeartbeat().lastIndex() + 1;
        probesByRequestId.put(requestId, new Probe(term, index, context.getMillis()));
        if (primary.getHeartbeat().lastIndex() < index) {
            primary.sendMessage(new CommitProbe(term, index));
        }
        // This commit also completes a readmission to the commit set, which heartbeats report from its append.
        return primary.getHeartbeat().commitIndex() >= index
                && others.stream().allMatch(node -> node.getHeartbeat().durableIndex() >= index);
    }

    private static void checkMembers(Group group, String nodeId, List<Node> others) throws AdminCommandException {
        String prefix = "stopping " + nodeId + " would leave groupId=" + group.id;
        if (others.stream()
                .anyMatch(node -> node.isRunning() && node.getHeartbeat().isShuttingDown())) {
            throw new AdminCommandException(prefix + " without two verified members: another member is shutting down");
        } else if (!group.hasQuorumWithout(nodeId)) {
            throw new AdminCommandException(prefix + " without two verified members: " + group.describeProblem());
        }
        for (Node node : others) {
            if (node.isLagging() || node.lag.isLagHigh()) {
                throw new AdminCommandException(
                        prefix + " with a member that delays every write: " + node.lag.describeLag(node.getId()));
            } else if (CapacityCheck.havePeersMoreSpace(group, node)) {
                throw new AdminCommandException(
                        prefix + " refusing writes: " + node.getId() + " is short of disk space");
            }
        }
    }
}
