package io.shardgate.coordinator.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.shardgate.core.runtime.ConnectionLimit;
import java.util.concurrent.Future;

/**
 * Bounds the number and the age of the client port's TLS handshakes. ZooKeeper lists a connection for {@link
 * UnauthenticatedClients} only after its handshake.
 */
@ChannelHandler.Sharable
final class UnfinishedHandshakes extends ChannelInboundHandlerAdapter {
    /** The coordinator's own client abandons a connection attempt after this time. */
    private static final long TIMEOUT_MILLIS = ZooKeeperClients.SESSION_TIMEOUT_MILLIS;

    private final ConnectionLimit<ChannelHandlerContext> limit =
            new ConnectionLimit<>(UnauthenticatedSockets.MAX_SOCKET_COUNT);

    /** Adds this handler to each channel that {@code listener} accepts from now on, before the TLS handler. */
    void attachToListener(Channel listener) {
        listener.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                ((Channel) accepted).pipeline().addFirst(UnfinishedHandshakes.this);
                context.fireChannelRead(accepted);
            }
        });
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        // Every peer of a loopback port is on the same host.
        ChannelHandlerContext displaced = limit.addConnection(context, "");
        if (displaced != null) {
            var _ = displaced.close();
        }
        Future<?> timeout = context.executor()
                .schedule(
                        () -> {
                            var _ = context.close();
                        },
                        TIMEOUT_MILLIS,
                        MILLISECONDS);
        var _ = context.pipeline().get(SslHandler.class).handshakeFuture().addListener(_ -> {
            timeout.cancel(false);
            limit.removeConnection(context);
        });
        context.fireChannelActive();
    }
}
