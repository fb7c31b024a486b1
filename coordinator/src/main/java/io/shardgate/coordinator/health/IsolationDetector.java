package io.shardgate.coordinator.health;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import java.util.HashMap;
import java.util.Map;

/** Decides whether most running storage nodes reach another coordinator, but not the elected one. */
public final class IsolationDetector {
    private static final long CONFIRMATION_MILLIS = 3_000;
    private static final long REPORT_VALIDITY_MILLIS = 2_000;
    private static final long EVALUATION_INTERVAL_MILLIS = 500;

    private record Outage(long firstReportMillis, long lastReportMillis) {}

    private final CoordinatorContext context;
    private final ClusterState state;
    private final Map<String, Outage> outagesByNodeId = new HashMap<>();
    private long nextEvaluationMillis;

    public IsolationDetector(CoordinatorContext context, ClusterState state) {
        this.context = context;
        this.state = state;
    }

    /** Records a report of an {@link UnansweredNodeRelay}, and returns whether this coordinator should resign. */
    public boolean recordUnansweredNode(String nodeId) {
        long nowMillis = context.getMillis();
        boolean isEvaluationDue = nowMillis >= nextEvaluationMillis;
        if (isEvaluationDue) {
            nextEvaluationMillis = nowMillis + EVALUATION_INTERVAL_MILLIS;
            outagesByNodeId.values().removeIf(outage -> nowMillis - outage.lastReportMillis() > REPORT_VALIDITY_MILLIS);
        }
        outagesByNodeId.merge(
                nodeId,
                new Outage(nowMillis, nowMillis),
                (known, _) -> new Outage(known.firstReportMillis(), nowMillis));
        return isEvaluationDue && isIsolated();
    }

    private boolean isIsolated() {
        long unansweredCount = outagesByNodeId.values().stream()
                .filter(outage -> outage.lastReportMillis() - outage.firstReportMillis() >= CONFIRMATION_MILLIS)
                .count();
        long answeredCount = state.getNodes().values().stream()
                .filter(node -> node.isRunning() && !outagesByNodeId.containsKey(node.getId()))
                .count();
        return unansweredCount > answeredCount;
    }
}
