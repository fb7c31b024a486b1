package io.shardgate.router.server;

import io.shardgate.transport.ReplyMemory;

/** Charges the large replies that {@code loop} is receiving to their requests. */
record ArrivingReplies(RouterLoop loop) implements ReplyMemory {
    @Override
    public boolean reserveFragment(long callId, int offset, int fragmentBytes) {
        return loop.router().reserveReplyFragment(callId, offset, fragmentBytes);
    }

    @Override
    public void setDecoding(long callId, boolean isDecoding) {
        loop.router().setReplyDecoding(callId, isDecoding);
    }

    @Override
    public void handleDiscardedReply(long callId, int replyBytes) {
        loop.environment().deferTask(() -> loop.router().handleDiscardedReply(callId, replyBytes));
    }
}
