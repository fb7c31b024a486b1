package io.shardgate.storage.move;

import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.Member;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.request.RequestHandler;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.MemberData;
import java.util.function.Consumer;

/** What the moves of one primary's term need. {@code self} delivers messages to this node. */
record MoveContext(
        NodeContext node,
        MemberData data,
        Primary primary,
        RequestHandler requests,
        MoveMetrics metrics,
        Peer self,
        Consumer<Message> coordinatorSender) {
    /** Each group repeats its unanswered messages at this interval. */
    static final long TICK_INTERVAL_NANOS = 25 * NodeContext.MILLISECOND;

    long getNanoTime() {
        return node.getNanoTime();
    }

    void sendToMember(Member member, Message message) {
        boolean isSelf = member.nodeId().equals(data.member().getNodeId());
        (isSelf ? self : node.environment().getPeer(member.nodeId(), member.address())).sendMessage(message);
    }
}
