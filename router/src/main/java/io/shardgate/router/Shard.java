package io.shardgate.router;

import org.jspecify.annotations.Nullable;

/** The newest known owner of a shard, and the position of that group's asynchronous follower. */
final class Shard {
    /** 0 until the first route arrives. */
    long generation;

    int groupId = -1;

    /** The coordinator's stream during which the route was learned. */
    long streamId;

    /** The time that the shard last suggested for request IDs, minus the router's time. */
    long requestIdOffsetMillis;

    final FreshReadStall freshReadStall = new FreshReadStall();

    private @Nullable Node sampledNode;
    private long sampledSequence;

    void recordPosition(Node node, long committedSequence) {
        sampledNode = node;
        sampledSequence = committedSequence;
    }

    boolean hasReached(Node node, long sequence) {
        return node.equals(sampledNode) && sampledSequence >= sequence;
    }
}
