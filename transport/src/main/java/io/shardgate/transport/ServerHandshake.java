package io.shardgate.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.ChannelHandlerContext;
import io.shardgate.transport.security.Secret;
import io.shardgate.transport.security.SecuritySettings;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The accepting side of the handshake. It sends nothing derived from a secret before the client's proof. */
final class ServerHandshake extends Handshake {
    /** It grows with the heap, because all routers of a fleet connect to a restarted process at once. */
    static final int MAX_PENDING_COUNT = Math.clamp(Runtime.getRuntime().maxMemory() / (512 << 10), 128, 4_096);

    private final SecuritySettings security;
    private final Set<ConnectionRole> acceptedRoles;
    private final Service service;
    private ConnectionRole role = ConnectionRole.PROCESS;
    private @Nullable Secret secret;

    ServerHandshake(
            SecuritySettings security, Set<ConnectionRole> acceptedRoles, ProcessIdentity identity, Service service) {
        super(identity);
        this.service = service;
        this.security = security;
        this.acceptedRoles = acceptedRoles;
    }

    @Override
    void handleGreeting(ChannelHandlerContext context, Greeting greeting) throws HandshakeException {
        int roleCode = greeting.code();
        if (roleCode < 0 || roleCode >= ConnectionRole.values().length) {
            throw new HandshakeException("the client sent unknown roleCode=" + roleCode);
        }
        role = ConnectionRole.values()[roleCode];
        secret = role.selectSecret(security);
        Status status =
                hasCommonFormatLevel(greeting) ? evaluateGreeting(greeting.hasSecret()) : Status.UNSUPPORTED_VERSION;
        if (status == Status.ACCEPTED && secret == null) {
            status = compareServer(greeting);
        }
        sendGreeting(context, status.ordinal(), secret, identity.announceServer(service));
        requireCommonFormatLevel(greeting);
        if (status != Status.ACCEPTED) {
            throw createRefusal(status.ordinal(), role, greeting.server());
        } else if (secret == null) {
            completeHandshake(context, role);
        }
    }

    private Status evaluateGreeting(boolean clientHasSecret) {
        if (!acceptedRoles.contains(role)) {
            return Status.ROLE_REFUSED;
        } else if (secret != null) {
            return clientHasSecret ? Status.ACCEPTED : Status.SECRET_REQUIRED;
        }
        // One configured secret closes the port to every unauthenticated role.
        boolean isPortOpen = acceptedRoles.stream().allMatch(accepted -> accepted.selectSecret(security) == null);
        return isPortOpen && !clientHasSecret ? Status.ACCEPTED : Status.SECRET_NOT_CONFIGURED;
    }

    /** Only a coordinator's port accepts an administrator, who expects no particular one. */
    private Status compareServer(Greeting greeting) {
        return role == ConnectionRole.ADMINISTRATOR
                ? Status.ACCEPTED
                : identity.compareServer(service, greeting.server());
    }

    @Override
    void handleProof(ChannelHandlerContext context, Greeting greeting, int statusCode, byte[] mac)
            throws HandshakeException {
        Status status = isProofValid(mac, requireNonNull(secret), CLIENT_SIDE)
                ? compareServer(greeting)
                : Status.SECRET_MISMATCH;
        if (status != Status.ACCEPTED) {
            sendStatus(context, status, new byte[MAC_BYTES]);
            throw createRefusal(status.ordinal(), role, greeting.server());
        }
        sendProof(context, secret, SERVER_SIDE);
        completeHandshake(context, role);
    }
}
