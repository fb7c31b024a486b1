package io.shardgate.coordinator.zookeeper;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;

/**
 * Authenticates each follower on that follower's thread. ZooKeeper does so on the accepting thread, where a silent
 * connection delays all others.
 */
final class ConcurrentAuthLeader extends Leader {
    private final QuorumAuthServer authServer;
    private final UnauthenticatedSockets sockets = new UnauthenticatedSockets();
    private final Map<Socket, DataInputStream> inputsBySocket = new ConcurrentHashMap<>();

    ConcurrentAuthLeader(QuorumPeer peer, LeaderZooKeeperServer server, QuorumAuthServer authServer)
            throws IOException {
        super(peer, server);
        this.authServer = authServer;
    }

    /** Limits the wait for an acknowledgement. The leader still resigns after {@code syncLimit} ticks without a quorum's pings. */
    @Override
    public int syncTimeout() {
        return EmbeddedZooKeeper.COMMIT_TIMEOUT_MILLIS;
    }

    /** The accepting thread calls the result, which only registers the connection. */
    @Override
    public QuorumAuthServer getQuorumAuthServer() {
        return new QuorumAuthServer() {
            @Override
            public void authenticate(Socket socket, DataInputStream input) {
                inputsBySocket.put(socket, input);
                sockets.addSocket(socket);
            }

            @Override
            public void shutdown() {}
        };
    }

    /** The handler's thread calls this before it reads anything, and closes its socket after an exception. */
    @Override
    public void addLearnerHandler(LearnerHandler handler) {
        Socket socket = handler.getSocket();
        try {
            authServer.authenticate(socket, Objects.requireNonNull(inputsBySocket.remove(socket)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            sockets.removeSocket(socket);
        }
        super.addLearnerHandler(handler);
    }
}
