package io.shardgate.transport;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.CoordinatorAddresses;
import java.util.List;

/**
 * The first message of each side of a connection.
 *
 * @param code the client's {@link ConnectionRole}, or the server's {@link Handshake.Status}
 * @param server from the client, the server that it expects; from the server, what {@link ProcessIdentity#announceServer}
 *     returns
 * @param linkFaultNodeId the sender's node ID if it has fault injection; otherwise empty
 */
record Greeting(
        @Tag(1) int code,
        @Tag(2) boolean hasSecret,
        @Tag(3) byte[] nonce,
        @Tag(4) int minFormatLevel,
        @Tag(5) int maxFormatLevel,
        @Tag(6) ServerName server,
        @Tag(7) CoordinatorAddresses coordinators,
        @Tag(20) String linkFaultNodeId) {
    /**
     * Identifies the accepting side independently of its address. Release 0.3.0 also sends the tag 60, which must not be reused.
     *
     * @param nodeId empty for a coordinator
     * @param clusterId 0 if unknown
     * @param coordinatorIncarnations see {@link ProcessIdentity}
     */
    record ServerName(
            @Tag(1) Service service,
            @Tag(2) String nodeId,
            @Tag(3) long clusterId,
            @Tag(4) List<Long> coordinatorIncarnations) {}
}
