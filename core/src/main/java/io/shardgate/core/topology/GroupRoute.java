package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import java.util.List;

/**
 * The roles of a group's members in {@code term}.
 *
 * @param roleVersion counts the changes of the followers' roles and addresses in that term
 * @param groupIdentity see {@link Membership#groupIdentity}
 */
public record GroupRoute(
        @Tag(1) int groupId,
        @Tag(2) long term,
        @Tag(3) int roleVersion,
        @Tag(4) Member primary,
        @Tag(5) Member syncFollower,
        @Tag(6) Member asyncFollower,
        @Tag(7) long groupIdentity) {
    /** Terms of different groups are not comparable, so neither of their routes is newer. */
    public boolean isNewerThan(GroupRoute other) {
        return groupIdentity == other.groupIdentity
                && (term != other.term ? term > other.term : roleVersion > other.roleVersion);
    }

    public List<Member> listMembers() {
        return List.of(primary, syncFollower, asyncFollower);
    }
}
