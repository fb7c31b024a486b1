package io.shardgate.simulator.workload;

import static io.shardgate.simulator.runtime.Durations.MICROSECOND;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.message.ReplicationMessage.PrimaryAnnouncement;
import io.shardgate.core.runtime.Peer;
import io.shardgate.simulator.check.ShardChecker;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.ClientHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.NetworkObserver;
import io.shardgate.simulator.runtime.SeededRandom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The worst router that the design allows: it reaches every node through every partition, uses any route that was ever
 * used, and reads with the highest token that exists. Production routers avoid most of these requests by themselves.
 */
public final class StaleRouter extends ClientHost implements NetworkObserver {
    private static final int MAX_REQUEST_COUNT = 600;

    private record Route(StorageHost host, long clusterId, int shardId, long generation, long term) {}

    private record Read(Player player, BitSet requiredWrites, String invariant) {}

    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final Players players;
    private final ShardChecker shardChecker;
    private final List<Route> routes = new ArrayList<>();
    private final Map<Long, Read> readsByCallId = new HashMap<>();
    private long requestCount;

    public StaleRouter(SimulatedCluster cluster, Players players, ShardChecker shardChecker) {
        super(cluster.getNetwork(), "stale-router");
        this.cluster = cluster;
        this.random = context.random();
        this.players = players;
        this.shardChecker = shardChecker;
    }

    @Override
    public void handleStart() {
        network.addObserver(this);
    }

    @Override
    public void handleSend(Envelope envelope) {
        Message message = envelope.message();
        if (message instanceof DataRequest request
                && envelope.sender() instanceof RouterHost
                && request.requestId() != null) {
            Route route = new Route(
                    (StorageHost) envelope.receiver(),
                    request.clusterId(),
                    request.shardId(),
                    request.generation(),
                    request.term());
            if (!routes.contains(route)) {
                routes.add(route);
            }
        }
        boolean isRouteChanging = message instanceof PrimaryAnnouncement || message instanceof MoveMessage;
        if (random.nextBoolean(isRouteChanging ? 0.1 : message instanceof DataReply ? 0.05 : 0)) {
            context.scheduler()
                    .scheduleAction(random.nextLogUniform(MICROSECOND, 20 * MILLISECOND), this::sendRequests);
        }
    }

    @Override
    public void handleMessage(Peer sender, Message message) {
        if (message instanceof DataRefusal refusal) {
            readsByCallId.remove(refusal.callId());
        } else if (message instanceof DataReply reply && readsByCallId.containsKey(reply.callId())) {
            Read read = Objects.requireNonNull(readsByCallId.remove(reply.callId()));
            context.coverage().countEvent("client.staleRouterRead");
            Commands.checkRead(
                    read.player, false, Reply.parseReply(reply.reply()), read.requiredWrites, read.invariant);
        }
    }

    private void sendRequests() {
        if (routes.isEmpty() || !isRunning() || requestCount >= MAX_REQUEST_COUNT) {
            return;
        }
        Route route = routes.get(routes.size() - (int) random.nextLogUniform(1, routes.size()));
        Player player = random.chooseElement(players.getShardPlayers(route.shardId));
        if (!player.isInShard(route.shardId)) {
            return;
        }
        if (random.nextBoolean(0.2)) {
            String requestId = "stale-" + requestCount;
            sendRequest(
                    route.host, route, DataMessage.NO_SEQUENCE, requestId, "SET", player.hashTag + ":stale", requestId);
            return;
        }
        int groupId = random.nextBoolean(0.8)
                ? route.host.getGroupId()
                : random.nextInt(cluster.getSettings().groupCount());
        for (StorageHost host : cluster.getGroupHosts(groupId)) {
            boolean isFresh = random.nextBoolean();
            long tokenSequence =
                    isFresh ? DataMessage.NO_SEQUENCE : shardChecker.getMaxShownSequence(player::isInShard);
            sendRequest(host, route, tokenSequence, "", "HGETALL", player.profileKey);
            readsByCallId.put(
                    requestCount, new Read(player, player.copyConfirmedWrites(), isFresh ? "FreshRead" : "TokenRead"));
        }
    }

    /** {@code requestId} is empty for a read. */
    private void sendRequest(Host receiver, Route route, long tokenSequence, String requestId, String... command) {
        Objects.requireNonNull(getProcess())
                .getPeer(receiver.getNodeId(), receiver.getAddress())
                .sendMessage(new DataRequest(
                        ++requestCount,
                        route.clusterId,
                        route.shardId,
                        route.generation,
                        route.term,
                        tokenSequence,
                        false,
                        requestId.isEmpty() ? null : requestId.getBytes(US_ASCII),
                        Stream.of(command).map(text -> text.getBytes(US_ASCII)).toArray(byte[][]::new)));
    }

    @Override
    protected boolean isExemptFromLinkFaults() {
        return true;
    }
}
