package io.shardgate.router.server;

import io.shardgate.transport.ReplyMemory;

/** Counts the large replies that {@code loop} is receiving in the {@code budget} of its process. */
record ArrivingReplies(MemoryBudget budget, RouterLoop loop) implements ReplyMemory {
    @Override
    public boolean reserveFragment(int fragmentBytes, int reservedBytes) {
        return budget.reserveArrivingBytes(fragmentBytes, reservedBytes);
    }

    @Override
    public void releaseBytes(int byteCount) {
        budget.releaseArrivingBytes(byteCount);
    }

    @Override
    public void handleDiscardedReply(long callId, int replyBytes) {
        loop.environment().deferTask(() -> loop.router().handleDiscardedReply(callId, replyBytes));
    }
}
