package io.shardgate.router.routing;

import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/** The newest known route of a storage group, resolved to nodes, and its lag state. */
public final class Group {
    private static final long ROUTE_PROBE_INTERVAL_MILLIS = 15;
    private static final long OWNER_PROBE_INTERVAL_MILLIS = 50;

    public GroupRoute route;

    /** The coordinator's stream during which {@link #route} was learned. */
    public long streamId;

    private final Node[] nodesByRole = new Node[Role.values().length];

    /** The last report of the primary or the semi-synchronous follower. */
    public boolean isAsyncLagReported;

    /** The asynchronous follower counts as lagging until this time, after a {@code BEHIND} refusal. */
    public long asyncBehindUntilNanos;

    /** The earliest time for a read that refreshes the known position of a lagging asynchronous follower. */
    public long nextAsyncSampleNanos;

    /** The unanswered calls that were first routed to this group. */
    public int requestCount;

    /** The reads among them. */
    public int readCount;

    /** All calls that were ever first routed to this group. */
    public long submittedCount;

    public final SilenceTimeout silenceTimeout;

    private final QueueDelayLimit[] delayLimits = new QueueDelayLimit[8];
    private final ProbeLimit routeProbeLimit;
    private final ProbeLimit ownerProbeLimit;

    public Group(GroupRoute route, long nowNanos) {
        this.route = route;
        asyncBehindUntilNanos = nowNanos;
        nextAsyncSampleNanos = nowNanos;
        silenceTimeout = new SilenceTimeout(nowNanos);
        Arrays.setAll(delayLimits, _ -> new QueueDelayLimit(nowNanos));
        routeProbeLimit = new ProbeLimit(ROUTE_PROBE_INTERVAL_MILLIS, nowNanos);
        ownerProbeLimit = new ProbeLimit(OWNER_PROBE_INTERVAL_MILLIS, nowNanos);
    }

    /** Adopts {@code newRoute}; {@code nodeResolver} returns the node for a member and its role. */
    public void setRoute(GroupRoute newRoute, BiFunction<Member, Role, Node> nodeResolver) {
        route = newRoute;
        isAsyncLagReported = false;
        for (Role role : Role.values()) {
            Node node = nodeResolver.apply(newRoute.listMembers().get(role.ordinal()), role);
            node.group = this;
            node.role = role;
            nodesByRole[role.ordinal()] = node;
        }
    }

    public Node getNode(Role role) {
        return nodesByRole[role.ordinal()];
    }

    /**
     * Sparse flows have their own limits, because a node serves them ahead of the backlog of other flows. So do calls with a
     * long timeout, whose latency says nothing about that of the others.
     */
    public QueueDelayLimit getDelayLimit(boolean isWrite, boolean isSparseFlow, boolean hasShortTimeout) {
        return delayLimits[(hasShortTimeout ? 4 : 0) + (isWrite ? 2 : 0) + (isSparseFlow ? 1 : 0)];
    }

    public int computeMaxUtilizationPercent() {
        int maxPercent = 0;
        for (Node node : nodesByRole) {
            maxPercent = Math.max(maxPercent, node.utilizationPercent);
        }
        return maxPercent;
    }

    public List<Node> listNodes() {
        return List.of(nodesByRole);
    }

    public boolean hasAnsweredSince(long startNanos) {
        return Arrays.stream(nodesByRole).anyMatch(node -> node.lastMessageNanos - startNanos >= 0);
    }

    public boolean isAsyncLagging(long nowNanos) {
        return isAsyncLagReported || asyncBehindUntilNanos - nowNanos > 0;
    }

    /** Returns whether the members may be asked for a shard's owner now, and counts that probe if so. */
    public boolean tryAcquireOwnerProbe(long nowNanos) {
        return ownerProbeLimit.tryAcquireProbe(submittedCount, nowNanos);
    }

    /** Asks the members whether the primary has changed. */
    public void probeRoles(long nowNanos) {
        if (routeProbeLimit.tryAcquireProbe(submittedCount, nowNanos)) {
            requestRoutes(nowNanos, 0);
        }
    }

    public void requestRoutes(long nowNanos, long minIntervalNanos) {
        for (Node node : nodesByRole) {
            node.requestRoute(nowNanos, minIntervalNanos);
        }
    }
}
