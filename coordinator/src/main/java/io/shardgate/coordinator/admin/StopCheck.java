package io.shardgate.coordinator.admin;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.health.ReachabilityMonitor;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.CapacityCheck;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.MemberLinks;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.ControlMessage.CommitProbe;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a group keeps committing in time without one member. An idle group shows no lag, however slow a
 * follower is, so the other two members must also sync a new entry. They must hear each other, and routers must reach one of them.
 */
public final class StopCheck {
    /** A request that has not been repeated for this long was abandoned. */
    private static final long PROBE_RETENTION_MILLIS = 5_000;

    private record ProbeId(long requestId, int groupId) {}

    private static final class Probe {
        final long term;
        final long index;
        final long startMillis;
        long polledAtMillis;

        /** Absent while the routers are being asked. */
        @Nullable
        Boolean doRoutersReachSuccessor;

        Probe(long term, long index, long startMillis) {
            this.term = term;
            this.index = index;
            this.startMillis = startMillis;
        }
    }

    private final CoordinatorContext context;
    private final CertificateRegistry certificates;
    private final ReachabilityMonitor reachability;
    private final Map<ProbeId, Probe> probesById = new HashMap<>();

    public StopCheck(CoordinatorContext context, CertificateRegistry certificates, ReachabilityMonitor reachability) {
        this.context = context;
        this.certificates = certificates;
        this.reachability = reachability;
    }

    /** Returns true if stopping {@code nodeId} is safe, and false if that is not known yet. Throws if it is unsafe. */
    boolean confirmStop(long requestId, Group group, String nodeId) throws AdminCommandException {
        List<Node> others = group.listNodes(node -> !node.getId().equals(nodeId));
        String prefix = "stopping " + nodeId + " would leave groupId=" + group.id;
        checkMembers(prefix, group, nodeId, others);
        Node primary = requireNonNull(group.findServingPrimary());
        ProbeId probeId = new ProbeId(requestId, group.id);
        probesById.values().removeIf(probe -> context.getMillis() - probe.polledAtMillis > PROBE_RETENTION_MILLIS);
        Probe probe = probesById.get(probeId);
        if (probe == null || probe.term != group.getAllocatedTerm()) {
            probe = startProbe(group, primary, others);
            probesById.put(probeId, probe);
        }
        probe.polledAtMillis = context.getMillis();
        if (Boolean.FALSE.equals(probe.doRoutersReachSuccessor)) {
            throw new AdminCommandException(prefix + " without a member that the routers reach");
        }
        long index = probe.index;
        if (primary.getHeartbeat().lastIndex() < index) {
            primary.sendMessage(new CommitProbe(probe.term, index));
        }
        // This commit also completes a readmission to the commit set, which heartbeats report from its append.
        return primary.getHeartbeat().commitIndex() >= index
                && others.stream().allMatch(node -> node.getHeartbeat().durableIndex() >= index)
                && MemberLinks.areConnectedSince(others, probe.startMillis)
                && probe.doRoutersReachSuccessor != null;
    }

    private Probe startProbe(Group group, Node primary, List<Node> others) {
        Probe probe = new Probe(group.getAllocatedTerm(), primary.getHeartbeat().lastIndex() + 1, context.getMillis());
        if (others.contains(primary)) {
            probe.doRoutersReachSuccessor = true;
        } else {
            reachability.surveySuccessors(
                    group,
                    others.stream().map(Node::getId).toList(),
                    isReached -> probe.doRoutersReachSuccessor = isReached);
        }
        return probe;
    }

    private void checkMembers(String prefix, Group group, String nodeId, List<Node> others)
            throws AdminCommandException {
        if (others.stream()
                .anyMatch(node -> node.isRunning() && node.getHeartbeat().isShuttingDown())) {
            throw new AdminCommandException(prefix + " without two verified members: another member is shutting down");
        } else if (!group.hasQuorumWithout(nodeId)) {
            throw new AdminCommandException(prefix + " without two verified members: " + group.describeProblem());
        }
        List<String> linkProblems = MemberLinks.listProblems(others);
        if (!linkProblems.isEmpty()) {
            throw new AdminCommandException(prefix + " without two connected members: " + linkProblems.getFirst());
        }
        for (Node node : others) {
            if (certificates.hasExpired(node.getProcess().processId(), context.getWallClockMillis())) {
                throw new AdminCommandException(
                        prefix + " with a member whose TLS certificate has expired; first renew that of " + node.getId()
                                + " and restart it");
            } else if (node.isLagging() || node.lag.isLagHigh()) {
                throw new AdminCommandException(
                        prefix + " with a member that delays every write: " + node.lag.describeLag(node.getId()));
            } else if (CapacityCheck.havePeersMoreSpace(group, node)) {
                throw new AdminCommandException(
                        prefix + " refusing writes: " + node.getId() + " is short of disk space");
            }
        }
    }
}
