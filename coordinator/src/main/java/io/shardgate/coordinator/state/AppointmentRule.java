package io.shardgate.coordinator.state;

import io.shardgate.coordinator.metadata.GroupPhase;
import io.shardgate.coordinator.metadata.GroupRecord;
import io.shardgate.coordinator.metadata.GroupRecord.InitialExclusion;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Membership;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Outside a forced recovery, only a member with every committed entry is eligible. The replies are those of listed incarnations. */
public final class AppointmentRule {
    /** A later last term outranks a longer log. */
    public static final Comparator<FenceReply> LOG_ORDER =
            Comparator.comparingLong(FenceReply::lastTerm).thenComparingLong(FenceReply::lastIndex);

    private AppointmentRule() {}

    /** Returns the members that hold every committed entry, or in a forced recovery those with the most advanced log. */
    public static List<FenceReply> listEligible(List<FenceReply> replies, Group group) {
        List<Vote> votes = replies.stream()
                .map(reply ->
                        Vote.createVote(reply, group.getNode(reply.nodeId()).getHeartbeat(), group))
                .toList();
        return filterAppointable(votes, group).stream().map(Vote::reply).toList();
    }

    /** Until the group is confirmed, a listed incarnation may have a successor that the metadata has lost. */
    private static List<Vote> filterAppointable(List<Vote> votes, Group group) {
        if (group.confirmation.isPending() && !group.isRecovering()) {
            return List.of();
        }
        return filterEligible(votes, group).stream()
                .filter(vote -> vote.isComplete() || group.isRecovering() || coversJoiningMembers(vote, group))
                .toList();
    }

    /** A member that is about to join is as much evidence against a log that may be old as one that has answered the fence. */
    private static boolean coversJoiningMembers(Vote candidate, Group group) {
        return group.confirmation.listReportsOfListedDisks().stream()
                .filter(report -> !report.hasJoined())
                .allMatch(report -> candidate.coversVote(Vote.predictVote(report, group)));
    }

    private static List<Vote> filterEligible(List<Vote> votes, Group group) {
        Predicate<Vote> rule = switch (group.getPhase()) {
            case GroupPhase.Creating _, GroupPhase.Established _ ->
                vote -> isEligible(vote, votes, group.getRecord()) || isEligibleDuringUpgrade(vote, votes, group);
            // A forced recovery still fences two members, since a primary cannot commit without a follower.
            case GroupPhase.Recovering _ ->
                vote -> votes.size() >= 2 && votes.stream().map(Vote::getLogEnd).allMatch(vote::reachesPosition);
            case GroupPhase.Rebuilding _ -> _ -> false;
        };
        return votes.stream().filter(rule).toList();
    }

    static boolean isEligible(Vote candidate, List<Vote> replies, GroupRecord group) {
        List<Vote> voters = listVoters(replies);
        List<Vote> complete = voters.stream().filter(Vote::isComplete).toList();
        boolean leadsTwoComplete = candidate.isComplete() && countNotAhead(complete, candidate) >= 2;
        boolean hasAllVoters = voters.size() == 3;
        boolean leadsAllThree = hasAllVoters && isMostAdvanced(candidate, voters);
        boolean holdsLastTerm = isLastTermConfirmed(voters, group)
                && (holdsCommitSet(candidate, voters, group) || isLastAppointee(candidate.reply(), group));
        // If the excluded member is ahead of a log that may be incomplete, both other disks may be old.
        boolean mayBeOld = !candidate.isComplete() && hasAllVoters && !leadsAllThree;
        return !candidate.reply().isBlank()
                && !mayBeOld
                && candidate.reachesPosition(group.commitFloor())
                && (leadsTwoComplete || leadsAllThree || holdsLastTerm);
    }

    /** An earlier release excludes no blank follower, so one restart during a rebuild would otherwise stop its group. */
    private static boolean isEligibleDuringUpgrade(Vote candidate, List<Vote> replies, Group group) {
        List<Vote> voters = listVoters(replies);
        return replies.size() == 3
                && voters.size() == 2
                && voters.contains(candidate)
                && isMostAdvanced(candidate, voters)
                && candidate.reachesPosition(group.getRecord().commitFloor())
                && group.isBeingUpgraded();
    }

    /** Returns whether the running members would suffice if they were fenced now. */
    public static boolean canAppoint(Group group) {
        return !filterAppointable(predictVotes(group), group).isEmpty();
    }

    public static boolean canAppointOtherThan(Group group, String nodeId) {
        return filterAppointable(predictVotes(group), group).stream()
                .anyMatch(vote -> !vote.reply().nodeId().equals(nodeId));
    }

    /** Returns whether the running members would suffice if no disk was restored, and nothing shows that they lack an entry. */
    public static boolean canResume(Group group) {
        Stream<Vote> predicted = group.confirmation.isPending()
                ? group.confirmation.listReportsOfListedDisks().stream().map(report -> Vote.predictVote(report, group))
                : predictVotes(group).stream();
        List<Vote> votes = predicted.map(Vote::assumeCurrentDisk).toList();
        return filterEligible(votes, group).stream().anyMatch(vote -> isMostAdvanced(vote, listVoters(votes)));
    }

    private static List<Vote> predictVotes(Group group) {
        return group.listNodes(Node::isActive).stream()
                .map(node -> Vote.predictVote(node.getHeartbeat(), group))
                .toList();
    }

    /** The second voter protects against old metadata, whose {@code appointedTerm} may not be the last. */
    private static boolean isLastTermConfirmed(List<Vote> voters, GroupRecord group) {
        return voters.size() >= 2
                && voters.stream().allMatch(other -> other.getLastLoggedTerm() <= group.appointedTerm());
    }

    /**
     * Every commit since an exclusion needed both remaining members. One of them suffices if its log is complete. Otherwise either
     * disk may be old, so the more advanced one does.
     */
    private static boolean holdsCommitSet(Vote candidate, List<Vote> voters, GroupRecord group) {
        int excludedPosition = findExcludedPosition(candidate.reply(), group);
        List<Vote> commitSet = voters.stream()
                .filter(voter -> group.membership().findPosition(voter.reply().nodeId()) != excludedPosition)
                .toList();
        return excludedPosition != Membership.NO_POSITION
                && commitSet.contains(candidate)
                && (candidate.isComplete() || countNotAhead(commitSet, candidate) == 2);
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

    private static List<Vote> listVoters(List<Vote> votes) {
        return votes.stream().filter(vote -> !vote.reply().isBlank()).toList();
    }

    private static boolean isMostAdvanced(Vote candidate, List<Vote> votes) {
        return votes.stream().allMatch(candidate::coversVote);
    }

    private static long countNotAhead(List<Vote> votes, Vote candidate) {
        return votes.stream().filter(candidate::coversVote).count();
    }
}
