package io.shardgate.core.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.message.Message;
import io.shardgate.core.message.RelayMessage;
import io.shardgate.core.message.RelayMessage.RelayReply;
import io.shardgate.core.message.RelayMessage.RouteProbe;
import io.shardgate.core.message.RelayMessage.RouteProbeReply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections on which a router or storage node looks for the elected coordinator: the direct ones, and at most one through a relay. It
 * uses a relay only after the elected coordinator has answered a probe through that relay and not directly, and until it answers directly.
 */
public final class CoordinatorRoute {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorRoute.class);
    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(800);

    /** How much later than a relayed reply the direct one, or that through the current relay, may arrive. */
    private static final long PREFERENCE_NANOS = MILLISECONDS.toNanos(300);

    private final Environment environment;
    private final List<String> configuredAddresses;
    private final Runnable openListener;
    private final Consumer<Peer> closeListener;
    private @Nullable RelayedPeer relay;
    private long nextProbeNanos;
    private long lastProbeId;

    /** No reply to a probe up to this one selects a relay. */
    private long decidedProbeId;

    /** {@code openListener} runs when {@link #listPeers} has gained a relayed peer, and {@code closeListener} receives one that it has lost. */
    public CoordinatorRoute(
            Environment environment,
            List<String> configuredAddresses,
            Runnable openListener,
            Consumer<Peer> closeListener) {
        this.environment = environment;
        this.configuredAddresses = configuredAddresses;
        this.openListener = openListener;
        this.closeListener = closeListener;
        this.nextProbeNanos = environment.getNanoTime();
    }

    public List<Peer> listPeers() {
        List<Peer> peers = new ArrayList<>(listDirectPeers());
        if (relay != null) {
            peers.add(relay);
        }
        return peers;
    }

    /** Call it with every periodic message. {@code isSearching} means that the elected coordinator does not answer. */
    public void sendProbesIfDue(boolean isSearching) {
        if ((isSearching || relay != null) && environment.getNanoTime() - nextProbeNanos >= 0) {
            nextProbeNanos = environment.getNanoTime() + PROBE_INTERVAL_NANOS;
            RouteProbe probe = new RouteProbe(environment.getNodeId(), ++lastProbeId);
            listDirectPeers().stream().filter(Peer::isWritable).forEach(peer -> peer.sendMessage(probe));
        }
    }

    /** Records a message that only the elected coordinator sends. */
    public void recordAnswer(Peer sender) {
        if (!(sender instanceof RelayedPeer)) {
            decidedProbeId = lastProbeId;
            closeRelay();
        }
    }

    /** Passes a message from the elected coordinator to {@code receiver}. */
    public void handleMessage(Peer sender, RelayMessage message, BiConsumer<Peer, Message> receiver) {
        if (message instanceof RouteProbeReply) {
            recordAnswer(sender);
        } else if (message instanceof RelayReply reply && reply.payload().length == 0) {
            handleDisconnect(sender);
        } else if (message instanceof RelayReply reply) {
            RelayedPeer peer =
                    new RelayedPeer(sender, RelayMessage.OWN_CONNECTION_ID, RelayedPeer.Direction.TO_ELECTED);
            Message content = RelayMessage.decodePayload(reply.payload());
            if (content instanceof RouteProbeReply probeReply) {
                handleRelayedReply(peer, probeReply.probeId());
            } else if (!peer.equals(relay)) {
                peer.closeConnection();
            } else if (content != null) {
                receiver.accept(peer, content);
            }
        }
    }

    public void handleDisconnect(Peer peer) {
        RelayedPeer closed = relay;
        if (closed != null && closed.link().equals(peer)) {
            LOGGER.info("No longer using the coordinator at address={} as a relay", peer);
            relay = null;
            closeListener.accept(closed);
        }
    }

    private void handleRelayedReply(RelayedPeer peer, long probeId) {
        if (peer.equals(relay)) {
            decidedProbeId = Math.max(decidedProbeId, probeId);
            return;
        }
        environment.scheduleTask(PREFERENCE_NANOS, () -> {
            if (probeId > decidedProbeId) {
                decidedProbeId = lastProbeId;
                closeRelay();
                LOGGER.warn("The elected coordinator answers only through the one at address={}", peer.link());
                relay = peer;
                openListener.run();
            }
        });
    }

    private void closeRelay() {
        if (relay != null) {
            relay.closeConnection();
            handleDisconnect(relay.link());
        }
    }

    private List<Peer> listDirectPeers() {
        return environment.getCoordinatorAddresses(configuredAddresses).stream()
                .map(environment::getCoordinatorPeer)
                .toList();
    }
}
