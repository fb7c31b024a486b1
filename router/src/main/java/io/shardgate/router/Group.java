package io.shardgate.router;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.protocol.command.CommandType;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The newest known route of a storage group, resolved to nodes, and its lag state. */
final class Group {
    private static final long ROUTE_PROBE_INTERVAL_MILLIS = 15;
    private static final long OWNER_PROBE_INTERVAL_MILLIS = 50;
    private static final byte[] OWNER_PROBE_COMMAND = CommandType.TYPE.name().getBytes(StandardCharsets.US_ASCII);

    GroupRoute route;

    /** The coordinator's stream during which {@link #route} was learned. */
    long streamId;

    private final Node[] nodesByRole = new Node[Role.values().length];

    /** The last report of the primary or the semi-synchronous follower. */
    boolean isAsyncLagReported;

    /** The asynchronous follower counts as lagging until this time, after a {@code BEHIND} refusal. */
    long asyncBehindUntilNanos;

    /** The earliest time for a read that refreshes the known position of a lagging asynchronous follower. */
    long nextAsyncSampleNanos;

    /** The unanswered calls that were first routed to this group. */
    int callCount;

    /** The reads among them. */
    int readCount;

    /** Null until the first call. */
    @Nullable
    Backlog backlog;

    /** All calls that were ever first routed to this group. */
    long submittedCount;

    final SilenceTimeout silenceTimeout;

    private final ProbeLimit routeProbeLimit;
    private final ProbeLimit ownerProbeLimit;

    Group(GroupRoute route, long nowNanos) {
        this.route = route;
        asyncBehindUntilNanos = nowNanos;
        nextAsyncSampleNanos = nowNanos;
        silenceTimeout = new SilenceTimeout(nowNanos);
        routeProbeLimit = new ProbeLimit(ROUTE_PROBE_INTERVAL_MILLIS, nowNanos);
        ownerProbeLimit = new ProbeLimit(OWNER_PROBE_INTERVAL_MILLIS, nowNanos);
    }

    /** Adopts {@code newRoute}; {@code nodeResolver} returns the node for a member and its role. */
    void setRoute(GroupRoute newRoute, BiFunction<Member, Role, Node> nodeResolver) {
        route = newRoute;
        isAsyncLagReported = false;
        for (Role role : Role.values()) {
            Node node = nodeResolver.apply(newRoute.listMembers().get(role.ordinal()), role);
            node.group = this;
            node.role = role;
            nodesByRole[role.ordinal()] = node;
        }
    }

    Node getNode(Role role) {
        return nodesByRole[role.ordinal()];
    }

    boolean hasAnsweredSince(long startNanos) {
        return Arrays.stream(nodesByRole).anyMatch(node -> node.lastMessageNanos - startNanos >= 0);
    }

    boolean isAsyncLagging(long nowNanos) {
        return isAsyncLagReported || asyncBehindUntilNanos - nowNanos > 0;
    }

    /**
     * Finds out, without the primary, whether the shard of a write has moved. A route reply names no shards, so this
     * sends a small read, which a follower of a former owner refuses with the new route.
     */
    void requestShardOwner(long clusterId, ShardRequest write, long nowNanos) {
        byte[] key = ownerProbeLimit.tryAcquireProbe(submittedCount, nowNanos)
                ? write.command().findFirstKey()
                : null;
        if (key == null) {
            return;
        }
        byte[][] arguments = {OWNER_PROBE_COMMAND, key};
        for (Node node : nodesByRole) {
            if (node.health == Node.Health.RESPONSIVE) {
                node.peer.sendMessage(new DataRequest(
                        CallTable.NO_CALL_ID, clusterId, write.shardId(), 0, route.term(), 0, false, null, arguments));
            }
        }
    }

    /** Asks the members whether the primary has changed. */
    void probeRoles(long nowNanos) {
        if (routeProbeLimit.tryAcquireProbe(submittedCount, nowNanos)) {
            requestRoutes(nowNanos, 0);
        }
    }

    void requestRoutes(long nowNanos, long minIntervalNanos) {
        for (Node node : nodesByRole) {
            node.requestRoute(nowNanos, minIntervalNanos);
        }
    }
}
