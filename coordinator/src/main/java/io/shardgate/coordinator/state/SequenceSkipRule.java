package io.shardgate.coordinator.state;

import io.shardgate.coordinator.metadata.GroupRecord;
import io.shardgate.core.message.ControlMessage.FenceReply;
import java.util.Collection;

/** No two writes of a shard get one sequence: a term skips sequences unless its primary has every entry that was ever appended. */
public final class SequenceSkipRule {
    private SequenceSkipRule() {}

    public static boolean isSkipRequired(Group group, FenceReply appointee, Collection<FenceReply> replies) {
        if (!group.isCreated()) {
            return false;
        } else if (mayLackCommits(group, replies)) {
            // Such a forced recovery skips a range in every shard by itself.
            return !group.isRecovering();
        }
        return !hasWholeLastTerm(group.getRecord(), appointee, replies);
    }

    /** Returns whether the last term's primary runs, and has yet to send the reply that can make a skip unnecessary. */
    public static boolean isAwaitingLastPrimary(Group group, Collection<FenceReply> replies) {
        long incarnation = group.getRecord().appointeeIncarnation();
        return replies.stream().noneMatch(reply -> reply.incarnation() == incarnation)
                && group.listNodes(Node::isActive).stream()
                        .anyMatch(node -> node.getHeartbeat().incarnation() == incarnation);
    }

    /** Restarted members cannot tell whether their disks are restored copies, so the term may lack writes that clients saw. */
    private static boolean mayLackCommits(Group group, Collection<FenceReply> replies) {
        return group.listNodes(Node::isVerified).isEmpty()
                || replies.stream().filter(FenceReply::isVerified).count() < 2;
    }

    /** Only the process that was the last term's primary knows where that term ends. */
    private static boolean hasWholeLastTerm(GroupRecord group, FenceReply appointee, Collection<FenceReply> replies) {
        return appointee.lastTerm() == group.appointedTerm()
                && replies.stream()
                        .anyMatch(reply -> reply.incarnation() == group.appointeeIncarnation()
                                && AppointmentRule.LOG_ORDER.compare(reply, appointee) == 0);
    }
}
