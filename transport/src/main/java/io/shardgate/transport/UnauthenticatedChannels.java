package io.shardgate.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.shardgate.core.runtime.ConnectionLimit;
import java.net.InetSocketAddress;

/** Applies a {@link ConnectionLimit} to a listener's channels until they close or complete the {@link Handshake}. */
@ChannelHandler.Sharable
public final class UnauthenticatedChannels extends ChannelInboundHandlerAdapter {
    private final ConnectionLimit<Channel> limit;

    public UnauthenticatedChannels(int maxChannelCount) {
        limit = new ConnectionLimit<>(maxChannelCount);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        Channel channel = context.channel();
        Channel displaced = limit.addConnection(
                channel, channel.remoteAddress() instanceof InetSocketAddress address ? address.getHostString() : "");
        var _ = channel.closeFuture().addListener(_ -> limit.removeConnection(channel));
        if (displaced != null) {
            var _ = displaced.close();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        context.fireUserEventTriggered(event);
        if (event instanceof ConnectionRole && limit.removeConnection(context.channel())) {
            context.pipeline().remove(this);
        }
    }
}
