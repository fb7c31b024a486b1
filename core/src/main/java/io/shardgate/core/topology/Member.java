package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A storage node with its advertised {@code host:port} address and its location. The other components are set only in a
 * {@link Membership}.
 *
 * @param incarnation the only process that counts in this position; 0 until one has joined
 * @param diskId the last verified disk in this position; 0 if none has been listed yet. Any other disk is blank
 * @param listVersion the version of the member list that last changed this position
 * @param location null if it is unknown. It has no host, because every release must decode an equal member list
 */
public record Member(
        @Tag(1) String nodeId,
        @Tag(2) String address,
        @Tag(3) long incarnation,
        @Tag(4) long diskId,
        @Tag(5) long listVersion,
        @Tag(6) @Nullable Location location) {
    public Member {
        location = location == null || Location.UNKNOWN.equals(location.withoutHost()) ? null : location.withoutHost();
    }

    public Member(String nodeId, String address) {
        this(nodeId, address, null);
    }

    public Member(String nodeId, String address, @Nullable Location location) {
        this(nodeId, address, 0, 0, 0, location);
    }

    public Location getLocation() {
        return Objects.requireNonNullElse(location, Location.UNKNOWN);
    }

    /** Returns only the node ID, address and location, so that a restart of the member changes no route. */
    public Member toRouteMember() {
        return new Member(nodeId, address, location);
    }
}
