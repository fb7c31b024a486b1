package io.shardgate.coordinator.health;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.ControlMessage.RelayContacts;
import io.shardgate.core.message.ControlMessage.StallReport;
import io.shardgate.core.runtime.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides whether one other coordinator could fail over more groups. If it could fail over as many, the unanswered storage nodes that it hears
 * must outnumber the answered ones, or include a group that needs a new term.
 */
public final class IsolationDetector {
    private static final long CONFIRMATION_MILLIS = 3_000;
    private static final long REPORT_VALIDITY_MILLIS = 2_000;
    private static final long EVALUATION_INTERVAL_MILLIS = 500;

    /** Limits the rate of elections if each coordinator misses another group that no new term can repair. */
    private static final long MIN_ELECTED_MILLIS = 15_000;

    private record RelayedNode(Peer relay, String nodeId) {}

    private record Outage(long firstReportMillis, long lastReportMillis) {
        boolean isConfirmed() {
            return lastReportMillis - firstReportMillis >= CONFIRMATION_MILLIS;
        }
    }

    private final CoordinatorContext context;
    private final ClusterState state;
    private final Map<RelayedNode, Outage> outages = new HashMap<>();
    private final Map<Peer, RelayContacts> contactsByRelay = new HashMap<>();
    private long nextEvaluationMillis;

    public IsolationDetector(CoordinatorContext context, ClusterState state) {
        this.context = context;
        this.state = state;
    }

    /** Records a report of an {@link UnansweredNodeRelay}, and returns whether this coordinator should resign. */
    public boolean recordReport(Peer relay, StallReport report, boolean namesCandidate) {
        long nowMillis = context.getMillis();
        RelayContacts contacts = report.contacts();
        if (contacts == null && !report.isUnanswered()) {
            return false;
        }
        boolean isEvaluationDue = nowMillis >= nextEvaluationMillis;
        if (isEvaluationDue) {
            nextEvaluationMillis = nowMillis + EVALUATION_INTERVAL_MILLIS;
            outages.values().removeIf(outage -> nowMillis - outage.lastReportMillis() > REPORT_VALIDITY_MILLIS);
            contactsByRelay
                    .keySet()
                    .retainAll(outages.keySet().stream().map(RelayedNode::relay).collect(Collectors.toSet()));
        }
        if (contacts == null) {
            recordOutage(relay, report.nodeId(), nowMillis);
        } else if (!namesCandidate) {
            // A coordinator outside the election could not become the successor.
            contactsByRelay.remove(relay);
        } else {
            contactsByRelay.put(relay, contacts);
            // A refused duplicate of a running node asks every coordinator too.
            contacts.joiningNodeIds().stream()
                    .filter(nodeId -> !isRunning(nodeId))
                    .forEach(nodeId -> recordOutage(relay, nodeId, nowMillis));
        }
        return isEvaluationDue && hasBetterRelay();
    }

    private void recordOutage(Peer relay, String nodeId, long nowMillis) {
        outages.merge(
                new RelayedNode(relay, nodeId),
                new Outage(nowMillis, nowMillis),
                (known, _) -> new Outage(known.firstReportMillis(), nowMillis));
    }

    private boolean hasBetterRelay() {
        Set<String> unansweredIds =
                outages.keySet().stream().map(RelayedNode::nodeId).collect(Collectors.toSet());
        Set<String> answeredIds = state.getNodes().keySet().stream()
                .filter(nodeId -> isRunning(nodeId) && !unansweredIds.contains(nodeId))
                .collect(Collectors.toSet());
        Map<Peer, Set<String>> unansweredIdsByRelay = outages.entrySet().stream()
                .filter(entry -> entry.getValue().isConfirmed())
                .map(Map.Entry::getKey)
                .collect(Collectors.groupingBy(
                        RelayedNode::relay, Collectors.mapping(RelayedNode::nodeId, Collectors.toSet())));
        return unansweredIdsByRelay.entrySet().stream()
                .anyMatch(entry -> isBetterRelay(entry.getKey(), entry.getValue(), answeredIds));
    }

    /** The number of groups decides first, so that no two coordinators resign for each other. */
    private boolean isBetterRelay(Peer relay, Set<String> unansweredIds, Set<String> answeredIds) {
        RelayContacts contacts = contactsByRelay.getOrDefault(relay, new RelayContacts(List.of(), List.of()));
        Set<String> connectedIds = Set.copyOf(contacts.connectedNodeIds());
        long ownGroupCount = countReachedGroups(this::wasHeardRecently);
        long relayGroupCount = countReachedGroups(nodeId ->
                unansweredIds.contains(nodeId) || (wasHeardRecently(nodeId) && connectedIds.contains(nodeId)));
        return relayGroupCount == ownGroupCount
                ? (unansweredIds.size() > answeredIds.size() || hasWaitingGroup(unansweredIds, contacts))
                : relayGroupCount > ownGroupCount;
    }

    private boolean hasWaitingGroup(Set<String> unansweredIds, RelayContacts contacts) {
        return context.getMillis() >= MIN_ELECTED_MILLIS
                && state.getGroups().values().stream()
                        .filter(group -> isGroupReached(group, unansweredIds::contains)
                                && !isGroupReached(group, this::wasHeardRecently))
                        .anyMatch(
                                group -> group.listMemberIds().stream().anyMatch(contacts.joiningNodeIds()::contains));
    }

    private long countReachedGroups(Predicate<String> isReached) {
        return state.getGroups().values().stream()
                .filter(group -> isGroupReached(group, isReached))
                .count();
    }

    /** A failover needs two members. */
    private static boolean isGroupReached(Group group, Predicate<String> isReached) {
        return group.listMemberIds().stream().filter(isReached).count() >= 2;
    }

    /** A node also sends to every coordinator after its own pause. */
    private boolean wasHeardRecently(String nodeId) {
        Node node = state.getNodes().get(nodeId);
        return node != null && node.getSilenceMillis() < CONFIRMATION_MILLIS;
    }

    private boolean isRunning(String nodeId) {
        Node node = state.getNodes().get(nodeId);
        return node != null && node.isRunning();
    }
}
