package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import java.util.List;

/** The roles of a group's members in {@code term}. {@code roleVersion} counts the follower swaps of that term. */
public record GroupRoute(
        @Tag(1) int groupId,
        @Tag(2) long term,
        @Tag(3) int roleVersion,
        @Tag(4) Member primary,
        @Tag(5) Member syncFollower,
        @Tag(6) Member asyncFollower) {
    public boolean isNewerThan(GroupRoute other) {
        return term != other.term ? term > other.term : roleVersion > other.roleVersion;
    }

    public List<Member> listMembers() {
        return List.of(primary, syncFollower, asyncFollower);
    }
}
