package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import java.util.List;

/** The three members of a group. {@code version} increases with each replacement. */
public record Membership(@Tag(1) long version, @Tag(2) List<Member> members) {
    public boolean hasMember(String nodeId) {
        return members.stream().anyMatch(member -> member.nodeId().equals(nodeId));
    }
}
