package io.shardgate.router.dispatch;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.router.routing.Group;
import io.shardgate.router.routing.Node;
import io.shardgate.router.routing.Role;
import io.shardgate.router.routing.RoutingTable;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Looks for the new route of a request that is delayed. */
final class GroupProber {
    private static final long OWNER_SEARCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long OWNER_SEARCH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Map<Integer, Long> searchTimesByShardId = new HashMap<>();
    private final RoutingTable routes;
    private final ReachabilityReporter reachability;

    GroupProber(RoutingTable routes, ReachabilityReporter reachability) {
        this.routes = routes;
        this.reachability = reachability;
    }

    /** Asks the members of the request's group whether the primary has changed, or the shard has moved. */
    void probeGroup(RoutedRequest request, long nowNanos) {
        Group group = routes.findGroup(routes.getShard(request.shardId).groupId);
        if (group != null) {
            group.probeRoles(nowNanos);
        }
        if (!reachability.hasCoordinator()
                && request.shardRequest.origin() != null
                && nowNanos - request.startNanos >= OWNER_SEARCH_DELAY_NANOS
                && (group == null || !group.hasAnsweredSince(request.startNanos + 1))) {
            searchOwner(request, group, nowNanos);
        }
        if (group == null) {
            return;
        }
        if (request.isWrite) {
            reachability.recordWaitingWrite(group, request.startNanos, nowNanos);
        }
        if (request.isWrite && group.getNode(Role.PRIMARY).health != Node.Health.RESPONSIVE) {
            requestShardOwner(group, request.shardRequest, nowNanos);
        }
    }

    /**
     * Finds out, without the primary, whether the shard of a write has moved. A route reply names no shards, so this
     * sends a small read, which a follower of a former owner refuses with the new route.
     */
    private void requestShardOwner(Group group, ShardRequest write, long nowNanos) {
        byte[] key = group.tryAcquireOwnerProbe(nowNanos) ? write.command().findFirstKey() : null;
        if (key == null) {
            return;
        }
        byte[][] arguments = {CommandType.TYPE.name().getBytes(StandardCharsets.US_ASCII), key};
        for (Role role : Role.values()) {
            Node node = group.getNode(role);
            if (node.health == Node.Health.RESPONSIVE) {
                node.peer.sendMessage(new DataRequest(
                        RequestTable.NO_CALL_ID,
                        routes.getClusterId(),
                        write.shardId(),
                        0,
                        group.route.term(),
                        0,
                        false,
                        null,
                        arguments));
            }
        }
    }

    /**
     * Asks the other groups for a shard whose last known group may have been drained and removed, or whose split was inferred. No shard has generation 0, so
     * the owner refuses such a write with its route. The command would change nothing.
     */
    private void searchOwner(RoutedRequest request, @Nullable Group silentGroup, long nowNanos) {
        Long searchNanos = searchTimesByShardId.get(request.shardId);
        if (searchNanos != null && nowNanos - searchNanos < OWNER_SEARCH_INTERVAL_NANOS) {
            return;
        }
        searchTimesByShardId.put(request.shardId, nowNanos);
        byte[] name = CommandType.TYPE.name().getBytes(StandardCharsets.US_ASCII);
        DataRequest probe = new DataRequest(
                RequestTable.NO_CALL_ID, routes.getClusterId(), request.shardId, 0, 0, 0, false, name, new byte[][] {
                    name, name
                });
        Role role = Role.values()[Math.floorMod(nowNanos / OWNER_SEARCH_INTERVAL_NANOS, Role.values().length)];
        for (Group group : routes.listGroups()) {
            if (!group.equals(silentGroup) && group.getNode(role).peer.isWritable()) {
                group.getNode(role).peer.sendMessage(probe);
            }
        }
    }

    void recordWriteLatency(Node primary, long latencyNanos, long nowNanos) {
        reachability.recordAnsweredWrite(primary, latencyNanos, nowNanos);
    }
}
