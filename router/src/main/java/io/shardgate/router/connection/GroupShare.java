package io.shardgate.router.connection;

import io.shardgate.core.runtime.StallDetector;
import java.util.ArrayDeque;

/** The bulk calls of one multiplexed connection for one group. They must not take the memory that other groups' calls need. */
final class GroupShare<C> {
    final ArrayDeque<C> waitingReads = new ArrayDeque<>(0);
    long reservedReplyBytes;
    private long largeRequestBytes;
    private boolean isAwaitingAnswer;
    private long waitStartNanos;

    void addLargeRequest(long requestBytes, long nowNanos) {
        largeRequestBytes += requestBytes;
        if (!isAwaitingAnswer) {
            isAwaitingAnswer = true;
            waitStartNanos = nowNanos;
        }
    }

    void removeLargeRequest(long requestBytes, boolean isAnswered, long nowNanos) {
        largeRequestBytes -= requestBytes;
        if (isAnswered) {
            isAwaitingAnswer = largeRequestBytes > 0;
            waitStartNanos = nowNanos;
        }
    }

    /** Returns the size of the large requests if the group has answered none for the time of a stall, and otherwise 0. */
    long getStalledRequestBytes(long nowNanos) {
        return nowNanos - waitStartNanos >= StallDetector.MIN_STALL_NANOS ? largeRequestBytes : 0;
    }
}
