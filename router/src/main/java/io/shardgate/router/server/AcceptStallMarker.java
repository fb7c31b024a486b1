package io.shardgate.router.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.AttributeKey;
import io.shardgate.router.Router;

/** Marks the connections that may have waited in the accept queue through a stall. Any event loop may serve them. */
final class AcceptStallMarker extends ChannelInboundHandlerAdapter {
    private static final AttributeKey<Boolean> MARK = AttributeKey.valueOf("isAcceptedAfterStall");

    /** Linux's default length of the accept queue. The polls that follow a stall therefore empty even a much longer one. */
    private static final int MAX_ACCEPTS_PER_POLL = 4_096;

    private final Router acceptingRouter;

    AcceptStallMarker(Router acceptingRouter) {
        this.acceptingRouter = acceptingRouter;
    }

    static boolean isMarked(Channel channel) {
        return channel.hasAttr(MARK);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        long nowNanos = acceptingRouter.getEnvironment().getNanoTime();
        boolean isAfterStall = acceptingRouter.getStallDetector().mayPrecedeStall(nowNanos, nowNanos);
        // At other times, one accept in each poll makes new connections wait for those of a busy router.
        getAllocator(context).maxMessagesPerRead(isAfterStall ? MAX_ACCEPTS_PER_POLL : 1);
        if (isAfterStall) {
            ((Channel) accepted).attr(MARK).set(true);
        }
        context.fireChannelRead(accepted);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        // Otherwise epoll accepts only one connection in each poll.
        getAllocator(context).respectMaybeMoreData(false);
    }

    private static DefaultMaxMessagesRecvByteBufAllocator getAllocator(ChannelHandlerContext context) {
        return context.channel().config().getRecvByteBufAllocator();
    }
}
