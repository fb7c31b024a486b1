package io.shardgate.coordinator.zookeeper;

import java.io.DataInputStream;
import java.net.Socket;
import java.util.Set;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.quorum.auth.SaslQuorumAuthServer;

/** Authenticates a peer within the size limit of {@link SaslPacketInput}. */
final class BoundedAuthServer extends SaslQuorumAuthServer {
    BoundedAuthServer(String loginContext) throws SaslException {
        // Only Kerberos uses the set of authorized hosts.
        super(true, loginContext, Set.of());
    }

    @Override
    public void authenticate(Socket socket, DataInputStream input) throws SaslException {
        super.authenticate(socket, new DataInputStream(new SaslPacketInput(input)));
    }
}
