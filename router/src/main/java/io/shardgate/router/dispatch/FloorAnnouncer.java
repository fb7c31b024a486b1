package io.shardgate.router.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.core.message.TimingMessage.PingReply;
import io.shardgate.core.message.TimingMessage.ReadFloor;
import io.shardgate.core.message.TimingMessage.StoreReport;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.router.routing.ForeignStores;
import io.shardgate.router.routing.Group;
import io.shardgate.router.routing.Node;
import io.shardgate.router.routing.RoutingTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Announces a sequence that a session will see without getting a token for it. Invariant: when the callback runs, each responsive node that
 * may have a store of the shard has confirmed the floor, and answers no token read from older data, whichever router sends it. Those are the
 * members of the owner, of a move's target, and of the {@linkplain ForeignStores former owners}.
 */
public final class FloorAnnouncer {
    /** Exceeds a round trip between regions, and is less than a stall. */
    private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

    private static final class Announcement {
        final ReadFloor floor;
        final Runnable callback;
        final Set<Node> notifiedNodes = new HashSet<>();
        int unfinishedRoundCount;

        Announcement(ReadFloor floor, Runnable callback) {
            this.floor = floor;
            this.callback = callback;
        }
    }

    /** The pings of an announcement that were sent together. Those to {@code foreignNodes} ask for the stored shards. */
    private record Round(
            Announcement announcement, Set<Node> unconfirmedNodes, Set<Node> foreignNodes, long storesVersion) {}

    private final Environment environment;
    private final RoutingTable routes;
    private final ForeignStores foreignStores;
    private final Consumer<ShardRoute> routeListener;
    private final Map<Long, Round> roundsByPingId = new HashMap<>();
    private long lastPingId;

    /** {@code routeListener} must add a member's newer route to {@code routes}. */
    public FloorAnnouncer(Environment environment, RoutingTable routes, Consumer<ShardRoute> routeListener) {
        this.environment = environment;
        this.routes = routes;
        this.routeListener = routeListener;
        foreignStores = routes.getForeignStores();
    }

    public void announceFloors(List<ReadFloor> floors, Runnable callback) {
        int[] unconfirmedCount = {floors.size()};
        floors.forEach(floor -> startRound(new Announcement(floor, () -> {
            if (--unconfirmedCount[0] == 0) {
                callback.run();
            }
        })));
    }

    public void handleReply(Node node, PingReply reply) {
        Round round = roundsByPingId.get(reply.pingId());
        if (round == null || !round.unconfirmedNodes().remove(node)) {
            return;
        }
        StoreReport report = reply.stores();
        if (round.foreignNodes().contains(node)) {
            // A member of release 0.2.0 sends no report.
            foreignStores.recordReport(
                    node, report == null ? List.of() : report.storedShardIds(), round.storesVersion());
        }
        if (report != null && learnStores(round.announcement().floor.shardId(), report)) {
            startRound(round.announcement());
        }
        if (round.unconfirmedNodes().isEmpty()) {
            finishRound(reply.pingId());
        }
    }

    /** Returns whether {@code report} may have added nodes that need the floor. */
    private boolean learnStores(int shardId, StoreReport report) {
        ShardRoute route = report.route();
        long generation = routes.getShard(shardId).generation;
        if (route != null) {
            routeListener.accept(route);
        }
        foreignStores.addStores(report.moveTargetGroupId(), shardId);
        return routes.getShard(shardId).generation > generation || report.moveTargetGroupId() >= 0;
    }

    private void startRound(Announcement announcement) {
        long pingId = ++lastPingId;
        int shardId = announcement.floor.shardId();
        Set<Node> nodes = new LinkedHashSet<>(foreignStores.listNodes(shardId));
        Round round = new Round(announcement, new HashSet<>(), Set.copyOf(nodes), foreignStores.getVersion());
        Group owner = routes.findGroup(routes.getShard(shardId).groupId);
        nodes.addAll(owner == null ? List.of() : owner.listNodes());
        nodes.removeIf(node -> !announcement.notifiedNodes.add(node));
        for (Node node : nodes) {
            if (node.health == Node.Health.RESPONSIVE) {
                round.unconfirmedNodes().add(node);
            }
            if (node.health == Node.Health.RESPONSIVE || node.peer.isWritable()) {
                node.peer.sendMessage(new Ping(
                        pingId, announcement.floor, 0, round.foreignNodes().contains(node)));
            }
        }
        long startNanos = environment.getNanoTime();
        roundsByPingId.put(pingId, round);
        announcement.unfinishedRoundCount++;
        environment.scheduleTask(round.unconfirmedNodes().isEmpty() ? 0 : TIMEOUT_NANOS, () -> {
            for (Node node : round.unconfirmedNodes()) {
                if (node.health == Node.Health.RESPONSIVE && node.lastMessageNanos - startNanos <= 0) {
                    node.health = Node.Health.SILENT;
                }
            }
            finishRound(pingId);
        });
    }

    private void finishRound(long pingId) {
        Round round = roundsByPingId.remove(pingId);
        if (round != null && --round.announcement().unfinishedRoundCount == 0) {
            round.announcement().callback.run();
        }
    }
}
