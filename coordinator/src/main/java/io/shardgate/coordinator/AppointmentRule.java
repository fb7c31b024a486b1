package io.shardgate.coordinator;

import io.shardgate.core.message.ControlMessage.FenceReply;
import java.util.Comparator;
import java.util.List;

/** The safety rule of failover: which members may become primary, given their fence replies. */
final class AppointmentRule {
    /** A later last term outranks a longer log. */
    static final Comparator<FenceReply> LOG_ORDER =
            Comparator.comparingLong(FenceReply::lastTerm).thenComparingLong(FenceReply::lastIndex);

    private AppointmentRule() {}

    /** Returns the members whose log is the most advanced among two verified members, or among all three. */
    static List<FenceReply> listEligible(List<FenceReply> replies, Group group) {
        List<FenceReply> verified =
                replies.stream().filter(FenceReply::isVerified).toList();
        int blankCount = (int) replies.stream().filter(FenceReply::isBlank).count();
        boolean canCompareAll = isQuorumWithoutVerification(replies.size(), blankCount, group);
        return replies.stream()
                .filter(reply -> (canCompareAll && countNotAhead(replies, reply) == replies.size())
                        || (!group.isRecovering() && reply.isVerified() && countNotAhead(verified, reply) >= 2))
                .toList();
    }

    /** Returns whether the running members would suffice if they were fenced now. */
    static boolean canAppoint(Group group) {
        List<Node> active = group.listNodes(Node::isActive);
        int blankCount =
                (int) active.stream().filter(node -> node.heartbeat.isBlank()).count();
        return group.listNodes(Node::isVerified).size() >= 2
                || isQuorumWithoutVerification(active.size(), blankCount, group);
    }

    /** A forced recovery still fences two members, since a primary cannot commit without a follower. */
    private static boolean isQuorumWithoutVerification(int memberCount, int blankCount, Group group) {
        return group.isRecovering() ? memberCount >= 2 : memberCount == 3 && (blankCount <= 1 || !group.isCreated());
    }

    private static long countNotAhead(List<FenceReply> replies, FenceReply candidate) {
        return replies.stream()
                .filter(reply -> LOG_ORDER.compare(reply, candidate) <= 0)
                .count();
    }
}
