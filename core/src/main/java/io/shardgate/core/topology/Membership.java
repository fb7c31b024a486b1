package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The member list of a group. A member's index is its position, which a replacement inherits.
 *
 * @param version increases with each join, replacement and listed disk
 * @param groupIdentity distinguishes groups that have had the same number. It is random, or 0 for a migrated group
 */
public record Membership(
        @Tag(1) long version,
        @Tag(2) List<Member> members,
        @Tag(3) long groupIdentity) {
    public static final int NO_POSITION = -1;

    /** The versions form ranges of this size. A group enters a new range in each metadata epoch, and so passes every lost list. */
    private static final long VERSION_RANGE_SIZE = 1L << 32;

    public static long computeNextRangeStart(long version) {
        return (version / VERSION_RANGE_SIZE + 1) * VERSION_RANGE_SIZE;
    }

    public boolean precedesRangeOf(long otherVersion) {
        return computeNextRangeStart(version) <= otherVersion;
    }

    public boolean hasMember(String nodeId) {
        return findPosition(nodeId) != NO_POSITION;
    }

    /** Returns the position of {@code nodeId}, or {@link #NO_POSITION}. */
    public int findPosition(String nodeId) {
        for (int position = 0; position < members.size(); position++) {
            if (members.get(position).nodeId().equals(nodeId)) {
                return position;
            }
        }
        return NO_POSITION;
    }

    public Member getMember(String nodeId) {
        int position = findPosition(nodeId);
        if (position == NO_POSITION) {
            throw new IllegalArgumentException("nodeId=" + nodeId + " is not in " + this);
        }
        return members.get(position);
    }

    public boolean hasIncarnation(String nodeId, long incarnation) {
        return hasMember(nodeId) && getMember(nodeId).incarnation() == incarnation;
    }

    public boolean hasDisk(String nodeId, long diskId) {
        return hasMember(nodeId) && getMember(nodeId).diskId() == diskId;
    }

    public boolean hasSameNodeIds(Membership other) {
        return members.stream().allMatch(member -> other.hasMember(member.nodeId()));
    }

    /** All migrated groups have the identity 0, so only a common member shows that two of their lists are related. */
    public boolean isSameGroup(Membership other) {
        return groupIdentity == other.groupIdentity
                && (groupIdentity != 0 || members.stream().anyMatch(member -> other.hasMember(member.nodeId())));
    }

    /**
     * Returns whether this list has a higher version than {@code other} and undoes none of its changes. A coordinator with
     * old metadata can issue a list that has only the higher version.
     */
    public boolean isNewerThan(Membership other) {
        return version > other.version
                && IntStream.range(0, members.size())
                        .allMatch(position -> members.get(position).listVersion()
                                >= other.members.get(position).listVersion());
    }

    /** Returns this list as one in which every position has changed in {@code newVersion}. */
    public Membership withVersion(long newVersion) {
        return new Membership(
                newVersion,
                members.stream()
                        .map(member -> new Member(
                                member.nodeId(),
                                member.address(),
                                member.incarnation(),
                                member.diskId(),
                                newVersion,
                                member.location()))
                        .toList(),
                groupIdentity);
    }

    /** Returns the list of version {@code member.listVersion()} that has {@code member} in {@code position}. */
    public Membership withMember(int position, Member member) {
        if (member.listVersion() <= version) {
            throw new IllegalArgumentException(member + " does not raise version=" + version);
        }
        List<Member> changed = new ArrayList<>(members);
        changed.set(position, member);
        return new Membership(member.listVersion(), List.copyOf(changed), groupIdentity);
    }
}
