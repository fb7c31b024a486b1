package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/**
 * A storage node and its advertised {@code host:port} address. The other components are set only in a {@link Membership}.
 *
 * @param incarnation the only process that counts in this position; 0 until one has joined
 * @param diskId the last verified disk in this position; 0 if none has been listed yet. Any other disk is blank
 * @param listVersion the version of the member list that last changed this position
 */
public record Member(
        @Tag(1) String nodeId,
        @Tag(2) String address,
        @Tag(3) long incarnation,
        @Tag(4) long diskId,
        @Tag(5) long listVersion) {
    public Member(String nodeId, String address) {
        this(nodeId, address, 0, 0, 0);
    }

    /** Returns only the node ID and the address, so that a restart of the member changes no route. */
    public Member toRouteMember() {
        return new Member(nodeId, address);
    }
}
