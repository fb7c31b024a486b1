package io.shardgate.router.dispatch;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.router.routing.Group;
import io.shardgate.router.routing.Node;
import io.shardgate.router.routing.Role;
import io.shardgate.router.routing.RoutingTable;
import java.nio.charset.StandardCharsets;

/** Looks for the new route of a call that is delayed. */
final class GroupProber {
    private final RoutingTable routes;
    private final ReachabilityReporter reachability;

    GroupProber(RoutingTable routes, ReachabilityReporter reachability) {
        this.routes = routes;
        this.reachability = reachability;
    }

    /** Asks the members of the call's group whether the primary has changed, or the shard has moved. */
    void probeGroup(RoutedRequest call, long nowNanos) {
        Group group = routes.findGroup(routes.getShard(call.shardId).groupId);
        if (group == null) {
            return;
        }
        group.probeRoles(nowNanos);
        if (call.isWrite) {
            reachability.recordWaitingWrite(group, call.startNanos, nowNanos);
        }
        if (call.isWrite && group.getNode(Role.PRIMARY).health != Node.Health.RESPONSIVE) {
            requestShardOwner(group, call.request, nowNanos);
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
                        CallTable.NO_CALL_ID,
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

    void recordWriteLatency(Node primary, long latencyNanos, long nowNanos) {
        reachability.recordAnsweredWrite(primary, latencyNanos, nowNanos);
    }
}
