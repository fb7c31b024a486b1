package io.shardgate.coordinator.state;

import io.shardgate.coordinator.metadata.GroupRecord;
import io.shardgate.coordinator.metadata.GroupRecord.InitialExclusion;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Membership;
import java.util.Comparator;
import java.util.List;

/** The safety rule of failover: which members may become primary, given the fence replies of listed incarnations. */
public final class AppointmentRule {
    /** A later last term outranks a longer log. */
    public static final Comparator<FenceReply> LOG_ORDER =
            Comparator.comparingLong(FenceReply::lastTerm).thenComparingLong(FenceReply::lastIndex);

    private AppointmentRule() {}

    /** Returns the members that hold every committed entry, or in a forced recovery those with the most advanced log. */
    public static List<FenceReply> listEligible(List<FenceReply> replies, Group group) {
        if (group.isRecovering()) {
            // A forced recovery still fences two members, since a primary cannot commit without a follower.
            return replies.stream()
                    .filter(reply -> replies.size() >= 2 && isMostAdvanced(reply, replies))
                    .toList();
        }
        return replies.stream()
                .filter(reply ->
                        isEligible(reply, replies, group.getRecord()) || isEligibleDuringUpgrade(reply, replies, group))
                .toList();
    }

    static boolean isEligible(FenceReply candidate, List<FenceReply> replies, GroupRecord group) {
        List<FenceReply> voters = listVoters(replies);
        List<FenceReply> verified =
                voters.stream().filter(FenceReply::isVerified).toList();
        boolean leadsTwoVerified = candidate.isVerified() && countNotAhead(verified, candidate) >= 2;
        boolean hasAllVoters = voters.size() == 3;
        boolean leadsAllThree = hasAllVoters && isMostAdvanced(candidate, voters);
        boolean holdsLastTerm = isLastTermConfirmed(voters, group)
                && (holdsCommitSet(candidate, voters, group) || isLastAppointee(candidate, group));
        // If the excluded member is ahead of an unverified log, both other disks may be old.
        boolean mayBeOld = !candidate.isVerified() && hasAllVoters && !leadsAllThree;
        return !candidate.isBlank()
                && !mayBeOld
                && reachesCommitFloor(candidate, group)
                && (leadsTwoVerified || leadsAllThree || holdsLastTerm);
    }

    /** An earlier release excludes no blank follower, so one restart during a rebuild would otherwise stop its group. */
    private static boolean isEligibleDuringUpgrade(FenceReply candidate, List<FenceReply> replies, Group group) {
        List<FenceReply> voters = listVoters(replies);
        return replies.size() == 3
                && voters.size() == 2
                && voters.contains(candidate)
                && isMostAdvanced(candidate, voters)
                && reachesCommitFloor(candidate, group.getRecord())
                && group.isBeingUpgraded();
    }

    /** Returns whether the running members would suffice if they were fenced now. */
    public static boolean canAppoint(Group group) {
        return !predictEligible(group).isEmpty();
    }

    public static boolean canAppointOtherThan(Group group, String nodeId) {
        return predictEligible(group).stream().anyMatch(reply -> !reply.nodeId().equals(nodeId));
    }

    private static List<FenceReply> predictEligible(Group group) {
        List<FenceReply> replies = group.listNodes(Node::isActive).stream()
                .map(node -> predictReply(node.getHeartbeat()))
                .toList();
        return group.isRebuilding() ? List.of() : listEligible(replies, group);
    }

    /** The second voter protects against old metadata, whose {@code appointedTerm} may not be the last. */
    private static boolean isLastTermConfirmed(List<FenceReply> voters, GroupRecord group) {
        return voters.size() >= 2 && voters.stream().allMatch(other -> other.lastTerm() <= group.appointedTerm());
    }

    /**
     * Every commit since an exclusion needed both remaining members. One of them suffices if it is verified. Otherwise either disk
     * may be old, so the more advanced one does.
     */
    private static boolean holdsCommitSet(FenceReply candidate, List<FenceReply> voters, GroupRecord group) {
        int excludedPosition = findExcludedPosition(candidate, group);
        List<FenceReply> commitSet = voters.stream()
                .filter(voter -> group.membership().findPosition(voter.nodeId()) != excludedPosition)
                .toList();
        return excludedPosition != Membership.NO_POSITION
                && commitSet.contains(candidate)
                && (candidate.isVerified() || countNotAhead(commitSet, candidate) == 2);
    }

    /** Returns the position that the last appointed term excludes at the end of the candidate's log, or {@link Membership#NO_POSITION}. */
    public static int findExcludedPosition(FenceReply candidate, Group group) {
        return findExcludedPosition(candidate, group.getRecord());
    }

    private static int findExcludedPosition(FenceReply candidate, GroupRecord group) {
        InitialExclusion initial = group.initialExclusion();
        LogPosition logEnd = new LogPosition(candidate.lastTerm(), candidate.lastIndex());
        if (initial != null
                && logEnd.compareTo(initial.logEnd()) >= 0
                && logEnd.compareTo(new LogPosition(
                                group.appointedTerm(), initial.logEnd().index() + 1))
                        <= 0) {
            return initial.position();
        }
        return candidate.lastTerm() == group.appointedTerm() ? candidate.excludedPosition() : Membership.NO_POSITION;
    }

    /** That process had every earlier commit when it was chosen, and each later one needed it, even if its appointment was lost. */
    private static boolean isLastAppointee(FenceReply candidate, GroupRecord group) {
        return candidate.incarnation() == group.appointeeIncarnation();
    }

    private static boolean reachesCommitFloor(FenceReply candidate, GroupRecord group) {
        LogPosition floor = group.commitFloor();
        return floor == null || new LogPosition(candidate.lastTerm(), candidate.lastIndex()).compareTo(floor) >= 0;
    }

    private static List<FenceReply> listVoters(List<FenceReply> replies) {
        return replies.stream().filter(reply -> !reply.isBlank()).toList();
    }

    private static FenceReply predictReply(Heartbeat heartbeat) {
        return new FenceReply(
                heartbeat.nodeId(),
                heartbeat.incarnation(),
                0,
                0,
                heartbeat.lastTerm(),
                heartbeat.lastIndex(),
                heartbeat.isVerified() || heartbeat.isLogVerified(),
                heartbeat.isBlank(),
                0,
                heartbeat.excludedPosition());
    }

    private static boolean isMostAdvanced(FenceReply candidate, List<FenceReply> replies) {
        return countNotAhead(replies, candidate) == replies.size();
    }

    private static long countNotAhead(List<FenceReply> replies, FenceReply candidate) {
        return replies.stream()
                .filter(reply -> LOG_ORDER.compare(reply, candidate) <= 0)
                .count();
    }
}
