package io.shardgate.transport;

import io.netty.channel.ChannelHandlerContext;
import io.shardgate.transport.Greeting.ServerName;
import io.shardgate.transport.security.Secret;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The connecting side of the handshake. With a secret, it sends no message to a server that has not proved it. */
final class ClientHandshake extends Handshake {
    private final ConnectionRole role;
    private final @Nullable Secret secret;
    private final OutboundPeer.Target target;
    private final ServerName expectedServer;

    ClientHandshake(
            ConnectionRole role, @Nullable Secret secret, ProcessIdentity identity, OutboundPeer.Target target) {
        super(identity);
        this.role = role;
        this.secret = secret;
        this.target = target;
        this.expectedServer = identity.getExpectedServer(target);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        sendGreeting(context, role.ordinal(), secret, expectedServer);
        context.fireChannelActive();
    }

    @Override
    void handleGreeting(ChannelHandlerContext context, Greeting greeting) throws HandshakeException {
        requireCommonFormatLevel(greeting);
        requireAccepted(greeting.code());
        if (secret == null) {
            acceptServer(context, greeting);
        } else if (greeting.hasSecret()) {
            sendProof(context, secret, CLIENT_SIDE);
        } else {
            throw createRefusal(Status.SECRET_NOT_CONFIGURED.ordinal(), role, expectedServer);
        }
    }

    @Override
    void handleProof(ChannelHandlerContext context, Greeting greeting, int statusCode, byte[] mac)
            throws HandshakeException {
        requireAccepted(statusCode);
        if (!isProofValid(mac, Objects.requireNonNull(secret), SERVER_SIDE)) {
            throw createRefusal(Status.SECRET_MISMATCH.ordinal(), role, expectedServer);
        }
        acceptServer(context, greeting);
    }

    private void acceptServer(ChannelHandlerContext context, Greeting greeting) throws HandshakeException {
        if (target.service() == Service.COORDINATOR) {
            CoordinatorDirectory directory = identity.getDirectory();
            if (directory != null) {
                directory.acceptCoordinator(target.address(), greeting.coordinators());
            }
            identity.recordCoordinator(target.address(), greeting.server());
        }
        completeHandshake(context, role);
    }

    private void requireAccepted(int statusCode) throws HandshakeException {
        if (statusCode != Status.ACCEPTED.ordinal()) {
            throw createRefusal(statusCode, role, expectedServer);
        }
    }
}
