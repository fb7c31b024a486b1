package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.MoveMessage.CopyRequest;
import io.shardgate.core.message.MoveMessage.MoveOffer;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.MovePlan;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The target primary's control of a move's copy, until every member of its group holds a checkpoint. */
final class GroupCopy {
    private static final class MemberCopy {
        long sequence = -1;
        long copiedBytes;
        long lastReplyNanos;
    }

    private final MoveContext context;
    private final MovePlan plan;
    private final TreeMap<String, MemberCopy> copiesByNodeId = new TreeMap<>();
    private @Nullable CheckpointLocation checkpoint;

    GroupCopy(MoveContext context, MovePlan plan) {
        this.context = context;
        this.plan = plan;
    }

    void handleOffer(MoveOffer offer) {
        if (offer.checkpoint() != null && !offer.checkpoint().equals(checkpoint)) {
            checkpoint = offer.checkpoint();
            requestCopies();
        }
    }

    /** Returns the lowest sequence of the members' checkpoints, or -1 while a member has none. */
    long handleReply(CopyReply reply) {
        MemberCopy copy = copiesByNodeId.get(reply.nodeId());
        if (copy == null) {
            return -1;
        }
        copy.sequence = reply.sequence();
        copy.copiedBytes = reply.copiedBytes();
        copy.lastReplyNanos = context.getNanoTime();
        return copiesByNodeId.values().stream()
                .mapToLong(each -> each.sequence)
                .min()
                .orElseThrow();
    }

    void requestCopies() {
        if (checkpoint == null) {
            return;
        }
        CopyRequest request = new CopyRequest(plan.getIdentity(), checkpoint, plan.copyBytesPerSecond());
        for (Member member : context.primary().getRoute().listMembers()) {
            copiesByNodeId.computeIfAbsent(member.nodeId(), _ -> {
                MemberCopy copy = new MemberCopy();
                copy.lastReplyNanos = context.getNanoTime();
                return copy;
            });
            context.sendToMember(member, request);
        }
    }

    /** Returns the progress of the slowest member. */
    long getCopiedBytes() {
        return copiesByNodeId.values().stream()
                .mapToLong(copy -> copy.copiedBytes)
                .min()
                .orElse(0);
    }

    /** Returns why the copy cannot complete, or an empty string. */
    String describeBlocker() {
        for (Map.Entry<String, MemberCopy> copy : copiesByNodeId.entrySet()) {
            if (copy.getValue().sequence < 0 && context.getNanoTime() - copy.getValue().lastReplyNanos > SECOND) {
                return "target member " + copy.getKey() + " does not answer";
            }
        }
        return "";
    }
}
