package io.shardgate.coordinator.health;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.core.runtime.Peer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides whether the unanswered storage nodes that one other coordinator hears outnumber the answered ones. */
public final class IsolationDetector {
    private static final long CONFIRMATION_MILLIS = 3_000;
    private static final long REPORT_VALIDITY_MILLIS = 2_000;
    private static final long EVALUATION_INTERVAL_MILLIS = 500;

    private record RelayedNode(Peer relay, String nodeId) {}

    private record Outage(long firstReportMillis, long lastReportMillis) {
        boolean isConfirmed() {
            return lastReportMillis - firstReportMillis >= CONFIRMATION_MILLIS;
        }
    }

    private final CoordinatorContext context;
    private final ClusterState state;
    private final Map<RelayedNode, Outage> outages = new HashMap<>();
    private long nextEvaluationMillis;

    public IsolationDetector(CoordinatorContext context, ClusterState state) {
        this.context = context;
        this.state = state;
    }

    /** Records a report of an {@link UnansweredNodeRelay}, and returns whether this coordinator should resign. */
    public boolean recordUnansweredNode(Peer relay, String nodeId) {
        long nowMillis = context.getMillis();
        boolean isEvaluationDue = nowMillis >= nextEvaluationMillis;
        if (isEvaluationDue) {
            nextEvaluationMillis = nowMillis + EVALUATION_INTERVAL_MILLIS;
            outages.values().removeIf(outage -> nowMillis - outage.lastReportMillis() > REPORT_VALIDITY_MILLIS);
        }
        outages.merge(
                new RelayedNode(relay, nodeId),
                new Outage(nowMillis, nowMillis),
                (known, _) -> new Outage(known.firstReportMillis(), nowMillis));
        return isEvaluationDue && isIsolated();
    }

    private boolean isIsolated() {
        Set<String> unansweredIds =
                outages.keySet().stream().map(RelayedNode::nodeId).collect(Collectors.toSet());
        long answeredCount = state.getNodes().values().stream()
                .filter(node -> node.isRunning() && !unansweredIds.contains(node.getId()))
                .count();
        Map<Peer, Long> unansweredCountsByRelay = outages.entrySet().stream()
                .filter(entry -> entry.getValue().isConfirmed())
                .collect(Collectors.groupingBy(entry -> entry.getKey().relay(), Collectors.counting()));
        return unansweredCountsByRelay.values().stream().anyMatch(count -> count > answeredCount);
    }
}
