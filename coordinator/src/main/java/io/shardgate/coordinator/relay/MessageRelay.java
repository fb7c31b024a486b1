package io.shardgate.coordinator.relay;

import static io.shardgate.core.message.RelayMessage.OWN_CONNECTION_ID;

import io.shardgate.core.message.Message;
import io.shardgate.core.message.RelayMessage.RelayReply;
import io.shardgate.core.message.RelayMessage.RouteProbe;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.RelayedPeer;
import io.shardgate.core.runtime.RelayedPeer.Direction;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Forwards messages between a process and the elected coordinator. It forwards only to addresses of its own list of coordinators, so a process
 * reaches no coordinator through it that the process would not dial itself.
 */
public final class MessageRelay {
    private static final class Connection {
        final long id;
        final String nodeId;
        final RelayedPeer process;

        /** The coordinator that has last answered. */
        @Nullable
        RelayedPeer elected;

        Connection(long id, String nodeId, Peer link) {
            this.id = id;
            this.nodeId = nodeId;
            this.process = createProcessPeer(link);
        }
    }

    private final Supplier<List<Peer>> otherCoordinators;
    private final Map<Peer, Connection> connectionsByLink = new HashMap<>();
    private final Map<Long, Connection> connectionsById = new LinkedHashMap<>();

    /** One connection of each process that has sent more than probes. */
    private final Map<String, Connection> usedConnectionsByNodeId = new HashMap<>();

    private long lastConnectionId = OWN_CONNECTION_ID;

    public MessageRelay(Supplier<List<Peer>> otherCoordinators) {
        this.otherCoordinators = otherCoordinators;
    }

    public void forwardProbe(Peer sender, RouteProbe probe) {
        Connection connection = connectionsByLink.computeIfAbsent(
                sender, _ -> new Connection(++lastConnectionId, probe.nodeId(), sender));
        connectionsById.put(connection.id, connection);
        otherCoordinators.get().stream()
                .filter(Peer::isWritable)
                .forEach(link -> new RelayedPeer(link, connection.id, Direction.TO_ELECTED).sendMessage(probe));
    }

    public void forwardRequest(Peer sender, byte[] payload) {
        Connection connection = connectionsByLink.get(sender);
        if (payload.length == 0) {
            handleDisconnect(sender);
        } else if (connection == null || connection.elected == null) {
            createProcessPeer(sender).closeConnection();
        } else if (connection.elected.isWritable()) {
            usedConnectionsByNodeId.put(connection.nodeId, connection);
            connection.elected.sendPayload(payload);
        }
    }

    /** Forwards a {@code report} that {@code nodeId} sends to every coordinator, if that process uses this relay. */
    public void forwardReport(String nodeId, Message report) {
        Connection connection = usedConnectionsByNodeId.get(nodeId);
        if (connection != null && connection.elected != null && connection.elected.isWritable()) {
            connection.elected.sendMessage(report);
        }
    }

    public void forwardReply(Peer sender, RelayReply reply) {
        Connection connection = connectionsById.get(reply.connectionId());
        RelayedPeer elected = new RelayedPeer(sender, reply.connectionId(), Direction.TO_ELECTED);
        if (reply.payload().length == 0) {
            if (connection != null && elected.equals(connection.elected)) {
                closeConnection(connection);
            }
        } else if (connection == null) {
            elected.closeConnection();
        } else {
            connection.elected = elected;
            if (connection.process.isWritable()) {
                connection.process.sendPayload(reply.payload());
            }
        }
    }

    public void handleDisconnect(Peer peer) {
        Connection connection = connectionsByLink.get(peer);
        if (connection != null) {
            removeConnection(connection);
            if (connection.elected != null) {
                connection.elected.closeConnection();
            }
        } else if (otherCoordinators.get().contains(peer)) {
            connectionsById.values().stream()
                    .filter(other ->
                            other.elected != null && other.elected.link().equals(peer))
                    .toList()
                    .forEach(this::closeConnection);
        }
    }

    private void closeConnection(Connection connection) {
        removeConnection(connection);
        if (connection.process.isWritable()) {
            connection.process.closeConnection();
        }
    }

    private void removeConnection(Connection connection) {
        connectionsByLink.remove(connection.process.link());
        connectionsById.remove(connection.id);
        usedConnectionsByNodeId.remove(connection.nodeId, connection);
    }

    private static RelayedPeer createProcessPeer(Peer link) {
        return new RelayedPeer(link, OWN_CONNECTION_ID, Direction.TO_PROCESS);
    }
}
