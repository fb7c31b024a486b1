package io.shardgate.coordinator.relay;

import io.shardgate.core.message.Message;
import io.shardgate.core.message.RelayMessage;
import io.shardgate.core.message.RelayMessage.RelayRequest;
import io.shardgate.core.message.RelayMessage.RouteProbe;
import io.shardgate.core.message.RelayMessage.RouteProbeReply;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.RelayedPeer;
import io.shardgate.core.runtime.StateMachine;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Presents each connection through a {@link MessageRelay} to the elected coordinator as a peer of its own. */
public final class RelayedConnections {
    private final StateMachine receiver;
    private final Map<Peer, Set<RelayedPeer>> peersByLink = new LinkedHashMap<>();

    public RelayedConnections(StateMachine receiver) {
        this.receiver = receiver;
    }

    public void handleRequest(Peer link, RelayRequest request, boolean isElected) {
        RelayedPeer peer = new RelayedPeer(link, request.connectionId(), RelayedPeer.Direction.TO_PROCESS);
        Message message = RelayMessage.decodePayload(request.payload());
        if (request.payload().length == 0) {
            Set<RelayedPeer> peers = peersByLink.get(link);
            if (peers != null && peers.remove(peer)) {
                receiver.handleDisconnect(peer);
            }
        } else if (message instanceof RouteProbe probe) {
            if (isElected) {
                peer.sendMessage(new RouteProbeReply(probe.probeId()));
            }
        } else if (!isElected) {
            peer.closeConnection();
        } else if (message != null && !(message instanceof RelayMessage)) {
            peersByLink.computeIfAbsent(link, _ -> new LinkedHashSet<>()).add(peer);
            receiver.handleMessage(peer, message);
        }
    }

    public void handleDisconnect(Peer link) {
        Set<RelayedPeer> peers = peersByLink.remove(link);
        if (peers != null) {
            peers.forEach(receiver::handleDisconnect);
        }
    }
}
