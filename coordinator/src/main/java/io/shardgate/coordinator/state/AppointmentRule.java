package io.shardgate.coordinator.state;

import io.shardgate.coordinator.metadata.GroupRecord;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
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
                .filter(reply -> isEligible(reply, replies, group.getRecord()))
                .toList();
    }

    static boolean isEligible(FenceReply candidate, List<FenceReply> replies, GroupRecord group) {
        List<FenceReply> voters =
                replies.stream().filter(reply -> !reply.isBlank()).toList();
        List<FenceReply> verified =
                voters.stream().filter(FenceReply::isVerified).toList();
        boolean leadsTwoVerified = candidate.isVerified() && countNotAhead(verified, candidate) >= 2;
        boolean leadsAllThree = replies.size() == 3 && voters.size() >= 2 && isMostAdvanced(candidate, voters);
        return !candidate.isBlank() && (leadsTwoVerified || leadsAllThree || holdsCommitSet(candidate, replies, group));
    }

    /** Returns whether the running members would suffice if they were fenced now. */
    public static boolean canAppoint(Group group) {
        List<FenceReply> replies = group.listNodes(Node::isActive).stream()
                .map(node -> predictReply(node.getHeartbeat()))
                .toList();
        return !group.isRebuilding() && !listEligible(replies, group).isEmpty();
    }

    /**
     * Returns whether every commit of the last appointed term since an exclusion needed {@code candidate}. The second reply
     * protects against old metadata, whose {@code appointedTerm} may not be the last.
     */
    private static boolean holdsCommitSet(FenceReply candidate, List<FenceReply> replies, GroupRecord group) {
        int excludedPosition = candidate.excludedPosition();
        return candidate.isVerified()
                && excludedPosition != Membership.NO_POSITION
                && excludedPosition != group.membership().findPosition(candidate.nodeId())
                && candidate.lastTerm() == group.appointedTerm()
                && replies.size() >= 2
                && replies.stream().allMatch(other -> other.lastTerm() <= candidate.lastTerm());
    }

    private static FenceReply predictReply(Heartbeat heartbeat) {
        return new FenceReply(
                heartbeat.nodeId(),
                heartbeat.incarnation(),
                0,
                0,
                heartbeat.lastTerm(),
                heartbeat.lastIndex(),
                heartbeat.isVerified(),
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
