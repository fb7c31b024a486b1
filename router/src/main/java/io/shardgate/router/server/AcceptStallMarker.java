package io.shardgate.router.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.AttributeKey;

/** Marks the connections that may have waited in the accept queue through a stall. Any event loop may serve them. */
final class AcceptStallMarker extends ChannelInboundHandlerAdapter {
    private static final AttributeKey<Boolean> MARK = AttributeKey.valueOf("isAcceptedAfterStall");

    /** Linux's default length of the accept queue. The polls that follow a stall therefore empty even a much longer one. */
    private static final int MAX_ACCEPTS_PER_POLL = 4_096;

    private final RouterLoop acceptingLoop;

    AcceptStallMarker(RouterLoop acceptingLoop) {
        this.acceptingLoop = acceptingLoop;
    }

    static boolean isMarked(Channel channel) {
        return channel.hasAttr(MARK);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        long nowNanos = acceptingLoop.environment().getNanoTime();
        if (acceptingLoop.router().getStallDetector().mayPrecedeStall(nowNanos, nowNanos)) {
            ((Channel) accepted).attr(MARK).set(true);
        }
        context.fireChannelRead(accepted);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        DefaultMaxMessagesRecvByteBufAllocator allocator =
                context.channel().config().getRecvByteBufAllocator();
        allocator.maxMessagesPerRead(MAX_ACCEPTS_PER_POLL);
        // Otherwise epoll accepts only one connection in each poll.
        allocator.respectMaybeMoreData(false);
    }
}
