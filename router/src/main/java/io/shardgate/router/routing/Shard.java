package io.shardgate.router.routing;

import org.jspecify.annotations.Nullable;

/** The newest known owner of a shard, and the position of that group's asynchronous follower. */
public final class Shard {
    /** 0 until the first route arrives. */
    public long generation;

    public int groupId = -1;

    /** The generation from which a map has gone back that lacks a forced recovery which this router has seen, or 0. */
    long minGeneration;

    /** The coordinator's stream during which the route was learned. */
    public long streamId;

    /** The time that the shard last suggested for request IDs, minus the router's time. */
    public long requestIdOffsetMillis;

    /** The requests since the last {@link TrafficReporter} report. */
    int requestCount;

    public final FreshReadStall freshReadStall = new FreshReadStall();

    private @Nullable Node sampledNode;
    private long sampledSequence;

    /** Returns whether the route may lead to members that a forced recovery has given up. No request may use it. */
    public boolean isRouteAbandoned() {
        return generation < minGeneration;
    }

    public void countRequest() {
        requestCount++;
    }

    public void recordPosition(Node node, long committedSequence) {
        sampledNode = node;
        sampledSequence = committedSequence;
    }

    public boolean hasReached(Node node, long sequence) {
        return node.equals(sampledNode) && sampledSequence >= sequence;
    }
}
